#pragma once

// Rule C. After a restore of older disks, a group can continue without a store that has committed later entries of the
// same lineage. If that store returns, its log has diverged from the group's history below its own commit index.

#include <optional>
#include <span>
#include <vector>

#include "replication/replica.h"

namespace kaskade {

// Whether the log of `replica` may have diverged. An entry of the row's term proves all that precede it.
bool MayHaveDiverged(const Replica& replica);

// Returns the newest record past the commit index. An unfinished catch-up has copied it, so it was committed too.
std::optional<ObjectRecord> FindCopiedRecord(Replica& replica);

// Returns the newest such record of each of the first 128 terms that have one. Each may be of a different catch-up.
std::vector<ObjectRecord> ListCopiedTermEnds(const Replica& replica);

// Whether no log can hold `position`, the committed entries of `log`, and its `copied_record`.
bool ContradictsCommits(const GroupLog& log, const std::optional<ObjectRecord>& copied_record, LogPosition position);
// Likewise for `previous` and the positions of `entries`.
bool ContradictsCommits(const GroupLog& log, const std::optional<ObjectRecord>& copied_record, LogPosition previous,
                        std::span<const LogEntry> entries);

// Returns the position of the newest committed request of `log`, or index 0.
LogPosition GetLastRequest(const GroupLog& log);

enum class RequestPresence : uint8_t { kPresent, kAbsent, kUnknown };

// Returns whether the history of `snapshot`, which has its results and term ends, includes the request at `position`.
// That history ends at `snapshot.applied`.
RequestPresence FindRequestInHistory(const GroupSnapshot& snapshot, LogPosition position);

// Makes the copy a damaged one, which counts for nothing until it has been rebuilt and never starts a lineage again.
void MarkDiverged(Replica& replica);

// Rule E6, for a node that has seen an abandoned epoch: takes the history from each of its copies, in `store` and in
// `recovered_groups`. They keep their records and tails until rule Q has compared them with a source. Adds the loss
// mark, since the abandoned history may have deleted copies. Call it before the DataService exists.
void MarkCopiesDiverged(Store& store, std::vector<StoredGroup>& recovered_groups);

}  // namespace kaskade
