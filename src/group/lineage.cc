#include "group/lineage.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace kaskade {

void AdoptLineage(Replica& replica) {
  KASKADE_COVER("group: start a new lineage");
  GroupLog& log = replica.log;
  Store& store = replica.context.store;
  log.CommitThrough(log.last().index);
  LogIndex highest_index = log.last().index;
  for (std::vector<ObjectRecord> records;
       !(records = store.ScanByIndex(replica.group, highest_index, replica.options().catch_up_page_records)).empty();) {
    highest_index = records.back().position.index;
  }
  GroupSnapshot snapshot = log.MakeSnapshot(/*with_results=*/true);
  // Just below the first term of the lineage, and above every term before it.
  snapshot.applied = {replica.row.lineage - 1, highest_index + 1};
  snapshot.lineage = replica.row.lineage;
  // Requests in the lost part of the log may be retried, and their outcome is unknown.
  snapshot.result_horizon_unix_us = std::max(snapshot.result_horizon_unix_us, replica.context.clock.unix_us);
  // A write in the surviving part has one copy at most, so a retry of it must not be acknowledged either.
  for (RequestResult& result : snapshot.results) {
    if (result.result == StatusCode::kOk && !KASKADE_PLANTED_BUG("acknowledge_across_lineages")) {
      result.result = StatusCode::kOutcomeUnknown;
    }
  }
  log.InstallSnapshot(snapshot);
  replica.acknowledged = {};
  replica.gate_sequence = store.RequestSync();
}

}  // namespace kaskade
