#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "base/rate_limiter.h"
#include "replication/catch_up/recovery_pacer.h"
#include "replication/group_table.h"

namespace kaskade {

// Answers each listing request with the merged entries of its groups, each read after a read barrier of its own. It
// scans in steps that count deleted keys too, so that a poll visits a bounded number of keys. While the node has other
// client traffic, all listings together get a fixed share of its time (journal/listing-steps.md).
class ListingServer {
 public:
  ListingServer(NodeContext& context, GroupTable& groups, RecoveryPacer& pacer)
      : context_(context), groups_(groups), pacer_(pacer) {}

  void HandleRequest(PeerId client, ListRequest&& request, std::string delimiter = {});
  // Call it after the groups' poll, in which barriers are reached.
  TimePoint Poll() { return scans_.empty() ? kNever : RunSteps(); }

 private:
  struct Listing;

  struct GroupScan {
    std::shared_ptr<Listing> listing;
    GroupId group = 0;
    Term term = 0;       // Of the barrier.
    std::string cursor;  // The keys through this one are scanned.
    size_t step_size = 0;
  };

  static constexpr Duration kMaxBurstTime = 20ms;

  TimePoint RunSteps();
  void RunStep(GroupScan scan, bool may_wait);
  void PrefetchStep(GroupScan scan);
  void ChargeCost(Duration cost);
  void FinishScan(const GroupScan& scan, bool has_failed);
  void SendReply(Listing& listing);

  NodeContext& context_;
  GroupTable& groups_;
  RecoveryPacer& pacer_;
  std::map<std::pair<PeerId, uint64_t>, std::weak_ptr<Listing>> running_;  // By client and tag.
  std::deque<GroupScan> scans_;                                            // Those whose next step can start, in turn.
  size_t prefetch_count_ = 0;
  Duration poll_cost_{};  // Estimated, since the start of the latest RunSteps.
  RateLimiter busy_limiter_{kMaxBurstTime};
};

}  // namespace kaskade
