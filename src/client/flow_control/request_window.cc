#include "client/flow_control/request_window.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

// Latency counts as normal up to this factor of the lowest recent one, or up to this many seconds more.
constexpr double kNormalLatencyFactor = 1.3;
constexpr double kNormalLatencyMargin = 0.001;
constexpr double kNormalLatencyRiseSeconds = 30;
// The backlog of an overload gets at least this share of the capacity that new requests leave.
constexpr double kMinSpareCapacityShare = 0.87;
constexpr int kMinOverloadIntervals = 10;
constexpr uint64_t kDrainPeriodUs = 2'000'000;
// Clients whose clocks differ drain at different times, and each would add the others' queue without this bound.
constexpr double kMaxAddedLatencySeconds = 0.3;

Duration ToDuration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

void Smooth(double& average, double sample, double weight) {
  average = average == 0 ? sample : average + weight * (sample - average);
}

}  // namespace

RequestWindow::RequestWindow(const ClientCoreOptions& options, size_t max_limit)
    : options_(options),
      max_limit_(static_cast<double>(max_limit)),
      limit_(max_limit_),
      backlog_limit_(limit_),
      lease_time_(options.resend_interval) {}

void RequestWindow::StartDrainIfDue(const Clock& clock) {
  const uint64_t number = clock.unix_us / kDrainPeriodUs;
  const Duration lateness = std::chrono::microseconds(clock.unix_us % kDrainPeriodUs);
  if (std::exchange(drain_number_, number) == number || lateness > options_.max_queueing_delay) return;
  KASKADE_COVER("client_drains_queue");
  for (KindState& state : kinds_) state.drain_latency = 0;
  drain_start_time_ = clock.now;
  drain_end_time_ = clock.now + ToDuration(std::min(queueing_delay_, kMaxAddedLatencySeconds));
}

void RequestWindow::AddSample(RequestKind kind, size_t cost, TimePoint send_time, TimePoint now) {
  // The bound keeps a few requests that waited for an unavailable group from dominating the mean.
  const double seconds = ToSeconds(std::clamp<Duration>(now - send_time, 1us, 2 * options_.resend_interval));
  KindState& state = kinds_[static_cast<size_t>(kind)];
  state.latency_sum += seconds * static_cast<double>(cost);
  state.cost_sum += static_cast<double>(cost);
  // Only the requests around the end of a drain find the queue empty.
  const Duration margin = (drain_end_time_ - drain_start_time_) / 4;
  if (send_time < drain_end_time_ - margin || send_time > drain_end_time_ + margin) return;
  state.drain_latency = state.drain_latency == 0 ? seconds : std::min(state.drain_latency, seconds);
  // A drain that removed most of the delay was probably just too short for the rest.
  const double rest = std::min(state.drain_latency - state.normal_latency, kMaxAddedLatencySeconds);
  state.added_latency = 2 * rest > ToSeconds(drain_end_time_ - drain_start_time_) ? rest : 0;
}

void RequestWindow::UpdateLimits(Duration elapsed, const Demand& demand) {
  const Measurement measurement = TakeMeasurement(elapsed, demand);
  if (measurement.rate == 0) return;
  Smooth(smoothed_latency_, measurement.latency, 0.25);
  Smooth(queueing_delay_, measurement.queueing_delay, 0.5);
  UpdateLimit(elapsed, demand, measurement);
  UpdateCapacity(elapsed, demand, measurement);
  UpdateBacklogLimit(elapsed, demand, measurement);
  lease_time_ = options_.resend_interval + ToDuration(2 * smoothed_latency_);
}

RequestWindow::Measurement RequestWindow::TakeMeasurement(Duration elapsed, const Demand& demand) {
  // A client with an empty queue is not the cause of a high latency, which thus becomes normal.
  const double rise =
      demand.backlog_wait == Duration{} ? std::min(ToSeconds(elapsed) / kNormalLatencyRiseSeconds, 1.0) : 0;
  const double cost_sum = kinds_[0].cost_sum + kinds_[1].cost_sum;
  Measurement measurement{.rate = cost_sum / ToSeconds(elapsed), .headroom = kNormalLatencyFactor};
  for (KindState& state : kinds_) {
    if (state.cost_sum == 0) continue;
    const double latency = state.latency_sum / state.cost_sum;
    double& lowest = state.normal_latency;
    lowest = lowest == 0 ? latency : std::min(lowest, latency);
    lowest += rise * std::min(latency - lowest, lowest);
    state.added_latency = std::min(state.added_latency, latency - lowest);
    const double normal = lowest + state.added_latency;
    measurement.queueing_delay += (latency - lowest) * state.cost_sum / cost_sum;
    measurement.headroom = std::min(measurement.headroom,
                                    std::max(kNormalLatencyFactor * normal, normal + kNormalLatencyMargin) / latency);
    measurement.latency += state.latency_sum / cost_sum;
    measurement.normal_latency += normal * state.cost_sum / cost_sum;
    state.latency_sum = state.cost_sum = 0;
  }
  return measurement;
}

void RequestWindow::UpdateLimit(Duration elapsed, const Demand& demand, const Measurement& measurement) {
  const double target_latency = measurement.normal_latency + ToSeconds(options_.max_queueing_delay);
  const bool is_slow = measurement.latency > target_latency;
  // A failover also delays many requests, but ends before the threshold. Packet loss delays them in bursts, so one fast
  // interval does not end the congestion.
  const Duration threshold = options_.resend_interval;
  const Duration step = is_slow ? std::min(elapsed, options_.backlog_age) : -elapsed / 2;
  slow_time_ = std::clamp(slow_time_ + step, Duration{}, 2 * threshold);
  const bool was_congested = is_congested_;
  is_congested_ = slow_time_ > (was_congested ? Duration{} : threshold);
  if (!is_congested_) {
    // An unused window must not grow beside a backlog, which would fill it at once when new requests pause.
    const bool may_grow =
        demand.backlog_wait == Duration{} || demand.has_overflowed || 2 * demand.running_cost >= GetLimit();
    if (may_grow && !is_slow) limit_ = std::min(1.5 * limit_, max_limit_);
    return;
  }
  KASKADE_COVER("client_lowers_concurrency_limit");
  // Little's law. The constant term makes the windows of competing clients converge to equal sizes.
  const double limit = measurement.rate * target_latency + options_.min_running_requests;
  limit_ = std::min(was_congested ? std::clamp(limit, limit_ / 2, 1.25 * limit_) : limit, max_limit_);
}

void RequestWindow::UpdateCapacity(Duration elapsed, const Demand& demand, const Measurement& measurement) {
  const bool is_overloaded = demand.has_backlog_grown && demand.backlog_wait >= options_.backlog_age;
  const bool is_saturated = is_overloaded || 10 * demand.running_cost >= 9 * GetLimit();
  if (is_overloaded) overload_time_ += std::min(elapsed, options_.backlog_age);
  if (is_saturated || measurement.rate > capacity_) Smooth(capacity_, measurement.rate, 0.1);
  // If the load did not fall, then the cluster was only slow for a while, and its capacity is unknown.
  const double arrival_rate = static_cast<double>(demand.arrived_cost) / ToSeconds(elapsed);
  const bool is_above_capacity = !is_overloaded && arrival_rate >= 0.9 * capacity_;
  above_capacity_time_ = is_above_capacity ? above_capacity_time_ + elapsed : Duration{};
  if (demand.backlog_wait == Duration{} || above_capacity_time_ >= 3 * options_.backlog_age) {
    capacity_ = 0;
    overload_time_ = above_capacity_time_ = {};
  }
}

void RequestWindow::UpdateBacklogLimit(Duration elapsed, const Demand& demand, const Measurement& measurement) {
  max_backlog_interval_ = Duration::max();
  // Without new requests there is no latency to protect, and no request may time out to protect it.
  if (overload_time_ < kMinOverloadIntervals * options_.backlog_age || demand.arrived_cost == 0 ||
      demand.backlog_wait >= Duration(options_.client.timeout) / 2) {
    backlog_limit_ = limit_;
    return;
  }
  const double spare_rate = capacity_ - static_cast<double>(demand.arrived_cost) / ToSeconds(elapsed);
  if (spare_rate >= 1) max_backlog_interval_ = ToDuration(1 / (kMinSpareCapacityShare * spare_rate));
  // While new requests alone fill the window, a smaller share would not lower their latency.
  const double min_limit = demand.has_backlog_grown ? limit_ / 4 : 0;
  const double limit = backlog_limit_ * std::clamp(measurement.headroom, 0.5, 1.25);
  backlog_limit_ = std::min(std::max(limit, min_limit + 1), limit_);
}

}  // namespace kaskade
