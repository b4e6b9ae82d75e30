#include "replication/election/report.h"

#include <algorithm>

namespace kaskade {

Report MakeReport(const Replica& replica, const ReportRequest& request) {
  const GroupLog& log = replica.log;
  LogIndex tail_after = replica.HasSerialStep(kFetchLog) ? log.last().index : log.FindTailStart();
  if (request.tail_after) tail_after = std::clamp(*request.tail_after, log.base().index, log.last().index);
  return {.header = replica.MakeHeader(request.header.sender_incarnation, /*with_row=*/true),
          .has_history = replica.HasHistory(),
          .last = log.last(),
          .commit_index = log.commit_index(),
          .acknowledged = replica.acknowledged(),
          .is_untrusted = !replica.IsTrusted(),
          .tail_previous = log.GetPosition(tail_after),
          .tail = log.CopyEntriesAfter(tail_after),
          .tail_starts_at_base = tail_after == log.base().index,
          .round = request.round,
          .log_only_index = replica.GetLogOnlyIndex()};
}

void SendReport(const Replica& replica, const ReportRequest& request) {
  replica.Send(replica.row().primary, MakeReport(replica, request));
}

}  // namespace kaskade
