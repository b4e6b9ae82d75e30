#pragma once

#include <cstddef>
#include <deque>
#include <list>
#include <map>

#include "base/rate_limiter.h"
#include "client/core_options.h"
#include "client/flow_control/listing_queue.h"
#include "map/cluster_map.h"
#include "wire/network.h"

namespace kaskade {

// Bounds the work that the direct listings of one client cause (journal/listing-cost.md).
//
// A page needs every group, and each group costs three nodes a message. So only a few listings run, and their requests
// share a window that counts groups. Requests wait in a queue for each node. Those that leave it together form a batch,
// for which the node confirms each group's term once. A page therefore gets cheaper as more listings wait.
class ListScheduler {
 public:
  ListScheduler(const Clock& clock, Network& network, const ClientCoreOptions& options, const ClusterMap& map)
      : clock_(clock), network_(network), options_(options), map_(map) {}

  // Requires: `ticket` is not linked.
  void SubmitListing(ListTicket& ticket) { listings_.Submit(ticket); }
  void SubmitRequest(ListTicket& ticket, NodeId node, size_t group_count);

  // Pings `node`, unless a recent ping is later than `message_time`. Returns the time of the ping.
  TimePoint PingNode(NodeId node, TimePoint message_time);
  // Returns whether the caller may now request the rows of `group_count` groups that `node` leads.
  bool TryRequestRows(NodeId node, size_t group_count);

  // Admits at most one listing and one window of requests.
  void AdmitTickets();
  // Returns when AdmitTickets has more to do, unless a ticket is submitted or leaves before.
  TimePoint GetNextTime();

 private:
  struct NodeState {
    ListTicketList waiting_requests;
    bool is_queued = false;  // Whether `queued_nodes_` has it.
    TimePoint ping_time = TimePoint::min();
    TimePoint next_row_request_time = TimePoint::min();
  };

  struct Batch {
    ListTicketList requests;  // Those without a reply.
    size_t cost = 0;          // In groups.
    TimePoint expiry_time;
  };

  static constexpr Duration kRowRequestCost = 50us;
  static constexpr int kRowRequestBurst = 1024;

  // Returns the cost of the remaining batches.
  size_t RemoveEndedBatches();
  // Returns the cost of the new batch.
  size_t AdmitBatch();

  const Clock& clock_;
  Network& network_;
  const ClientCoreOptions& options_;
  const ClusterMap& map_;
  ListingQueue listings_{clock_, options_.max_running_listings, options_.client.timeout};
  std::map<NodeId, NodeState> nodes_;
  std::deque<NodeId> queued_nodes_;
  std::list<Batch> batches_;  // Oldest first.
  RateLimiter row_request_limiter_{kRowRequestBurst * kRowRequestCost};
};

}  // namespace kaskade
