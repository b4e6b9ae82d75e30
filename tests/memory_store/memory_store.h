#pragma once

#include <deque>
#include <functional>
#include <map>
#include <random>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "memory_store/memory_image.h"
#include "store/store.h"

namespace kaskade {

struct MemoryStoreOptions {
  uint64_t seed = 1;                     // Also chooses store IDs, so give each open its own.
  double late_callback_probability = 0;  // A late callback waits for RunNextCallback.
  double cache_miss_probability = 0;     // That a key is not cached until it is prefetched.
};

// A deterministic Store in memory: the simulator's disk, and the reference model for the real store. Nothing happens by
// itself; the driver completes syncs and runs late callbacks and background work. It aborts on a broken precondition.
class MemoryStore : public Store {
 public:
  // Opens `image`.
  explicit MemoryStore(MemoryImage image = {}, const MemoryStoreOptions& options = {});

  // The driver's side.

  // Returns the result of the latest RequestSync.
  Sequence GetRequestedSequence() const { return requested_sequence_; }
  // Makes the mutations through `sequence` durable.
  void CompleteSync(Sequence sequence);
  size_t GetLateCallbackCount() const { return late_callbacks_.size(); }
  // Runs a random one of the late callbacks. Returns false if there is none.
  bool RunNextCallback();
  // Drops some of the purgeable tombstones, scrubs, empties the cache and forgets the blobs of replaced records.
  void RunBackgroundWork();
  void DropIncompleteBlobs();

  bool has_damaged_files() const { return has_damaged_files_; }
  void SetBacklogged(bool is_backlogged) { is_backlogged_ = is_backlogged; }
  void SetScrubbedIndex(LogIndex index) { scrubbed_index_ = index; }
  void SetSpaceState(SpaceState state) { space_state_ = state; }
  // Takes away the credit of `use` and of the uses before it, once the store has taken `mutation_count` more mutations.
  void DenyCredit(std::optional<SpaceUse> use, uint64_t mutation_count = 0);
  // Leaves the store `free_bytes` for what it does not hold yet, or any number. Its credits and its state then follow
  // from what it stores, and what it drops is garbage until RunBackgroundWork.
  void LimitFreeBytes(std::optional<uint64_t> free_bytes, uint64_t reserve_bytes = 0);
  // Requires: the free bytes are limited.
  int64_t CountFreeBytes() const;
  void SetAvailableBytes(uint64_t available_bytes) { available_bytes_ = available_bytes; }
  void SetSyncTimes(Duration pending_sync_time, Duration last_sync_time);
  // Damages the payload of the key's applied record. Returns false if the store holds none.
  bool CorruptPayload(GroupId group, std::string_view key);

  // With all mutations, as after a clean close.
  const MemoryImage& GetImage() const { return image_; }
  const MemoryImage& GetDurableImage() const { return durable_image_; }
  // Returns what a crash leaves: the durable mutations and a random prefix of the others.
  MemoryImage MakeCrashImage();

  // Store.

  StoreIdentity GetIdentity() const override { return image_.identity; }
  void RenewStoreId() override;
  bool ReuseBootCount() override;
  void RaiseBootCount() override { durable_image_.identity.boot_count = ++image_.identity.boot_count; }
  std::vector<StoredGroup> TakeRecoveredGroups() override { return std::exchange(recovered_groups_, {}); }

  void RemoveDamagedFiles() override { has_damaged_files_ = false; }
  void AppendEntry(GroupId group, const LogEntry& entry) override;
  void ApplyTailEntry(GroupId group, const LogEntry& entry, bool keeps_blob) override;
  void InstallObject(GroupId group, const ObjectRecord& record, bool replace_newer, const Bytes& payload) override;
  void EraseRecord(GroupId group, std::string_view key) override;
  void ReleaseUnusedBlob(GroupId group, RequestId blob) override;
  void InstallSnapshot(GroupId group, const GroupSnapshot& snapshot) override;
  void TrimResults(GroupId group, LogIndex through_index, uint64_t result_horizon_unix_us) override;
  void PurgeTombstones(GroupId group, LogIndex purge_horizon) override;
  void RepairPayload(GroupId group, std::string_view key, LogPosition position, const Bytes& payload) override;
  void EvictPayload(GroupId group, std::string_view key) override;
  void RepairTailEntry(GroupId group, const LogEntry& entry) override;
  void DeleteGroup(GroupId group) override;
  void ForkGroup(GroupId parent, GroupTree tree) override;
  void SetGroupTree(GroupTree tree) override { image_.tree = tree; }

  Sequence RequestSync() override { return requested_sequence_ = image_.sequence; }
  Sequence GetDurableSequence() const override { return durable_image_.sequence; }
  bool IsBacklogged() const override { return is_backlogged_; }
  LogIndex GetScrubbedIndex(GroupId /*group*/) const override { return scrubbed_index_; }
  SpaceState GetSpaceState() const override;
  uint64_t GetCredit(SpaceUse use) const override;
  StoreStatistics GetStatistics() const override;

  bool IsCached(GroupId group, std::string_view key) const override;
  void Prefetch(GroupId group, std::string_view key, std::function<void()> done) override;
  void PrefetchForInstall(GroupId /*group*/, std::span<const ObjectRecord> /*records*/,
                          std::function<void()> done) override {
    RunCallback(std::move(done));
  }
  void PrefetchScan(GroupId /*group*/, ScanQuery /*query*/, std::function<void()> done) override {
    RunCallback(std::move(done));
  }
  std::optional<StoredObject> Lookup(GroupId group, std::string_view key) override;
  std::vector<ObjectRecord> ScanByIndex(GroupId group, LogIndex after_index, size_t limit) override;
  std::vector<ObjectRecord> ScanByKey(GroupId group, std::string_view prefix, std::string_view start_after,
                                      size_t limit) override;
  KeyScan ScanKeys(GroupId group, std::string_view prefix, std::string_view start_after, bool may_wait,
                   const KeySelector& select) override;
  std::vector<ObjectRecord> ScanMissing(GroupId group, LogIndex after_index, size_t limit) override;
  uint64_t GetMissingCount(GroupId group) const override;

  void ReadPayload(GroupId group, const StoredObject& object, uint64_t offset, uint32_t length,
                   ReadCallback done) override;
  void ReadPackedPayloads(GroupId group, std::vector<ObjectReference> objects,
                          std::function<void(PackedPayloads)> done) override;
  void ReadBlobUnverified(GroupId group, RequestId blob, const ObjectRecord* record, uint64_t offset, uint32_t length,
                          ReadCallback done) override;
  void ReadBlob(GroupId group, RequestId blob, uint64_t offset, uint32_t length, ReadCallback done) override;

  void StageChunkFor(SpaceUse use, GroupId group, RequestId blob, uint64_t offset, Chunk chunk,
                     std::function<void(Status)> done) override;
  uint64_t GetStagedSize(GroupId group, RequestId blob) const override;
  void CompleteBlob(GroupId group, RequestId blob, uint64_t size, uint32_t crc32c,
                    std::function<void(Status)> done) override;
  bool HasCompleteBlob(GroupId group, RequestId blob) const override { return FindBlob(group, blob) != nullptr; }
  std::vector<RequestId> ListUnusedBlobs(GroupId group) const override;
  // It keeps no blob for longer.
  bool RetainBlob(GroupId group, RequestId blob) override;

 private:
  using BlobKey = std::pair<GroupId, RequestId>;
  using Change = std::function<void(MemoryImage&)>;

  // A change that `image_` has and `durable_image_` lacks.
  struct PendingChange {
    Sequence sequence = 0;  // The sync that covers it.
    bool survives_crash = false;
    Change apply;
  };

  // Applies `change` to the group as one mutation.
  template <typename GroupChange>
  void Mutate(GroupId group, GroupChange change);
  // Applies a change of the store's own, which the next mutation's sync covers.
  void ChangeInBackground(Change change, bool survives_crash = false);
  // Keeps the key's payload readable, since the next mutation may replace its record.
  void RetainPayload(GroupId group, std::string_view key);
  // Deletes the corrupt payload of `object`, or with a null `object` the corrupt `blob`.
  void DiscardPayload(GroupId group, const MemoryObject* object, std::optional<RequestId> blob);
  Status FinishBlob(const BlobKey& key, uint64_t size, uint32_t crc32c);
  // Aborts if `group` is new, and the store holds one of its ancestors or descendants.
  void CheckOverlap(GroupId group) const;
  void RunCallback(std::function<void()> callback);
  void DeliverRange(const MemoryPayload& payload, uint64_t offset, uint32_t length, ReadCallback done);
  uint64_t CountLiveBytes() const;
  bool DrawFlag(double probability);

  const MemoryGroup& GetGroup(GroupId group) const;
  const MemoryPayload* FindBlob(GroupId group, RequestId blob) const;
  std::vector<ObjectRecord> ScanInIndexOrder(GroupId group, LogIndex after_index, size_t limit,
                                             bool only_missing) const;

  const MemoryStoreOptions options_;
  std::mt19937_64 random_;
  MemoryImage image_;
  MemoryImage durable_image_;
  bool may_reuse_boot_count_ = false;
  std::deque<PendingChange> pending_changes_;
  Sequence requested_sequence_ = 0;
  std::vector<StoredGroup> recovered_groups_;

  std::map<BlobKey, std::string> incomplete_blobs_;
  std::map<BlobKey, MemoryPayload> replaced_blobs_;
  std::map<uint64_t, MemoryPayload> replaced_payloads_;  // By location.
  std::vector<std::function<void()>> late_callbacks_;
  uint64_t cache_salt_ = 0;
  std::set<uint64_t> loaded_key_hashes_;

  bool is_backlogged_ = false;
  bool has_damaged_files_ = true;
  LogIndex scrubbed_index_ = 0;
  SpaceState space_state_ = SpaceState::kNormal;
  std::optional<uint64_t> capacity_bytes_;
  uint64_t reserve_bytes_ = 0;
  uint64_t garbage_bytes_ = 0;
  std::optional<SpaceUse> denied_use_;
  Sequence denial_sequence_ = 0;
  uint64_t available_bytes_ = uint64_t{1} << 40;  // While `space_state_` is kNormal.
  StoreStatistics statistics_;
};

}  // namespace kaskade
