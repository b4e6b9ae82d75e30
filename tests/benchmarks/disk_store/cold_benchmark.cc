// Measures one disk store on a modeled device with cold caches: its start, gets, a rebuild's reads and the scrub.
// The directory should be on tmpfs. See docs/performance.md.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <random>

#include "store/blob/pack_format.h"
#include "store/files/file_system.h"
#include "store/files/modeled_device.h"
#include "support/store/store_driver.h"

namespace kaskade {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr uint64_t kMaxInlineBytes = uint64_t{128} << 10;
constexpr uint64_t kRequestBytes = uint64_t{512} << 10;  // Of a rebuild, as are the next two.
constexpr uint64_t kMaxRequestObjectCount = 64;
constexpr size_t kRequestsPerRebuild = 8;
constexpr size_t kRebuildCount = 2;

struct Settings {
  uint64_t object_count = 500'000;
  uint64_t object_bytes = 4096;
  uint64_t replayed_count = 0;
  GroupId group_count = 96;
  bool uses_hard_disk = false;
  bool uses_blobs = false;
  bool is_unsorted = false;
  bool is_sparse = false;
  uint64_t page_cache_mb = 256;
  double gets_per_s = 1000;
  double duration_s = 5;
  DiskStoreOptions store{.cluster_id = "benchmark", .scrub_interval = 10'000h};
};

TimePoint GetNow() { return std::chrono::steady_clock::now(); }

// Leaves holes in place of the packed blobs' bytes.
class SparseFileSystem : public FileSystem {
 public:
  Status Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) override {
    if (file.path().parent_path().filename() != "packs" || offset < kTablePageCount * kPageSize)
      return FileSystem::Write(file, offset, parts);
    for (const std::string_view part : parts) offset += part.size();
    return Resize(file, std::max(offset, file.GetSize()));
  }
};

class Benchmark {
 public:
  explicit Benchmark(Settings settings)
      : settings_(std::move(settings)),
        payload_(MakeChunk(Bytes::FromString(std::string(settings_.object_bytes, 'x')))),
        last_indexes_(settings_.group_count) {
    settings_.uses_blobs |= settings_.object_bytes > kMaxInlineBytes;
    settings_.store.fault_switches = std::make_shared<FaultSwitches>();
    settings_.store.file_system =
        settings_.is_sparse ? std::make_shared<SparseFileSystem>() : std::make_shared<FileSystem>();
    if (settings_.is_unsorted) settings_.store.sort_window_bytes = 0;
  }

  void Run() {
    CreateStore();
    store_.Close();
    device_.emplace(settings_.uses_hard_disk ? DeviceKind::kHardDisk : DeviceKind::kFlash,
                    settings_.page_cache_mb << 20, counters_);
    Measure("start", [&] { Open(); });
    if (settings_.is_sparse) return store_.Close();
    counters_.is_suspended = true;
    AgeStore();
    WaitUntil([&] { return store_->IsAudited(0); });
    counters_.is_suspended = false;
    Measure("gets", [&] { RunGetsUntil([] { return false; }); });
    Measure("rebuild", [&] { RunRebuilds(); });
    // At this period the scrub reads as fast as it may.
    settings_.store.scrub_period = 1s;
    Open();
    store_.Poll();
    store_.SkipTime(settings_.store.scrub_interval);
    Measure("scrub", [&] {
      RunGetsUntil([&] { return store_->GetScrubProgress().pass_count != 0; });
      moved_bytes_ = store_->GetScrubProgress().read_bytes;
    });
    store_.Close();
  }

 private:
  // One reader of whole groups, as the node that rebuilds them.
  struct Rebuild {
    GroupId group = 0;
    LogIndex index = 1;
    uint64_t offset = 0;
    size_t pending_count = 0;
  };

  void Open() {
    const Status status = store_.Open(settings_.store);
    if (!status.ok()) throw std::runtime_error(status.message());
  }

  void AgeStore() {
    settings_.store.fault_switches->ages_store = true;
    WaitUntil([&] { return !settings_.store.fault_switches->ages_store; });
  }

  static std::string MakeKey(GroupId group, LogIndex index) {
    return fmt::format("clips/camera/{:016x}", (index << 20 | group) * 0x9E3779B97F4A7C15);
  }

  // Puts `count` objects into the groups in turn. `choose_key` maps a group and the new index to the key.
  void PutObjects(uint64_t count, const std::function<std::string(GroupId, LogIndex)>& choose_key) {
    for (uint64_t number = 0; number < count; store_.Sync()) {
      std::vector<std::pair<GroupId, LogEntry>> batch;
      size_t pending_count = 0;
      for (uint64_t bytes = 0; number < count && batch.size() < 256 && bytes < (16 << 20); bytes += payload_.size()) {
        const auto group = static_cast<GroupId>(number++ % settings_.group_count);
        const LogIndex index = ++last_indexes_[group];
        LogEntry& entry = batch.emplace_back(group, LogEntry{.payload = payload_.data}).second;
        entry.record = {{1, index},      EntryKind::kPut, choose_key(group, index),
                        payload_.size(), payload_.crc32c, 1'800'000'000'000'000 + index};
        if (!settings_.uses_blobs) continue;
        entry.payload.reset();
        entry.record.blob = RequestId{1, index};
        ++pending_count;
        store_->StageChunk(group, {1, index}, 0, payload_, [](const Status&) {});
        store_->CompleteBlob(group, {1, index}, payload_.size(), payload_.crc32c, [&](const Status& status) {
          KASKADE_CHECK(status.ok());
          --pending_count;
        });
      }
      WaitUntil([&] { return pending_count == 0 && !store_->IsBacklogged(); });
      for (const auto& [group, entry] : batch) store_.AppendAndApply(group, entry);
    }
  }

  void CreateStore() {
    Open();
    store_->EnableCommitProofs();
    PutObjects(settings_.object_count, MakeKey);
    AgeStore();
    old_count_ = settings_.object_count / settings_.group_count;
    if (settings_.replayed_count == 0) return;
    // With a blob in its index, a group looks up the previous record of each key that the replay changes.
    const bool used_blobs = std::exchange(settings_.uses_blobs, true);
    PutObjects(settings_.group_count, MakeKey);
    AgeStore();
    settings_.uses_blobs = used_blobs;
    PutObjects(settings_.replayed_count, [&](GroupId group, LogIndex index) {
      return MakeKey(group, index % 4 == 0 ? 1 + random_() % old_count_ : index);
    });
  }

  void Measure(std::string_view name, const std::function<void()>& run) {
    counters_.read_count = counters_.read_bytes = counters_.busy_ns = moved_bytes_ = 0;
    get_seconds_.clear();
    const TimePoint start_time = GetNow();
    run();
    const double seconds = Seconds(GetNow() - start_time).count();
    const auto read_bytes = static_cast<double>(counters_.read_bytes);
    fmt::print("{:<8}{:6.2f} s, busy {:.2f} s, {} reads of {:.0f} MB", name, seconds,
               static_cast<double>(counters_.busy_ns) / 1e9, counters_.read_count.load(), read_bytes / 1e6);
    if (moved_bytes_ != 0) {
      const auto moved_bytes = static_cast<double>(moved_bytes_);
      const auto get_bytes = bytes_per_get_ * static_cast<double>(get_seconds_.size());
      fmt::print(", {:.1f} MB/s, {:.2f} bytes read for each", moved_bytes / seconds / 1e6,
                 (read_bytes - get_bytes) / moved_bytes);
    } else if (!get_seconds_.empty()) {
      bytes_per_get_ = read_bytes / static_cast<double>(get_seconds_.size());
      fmt::print(", {:.2f} reads a get",
                 static_cast<double>(counters_.read_count) / static_cast<double>(get_seconds_.size()));
    }
    std::ranges::sort(get_seconds_);
    if (!get_seconds_.empty()) {
      fmt::print(", get p50 {:.2f} p99 {:.2f} ms", get_seconds_[get_seconds_.size() / 2] * 1e3,
                 get_seconds_[get_seconds_.size() * 99 / 100] * 1e3);
    }
    fmt::print("\n");
  }

  // Reads the first 128 KiB of uniformly chosen objects in an open loop, for at most the duration.
  void RunGetsUntil(const std::function<bool()>& is_done) {
    const TimePoint end_time = GetNow() + std::chrono::duration_cast<Duration>(Seconds(settings_.duration_s));
    size_t pending_count = 0;
    TimePoint next_time = GetNow();
    WaitUntil([&] {
      if (GetNow() >= end_time || is_done()) return pending_count == 0;
      while (next_time <= GetNow()) {
        ++pending_count;
        next_time +=
            std::chrono::duration_cast<Duration>(Seconds(std::exponential_distribution(settings_.gets_per_s)(random_)));
        const auto group = static_cast<GroupId>(random_() % settings_.group_count);
        const std::string key = MakeKey(group, 1 + random_() % old_count_);
        const auto finish = [&, start_time = GetNow()](const Result<Chunk>& chunk) {
          KASKADE_CHECK(chunk.ok() && payload_.data.view().starts_with(chunk->data.view()));
          get_seconds_.push_back(Seconds(GetNow() - start_time).count());
          --pending_count;
        };
        store_->PrefetchForRead(group, key, [this, group, key, finish] {
          store_->ReadPayload(group, store_->Lookup(group, key).value(), 0, kMaxInlineBytes, finish);
        });
      }
      return false;
    });
  }

  void RunRebuilds() {
    GroupId next_group = 0;
    std::vector<Rebuild> rebuilds(kRebuildCount);
    for (Rebuild& rebuild : rebuilds) rebuild.group = next_group++;
    RunGetsUntil([&] {
      for (Rebuild& rebuild : rebuilds) {
        while (rebuild.pending_count < kRequestsPerRebuild && rebuild.group < settings_.group_count) {
          settings_.uses_blobs ? RequestChunk(rebuild) : RequestPayloads(rebuild);
          if (rebuild.index > old_count_) std::tie(rebuild.group, rebuild.index) = std::pair(next_group++, 1);
        }
      }
      return next_group >= settings_.group_count + kRebuildCount;
    });
    WaitUntil([&] { return std::ranges::count(rebuilds, 0U, &Rebuild::pending_count) == kRebuildCount; });
  }

  void RequestPayloads(Rebuild& rebuild) {
    std::vector<ObjectReference> objects;
    for (; objects.size() < std::min(kRequestBytes / payload_.size(), kMaxRequestObjectCount) &&
           rebuild.index <= old_count_;
         ++rebuild.index) {
      objects.push_back({MakeKey(rebuild.group, rebuild.index), {1, rebuild.index}});
    }
    ++rebuild.pending_count;
    store_->ReadPackedPayloads(rebuild.group, std::move(objects), [&](const PackedPayloads& packed) {
      moved_bytes_ += packed.chunk.size();
      --rebuild.pending_count;
    });
  }

  void RequestChunk(Rebuild& rebuild) {
    const auto finish = [&](const Result<Chunk>& chunk) {
      if (chunk.ok()) moved_bytes_ += chunk->size();  // Otherwise the object has been replaced.
      --rebuild.pending_count;
    };
    const RequestId blob{1, rebuild.index};
    ++rebuild.pending_count;
    store_->PrefetchBlobForRebuild(rebuild.group, blob, rebuild.offset,
                                   [this, group = rebuild.group, blob, offset = rebuild.offset, finish] {
                                     store_->ReadBlobUnverified(group, blob, nullptr, offset, kRequestBytes, finish);
                                   });
    rebuild.offset += kRequestBytes;
    if (rebuild.offset >= payload_.size()) std::tie(rebuild.index, rebuild.offset) = std::pair(rebuild.index + 1, 0);
  }

  void WaitUntil(const std::function<bool()>& is_done) {
    while (!store_.WaitUntil(is_done, {})) {
    }
  }

  Settings settings_;
  const Chunk payload_;
  DeviceCounters counters_{};
  std::optional<ModeledDevice> device_;
  StoreDriver store_;
  std::vector<LogIndex> last_indexes_;
  LogIndex old_count_ = 0;  // Of the objects in each group that were sorted.
  std::mt19937_64 random_{1};
  std::vector<double> get_seconds_;
  double bytes_per_get_ = 0;
  uint64_t moved_bytes_ = 0;
};

int RunBenchmark(int argument_count, char** arguments) {
  Settings settings;
  CLI::App app("Measures the disk store on a modeled device");
  app.add_option("directory", settings.store.directory, "Created, and deleted at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--objects", settings.object_count)->check(CLI::PositiveNumber);
  app.add_option("--object-bytes", settings.object_bytes)->check(CLI::PositiveNumber);
  app.add_option("--replayed", settings.replayed_count, "Puts before the start, of which a quarter overwrite");
  app.add_option("--groups", settings.group_count)->check(CLI::PositiveNumber);
  app.add_option("--page-cache-mb", settings.page_cache_mb);
  app.add_option("--cache-bytes", settings.store.record_cache_bytes);
  app.add_option("--gets-per-s", settings.gets_per_s)->check(CLI::PositiveNumber);
  app.add_option("--duration-s", settings.duration_s, "Of each phase")->check(CLI::PositiveNumber);
  app.add_flag("--hard-disk", settings.uses_hard_disk);
  app.add_flag("--blobs", settings.uses_blobs, "Store small objects as blobs too");
  app.add_flag("--unsorted", settings.is_unsorted);
  app.add_flag("--sparse", settings.is_sparse, "Write no bytes of packed blobs, and measure only the start");
  CLI11_PARSE(app, argument_count, arguments);
  if (settings.object_count < settings.group_count) throw std::invalid_argument("--objects must be at least --groups");
  const bool is_packed = settings.object_bytes > kMaxInlineBytes && settings.object_bytes <= kMaxPackedBlobSize;
  const uint64_t required_bytes = settings.is_sparse && is_packed ? 0 : settings.object_count * settings.object_bytes;
  if (required_bytes >
      std::filesystem::space(std::filesystem::absolute(settings.store.directory).parent_path()).available / 4) {
    throw std::invalid_argument(
        fmt::format("the {} bytes of the objects exceed a quarter of the free space", required_bytes));
  }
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
