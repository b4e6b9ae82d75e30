#pragma once

#include <set>
#include <utility>
#include <vector>

#include "base/rate_limiter.h"
#include "index/options.h"
#include "map/cluster_map.h"

namespace kaskade {

// Numbers the times at which requests arrive. A poll belongs to the newest round at the time that it is sent.
using Round = uint64_t;

// Decides when each node is polled: once for the newest round, the least recently polled first, and at a limited rate.
// A node has one poll in flight, unless that times out.
class PollRotation {
 public:
  PollRotation(const Clock& clock, const IndexOptions& options, const ClusterMap& map);

  // Returns a round of which no poll has been sent. Requires: `min_round` is at most the next one.
  Round StartRound(Round min_round);
  Round GetNewestRound() const { return round_; }
  // Whether `round` is one of this process.
  bool IsKnown(Round round) const { return round >= first_round_ && round <= round_; }
  // Call it when requests overlap. They then share polls at a lower rate, whereas a single client waits for none.
  void RecordOverlap() { overlap_time_ = clock_.now; }

  // Returns a node to poll now, or kNoNode.
  NodeId TakeNextNode();
  void RecordReply(NodeId node);
  // Returns when TakeNextNode may next succeed, unless a round starts or a reply arrives.
  TimePoint GetNextTime() const;
  // Whether each node that answers has been polled in `round` or a later one.
  bool IsRoundSent(Round round) const { return idle_nodes_.empty() || idle_nodes_.begin()->round >= round; }
  // Polls `node` again before the others, unless a poll is in flight.
  void RepeatPoll(NodeId node);

 private:
  // A node's latest poll.
  struct SentPoll {
    auto operator<=>(const SentPoll&) const = default;

    Round round = 0;
    TimePoint time;
    NodeId node = 0;
  };

  TimePoint GetIdleNodeTime() const;

  const Clock& clock_;
  const IndexOptions& options_;
  const ClusterMap& map_;
  const Round first_round_;
  Round round_;
  bool has_sent_round_ = false;
  TimePoint overlap_time_ = TimePoint::min();
  std::vector<SentPoll> nodes_;
  std::set<SentPoll> idle_nodes_;
  std::set<SentPoll> awaited_nodes_;
  RateLimiter limiter_;
};

}  // namespace kaskade
