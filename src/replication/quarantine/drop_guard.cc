#include "replication/quarantine/drop_guard.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "kaskade/batch.h"
#include "map/retained_key.h"
#include "map/unresolved_version.h"
#include "replication/election/lineage.h"
#include "replication/log/term_ends.h"
#include "store/group_mark.h"
#include "store/salvaged_position.h"
#include "store/unproven_versions.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

// Whether `key` holds an S3 object or one of its versions.
bool IsS3ObjectKey(std::string_view key) {
  return key.starts_with(".s3/o/") || (IsRoutedKey(key) && GetRoutedKeyName(key).starts_with(".s3/v/"));
}

RequestPresence FindVersionInHistory(const GroupSnapshot& source, LogPosition position) {
  if (position.term == 0) return RequestPresence::kUnknown;  // A salvage has lost the term.
  if (position.index > source.applied.index && position.term >= source.applied.term) return RequestPresence::kUnknown;
  return position.term == source.applied.term ? RequestPresence::kPresent : FindRequestInHistory(source, position);
}

// A last page has the results instead of the term ends, and no first element that shows them to be complete.
GroupSnapshot GetSourceHistory(const CatchUpReply& page) {
  GroupSnapshot history = page.snapshot;
  if (page.is_last && history.result_horizon_unix_us == 0)
    history.results.insert(history.results.begin(), {.position = kHistoryStart});
  return history;
}

QuarantineCause GetUnprovenCause(const ObjectRecord& version) {
  return LacksChecksum(version) ? QuarantineCause::kUnverified : QuarantineCause::kUnproven;
}

// Whether a read of its key has another answer if the unproven `version` was committed. `current` is the key's record.
bool MakesKeyAmbiguous(const Replica& replica, const ObjectRecord& version,
                       const std::optional<StoredObject>& current) {
  // The gateways replicate or repair their other records, and no operator restores them.
  const bool is_internal = !FindS3Prefix(version.key).empty() && !IsS3ObjectKey(version.key);
  if (is_internal || IsRetainedKey(version.key)) return false;
  const LogEntry* entry = replica.log.FindUncommitted(version.key);
  if (entry != nullptr && entry->index() >= version.position.index) return false;
  if (!current) return version.kind == EntryKind::kPut;
  return !IsUnresolvedVersion(current->record.position) && current->record.position.index < version.position.index &&
         (version.kind == EntryKind::kPut || current->record.kind == EntryKind::kPut);
}

// Rule X commits the tail of an intact copy too. Returns false if `version` cannot become a record, since its payload
// is lost, or another history has its index. Requires: the quarantine has secured it, which has verified its payload.
bool CommitFinalEntry(Replica& replica, const ObjectRecord& version, const std::optional<StoredObject>& current) {
  Store& store = replica.context.store;
  QuarantineArea& area = replica.context.quarantine.GetArea(/*is_truncated=*/false);
  const ObjectReference reference{MakeAddressedRecord(replica.context.map, replica.group, version).key,
                                  version.position};
  const std::optional<StoredObject> copy = area.FindVersion(reference);
  if (!copy || copy->missing) return false;
  const std::vector<ObjectRecord> next = store.ScanByIndex(replica.group, version.position.index - 1, 1);
  if (!next.empty() && next.front().position.index == version.position.index &&
      next.front().position != version.position)
    return false;
  store.InstallRecord(replica.group, version,
                      /*replace_newer=*/current && IsUnresolvedVersion(current->record.position));
  if (!store.Lookup(replica.group, version.key).value().missing) area.EraseVersion(reference);
  return true;
}

// The clients of all releases fail the reads of a record with malformed metadata. Gateways fail those of an object
// without metadata, and can still replace it.
ObjectRecord MakeUnresolvedRecord(const std::string& key, LogPosition position) {
  constexpr const char* kMalformedMetadata = "\x7f";
  return {.position = position,
          .kind = EntryKind::kPut,
          .key = key,
          .metadata = IsS3ObjectKey(key) ? "" : kMalformedMetadata};
}

enum class Resolution : uint8_t { kPending, kSecured, kListed };

// Takes each version of one page that `resolve` has secured off the list. Returns whether none in the range is pending.
bool ResolveUnprovenVersions(Replica& replica, LogIndex after_index, LogIndex through_index,
                             const std::function<Resolution(const ObjectRecord&)>& resolve) {
  constexpr size_t kPageSize = 2048;  // Above the size of a catch-up's page, which is requested again for each.
  Store& store = replica.context.store;
  const std::vector<ObjectRecord> versions = ScanUnprovenVersions(store, replica.group, after_index, kPageSize);
  bool is_resolved = true;
  for (const ObjectRecord& version : versions) {
    if (version.position.index > through_index) return is_resolved;
    const Resolution resolution = resolve(version);
    if (resolution == Resolution::kSecured) EraseUnprovenVersion(store, replica.group, version);
    is_resolved &= resolution != Resolution::kPending;
  }
  return is_resolved && versions.size() < kPageSize;
}

}  // namespace

bool IsVersionListed(std::span<const ObjectRecord> page, const ObjectRecord& version) {
  const auto get_index = [](const ObjectRecord& record) { return record.position.index; };
  return std::ranges::any_of(
      std::ranges::equal_range(page, version.position.index, {}, get_index), [&](const ObjectRecord& listed) {
        return (listed.key == version.key || KASKADE_PLANTED_BUG("rebuild_compares_only_positions")) &&
               (listed.position == version.position || IsSalvagedPosition(version.position, listed.position));
      });
}

bool QuarantineUnprovenVersions(Replica& replica) {
  Quarantine& quarantine = replica.context.quarantine;
  Store& store = replica.context.store;
  if (quarantine.GetArea(/*is_truncated=*/false).IsCopying()) return false;
  LogIndex last_index = 0;
  bool is_secured = true;  // Also each earlier version, since those of one key must take effect in order.
  return ResolveUnprovenVersions(replica, 0, UINT64_MAX, [&](const ObjectRecord& version) {
    const std::optional<StoredObject> current = store.Lookup(replica.group, version.key);
    is_secured &= quarantine.SecureVersion(replica.group, version, GetUnprovenCause(version));
    if (WasInFinalLog(store, replica.group, version)) {
      if (!is_secured) return Resolution::kPending;
      if (CommitFinalEntry(replica, version, current)) return Resolution::kSecured;
    }
    const bool is_ambiguous = MakesKeyAmbiguous(replica, version, current);
    if (is_ambiguous && current && current->record.kind == EntryKind::kPut)
      is_secured &= quarantine.SecureVersion(replica.group, current->record, QuarantineCause::kUnproven);
    if (!is_secured) return Resolution::kPending;
    if (!is_ambiguous) return Resolution::kSecured;
    if (last_index == 0) last_index = FindHighestIndex(replica);
    ObjectRecord record = MakeUnresolvedRecord(version.key, {replica.row().lineage - 1, ++last_index});
    record.modified_unix_us = std::max(version.modified_unix_us, current ? current->record.modified_unix_us : 0);
    store.InstallRecord(replica.group, record, /*replace_newer=*/false);
    return Resolution::kSecured;
  });
}

bool MayHoldForkedWrites(const Replica& replica) {
  const GroupLog& log = replica.log;
  if (!replica.HasHistory() && log.lineage() != kNoLineage && log.lineage() != kDamagedLineage) return true;
  // A lineage starts with a snapshot in the term below it.
  if (log.lineage() == kDamagedLineage && log.last().term + 1 < replica.row().lineage) return true;
  return kForkMarkKind.Read(replica.context.store, replica.group).has_value();
}

void WriteForkMark(Store& store, GroupId group) { kForkMarkKind.Write(store, group, {}); }

void EraseForkMark(Store& store, GroupId group) { kForkMarkKind.Erase(store, group); }

// The same mutations make the entries garbage, so they need no space.
void QuarantineForkedTail(Replica& replica) {
  for (const LogEntry& entry : replica.log.CopyUnappliedEntries()) {
    replica.context.quarantine.SecureEntry(replica.group, entry, QuarantineCause::kForked,
                                           /*ignores_space=*/true);
  }
}

DropGuard::DropGuard(Replica& replica, const CatchUpReply& first_page)
    : replica_(replica), source_(GetSourceHistory(first_page)), may_hold_forked_writes_(MayHoldForkedWrites(replica)) {
  const auto match_record = [this](const ObjectRecord& record) {
    const bool is_contained = FindVersionInHistory(source_, record.position) == RequestPresence::kPresent;
    if (is_contained) matched_index_ = std::max(matched_index_, record.position.index);
    return is_contained;
  };
  const std::optional<ObjectRecord> newest = FindNewestRecord(replica, 0);
  // The first pages add records of another history, long before the pass reaches this one.
  if (newest) DetectFork(*newest);
  if (!newest || match_record(*newest)) {
    // An unfinished rebuild has records of two histories.
    are_records_contained_ =
        !newest || (replica.log.lineage() != kNoLineage && replica.log.lineage() != kDamagedLineage);
  } else if (source_.results.empty()) {
    // A source of release 34df209 sends no term ends, and no other evidence suggests a fork.
    are_records_contained_ = !may_hold_forked_writes_;
  } else {
    const uint64_t first_term = source_.results.front().position.term;
    const std::optional<ObjectRecord> older =
        first_term == 0 ? std::nullopt : FindNewestRecord(replica, 0, first_term - 1);
    for (const ObjectRecord& next :
         replica.context.store.ScanByIndex(replica.group, older ? older->position.index : 0, 1))
      match_record(next);
  }
}

RequestPresence DropGuard::FindVersion(LogPosition position) const {
  const RequestPresence presence = FindVersionInHistory(source_, position);
  return presence == RequestPresence::kUnknown && position.index <= matched_index_ ? RequestPresence::kPresent
                                                                                   : presence;
}

bool DropGuard::SecureUnprovenVersions(LogIndex after_index, LogIndex through_index,
                                       std::span<const ObjectRecord> records) {
  return ResolveUnprovenVersions(replica_, after_index, through_index, [&](const ObjectRecord& version) {
    if (IsVersionListed(records, version)) return Resolution::kListed;
    if (FindVersion(version.position) == RequestPresence::kPresent) return Resolution::kSecured;
    // The history has a retry of the same request.
    if (version.blob && std::ranges::count(records, version.blob, &ObjectRecord::blob) != 0)
      return Resolution::kSecured;
    // Without a fork, the history contains every acknowledged write.
    const bool is_reported = may_hold_forked_writes_ || replica_.context.quarantine.MayBeAcknowledged(version.position);
    const QuarantineCause cause = is_reported ? GetUnprovenCause(version) : QuarantineCause::kTruncated;
    return replica_.context.quarantine.SecureVersion(replica_.group, version, cause) ? Resolution::kSecured
                                                                                     : Resolution::kPending;
  });
}

// An applied request was committed, so its absence proves a fork, which the tail then belongs to as well.
void DropGuard::DetectFork(const ObjectRecord& record) {
  if (FindVersion(record.position) == RequestPresence::kAbsent && !IsRetainedKey(record.key) &&
      !std::exchange(may_hold_forked_writes_, true))
    WriteForkMark(replica_.context.store, replica_.group);
}

bool DropGuard::SecureRecord(const ObjectRecord& record) {
  if (are_records_contained_ || FindVersion(record.position) == RequestPresence::kPresent) return true;
  DetectFork(record);
  return replica_.context.quarantine.SecureVersion(
      replica_.group, record, may_hold_forked_writes_ ? QuarantineCause::kForked : QuarantineCause::kTruncated);
}

bool IsNewestRecordInHistory(const Replica& replica, const CatchUpReply& page) {
  const std::optional<ObjectRecord> newest = FindNewestRecord(replica, 0);
  return !newest || FindVersionInHistory(GetSourceHistory(page), newest->position) == RequestPresence::kPresent;
}

bool SecureTail(Replica& replica, const GroupSnapshot& source) {
  const std::vector<LogEntry> tail = replica.log.CopyUnappliedEntries();
  const bool is_forked = !tail.empty() && MayHoldForkedWrites(replica);
  bool is_secured = true;
  for (const LogEntry& entry : tail) {
    if (FindVersionInHistory(source, entry.record.position) == RequestPresence::kPresent) continue;
    is_secured &= replica.context.quarantine.SecureEntry(
        replica.group, entry, is_forked ? QuarantineCause::kForked : QuarantineCause::kTruncated);
  }
  // A truncated entry delays nothing. Its blob stays as an unused one until it is copied.
  return is_secured || !is_forked;
}

}  // namespace kaskade
