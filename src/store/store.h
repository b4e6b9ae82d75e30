#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/records.h"
#include "base/space_use.h"
#include "map/group_tree.h"

namespace kaskade {

struct StoreIdentity {
  uint64_t store_id = 0;    // Random.
  uint64_t boot_count = 0;  // Raised by each open; by 2 if damage may have cost the store a synced mutation.
};

// A key's applied record.
struct StoredObject {
  ObjectRecord record;
  bool missing = false;   // A put whose payload this store lacks.
  uint64_t location = 0;  // Private to the store. Valid until control returns to the driver.
};

// A coming use of a key, for Store::PrefetchMemory.
struct KeyAccess {
  enum class Kind : uint8_t { kRead, kAppend, kApply };

  GroupId group = 0;
  std::string_view key;  // Empty if the use needs no record.
  Kind kind = Kind::kRead;
  LogIndex index = 0;  // Of the entry, for kApply.
};

inline constexpr size_t kMaxKeyAccessCount = 128;

inline constexpr size_t kMaxPackedBytes = size_t{16} << 20;

struct StoredGroup {
  GroupId group = 0;
  GroupSnapshot snapshot;
  std::vector<LogEntry> tail;  // The entries after `snapshot.applied`, with those payloads that are undamaged.
};

// Names a call of one of the scans, and holds its arguments.
struct ScanQuery {
  enum class Kind : uint8_t { kByIndex, kByKey, kMissing, kKeys };

  Kind kind = Kind::kByIndex;
  LogIndex after_index = 0;
  std::string prefix;
  std::string start_after;
  size_t limit = 0;
};

// See Store::ScanKeys.
enum class KeyAction : uint8_t { kCopy, kSkip, kStop };
using KeySelector = std::function<KeyAction(std::string_view key, bool is_put)>;
struct KeyScan {
  std::vector<ObjectRecord> records;
  bool needs_prefetch = false;  // It stopped because it would have had to wait for the disk.
};

struct StoreStatistics {
  uint64_t used_bytes = 0;
  uint64_t available_bytes = 0;
  Duration pending_sync_time{};  // How long the oldest requested sync has been waiting.
  Duration last_sync_time{};     // How long the latest completed sync took.
  uint64_t unwritten_bytes = 0;  // Of mutations that wait in memory for the disk.
  Duration pending_read_time{};  // How long the oldest read of a record or a small payload has been running.
  uint64_t capacity_bytes = 0;   // The size of the file system, or a lower limit of the store.
  uint64_t reserve_bytes = 0;    // The level of the credit for new payloads.
  uint64_t garbage_bytes = 0;    // The part of `used_bytes` that background work can free.
};

// A node's durable state: for each group a log tail, the newest record of each key, payloads and request results.
//
// All calls and callbacks run on the node's thread. A callback runs exactly once, possibly inside the call, unless the
// store is destroyed first. Mutations take effect for all later calls at once. After a crash the store holds a prefix
// of the mutations, each whole, that includes all those covered by GetDurableSequence. The first mutation that names a
// group creates it. A failure that the store cannot hide, such as a failed sync, ends the process.
class Store {
 public:
  using ReadCallback = std::function<void(Result<Chunk>)>;

  virtual ~Store() = default;

  // Boot. Everything that is recovered is durable.

  virtual StoreIdentity GetIdentity() const = 0;
  // Chooses a new store ID, durably before it returns. The data stays.
  virtual void RenewStoreId() = 0;
  // If the previous open took its boot count only to ask for registration, and nothing has changed the store since,
  // this one takes the same count, and the result is true. Call it before any mutation.
  virtual bool ReuseBootCount() = 0;
  // Takes the next boot count after all, durably before it returns.
  virtual void RaiseBootCount() = 0;
  // Returns the groups found at open, none of which descends from another, even after a salvage. Call it once.
  virtual std::vector<StoredGroup> TakeRecoveredGroups() = 0;

  // Rule S: makes the store record proofs of commits from soon on. Release 34df209 can then no longer open it.
  virtual void EnableCommitProofs() {}
  // Records the cluster's tree soon, so that a salvage that has lost a fork keeps the groups free of overlap. Requires:
  // the cluster version allows splits.
  virtual void SetGroupTree(GroupTree /*tree*/) {}

  // Mutations.

  // Appends `entry` to the tail, after dropping the entries at or after its index.
  // Requires: applied index < `entry.index()` <= last index + 1.
  virtual void AppendEntry(GroupId group, const LogEntry& entry) = 0;

  // Moves the first entry of the tail, which must be `entry`, into the applied state: advances `applied`, adds a result
  // if the entry has a request ID, and replaces the record of each of its keys unless that has a higher or equal index.
  // A put is missing if it lacks its inline payload or if its blob is not complete here. A refusal deletes the blob
  // staged under its request ID, unless a record uses it; so does a put that replaces no record.
  void ApplyEntry(GroupId group, const LogEntry& entry) { ApplyTailEntry(group, entry, /*keeps_blob=*/false); }
  // Like ApplyEntry, but with `keeps_blob`, which only a refusal may have, its blob stays as an unused one.
  virtual void ApplyTailEntry(GroupId group, const LogEntry& entry, bool keeps_blob) = 0;

  // Sets the record of `record.key`, which was committed elsewhere. Does nothing if the key's record has the same
  // position, or a higher index unless `replace_newer`. A put becomes missing unless its blob is complete here or its
  // size is 0.
  void InstallRecord(GroupId group, const ObjectRecord& record, bool replace_newer) {
    InstallObject(group, record, replace_newer, {});
  }
  // Like InstallRecord, but the same mutation stores the verified inline `payload`, unless that is empty.
  virtual void InstallObject(GroupId group, const ObjectRecord& record, bool replace_newer, const Bytes& payload) = 0;

  // Removes the key's record without leaving a tombstone.
  virtual void EraseRecord(GroupId group, std::string_view key) = 0;

  // Has the effect on `blob` that an applied refusal has: frees it, unless a record uses it.
  virtual void ReleaseUnusedBlob(GroupId group, RequestId blob) = 0;

  // A damaged group keeps the payloads of the versions that have no record, for InstallRecord. This frees those with an
  // index above `after_index` and up to `through_index`. It is no mutation, so a start finds them again.
  virtual void DropUnclaimedPayloads(GroupId /*group*/, LogIndex /*after_index*/, LogIndex /*through_index*/) {}
  // It also keeps the blobs that it releases, since a truncated put shares its blob with its retry.
  virtual bool HasUnclaimedBlob(GroupId /*group*/, RequestId /*blob*/) const { return false; }
  // Frees those that it has released so far. A start finds the ones that were not yet removed again.
  virtual void DropUnclaimedBlobs(GroupId /*group*/) {}

  // Deletes, in the background, the files and blobs that a salvage has set aside.
  virtual void RemoveDamagedFiles() {}

  // Replaces the group's snapshot and drops its whole tail, unless GroupSnapshot::KeepsTailOf. The records stay.
  virtual void InstallSnapshot(GroupId group, const GroupSnapshot& snapshot) = 0;

  // Drops the results at or below `through_index`, and sets the snapshot's result horizon.
  virtual void TrimResults(GroupId group, LogIndex through_index, uint64_t result_horizon_unix_us) = 0;

  // Raises the snapshot's purge horizon. The store drops the tombstones at or below it when it chooses to, but keeps
  // those installed after the horizon was lowered again by InstallSnapshot. A store on disk first raises the group's
  // time floor (time_floor.h).
  virtual void PurgeTombstones(GroupId group, LogIndex purge_horizon) = 0;

  // Clears the missing flag of `key` if its record is at `position`. `payload` is the verified inline payload; for a
  // blob it is empty, and the call does nothing unless the blob is complete.
  virtual void RepairPayload(GroupId group, std::string_view key, LogPosition position, const Bytes& payload) = 0;

  // Rule K: makes the key's put missing, and frees its payload. Does nothing if another record uses its blob too.
  // Requires: that put has a payload here.
  virtual void EvictPayload(GroupId group, std::string_view key) = 0;

  // Gives the tail's entry at `entry.index()` the verified payload of `entry`. Requires: it is that entry, and lacks
  // it.
  virtual void RepairTailEntry(GroupId group, const LogEntry& entry) = 0;

  // Deletes everything that the store holds for `group`, staged blobs included.
  virtual void DeleteGroup(GroupId group) = 0;

  // Rule Y: replaces `parent` by its two children in `tree`, in one mutation that needs no credit. A child may be
  // forked again at once. Requires: the store holds no ancestor or descendant of `parent`, and every call has one
  // `tree`.
  //
  // - Each child gets the snapshot, whatever its lineage, and the tail after RestrictEntry (fork.h).
  // - It gets the records for which IsKeyInRange holds, with their payloads, blobs and missing flags, and a damaged
  //   group's unclaimed payloads of those keys. It must not be audited or have a missing count of 0 unless that is
  //   true.
  // - It gets a claim on each incomplete, unused, unclaimed or recently replaced blob, which then behaves as its own.
  //   Where a child would delete the blob, it only gives up its claim, and the last one deletes it. A record that takes
  //   the blob may cancel the other claims. A start may renew the claims on a blob that is still unused.
  // - Reads and prefetches of `parent` that are in progress finish normally, and its StageChunk and CompleteBlob calls
  //   take effect for the children. Later reads find `parent` empty. Later mutations must not name it while the store
  //   holds a descendant.
  // - If a crash loses the fork, a blob that was completed for a descendant belongs to `parent`.
  // - A child that is deleted may be created again, as an empty group.
  virtual void ForkGroup(GroupId parent, GroupTree tree) = 0;

  // Durability. Mutations cause no sync by themselves.

  // Has all mutations so far made durable soon, and returns the sequence that covers them.
  virtual Sequence RequestSync() = 0;
  // The driver polls the node whenever this advances.
  virtual Sequence GetDurableSequence() const = 0;
  // Whether the disk or the work that frees its space is so far behind that payloads should wait.
  virtual bool IsBacklogged() const = 0;
  // Returns the bytes of disk space that the store takes for `use` now. Each mutation lowers it. It is 0 for every use
  // while the mutations that wait for the disk fill their memory limit.
  virtual uint64_t GetCredit(SpaceUse use) const = 0;
  bool HasCredit(SpaceUse use) const { return GetCredit(use) != 0; }
  // While it is kNormal, a lack of credit ends by itself, since garbage counts as free.
  virtual SpaceState GetSpaceState() const = 0;
  virtual StoreStatistics GetStatistics() const = 0;

  // Records. These calls are always correct, but may wait for the disk unless they were prefetched.

  virtual bool IsCached(GroupId group, std::string_view key) const = 0;
  // Loads the key's record, or its absence, in the background, so that a Lookup in `done` does not wait.
  virtual void Prefetch(GroupId group, std::string_view key, std::function<void()> done) = 0;
  // The same for a `done` that reads the payload too.
  virtual void PrefetchForRead(GroupId group, std::string_view key, std::function<void()> done) {
    Prefetch(group, key, std::move(done));
  }
  // A hint that loads what `accesses` will touch into the CPU's cache. Requires: at most kMaxKeyAccessCount.
  virtual void PrefetchMemory(std::span<const KeyAccess> /*accesses*/) const {}
  // Loads, in the background, what InstallRecord will need for `records`, which may be destroyed once it calls `done`
  // or returns.
  virtual void PrefetchForInstall(GroupId group, std::span<const ObjectRecord> records, std::function<void()> done) = 0;
  // Loads, in the background, what the scan `query` will need.
  virtual void PrefetchScan(GroupId group, ScanQuery query, std::function<void()> done) = 0;
  // Returns the key's put or tombstone.
  virtual std::optional<StoredObject> Lookup(GroupId group, std::string_view key) = 0;

  // Each scan returns fewer than `limit` records only if no more match.
  // Puts and tombstones with an index above `after_index`, in index order. It passes `limit` to finish an index.
  virtual std::vector<ObjectRecord> ScanByIndex(GroupId group, LogIndex after_index, size_t limit) = 0;
  // Puts whose key starts with `prefix` and is above `start_after`, in key order.
  virtual std::vector<ObjectRecord> ScanByKey(GroupId group, std::string_view prefix, std::string_view start_after,
                                              size_t limit) = 0;
  // Missing puts with an index above `after_index`, in index order.
  virtual std::vector<ObjectRecord> ScanMissing(GroupId group, LogIndex after_index, size_t limit) = 0;
  // Calls `select` for the keys that start with `prefix` and are above `start_after`, in order, and returns the puts
  // that it copies. It includes the tombstones and erased keys that the store must pass, so that `select` bounds the
  // work. Requires: `select` copies only puts.
  virtual KeyScan ScanKeys(GroupId group, std::string_view prefix, std::string_view start_after, bool may_wait,
                           const KeySelector& select) = 0;
  // For some time after a fork it is an upper bound, which includes missing puts of the other descendants.
  virtual uint64_t GetMissingCount(GroupId group) const = 0;
  // False until the store has checked, since it was opened, that the files of the group's payloads are whole.
  virtual bool IsAudited(GroupId /*group*/) const { return true; }
  // Returns an index through which a recent pass of the scrub has read every payload of the group.
  virtual LogIndex GetScrubbedIndex(GroupId /*group*/) const { return 0; }

  // Payloads. Ranges are clipped to the size, and bytes are verified. A payload that fails its checksum, here or in the
  // background scrub, yields kCorrupted, and one that cannot be read kUnavailable. Either becomes missing. The store
  // keeps its bytes until they are replaced, and clears the flag by itself if a later read finds them intact.

  // Works even if the put `object` is replaced meanwhile. If it is missing, reads the kept bytes or yields kNotFound.
  virtual void ReadPayload(GroupId group, const StoredObject& object, uint64_t offset, uint32_t length,
                           ReadCallback done) = 0;
  // Reads the inline payloads of those `objects` that are applied records here. Needs no prefetch. It may leave out the
  // payloads after the first kMaxPackedBytes. It adds those whose records a salvage has lost, but unverified.
  // It reads ahead if the calls for a group name consecutive records in index order.
  virtual void ReadPackedPayloads(GroupId group, std::vector<ObjectReference> objects,
                                  std::function<void(PackedPayloads)> done) = 0;
  // For a reader of the whole `blob` that is not urgent: loads several MiB around `offset` in the background.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): an override keeps `done`.
  virtual void PrefetchBlobForRebuild(GroupId /*group*/, RequestId /*blob*/, uint64_t /*offset*/,
                                      std::function<void()> done) {
    done();
  }
  // Reads a complete blob, or yields kNotFound. The blob of a replaced record stays readable for some seconds, and
  // longer while it is being read, unless space is short. The intact ranges of a damaged blob stay readable too.
  virtual void ReadBlob(GroupId group, RequestId blob, uint64_t offset, uint32_t length, ReadCallback done) = 0;
  // Like ReadBlob, for sending: the chunk may be an unverified file extent; a receiver whose check fails must ask for
  // a ReadBlob. `record` is the applied record that uses the blob; if it is null, a staged range is readable too.
  virtual void ReadBlobUnverified(GroupId group, RequestId blob, const ObjectRecord* record, uint64_t offset,
                                  uint32_t length, ReadCallback done) = 0;

  // Blobs. A complete blob is durable, and stays until a refusal or the replacement of its record is durably applied.
  // The records of a move's source and target (FindBlobSource) may both use it. It then stays until both are replaced.
  // The store may delete an incomplete blob at a crash, when it has been idle for minutes, or among thousands.

  // Adds those bytes of the verified `chunk` that lie past the staged size, and calls `done` when they are written.
  // Two senders may stage the same blob at once. Requires: `offset <= GetStagedSize(group, blob)`.
  void StageChunk(GroupId group, RequestId blob, uint64_t offset, Chunk chunk, std::function<void(Status)> done) {
    StageChunkFor(SpaceUse::kPayload, group, blob, offset, std::move(chunk), std::move(done));
  }
  // Like StageChunk, but yields kNoSpace only without credit for `use`.
  virtual void StageChunkFor(SpaceUse use, GroupId group, RequestId blob, uint64_t offset, Chunk chunk,
                             std::function<void(Status)> done) = 0;
  // Counts the chunks of all earlier calls, written or not.
  virtual uint64_t GetStagedSize(GroupId group, RequestId blob) const = 0;
  // Makes the blob complete, once its chunks are written. Yields kCorrupted, and deletes an incomplete blob, if `size`
  // or `crc32c` do not match.
  virtual void CompleteBlob(GroupId group, RequestId blob, uint64_t size, uint32_t crc32c,
                            std::function<void(Status)> done) = 0;
  virtual bool HasCompleteBlob(GroupId group, RequestId blob) const = 0;
  // Call every second while a transfer needs `blob`. If it is replaced, that counts as a read. If it is incomplete, the
  // store tries to keep it through a crash. Returns whether it is incomplete, unused or replaced, without any I/O.
  virtual bool RetainBlob(GroupId group, RequestId blob) = 0;
  // Returns the key of the replaced record whose blob is still readable. A restart may forget it.
  virtual std::optional<std::string> FindReplacedKey(GroupId /*group*/, RequestId /*blob*/) const {
    return std::nullopt;
  }
  // Returns the complete blobs that no applied record uses or has used.
  virtual std::vector<RequestId> ListUnusedBlobs(GroupId group) const = 0;
};

}  // namespace kaskade
