#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/rate_limiter.h"
#include "group/node_context.h"

namespace kaskade {

// Rule C: the rate limits on the payloads that one node pulls and serves for recovery (docs/protocol.md).
//
// The nodes of a rack need no messages to share its limit. Each divides it by the number of the rack's nodes that may
// take part in recovery, which the map shows.
class RecoveryPacer {
 public:
  explicit RecoveryPacer(const NodeContext& context)
      : context_(context), rack_share_(context.options.rack_recovery_bytes_per_s) {}

  // Whether the node had client traffic within the last GroupOptions::client_traffic_timeout.
  bool HasClientTraffic();
  // Requests count as recent when this or HasClientTraffic first sees them, so call it periodically.
  void UpdateClientTraffic();

  // Whether the node may send or serve a RefillRequest. It never waits for that, since metadata must not be delayed.
  bool MayRefill();

  // The earliest times at which the node may start to pull and to serve its next request.
  TimePoint next_pull_time() const { return pull_limiter_.GetAdmissionTime(); }
  TimePoint next_serve_time() const { return serve_limiter_.GetAdmissionTime(); }

  void CountPulledBytes(uint64_t size);
  void CountServedBytes(uint64_t size);
  // Each inline payload costs the event loop microseconds, whatever its size.
  void CountPulledObjects(size_t count);
  void CountServedObjects(size_t count);

  // How many pulls may be in flight. With client traffic the window starts at 1, and follows the delay of the replies.
  size_t GetWindow();
  // A reply that is much slower than the fastest from its rack shows a queue in which client requests wait too
  // (journal/recovery-pacing.md).
  void HandleReplyDelay(NodeId source, Duration delay);
  void GrowWindow();
  // Forgets the window and the delays. Call it when nothing is left to pull.
  void Reset();

 private:
  static constexpr Duration kMaxBurstTime = 1ms;

  // The lowest reply delays in the current and the previous interval.
  struct BaseDelay {
    Duration minimum = Duration::max();
    Duration previous_minimum = Duration::max();
    TimePoint interval_end;
  };

  // Adds the sample `delay`, and returns the delay of a reply from the rack of `source` that meets no queue.
  Duration UpdateBaseDelay(NodeId source, Duration delay);
  // Returns the limit that applies to `size` further bytes.
  uint64_t UpdateRateLimit(uint64_t size);
  uint64_t GetRateLimit() const;
  void ChargeBytes(RateLimiter& limiter, uint64_t size, uint64_t bytes_per_s) const;

  const NodeContext& context_;
  RateLimiter pull_limiter_{kMaxBurstTime};
  RateLimiter serve_limiter_{kMaxBurstTime};
  uint64_t seen_request_count_ = 0;
  TimePoint busy_until_;
  size_t busy_window_ = 1;
  std::map<std::string, BaseDelay> base_delays_;  // By the source's rack.
  uint64_t rack_share_;                           // In bytes a second.
  uint64_t bytes_since_rack_share_ = 0;
  TimePoint next_rack_share_time_;
};

}  // namespace kaskade
