#include "data/recovery_pacer.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

constexpr uint64_t kObjectCostBytes = 4096;
// After a reply that is slower than the tolerated delay, pulls pause for this multiple of the excess.
constexpr int kPauseFactor = 4;
constexpr Duration kMaxPause = 200ms;
// Refill pages are charged afterwards, several in one batch of events, and may exceed a rate limit by this time.
constexpr Duration kMaxRefillDebt = 10ms;
constexpr uint64_t kMinRefillBytesPerSecond =
    100'000'000;                             // Under a lower limit, the first pages are too large a burst.
constexpr Duration kBaseDelayInterval = 5s;  // A base delay follows a slower route after at most twice this time.

// A member that lacks data is a learner, or has replaced a past member. One that returned before it was dropped from
// the voters is not counted; it missed less than a minute of writes.
bool MayRecover(const ClusterMap& map, const GroupRow& row) {
  const auto is_up = [&](NodeId target) { return map.GetNode(target).up; };
  const auto is_learner = [&](NodeId target) { return is_up(target) && !Contains(row.voters, map.GetMember(target)); };
  return std::ranges::any_of(row.targets, is_learner) ||
         (!row.past_members.empty() && std::ranges::all_of(row.targets, is_up));
}

// Counts `self`, and the live nodes of its rack that pull or serve for some group.
size_t CountRecoveringRackNodes(const ClusterMap& map, NodeId self) {
  std::vector<bool> is_recovering(map.nodes.size());
  const auto mark = [&](NodeId node) {
    if (node < is_recovering.size()) is_recovering[node] = true;
  };
  for (const GroupRow& row : map.groups) {
    if (!MayRecover(map, row)) continue;
    for (const NodeId target : row.targets) mark(target);
    for (const Member voter : row.voters) mark(voter.node);
  }
  size_t count = 1;
  for (NodeId node = 0; node < is_recovering.size(); ++node) {
    count +=
        is_recovering[node] && node != self && map.nodes[node].up && map.nodes[node].rack == map.GetNode(self).rack;
  }
  return count;
}

}  // namespace

void RecoveryPacer::UpdateClientTraffic() {
  // Every node with client traffic is a primary or a witness of reads, or appends their writes.
  const uint64_t request_count = context_.counters.reads + context_.counters.appended_requests;
  if (std::exchange(seen_request_count_, request_count) != request_count) {
    busy_until_ = context_.clock.now + context_.options.client_traffic_timeout;
  }
}

bool RecoveryPacer::HasClientTraffic() {
  UpdateClientTraffic();
  return context_.clock.now < busy_until_;
}

bool RecoveryPacer::MayRefill() {
  return !HasClientTraffic() && GetRateLimit() >= kMinRefillBytesPerSecond &&
         context_.clock.now + kMaxRefillDebt >= std::max(next_pull_time(), next_serve_time());
}

void RecoveryPacer::CountPulledBytes(uint64_t size) { ChargeBytes(pull_limiter_, size, UpdateRateLimit(size)); }

void RecoveryPacer::CountServedBytes(uint64_t size) {
  const uint64_t busy_limit = HasClientTraffic() ? context_.options.busy_source_bytes_per_s : UINT64_MAX;
  ChargeBytes(serve_limiter_, size, std::min(UpdateRateLimit(size), busy_limit));
}

void RecoveryPacer::CountPulledObjects(size_t count) {
  if (HasClientTraffic())
    ChargeBytes(pull_limiter_, count * kObjectCostBytes, context_.options.busy_source_bytes_per_s);
}

void RecoveryPacer::CountServedObjects(size_t count) {
  if (HasClientTraffic())
    ChargeBytes(serve_limiter_, count * kObjectCostBytes, context_.options.busy_source_bytes_per_s);
}

size_t RecoveryPacer::GetWindow() { return HasClientTraffic() ? busy_window_ : context_.options.idle_recovery_window; }

void RecoveryPacer::GrowWindow() { busy_window_ = std::min(busy_window_ + 1, context_.options.busy_recovery_window); }

void RecoveryPacer::Reset() {
  busy_window_ = 1;
  base_delays_.clear();
}

Duration RecoveryPacer::UpdateBaseDelay(NodeId source, Duration delay) {
  BaseDelay& base = base_delays_[context_.map.GetNode(source).rack];
  if (context_.clock.now >= base.interval_end) {
    base = {.previous_minimum = base.minimum, .interval_end = context_.clock.now + kBaseDelayInterval};
  }
  base.minimum = std::min(base.minimum, delay);
  return std::min(base.minimum, base.previous_minimum);
}

void RecoveryPacer::HandleReplyDelay(NodeId source, Duration delay) {
  const Duration base_delay = UpdateBaseDelay(source, delay);
  // Jitter and the clients' normal latency both grow with the round trip, and so does the tolerated queueing delay.
  const Duration excess = delay - base_delay - std::max(base_delay, context_.options.recovery_queueing_delay);
  if (excess <= 0ms) return GrowWindow();
  if (!HasClientTraffic()) return;
  KASKADE_COVER("recovery: yield after a slow reply");
  busy_window_ = (busy_window_ + 1) / 2;
  const Duration pause = std::min(kPauseFactor * excess, kMaxPause);
  pull_limiter_.PauseUntil(context_.clock.now + pause);
}

uint64_t RecoveryPacer::UpdateRateLimit(uint64_t size) {
  const ClusterMap& map = context_.map;
  const GroupOptions& options = context_.options;
  // The count visits every row, so a node that moves less than a millisecond of the rack's limit omits it.
  bytes_since_rack_share_ += size;
  if (bytes_since_rack_share_ > options.rack_recovery_bytes_per_s / 1000 &&
      context_.clock.now >= next_rack_share_time_) {
    bytes_since_rack_share_ = 0;
    next_rack_share_time_ = context_.clock.now + options.sweep_interval;
    rack_share_ = std::max(options.rack_recovery_bytes_per_s / CountRecoveringRackNodes(map, context_.self.node),
                           options.min_rack_share_bytes_per_s);
  }
  return GetRateLimit();
}

uint64_t RecoveryPacer::GetRateLimit() const {
  const uint64_t node_limit = context_.map.settings.recovery_bytes_per_s;
  return node_limit == 0 ? rack_share_ : std::min(node_limit, rack_share_);
}

void RecoveryPacer::ChargeBytes(RateLimiter& limiter, uint64_t size, uint64_t bytes_per_s) const {
  limiter.ChargeCost(context_.clock.now, std::chrono::duration_cast<Duration>(1s * static_cast<double>(size) /
                                                                              static_cast<double>(bytes_per_s)));
}

}  // namespace kaskade
