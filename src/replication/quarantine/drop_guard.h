#pragma once

// Rule Q: decides which versions a copy must quarantine before it drops them.

#include <span>

#include "replication/log/divergence.h"
#include "replication/replica.h"

namespace kaskade {

// Whether `page`, which is in index order, has `version`, or the record of which a salvage has kept only the payload.
bool IsVersionListed(std::span<const ObjectRecord> page, const ObjectRecord& version);

// Whether the copy may hold acknowledged writes that the group's history lacks: it has diverged, or is of another
// lineage. That stays known, also through restarts, until it has been rebuilt.
bool MayHoldForkedWrites(const Replica& replica);
void WriteForkMark(Store& store, GroupId group);
void EraseForkMark(Store& store, GroupId group);

// Quarantines the unapplied entries of `replica`, which must drop them now, as forked.
void QuarantineForkedTail(Replica& replica);

// Rule S, before a lineage starts from `replica`. Returns false until all its unproven versions are quarantined,
// or committed as the tail of its log. A key that such a version may have changed becomes unresolved, and its proven
// version is quarantined too.
bool QuarantineUnprovenVersions(Replica& replica);

// Compares one copy with the history of a source. Each `Secure` method returns whether the copy may drop those versions
// now. If not, call it again once the Quarantine is no longer busy.
class DropGuard {
 public:
  // The snapshot of `first_page` has the source's term ends.
  DropGuard(Replica& replica, const CatchUpReply& first_page);

  // For an applied record.
  bool SecureRecord(const ObjectRecord& record);
  // Rule S: for the unproven versions with an index above `after_index`, through `through_index`. Those among the
  // source's `records` stay unproven until they are installed.
  bool SecureUnprovenVersions(LogIndex after_index, LogIndex through_index, std::span<const ObjectRecord> records);
  // Whether no applied record needs SecureRecord.
  bool AreRecordsContained() const { return are_records_contained_; }

 private:
  // kPresent also for a position that `matched_index_` proves.
  RequestPresence FindVersion(LogPosition position) const;
  void DetectFork(const ObjectRecord& record);

  Replica& replica_;
  const GroupSnapshot source_;
  bool may_hold_forked_writes_;
  // Two logs agree before a position that both hold. That proves the records that are older than all term ends.
  LogIndex matched_index_ = 0;
  bool are_records_contained_ = false;
};

// Whether the history of the source of `page`, a first or last one, has the newest record of `replica`. For an
// unfinished rebuild without a fork mark, that proves the older records too: each pass has checked its source so.
bool IsNewestRecordInHistory(const Replica& replica, const CatchUpReply& page);

// Secures the unapplied entries of `replica` that the history of `source`, which has its term ends, does not contain.
bool SecureTail(Replica& replica, const GroupSnapshot& source);

}  // namespace kaskade
