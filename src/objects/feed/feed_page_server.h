#pragma once

#include <deque>
#include <memory>

#include "objects/listing/scan_budget.h"
#include "replication/group_table.h"

namespace kaskade {

// Rule F1: answers FeedPageRequest from the store. Each page is one bounded scan, and the requests take turns.
class FeedPageServer {
 public:
  FeedPageServer(NodeContext& context, GroupTable& groups, ScanBudget& budget)
      : context_(context), groups_(groups), budget_(budget) {}

  void HandleRequest(PeerId consumer, FeedPageRequest&& request);
  TimePoint Poll() { return jobs_.empty() ? kNever : RunSteps(); }

 private:
  struct Job {
    PeerId consumer;
    FeedPageRequest request;
    size_t query_index = 0;
    FeedPageReply reply;
    size_t reply_bytes = 0;
  };

  TimePoint RunSteps();
  // Adds the page for the job's current query, and then replies or queues the job again.
  void RunStep(std::shared_ptr<Job> job, size_t limit);
  // Returns nothing unless this node may be the source of `group_id`.
  std::optional<FeedPage> StartPage(const FeedQuery& query) const;
  // Rule F6.
  void CheckSource(const FeedQuery& query, FeedPage& page);
  // Rule F3. Requires: `page` is truncated, so its consumer will ask for the next.
  void DeferPurge(const FeedPage& page);
  void ScanRecords(Job& job, size_t limit, FeedPage& page);

  NodeContext& context_;
  GroupTable& groups_;
  ScanBudget& budget_;
  std::deque<std::shared_ptr<Job>> jobs_;
  size_t prefetch_count_ = 0;
  Duration poll_cost_{};  // Since the start of the latest RunSteps.
};

}  // namespace kaskade
