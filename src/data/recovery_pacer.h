#pragma once

#include <cstdint>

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

  // Whether the node had client traffic within the last GroupOptions::resend_interval.
  bool HasClientTraffic();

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
  // A slow reply shows a queue in which client requests wait too (journal/membership-changes.md).
  void HandleReplyDelay(Duration delay);
  void GrowWindow();
  void ResetWindow() { busy_window_ = 1; }

 private:
  static constexpr Duration kMaxBurstTime = 1ms;

  // Returns the limit that applies to `size` further bytes.
  uint64_t UpdateRateLimit(uint64_t size);
  void ChargeBytes(RateLimiter& limiter, uint64_t size, uint64_t bytes_per_s) const;

  const NodeContext& context_;
  RateLimiter pull_limiter_{kMaxBurstTime};
  RateLimiter serve_limiter_{kMaxBurstTime};
  uint64_t seen_request_count_ = 0;
  TimePoint busy_until_;
  size_t busy_window_ = 1;
  uint64_t rack_share_;  // In bytes a second.
  uint64_t bytes_since_rack_share_ = 0;
  TimePoint next_rack_share_time_;
};

}  // namespace kaskade
