#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "objects/listing/scan_budget.h"
#include "replication/group_table.h"

namespace kaskade {

// Answers each listing request with the merged entries of its groups, each read after a read barrier of its own.
//
// A request only queues work. Barriers and scans are steps that take turns in one queue, and a poll runs a bounded
// number of them. While the node has other client traffic, they get a fixed share of its time. The barriers that wait
// for one group start together and so share a confirmation of its term (journal/listing-cost.md).
class ListingServer {
 public:
  ListingServer(NodeContext& context, GroupTable& groups, ScanBudget& budget)
      : context_(context), groups_(groups), budget_(budget) {}

  void HandleRequest(PeerId client, ListRequest&& request, std::string delimiter = {});
  // Call it after the groups' poll, in which barriers are reached.
  TimePoint Poll() { return steps_.empty() ? kNever : RunSteps(); }

 private:
  struct Listing;

  struct GroupScan {
    std::shared_ptr<Listing> listing;
    GroupId group = 0;
    Term term = 0;       // Of the barrier.
    std::string cursor;  // The keys through this one are scanned.
    size_t step_size = 0;
  };

  TimePoint RunSteps();
  void StartBarriers(GroupId group_id);
  void RunScanStep(GroupScan scan, bool may_wait);
  void PrefetchStep(GroupScan scan);
  void FinishScan(const GroupScan& scan, bool has_failed);
  void SendReply(Listing& listing);

  NodeContext& context_;
  GroupTable& groups_;
  ScanBudget& budget_;
  std::map<std::pair<PeerId, uint64_t>, std::weak_ptr<Listing>> running_;  // By client and tag.
  std::map<GroupId, std::vector<std::shared_ptr<Listing>>> listings_before_barrier_;
  // A GroupId stands for the barriers of its entry in `listings_before_barrier_`.
  std::deque<std::variant<GroupId, GroupScan>> steps_;
  size_t prefetch_count_ = 0;
  // Since the start of the latest RunSteps.
  Duration poll_scan_cost_{};
  size_t poll_barrier_count_ = 0;
};

}  // namespace kaskade
