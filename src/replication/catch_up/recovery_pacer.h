#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "base/rate_limiter.h"
#include "replication/catch_up/pull_window.h"
#include "replication/catch_up/rack_share.h"
#include "replication/node_context.h"

namespace kaskade {

class RecoveryPacer;

// One request for payload bytes. It occupies the pacer's windows until it is destroyed.
class PullLease {
 public:
  PullLease(RecoveryPacer& pacer, NodeId source, uint64_t size);
  PullLease(const PullLease&) = delete;
  PullLease& operator=(const PullLease&) = delete;
  ~PullLease();

  // Call once, when a reply with `received_size` payload bytes arrives or the request times out.
  void HandleReply(uint64_t received_size);
  // Like HandleReply, if the source lacks the other requested bytes. Of those, only `overhead_size`, the size of the
  // messages themselves, then counts against the rate limit.
  void HandleDenial(uint64_t received_size, uint64_t overhead_size);
  // Call when the request is overdue. Returns whether to wait for another GroupOptions::request_hold_time, since bytes
  // arrive from the source. The reply is then queued on a slow link, and a repetition would only queue behind it.
  bool TryExtend();

 private:
  friend class RecoveryPacer;

  RecoveryPacer& pacer_;
  const NodeId source_;
  const uint64_t size_;
  const TimePoint start_time_;
  const bool is_measurement_;  // It is the only request in flight, while the other nodes measure too.
};

// Rule C: the rate limits on the payloads that one node pulls and serves for recovery, and the windows of its pulls. A
// reply or a sync that is slower than the fastest recent one shows a queue in which client requests wait too
// (journal/recovery-pacing.md).
class RecoveryPacer {
 public:
  explicit RecoveryPacer(const NodeContext& context) : context_(context) {}

  // Whether the node had client traffic within the last GroupOptions::client_traffic_timeout.
  bool HasClientTraffic();
  // Requests count as recent when this or HasClientTraffic first sees them, so call it periodically.
  void UpdateClientTraffic();

  // Whether the node may send or serve a RefillRequest.
  bool MayRefill();

  // Whether so much waits for the disk that no further payload should be requested.
  bool IsDiskBehind() const;
  // Returns the earliest time for the next request to `source`, or kNever until a reply has arrived.
  TimePoint GetPullTime(NodeId source) const;
  // Returns the payload bytes that one request should ask for.
  uint64_t GetRequestSize() const;
  // Returns the part of the window of `source` that is in use.
  double GetLoad(NodeId source) const;
  // Charges a request for `size` bytes, in which `inline_count` payloads are named, whatever GetPullTime says.
  std::unique_ptr<PullLease> StartPull(NodeId source, uint64_t size, size_t inline_count = 0);
  // Like StartPull for a page of about `size` bytes, which the caller charges with CountPulledBytes when it arrives.
  std::unique_ptr<PullLease> StartRefill(NodeId source, uint64_t size);
  void CountPulledBytes(uint64_t size);
  void HandlePullNotice(NodeId sender) { rack_share_.HandleNotice(sender); }

  // The earliest time at which the node may start to serve its next request.
  TimePoint next_serve_time() const { return GetAdmissionTime(serve_limiter_); }
  void CountServedBytes(uint64_t size);
  // Undoes CountServedBytes for `size` bytes that could not be read.
  void RefundServedBytes(uint64_t size);
  // Each inline payload costs the event loop microseconds, whatever its size.
  void CountServedObjects(size_t count);

 private:
  friend class PullLease;

  static constexpr Duration kMaxBurstTime = 1ms;

  // A debt of bytes, as the time that they take under the operator's limit at the latest charge.
  struct ByteLimiter {
    RateLimiter debt{kMaxBurstTime};
    TimePoint charge_time;
    uint64_t operator_limit = UINT64_MAX;
  };

  void HandleReply(const PullLease& lease, uint64_t received_size);
  double ComputeHeadroom(Duration delay, Duration normal_delay);
  double MeasureSyncHeadroom(bool is_measurement);
  TimePoint GetBaseMeasurementEnd() const;
  uint64_t GetRateLimit() const;
  uint64_t GetServeLimit();
  uint64_t GetOperatorLimit() const;
  // A limit that has been raised since the charge also applies to the debt.
  TimePoint GetAdmissionTime(const ByteLimiter& limiter) const;
  // A negative `cost` reduces the debt.
  void ChargeCost(ByteLimiter& limiter, Duration cost) const;

  // What is forgotten after a pause in the pulls.
  struct Congestion {
    explicit Congestion(uint64_t unit_bytes) : window(unit_bytes) {}

    PullWindow window;
    std::map<NodeId, PullWindow> source_windows;
    std::map<NodeId, TimePoint> late_reply_times;  // Of each source's latest payloads for an overdue request.
    // By the source's rack and the bit width of the size, since a larger reply takes longer on an idle link too.
    std::map<std::pair<std::string, int>, BaseDelay> base_delays;
    Jitter reply_jitter;
    Jitter sync_jitter;
  };

  const NodeContext& context_;
  RackShare rack_share_{context_};
  ByteLimiter pull_limiter_;
  ByteLimiter serve_limiter_;
  uint64_t seen_request_count_ = 0;
  TimePoint busy_until_;
  Congestion congestion_{context_.options.min_recovery_request_bytes};
  size_t lease_count_ = 0;
  TimePoint last_lease_end_time_;
  BaseDelay base_sync_time_;
  Sequence seen_durable_sequence_ = 0;
  double sync_headroom_ = 1;
  TimePoint sync_headroom_expiry_time_;
};

}  // namespace kaskade
