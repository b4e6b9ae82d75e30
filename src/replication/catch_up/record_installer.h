#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "replication/quarantine/drop_guard.h"
#include "replication/replica.h"
#include "store/time_floor.h"

namespace kaskade {

// Whether the copy has given up its position, and so replaces all its records by those of a source.
inline bool IsRebuilding(const GroupLog& log) {
  return log.lineage() == kNoLineage || log.lineage() == kDamagedLineage;
}

// An `urgent` transfer also uses the space for urgent puts.
bool HasSpaceForRecords(const Replica& replica, bool urgent);

// Loads what a rebuild needs for one step over the own records after `after_index` that `page` does not list.
void PrefetchUnlistedRecords(NodeContext& context, std::shared_ptr<const CatchUpReply> page, LogIndex after_index,
                             std::function<void()> done);

// Rule C: writes the pages of one catch-up to the store. It skips the records that do not fit, and in a rebuild erases
// those that the source does not list.
class RecordInstaller {
 public:
  // After any but the first, the page must be requested again.
  enum class Outcome : uint8_t { kInstalled, kStorePaused, kAwaitingQuarantine, kErasing };

  RecordInstaller(Replica& replica, bool urgent) : replica_(replica), urgent_(urgent) {}

  // Leaves out the records through `verify_only_index`. `payloads` are those of a RefillReply, or none.
  Outcome InstallPage(const CatchUpReply& page, const PackedPayloads& payloads, LogIndex verify_only_index);
  // After kErasing, the page's range has more own records than one step may erase. Call ContinueErasure until it
  // returns anything else, each time once IsErasureReady.
  bool IsErasureReady() const { return *erasure_.is_prefetched; }
  Outcome ContinueErasure();
  // Call before the log gives up its position. After rule X, its tail may hold the last copy of a payload.
  void KeepTailPayloads() { dropped_tail_ = replica_.log.CopyUnappliedEntries(); }
  void SetUrgent(bool urgent) { urgent_ = urgent; }
  void StartPass() { last_skipped_.reset(); }
  // The space for urgent puts is then kept for the records after `permit.index`.
  void SetSkipPermit(const SkipPermit& permit) { skip_permit_ = permit; }
  bool HasSpaceForRecord(LogIndex index) const;
  // Lets a store that is short of space omit tombstones. Requires: `index` is at most the end of this member's log, or
  // every other voter has durably applied it.
  void RaisePurgeLimit(LogIndex index) { purge_limit_ = std::max(purge_limit_, index); }
  // Raises the time floor and the horizon of `snapshot` as a purge of those would have. Returns whether there are any.
  bool PurgeOmittedTombstones(GroupSnapshot& snapshot);
  // Rule L: asks the primary to release the unused blobs whose puts have ended. A member that skips records takes no
  // results, so its own log never shows that. Requires: `has_skipped_records`.
  void RequestBlobReleases(const std::vector<RequestResult>& source_results) const;

  // In this pass, which then goes on with the records that free space.
  bool has_skipped_records() const { return last_skipped_.has_value(); }
  // Requires: `has_skipped_records`.
  LogPosition last_skipped() const { return last_skipped_.value(); }

 private:
  struct Erasure {
    LogIndex cursor = 0;
    size_t unsecured_count = 0;
    std::shared_ptr<const CatchUpReply> page;  // These two are set once a step has returned kErasing.
    std::shared_ptr<bool> is_prefetched;
  };

  Outcome StartErasure(const CatchUpReply& page);
  // Takes one step of `erasure_`, and prefetches the next. Returns kInstalled at the end of the range of `page`.
  Outcome EraseUnlistedRecords(const CatchUpReply& page);
  Outcome SecureReplacedRecords(const CatchUpReply& page);
  // Returns false unless `record` is a tombstone that no member needs and that the store has no space to retain.
  bool OmitTombstone(const ObjectRecord& record, LogIndex source_applied_index);
  // Returns false if the store is paused.
  bool InstallRecord(const ObjectRecord& record, const Bytes& payload, bool is_last_of_index);
  // Whether this store holds the payload of `record`, and would free it if the record were skipped.
  bool ClaimsPayload(const ObjectRecord& record, const std::optional<StoredObject>& stored) const;
  void SkipRecord(const ObjectRecord& record);
  // Rule L: frees the blob whose release the tombstone `record` shows, since this pass never reaches that entry.
  void ApplyBlobRelease(const ObjectRecord& record);

  Replica& replica_;
  bool urgent_;
  std::optional<LogPosition> last_skipped_;  // The highest of this pass.
  SkipPermit skip_permit_;
  LogIndex purge_limit_ = 0;
  LogIndex omitted_index_ = 0;  // The highest index and time among the omitted tombstones.
  TombstoneTimes omitted_times_;
  Erasure erasure_;
  std::optional<DropGuard> drop_guard_;  // From the first page of a rebuild on.
  // The unused blobs at the first skip of the pass, by their release key. No skipped record or entry uses one.
  std::map<std::string, RequestId> releasable_blobs_;
  std::vector<LogEntry> dropped_tail_;
};

}  // namespace kaskade
