#pragma once

#include "client/operations/operation.h"

namespace kaskade {

// Returns an error, and looks for a newer map, unless the nodes serve the feed.
Status CheckFeedVersion(ClientContext& context);

// Reads one page of one group from its voters in turn, starting with the primary. It reports no node as suspect.
class FeedPageOperation final : public ClientOperation {
 public:
  // Requires: `request` has one query.
  FeedPageOperation(ClientContext& context, FeedPageRequest request, Callback<Result<FeedPage>> done);

  void HandleReply(FeedPageReply&& reply) override;
  bool HandleDisconnect(NodeId node) override;
  void Advance() override;
  void Fail(const Status& cause) override;

 private:
  GroupId GetQueriedGroup() const { return request_.queries.front().group; }

  FeedPageRequest request_;
  Callback<Result<FeedPage>> done_;
  NodeId node_ = kNoNode;  // Of the latest attempt.
  uint32_t attempt_count_ = 0;
  TimePoint next_send_time_ = TimePoint::min();
};

}  // namespace kaskade
