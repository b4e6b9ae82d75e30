#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "map/cluster_map.h"
#include "store/reserved_groups.h"
#include "store/store.h"
#include "wire/quarantine_messages.h"

namespace kaskade {

inline constexpr Duration kTruncatedVersionLifetime = 7 * 24h;

// Returns the key of the record that holds `version` in a quarantine group. It starts with the object's key.
std::string MakeQuarantineKey(const ObjectReference& version);
// Returns the version that the record `stored` of a quarantine group holds.
QuarantinedVersion ParseQuarantinedVersion(const StoredObject& stored);
// Returns the key with the name of the group-local `key`, and `hash`.
std::string ReplaceGroupLocalHash(std::string_view key, uint64_t hash);
// Returns `record` with the key by which a client addresses it in `group`.
ObjectRecord MakeAddressedRecord(const ClusterMap& map, GroupId group, ObjectRecord record);

// Removes `group` from `recovered_groups`, and returns whether it was there.
bool TakeReservedGroup(Store& store, GroupId group, std::vector<StoredGroup>& recovered_groups);

// One reserved group of the store, with a record for each quarantined version (docs/formats.md). A crash keeps a prefix
// of the store's mutations, so a version that is secured here before its group drops it needs no sync of its own.
//
// A version enters as a record. Unless the caller has its payload in memory, that record is missing until Poll has
// copied the payload from the version's group. A start resumes those copies.
class QuarantineArea {
 public:
  // The versions of an area that `expires` are erased after kTruncatedVersionLifetime.
  QuarantineArea(Store& store, const Clock& clock, const ClusterMap& map, GroupId group, bool expires)
      : store_(store), clock_(clock), map_(map), group_(group), expires_(expires) {}
  QuarantineArea(const QuarantineArea&) = delete;
  QuarantineArea& operator=(const QuarantineArea&) = delete;

  // Takes this area's group out of `recovered_groups`. Call it once, before all else.
  void Load(std::vector<StoredGroup>& recovered_groups);

  // Adds the version unless it is here, and returns whether it is secured, so that `group` may drop it. That holds once
  // its payload is here, or has proved absent or corrupt, or once the version is erased after a read error. Without
  // space, it adds the version only if `ignores_space`.
  bool SecureVersion(GroupId group, const ObjectRecord& record, QuarantineCause cause,
                     const std::optional<Bytes>& payload, bool ignores_space);
  // Whether `blob` of `group`, or without it any payload of `group`, is still to be copied.
  bool NeedsPayload(GroupId group, std::optional<RequestId> blob) const;
  std::optional<StoredObject> FindVersion(const ObjectReference& version) const;
  void EraseVersion(const ObjectReference& version);

  // Starts one bounded step of background work, unless one runs. Returns the next deadline.
  TimePoint Poll() { return clock_.now < next_poll_time_ ? next_poll_time_ : StartStep(); }

  // Whether a SecureVersion that has returned false would still do so, unless that waits for an unreadable payload.
  bool IsBusy() const { return IsCopying() || (is_awaiting_space_ && !HasSpace()); }
  bool IsCopying() const { return secured_index_ < last_missing_index_; }
  bool IsCounting() const { return has_unscanned_records_; }
  GroupId group() const { return group_; }
  // It lags the additions, and the start, by the steps of Poll.
  uint64_t version_count() const { return version_count_; }

 private:
  // A rebuild waits for each version, and then frees as much. A blob needs the credit of new payloads too.
  bool HasSpace() const { return store_.HasCredit(SpaceUse::kUrgent); }
  // Returns the version in `stored`, with the group that has its payload now. That changes with a split.
  QuarantinedVersion LocateVersion(const ObjectRecord& stored) const;
  TimePoint StartStep();
  void FinishStep();
  // Counts the next page of records, and queues the missing ones.
  void ScanNewRecords();
  void ExpireRecords();
  void EraseRecord(const ObjectRecord& stored);
  void CopyInlinePayloads();
  void InstallPayload(ObjectRecord stored, const Bytes& payload);
  // Finds out why the inline payload of the first of `missing_records_` was not read.
  void ProbeInlinePayload();
  void CopyBlob(uint64_t offset);
  // Removes the first of `missing_records_`, whose attempt has ended with `status`.
  void DequeueRecord(const Status& status);
  // Ends the attempt on the first of `missing_records_`. It stays queued if `status` shows a shortage of space.
  void FinishBlobCopy(const Status& status);

  Store& store_;
  const Clock& clock_;
  const ClusterMap& map_;
  const GroupId group_;
  const bool expires_;
  // The index of a record is the time of its addition in microseconds, raised to exceed all known ones.
  LogIndex last_index_ = 0;
  LogIndex last_missing_index_ = 0;  // Of those that SecureVersion has met.
  LogIndex scanned_index_ = 0;       // `version_count_` covers the records through it.
  LogIndex secured_index_ = 0;       // The payloads through it are copied, lost or in `unreadable_records_`.
  LogIndex oldest_index_ = 0;        // A lower bound.
  uint64_t version_count_ = 0;
  std::deque<ObjectRecord> missing_records_;  // Of the last page that was scanned.
  // By index. A read error says nothing about the bytes, so their groups keep them, and the copy is repeated.
  std::map<LogIndex, ObjectRecord> unreadable_records_;
  std::set<std::string> abandoned_keys_;  // Of the records that were erased while they were unreadable.
  TimePoint retry_time_;
  size_t unprobed_count_ = 0;  // The first of `missing_records_` await ProbeInlinePayload.
  bool has_unscanned_records_ = false;
  bool is_step_running_ = false;
  bool is_awaiting_space_ = false;
  TimePoint next_poll_time_ = kNever;
};

// Rule Q: the versions that this node's copies have dropped without proof that their group's history contains them.
class Quarantine {
 public:
  Quarantine(Store& store, const Clock& clock, const ClusterMap& map)
      : store_(store),
        map_(map),
        reported_(store, clock, map, kQuarantineGroup, /*expires=*/false),
        truncated_(store, clock, map, kExpiringQuarantineGroup, /*expires=*/true) {}

  QuarantineArea& GetArea(bool is_truncated) { return is_truncated ? truncated_ : reported_; }

  void Load(std::vector<StoredGroup>& recovered_groups) {
    reported_.Load(recovered_groups);
    truncated_.Load(recovered_groups);
    TakeReservedGroup(store_, kUnprovenGroup, recovered_groups);
  }
  // See QuarantineArea::SecureVersion.
  bool SecureVersion(GroupId group, const ObjectRecord& record, QuarantineCause cause,
                     const std::optional<Bytes>& payload = std::nullopt, bool ignores_space = false);
  // The same for each put and delete of `entry`.
  bool SecureEntry(GroupId group, const LogEntry& entry, QuarantineCause cause, bool ignores_space = false);
  TimePoint Poll() { return std::min(reported_.Poll(), truncated_.Poll()); }
  bool IsBusy() const { return reported_.IsBusy() || truncated_.IsBusy(); }
  bool NeedsPayload(GroupId group, std::optional<RequestId> blob = std::nullopt) const {
    return reported_.NeedsPayload(group, blob) || truncated_.NeedsPayload(group, blob);
  }
  uint64_t GetReportedCount() const { return reported_.version_count(); }
  // Whether that count is not final yet.
  bool IsCounting() const { return reported_.IsCounting(); }
  // Rule E5: an override in `epoch` may have abandoned acknowledged writes, so the truncated entries of earlier terms
  // count as forked.
  void SetOverrideEpoch(Epoch epoch) { override_epoch_ = epoch; }
  // Whether an entry at `position` may be acknowledged although its group's history lacks it.
  bool MayBeAcknowledged(LogPosition position) const { return position.term != 0 && position.term < override_epoch_; }

 private:
  Store& store_;
  const ClusterMap& map_;
  Epoch override_epoch_ = 0;
  QuarantineArea reported_;
  QuarantineArea truncated_;
};

}  // namespace kaskade
