#include "simulation/disk_store_replay.h"

#include <algorithm>
#include <cstdlib>
#include <random>

#include "base/codec.h"
#include "base/instrumentation.h"
#include "simulation/describe.h"
#include "simulation/event_queue.h"
#include "store/group_mark.h"
#include "store/reserved_groups.h"
#include "support/store/crashing_file_system.h"
#include "support/store/store_driver.h"

namespace kaskade::simulation {
namespace {

constexpr uint64_t kImageInterval = 64;  // The mean number of file system changes from one power cut to the next.

class Replay {
 public:
  Replay(const StoreRecording& recording, uint64_t seed) : recording_(recording), random_(seed) {
    std::string pattern = "/dev/shm/kaskade-replay-XXXXXX";
    KASKADE_CHECK(::mkdtemp(pattern.data()) != nullptr);
    root_ = pattern;
    options_ = {.directory = root_ / "data", .cluster_id = "simulation", .record_cache_bytes = 4 << 10};
    options_.segment_bytes = options_.tolerated_garbage_bytes = 4 << 10;
    options_.index_file_bytes = 2 << 10;
    options_.checkpoint_records = 4 + random_() % 40;
    options_.separation_records = 1 + random_() % 8;
    options_.compresses_index = random_() % 2 == 0;
    options_.blob_retention = 1s;
    for (size_t step = 0; step <= recording_.steps.size(); ++step) {
      for (const auto& [id, group] : GetImage(step).groups) {
        const auto [entry, is_new] = max_purge_horizons_.try_emplace(id);
        LogIndex& horizon = entry->second;
        // A child inherits the tombstones that its parent may still hold below an earlier, higher horizon.
        const GroupTree tree = GetImage(step).tree;
        if (is_new && IsPlacementGroup(id) && tree.root_count != 0 && !tree.IsRoot(id))
          horizon = max_purge_horizons_[tree.GetParent(id)];
        horizon = std::max(horizon, group.snapshot.purge_horizon);
      }
    }
  }
  Replay(const Replay&) = delete;
  Replay& operator=(const Replay&) = delete;
  ~Replay() {
    store_.Close();
    std::error_code error;
    std::filesystem::remove_all(root_, error);
  }

  void Run() {
    KASKADE_COVER("disk store: replay the mutations of a node");
    const auto file_system = std::make_shared<CrashingFileSystem>(options_.directory, random_());
    options_.file_system = file_system;
    file_system->image_interval = UINT64_MAX;
    OpenStore();
    store_->EnableCommitProofs();
    ImportInitialImage();
    file_system->image_interval = kImageInterval;
    for (size_t step = 1; step <= recording_.steps.size(); ++step) {
      recording_.steps[step - 1].repeat(store_);
      if (random_() % 3 == 0) store_.Poll();
      if (random_() % 20 == 0) store_.SkipTime(3s);
      if (random_() % 8 != 0) continue;
      store_.Sync();
      file_system->durable_step = step;
    }
    store_.Close();
    options_.file_system = nullptr;
    std::vector<CrashImage> images = file_system->TakeImages();
    images.push_back({options_.directory, "the end", recording_.steps.size()});
    for (const CrashImage& image : images) CheckRecovery(image);
  }

 private:
  const MemoryImage& GetImage(size_t step) const {
    return step == 0 ? recording_.initial_image : recording_.steps[step - 1].image;
  }

  void OpenStore() {
    if (const Status status = store_.Open(options_); !status.ok()) throw Failure("disk store: {}", status.message());
  }

  void ImportInitialImage() {
    const MemoryImage& image = recording_.initial_image;
    if (image.tree.root_count != 0) store_->SetGroupTree(image.tree);
    for (const auto& [id, group] : image.groups) {
      store_->InstallSnapshot(id, group.snapshot);
      for (const auto& [blob, payload] : group.blobs) KASKADE_CHECK(store_.StoreBlob(id, blob, payload.data).ok());
      for (const auto& [key, object] : group.objects)
        store_->InstallObject(id, object.stored.record, /*replace_newer=*/true, object.payload.data);
      for (const LogEntry& entry : group.tail) store_->AppendEntry(id, entry);
    }
    store_.Sync();
  }

  // Omits what the two stores may differ in: tombstones that either may have purged, and the time floors of those
  // purges.
  std::string DescribeGroups(Store& store) const {
    std::string text;
    for (const auto& [group, snapshot, tail] : store.TakeRecoveredGroups()) {
      if (snapshot != GroupSnapshot()) {
        text += fmt::format("G{} at {} #{:x}; ", group, Describe(snapshot.applied), HashKey(Encode(snapshot)));
      }
      for (const LogEntry& entry : tail)
        text += fmt::format("G{} tail {} #{:x}; ", group, Describe(entry.record), HashKey(Encode(entry)));
      std::vector<ObjectRecord> records = store.ScanByIndex(group, 0, SIZE_MAX);
      std::ranges::sort(records, {}, &ObjectRecord::key);
      const auto horizon = max_purge_horizons_.find(group);
      for (const ObjectRecord& record : records) {
        const bool may_be_purged = record.kind == EntryKind::kDelete && horizon != max_purge_horizons_.end() &&
                                   record.position.index <= horizon->second;
        if (may_be_purged || (group == kTimeFloorKind.area && record.key.starts_with(kTimeFloorKind.name))) continue;
        text += fmt::format("G{} {} #{:x}; ", group, Describe(record), HashKey(Encode(record)));
      }
    }
    return text;
  }

  const std::string& DescribeStep(size_t step) {
    const auto [description, is_new] = step_descriptions_.try_emplace(step);
    if (is_new) {
      MemoryStore model(GetImage(step));
      description->second = DescribeGroups(model);
    }
    return description->second;
  }

  // Returns a put that has its payload in `image` but not in the disk store.
  std::optional<ObjectRecord> FindLostPayload(const MemoryImage& image) {
    for (const auto& [id, group] : image.groups) {
      for (const auto& [key, object] : group.objects) {
        const ObjectRecord& record = object.stored.record;
        if (object.stored.missing || record.kind != EntryKind::kPut || record.size == 0) continue;
        const Result<Chunk> chunk = store_.Read(id, key);
        if (!chunk.ok() || ComputeCrc32c(chunk->data.view()) != record.crc32c) return record;
      }
    }
    return std::nullopt;
  }

  void CheckRecovery(const CrashImage& image) {
    options_.directory = image.directory;
    OpenStore();
    const std::string description = DescribeGroups(*store_);
    std::optional<ObjectRecord> lost_put;
    for (size_t step = image.durable_step; step <= recording_.steps.size(); ++step) {
      if (DescribeStep(step) != description) continue;
      lost_put = FindLostPayload(GetImage(step));
      if (!lost_put) return;
    }
    if (lost_put) throw Failure("disk store payload: {} is lost before {}", Describe(*lost_put), image.boundary);
    throw Failure("disk store state: before {} it holds {}\nbut its synced step {} has {}", image.boundary, description,
                  image.durable_step, DescribeStep(image.durable_step));
  }

  const StoreRecording& recording_;
  std::mt19937_64 random_;
  std::filesystem::path root_;
  DiskStoreOptions options_;
  StoreDriver store_;
  std::map<GroupId, LogIndex> max_purge_horizons_;
  std::map<size_t, std::string> step_descriptions_;
};

}  // namespace

void ReplayOnDiskStore(const StoreRecording& recording, uint64_t seed) { Replay(recording, seed).Run(); }

}  // namespace kaskade::simulation
