#pragma once

#include <memory>
#include <optional>

#include "objects/records/value_retainer.h"
#include "replication/replica.h"

namespace kaskade {

// Returns the record with the highest index, if that exceeds `after_index`.
std::optional<ObjectRecord> FindNewestRecord(const Replica& replica, LogIndex after_index,
                                             uint64_t max_term = UINT64_MAX);

// Returns the highest index of the log and the records.
LogIndex FindHighestIndex(const Replica& replica);

// Returns the position through which an unfinished catch-up has copied the records, if that is past the end of the log.
std::optional<LogPosition> FindRecordPastLog(const Replica& replica);

// Whether the source `replica` has an intact disk, or the only other voter is destroyed.
bool IsLineageKnownUnstarted(const Replica& replica);

// Whether `report` shows that no other voter than the source has copied the lineage of `row`.
bool ProvesLineageUnstarted(const GroupRow& row, const Report& report);

// Rule X: all that the source holds becomes the committed start of the lineage that its row names.
class LineageAdopter {
 public:
  explicit LineageAdopter(Replica& replica) : replica_(replica) {}

  // Adopts the lineage if the replica is its source and has yet to start it. A row names its source for ever, and one
  // that has restarted may have lost a started lineage to damage or a rollback. So it needs `is_known_unstarted`.
  // Returns false while it retains the values that damaged entries would replace. Until then, call it periodically.
  bool Poll(bool is_known_unstarted);

 private:
  Replica& replica_;
  Epoch pending_lineage_ = 0;  // The lineage for which `retainer_` runs.
  std::unique_ptr<ValueRetainer> retainer_;
};

}  // namespace kaskade
