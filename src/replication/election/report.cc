#include "replication/election/report.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"
#include "map/ballot.h"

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
          .remaining_lease_us = GetReadLeaseMicroseconds(replica.context.map)};
}

void SendReport(const Replica& replica, const ReportRequest& request) {
  const GroupRow& row = replica.row();
  Report report = MakeReport(replica, request);
  if (!report.is_untrusted || AllowsBallots(row.term)) return replica.Send(row.primary, std::move(report));
  // Rule O. A primary of release 0244dab would count this report beside a silent voter. If it repeats its request, it
  // cannot peer without this voter, which then peers in its place.
  const NodeContext& context = replica.context;
  const PeerId primary = MakeNodePeer(row.primary.node);
  if (report.has_history && !context.network.AcceptsExtensions(primary)) {
    if (request.round == 0 || !context.network.LacksExtensions(primary)) return;
    KASKADE_COVER("follower: ask for the term of an old primary");
    return context.host.RequestTerm({replica.group, row.term, context.self.node});
  }
  // A primary of that release waits for a voter that is down only if a report names it as a partner.
  TargetSet partners;
  for (const Member voter : row.voters) {
    if (voter != replica.context.self) partners.push_back(voter.node);
  }
  const GroupHeader header = report.header;
  replica.Send(row.primary, PartnerReport{header, partners, std::move(report)});
}

}  // namespace kaskade
