// Measures the disk store alone, driven as a node drives it. CPU times are the whole process's, background work and
// the benchmark's own key generation included. See docs/performance.md.

#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <fstream>
#include <numeric>
#include <random>

#include "kaskade/batch.h"
#include "store/files/file_system.h"
#include "support/store/saved_checkpoint.h"
#include "support/store/store_driver.h"

namespace kaskade {
namespace {

constexpr uint64_t kOverheadBytes = 270;  // What a new object adds to the journal and the index, besides its payload.
constexpr uint64_t kDeleteFlag = uint64_t{1} << 63;  // In an object number, has Write delete the object.

constexpr GroupTree kTree{1};

struct Settings {
  std::string scenario;
  uint64_t object_count = 250'000;
  uint64_t operation_count = 1'000'000;
  uint64_t object_bytes = 4096;
  uint64_t batch_size = 32;
  uint64_t writes_per_second = 0;  // 0 means no limit.
  GroupId group_count = 64;
  bool skewed = false;
  bool deletes = false;
  DiskStoreOptions store{.cluster_id = "benchmark"};
};

double GetCpuSeconds(int scope = RUSAGE_SELF) {
  rusage usage{};
  ::getrusage(scope, &usage);
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

double GetSeconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

double ReadProcessCounter(const std::string& file, std::string_view name) {
  std::ifstream input("/proc/self/" + file);
  std::string word;
  while (input >> word && word != name) {
  }
  double value = 0;
  input >> value;
  return value;
}

class Benchmark {
 public:
  explicit Benchmark(Settings settings)
      : settings_(std::move(settings)),
        payload_(MakeChunk(Bytes::FromString(std::string(settings_.object_bytes, 'x')))),
        last_indexes_(settings_.group_count) {}

  void Run() {
    if (settings_.scenario == "full") {
      settings_.store.capacity_bytes = settings_.object_count * (settings_.object_bytes + kOverheadBytes) * 5 / 4;
    }
    Open(settings_.store);
    if (settings_.scenario == "catch-up") return RunCatchUp();
    if (settings_.scenario == "blobs") return RunBlobs();
    Write("create", settings_.object_count, [](uint64_t number) { return number; });
    if (settings_.scenario == "cold") return RunCold();
    if (settings_.scenario == "fork") return RunFork();
    if (settings_.deletes) return RunDeletes();
    Write("overwrite", settings_.operation_count, [this](uint64_t) { return DrawObject(); });
    if (settings_.scenario == "full") {
      return Write("overwrite again", settings_.operation_count, [this](uint64_t) { return DrawObject(); });
    }
    Read("read");
    // A close takes no checkpoint, so the next start does the work of a start after a crash.
    store_.Close();
    Measure("restart", 1, [&] { Open(settings_.store); });
    Read("read after restart");
  }

 private:
  void Open(const DiskStoreOptions& options) {
    const Status status = store_.Open(options);
    if (!status.ok()) throw std::runtime_error(status.message());
    store_->TakeRecoveredGroups();
  }

  void Measure(std::string_view name, uint64_t count, const std::function<void()>& run) {
    const double start_cpu = GetCpuSeconds();
    const double start_loop_cpu = GetCpuSeconds(RUSAGE_THREAD);
    const double start_time = GetSeconds();
    const double start_written = ReadProcessCounter("io", "wchar:");
    batch_seconds_.clear();
    put_count_ = 0;
    run();
    const double seconds = GetSeconds() - start_time;
    const auto operations = static_cast<double>(count);
    fmt::print("{:<19}{:6.2f} s {:8.0f}/s, CPU {:.2f} us (loop {:.2f}), peak RSS {:.0f} MB", name, seconds,
               operations / seconds, (GetCpuSeconds() - start_cpu) * 1e6 / operations,
               (GetCpuSeconds(RUSAGE_THREAD) - start_loop_cpu) * 1e6 / operations,
               ReadProcessCounter("status", "VmHWM:") / 1024);
    if (!batch_seconds_.empty()) {
      std::ranges::sort(batch_seconds_);
      fmt::print(", WA {:.2f}, batch ms p50 {:.2f} p99 {:.2f} max {:.1f}, used {} MB, refused {}",
                 (ReadProcessCounter("io", "wchar:") - start_written) /
                     static_cast<double>(std::max<uint64_t>(put_count_ * payload_.data.size(), 1)),
                 batch_seconds_[batch_seconds_.size() / 2] * 1e3,
                 batch_seconds_[batch_seconds_.size() * 99 / 100] * 1e3, batch_seconds_.back() * 1e3,
                 store_->GetStatistics().used_bytes >> 20, refused_count_);
    }
    fmt::print("\n");
  }

  // The skewed distribution is Zipf's with exponent 1.
  uint64_t DrawObject() {
    if (!settings_.skewed) return random_() % settings_.object_count;
    const double rank =
        std::pow(static_cast<double>(settings_.object_count), std::generate_canonical<double, 53>(random_));
    return (static_cast<uint64_t>(rank) - 1) * 2'654'435'761 % settings_.object_count;
  }

  GroupId GetGroup(uint64_t object) const {
    return depth_ == 0 ? object % settings_.group_count : kTree.GetGroupAtDepth(GetKeyHash(MakeKey(object)), depth_);
  }
  static std::string MakeKey(uint64_t object) { return fmt::format("clip/{:016x}", object * 0x9E3779B97F4A7C15); }

  LogEntry MakeEntry(uint64_t object) {
    const LogIndex index = ++last_indexes_[GetGroup(object)];
    const uint64_t unix_us = 1'800'000'000'000'000 + index;
    return {{{1, index}, EntryKind::kPut, MakeKey(object), payload_.data.size(), payload_.crc32c, unix_us},
            {0x123456789ABCDEF0, index},
            unix_us,
            StatusCode::kOk,
            payload_.data};
  }

  // Appends a batch, waits for its sync and applies it.
  void Write(std::string_view name, uint64_t count, const std::function<uint64_t(uint64_t)>& choose_object) {
    Measure(name, count, [&] {
      const TimePoint first_time = std::chrono::steady_clock::now();
      std::vector<std::pair<GroupId, LogEntry>> batch;
      for (uint64_t number = 0; number < count; batch.clear()) {
        if (settings_.writes_per_second != 0 && settings_.scenario != "fork") {
          const auto due_time =
              first_time + std::chrono::microseconds(number * 1'000'000 / settings_.writes_per_second);
          WaitUntil([&] { return std::chrono::steady_clock::now() >= due_time; });
        }
        const double start_time = GetSeconds();
        refused_count_ += store_->GetSpaceState() != SpaceState::kNormal ? 1 : 0;
        WaitUntil([&] { return !store_->IsBacklogged() && store_->GetSpaceState() == SpaceState::kNormal; });
        for (; batch.size() < settings_.batch_size && number < count; ++number) {
          const uint64_t choice = choose_object(number);
          const uint64_t object = choice & ~kDeleteFlag;
          auto& [group, entry] = batch.emplace_back(GetGroup(object), MakeEntry(object));
          if (choice == object) {
            ++put_count_;
          } else {
            entry.record = {entry.record.position, EntryKind::kDelete, entry.record.key, 0, 0, entry.issued_unix_us};
            entry.payload.reset();
          }
          store_->AppendEntry(group, entry);
        }
        store_.Sync();
        for (const auto& [group, entry] : batch) {
          ApplyAndTrim(group, entry);
          if (settings_.deletes && entry.index() % 8192 == 0 && entry.index() > 65536) {
            store_->PurgeTombstones(group, entry.index() - 65536);
          }
        }
        batch_seconds_.push_back(GetSeconds() - start_time);
      }
    });
  }

  // The writes of workloads/full-store.json: of 8, one deletes an object, one creates one, and the others overwrite.
  void RunDeletes() {
    std::vector<uint64_t> objects(settings_.object_count);
    std::iota(objects.begin(), objects.end(), 0);
    uint64_t last_object = objects.back();
    for (int pass = 1; pass <= 4; ++pass) {
      Write(fmt::format("with deletes, {}", pass), settings_.operation_count, [&](uint64_t number) {
        if (number % 8 == 0) return std::exchange(objects[DrawObject()], ++last_object) | kDeleteFlag;
        return number % 8 == 1 ? last_object : objects[DrawObject()];
      });
    }
  }

  void Read(std::string_view name) {
    uint64_t pending_count = 0;
    const Store::ReadCallback verify = [&](const Result<Chunk>& chunk) {
      KASKADE_CHECK(chunk.ok() && chunk->data.size() == payload_.data.size() && chunk->crc32c == payload_.crc32c);
      --pending_count;
    };
    const auto read = [&](GroupId group, const std::string& key) {
      store_->ReadPayload(group, store_->Lookup(group, key).value(), 0, UINT32_MAX, verify);
    };
    Measure(name, settings_.operation_count, [&] {
      for (uint64_t number = 1; number <= settings_.operation_count; ++number) {
        const uint64_t object = DrawObject();
        const GroupId group = GetGroup(object);
        const std::string key = MakeKey(object);
        ++pending_count;
        if (store_->IsCached(group, key)) {
          read(group, key);
        } else {
          store_->Prefetch(group, key, [&read, group, key] { read(group, key); });
        }
        if (number % settings_.batch_size == 0) WaitUntil([&] { return pending_count <= 4 * settings_.batch_size; });
      }
      WaitUntil([&] { return pending_count == 0; });
    });
  }

  // Reads and lists with an empty page cache. The batch times are those of single calls on the loop.
  void RunCold() {
    constexpr size_t kLimit = 100;
    constexpr uint64_t kMaxPendingCount = 16;
    for (const bool prefetches : {false, true}) {
      OpenCold();
      Measure(prefetches ? "list, prefetched" : "list, blocking", settings_.operation_count, [&] {
        uint64_t pending_count = 0;
        const auto time_call = [&](const std::function<void()>& call) {
          const double start_time = GetSeconds();
          call();
          batch_seconds_.push_back(GetSeconds() - start_time);
        };
        for (uint64_t number = 0; number < settings_.operation_count; ++number) {
          const uint64_t object = DrawObject();
          const auto scan = [&, object] {
            time_call([&] { store_->ScanByKey(GetGroup(object), "", MakeKey(object), kLimit); });
            --pending_count;
          };
          ++pending_count;
          const ScanQuery query{ScanQuery::Kind::kByKey, 0, "", MakeKey(object), kLimit};
          prefetches ? time_call([&] { store_->PrefetchScan(GetGroup(object), query, scan); }) : scan();
          WaitUntil([&] { return pending_count < kMaxPendingCount; });
        }
        WaitUntil([&] { return pending_count == 0; });
      });
    }
    OpenCold();
    Read("read");
  }

  void OpenCold() {
    Open(settings_.store);
    for (const auto& entry : std::filesystem::recursive_directory_iterator(settings_.store.directory)) {
      const auto file = File::Open(entry.path());
      if (file.ok()) (*file)->EvictFromCache(0, (*file)->GetSize());
    }
  }

  // Forks one group while it is idle, and its children under load. A load's batch is one sync of puts and as many gets.
  void RunFork() {
    store_->EnableCommitProofs();
    RunMixedLoad("load", [end_time = GetSeconds() + 3] { return GetSeconds() > end_time; });
    ForkGroups();
    Measure("idle separation", settings_.object_count, [&] {
      while (!store_.WaitUntil([&] { return IsSeparated(); }, {})) {
      }
    });
    RunMixedLoad("load", [end_time = GetSeconds() + 3] { return GetSeconds() > end_time; });
    ForkGroups();
    RunMixedLoad("load in separation", [&] { return IsSeparated(); });
  }

  void ForkGroups() {
    last_indexes_.resize(2 * kTree.GetWidth(depth_ + 1));
    for (GroupId group = kTree.GetWidth(depth_) - 1; group < 2 * kTree.GetWidth(depth_) - 1; ++group) {
      const double start_time = GetSeconds();
      const double start_cpu = GetCpuSeconds(RUSAGE_THREAD);
      store_->ForkGroup(group, kTree);
      store_.Poll();
      fmt::print("fork of group {}: {:.2f} ms, CPU {:.2f} ms\n", group, (GetSeconds() - start_time) * 1e3,
                 (GetCpuSeconds(RUSAGE_THREAD) - start_cpu) * 1e3);
      for (const GroupId child : kTree.GetChildren(group)) last_indexes_[child] = last_indexes_[group];
    }
    ++depth_;
    fork_sequence_ = store_->RequestSync();
  }

  bool IsSeparated() {
    if (GetSeconds() < next_check_seconds_) return false;
    next_check_seconds_ = GetSeconds() + 0.1;
    const Checkpoint checkpoint = ReadSavedCheckpoint(Layout{settings_.store.directory});
    return checkpoint.sequence >= fork_sequence_ && checkpoint.forks &&
           std::ranges::all_of(checkpoint.forks->retired_instances, &RetiredInstance::is_separated);
  }

  void RunMixedLoad(std::string_view name, const std::function<bool()>& is_done) {
    std::vector<double> put_seconds;
    std::vector<double> get_seconds;
    uint64_t max_used_bytes = 0;
    const double first_time = GetSeconds();
    for (uint64_t count = 0; !is_done(); count += settings_.batch_size) {
      const auto rate = static_cast<double>(settings_.writes_per_second);
      WaitUntil([&] { return rate == 0 || GetSeconds() >= first_time + static_cast<double>(count) / rate; });
      double start_time = GetSeconds();
      WaitUntil([&] { return !store_->IsBacklogged(); });
      std::vector<std::pair<GroupId, LogEntry>> batch;
      while (batch.size() < settings_.batch_size) {
        const uint64_t object = DrawObject();
        const auto& [group, entry] = batch.emplace_back(GetGroup(object), MakeEntry(object));
        store_->AppendEntry(group, entry);
      }
      store_.Sync();
      for (const auto& [group, entry] : batch) ApplyAndTrim(group, entry);
      put_seconds.push_back(GetSeconds() - start_time);
      for (uint64_t number = 0; number < settings_.batch_size; ++number) {
        const uint64_t object = DrawObject();
        start_time = GetSeconds();
        KASKADE_CHECK(store_.Read(GetGroup(object), MakeKey(object))->crc32c == payload_.crc32c);
        get_seconds.push_back(GetSeconds() - start_time);
      }
      max_used_bytes = std::max(max_used_bytes, store_->GetStatistics().used_bytes);
    }
    fmt::print("{:<19}{:6.2f} s, peak used {} MB", name, GetSeconds() - first_time, max_used_bytes >> 20);
    for (auto [label, seconds] : {std::pair("put", &put_seconds), {"get", &get_seconds}}) {
      std::ranges::sort(*seconds);
      fmt::print(", {} ms p50 {:.3f} p99 {:.3f} max {:.1f}", label, seconds->at(seconds->size() / 2) * 1e3,
                 seconds->at(seconds->size() * 99 / 100) * 1e3, seconds->back() * 1e3);
    }
    fmt::print("\n");
  }

  void ApplyAndTrim(GroupId group, const LogEntry& entry) {
    store_->ApplyEntry(group, entry);
    if (entry.index() % 1024 == 0 && entry.index() > 16384) store_->TrimResults(group, entry.index() - 16384, 0);
  }

  // Calls `visit` for all records that `scan` returns, a page of each group in turn, with one sync for each turn.
  template <typename Scan>
  void VisitPages(Scan scan, const std::function<void(GroupId, const ObjectRecord&)>& visit) {
    std::vector<LogIndex> cursors(settings_.group_count);
    for (uint64_t count = 0; count < settings_.object_count; store_.Sync()) {
      for (GroupId group = 0; group < settings_.group_count; ++group) {
        for (const ObjectRecord& record : ((*store_).*scan)(group, cursors[group], 1024)) {
          cursors[group] = record.position.index;
          visit(group, record);
          ++count;
        }
        WaitUntil([&] { return !store_->IsBacklogged(); });
      }
    }
  }

  void RunCatchUp() {
    const uint64_t count = settings_.object_count;
    Measure("InstallRecord", count, [&] {
      for (uint64_t object = 0; object < count; ++object) {
        store_->InstallRecord(GetGroup(object), MakeEntry(object).record, false);
        if (object % 1024 == 0) WaitUntil([&] { return !store_->IsBacklogged(); });
      }
      store_.Sync();
    });
    Measure("ScanByIndex", count, [&] { VisitPages(&Store::ScanByIndex, [](GroupId, const ObjectRecord&) {}); });
    Measure("ScanMissing+Repair", count, [&] {
      VisitPages(&Store::ScanMissing, [&](GroupId group, const ObjectRecord& record) {
        store_->RepairPayload(group, record.key, record.position, payload_.data);
      });
    });
    for (GroupId group = 0; group < settings_.group_count; ++group) KASKADE_CHECK(store_->GetMissingCount(group) == 0);
  }

  // One operation is one chunk of 1 MiB, so operations per second are MiB per second.
  void RunBlobs() {
    constexpr uint32_t kChunkBytes = 1 << 20;
    constexpr uint64_t kMaxPendingCount = 8;
    const Chunk chunk = MakeChunk(payload_.data.Slice(0, kChunkBytes));
    const uint64_t chunks_per_blob = settings_.object_bytes / kChunkBytes;
    uint64_t pending_count = 0;
    const auto finish = [&](const auto& result) {
      KASKADE_CHECK(result.ok());
      --pending_count;
    };
    const auto run_chunks = [&](std::string_view name, const std::function<void(RequestId, uint64_t)>& start) {
      Measure(name, settings_.object_count * chunks_per_blob, [&] {
        for (uint64_t number = 0; number < settings_.object_count * chunks_per_blob; ++number) {
          ++pending_count;
          start({1, number / chunks_per_blob}, number % chunks_per_blob * kChunkBytes);
          WaitUntil([&] { return pending_count < kMaxPendingCount; });
        }
        WaitUntil([&] { return pending_count == 0; });
      });
    };
    run_chunks("write MiB", [&](RequestId blob, uint64_t offset) {
      store_->StageChunk(0, blob, offset, chunk, finish);
      if (offset + kChunkBytes < settings_.object_bytes) return;
      ++pending_count;
      store_->CompleteBlob(0, blob, settings_.object_bytes, payload_.crc32c, finish);
    });
    run_chunks("read MiB",
               [&](RequestId blob, uint64_t offset) { store_->ReadBlob(0, blob, offset, kChunkBytes, finish); });
  }

  void WaitUntil(const std::function<bool()>& is_done) { KASKADE_CHECK(store_.WaitUntil(is_done, {})); }

  Settings settings_;
  const Chunk payload_;
  StoreDriver store_;
  std::vector<LogIndex> last_indexes_;
  std::mt19937_64 random_{1};
  std::vector<double> batch_seconds_;
  int depth_ = 0;  // Of the forked groups.
  uint64_t put_count_ = 0;
  Sequence fork_sequence_ = 0;
  double next_check_seconds_ = 0;
  uint64_t refused_count_ = 0;  // Batches that found the store full.
};

int RunBenchmark(int argument_count, char** arguments) {
  Settings settings;
  CLI::App app("Measures the disk store");
  app.add_option("scenario", settings.scenario)
      ->required()
      ->check(CLI::IsMember({"objects", "full", "cold", "catch-up", "blobs", "fork"}));
  app.add_option("directory", settings.store.directory, "Created, and deleted at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--objects", settings.object_count)->check(CLI::PositiveNumber);
  app.add_option("--operations", settings.operation_count)->check(CLI::PositiveNumber);
  app.add_option("--object-bytes", settings.object_bytes, "For blobs, a multiple of 1048576");
  app.add_option("--batch", settings.batch_size, "Writes for each sync")->check(CLI::PositiveNumber);
  app.add_option("--rate", settings.writes_per_second, "Writes per second");
  app.add_option("--groups", settings.group_count)->check(CLI::PositiveNumber);
  app.add_option("--cache-bytes", settings.store.record_cache_bytes);
  app.add_option("--payload-cache-bytes", settings.store.payload_cache_bytes);
  app.add_option("--checkpoint-records", settings.store.checkpoint_records);
  app.add_flag("--deletes", settings.deletes, "After the creates, four passes of overwrites, deletes and creates");
  app.add_option("--separation-records", settings.store.separation_records);
  app.add_flag("--skewed", settings.skewed);
  CLI11_PARSE(app, argument_count, arguments);
  if (settings.scenario == "blobs" && (settings.object_bytes == 0 || settings.object_bytes % (1 << 20) != 0)) {
    throw std::invalid_argument("--object-bytes must be a multiple of 1048576");
  }
  if (settings.scenario == "fork") settings.group_count = 1;
  Benchmark(settings).Run();
  std::filesystem::remove_all(settings.store.directory);
  return 0;
}

}  // namespace
}  // namespace kaskade

int main(int argument_count, char** arguments) {
  try {
    return kaskade::RunBenchmark(argument_count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
