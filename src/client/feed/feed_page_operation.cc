#include "client/feed/feed_page_operation.h"

#include "base/status.h"
#include "client/client_context.h"

namespace kaskade {

Status CheckFeedVersion(ClientContext& context) {
  if (context.map.HasVersion(ClusterVersion::kUpgradedServers)) return {};
  context.map_cache.RequestRefresh();
  return {StatusCode::kUnavailable, "the feed needs cluster version 2; upgrade all monitors and nodes first"};
}

FeedPageOperation::FeedPageOperation(ClientContext& context, FeedPageRequest request, Callback<Result<FeedPage>> done)
    : ClientOperation(context, context.ComputeDeadline()), request_(std::move(request)), done_(std::move(done)) {}

void FeedPageOperation::HandleReply(FeedPageReply&& reply) {
  if (reply.header.tag != request_.tag) return;
  const GroupRow* row = context_.map.groups.Find(GetQueriedGroup());
  if (reply.pages.size() != 1 || row == nullptr || reply.pages[0].lineage < row->lineage) {
    next_send_time_ = context_.ComputeRetryTime(attempt_count_);
    return;
  }
  Stop();
  done_(std::move(reply.pages[0]));
}

bool FeedPageOperation::HandleDisconnect(NodeId node) {
  if (node == node_) next_send_time_ = std::min(next_send_time_, context_.ComputeRetryTime(attempt_count_));
  return node == node_;
}

void FeedPageOperation::Advance() {
  if (context_.map.groups.IsRetired(GetQueriedGroup())) {
    return Fail(MakeError(StatusCode::kNotFound, "group {} has been split", GetQueriedGroup()));
  }
  // The ID is from the newer map of another client.
  if (!context_.map.groups.Contains(GetQueriedGroup())) return RefreshMapIfStuck(TimePoint::min());
  if (!IsDue(next_send_time_)) return;
  if (attempt_count_ == 0) request_.tag = CreateTag();  // A late reply to any attempt is as good.
  if (attempt_count_ != 0) context_.map_cache.RequestRefresh();
  const GroupRow& row = context_.map.groups[GetQueriedGroup()];
  VoterSet voters = row.voters;
  std::ranges::rotate(voters, std::ranges::find(voters, row.primary));
  std::ranges::stable_partition(voters, [&](Member voter) {
    return context_.map_cache.IsReachable(voter, row) && !context_.health.IsSuspect(voter.node);
  });
  node_ = voters[attempt_count_ % voters.size()].node;
  context_.network.Send(MakeNodePeer(node_), request_);
  next_send_time_ = context_.ComputeResendTime(attempt_count_++);
  IsDue(next_send_time_);
}

void FeedPageOperation::Fail(const Status& cause) {
  Stop();
  context_.DeferCallback(std::move(done_), cause);
}

}  // namespace kaskade
