#include "client/flow_control/request_window.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

constexpr double kNormalLatencyRiseSeconds = 30;
constexpr double kMinSaturatedBusyShare = 0.8;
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

RequestWindow::RequestWindow(const ClientCoreOptions& options, size_t max_limit, TimePoint now)
    : options_(options),
      max_limit_(static_cast<double>(max_limit)),
      limit_(max_limit_),
      lease_time_(options.resend_interval),
      thread_sample_time_(now) {}

void RequestWindow::StartDrainIfDue(const Clock& clock) {
  const uint64_t number = clock.unix_us / kDrainPeriodUs;
  const Duration lateness = std::chrono::microseconds(clock.unix_us % kDrainPeriodUs);
  if (std::exchange(drain_number_, number) == number || lateness > options_.max_queueing_delay) return;
  KASKADE_COVER("client_drains_queue");
  for (KindState& state : kinds_) {
    state.drain_latency = 0;
    state.previous_remaining_latency = std::exchange(state.remaining_latency, 0);
  }
  drain_start_time_ = clock.now;
  drain_end_time_ = clock.now + ToDuration(std::min(queueing_delay_, kMaxAddedLatencySeconds));
}

void RequestWindow::AddSample(RequestKind kind, size_t cost, TimePoint send_time, TimePoint now, Duration paused_time) {
  // The bound keeps a few requests that waited for an unavailable group from dominating the mean.
  const double seconds =
      ToSeconds(std::clamp<Duration>(now - send_time - paused_time, 1us, 2 * options_.resend_interval));
  KindState& state = kinds_[static_cast<size_t>(kind)];
  state.latency_sum += seconds * static_cast<double>(cost);
  state.paused_time_sum += ToSeconds(paused_time) * static_cast<double>(cost);
  state.cost_sum += static_cast<double>(cost);
  // Only the requests around the end of a drain find the queue empty.
  const Duration margin = (drain_end_time_ - drain_start_time_) / 4;
  if (send_time < drain_end_time_ - margin || send_time > drain_end_time_ + margin) return;
  state.drain_latency = state.drain_latency == 0 ? seconds : std::min(state.drain_latency, seconds);
  // A drain that removed most of the delay was probably just too short for the rest.
  const double rest = std::min(state.drain_latency - state.normal_latency, kMaxAddedLatencySeconds);
  state.remaining_latency = 2 * rest > ToSeconds(drain_end_time_ - drain_start_time_) ? rest : 0;
  // One drain may meet a stall of the cluster. The clients that believed it would then take the share of the others.
  state.added_latency =
      std::min(state.remaining_latency, std::max(state.previous_remaining_latency, state.added_latency));
}

void RequestWindow::RecordBusyTime(Duration busy_time, TimePoint now) {
  busy_time_ += busy_time;
  if (now < thread_sample_time_ + options_.window_update_interval) return;
  const double seconds = ToSeconds(now - std::exchange(thread_sample_time_, now));
  const double timeout_seconds = ToSeconds(options_.client.timeout);
  // One long batch is a burst, or a pause of the process.
  const double weight = std::min(8 * seconds / timeout_seconds, 0.25);
  busy_share_ += weight * (std::min(ToSeconds(std::exchange(busy_time_, {})) / seconds, 1.0) - busy_share_);
  completion_rate_ +=
      weight * ((static_cast<double>(std::exchange(completion_count_, 0)) / seconds) - completion_rate_);
  // Beside an idle thread a queue costs no throughput, and the cluster's rate may rise at any time.
  max_queue_length_ = busy_share_ < kMinSaturatedBusyShare
                          ? SIZE_MAX
                          : static_cast<size_t>(std::max(timeout_seconds * completion_rate_ / busy_share_, max_limit_));
}

// A reply may have arrived at any time of a pause. So the latency that lowers the limit excludes that time, and
// the normal latency includes it.
RequestWindow::Measurement RequestWindow::TakeMeasurement(Duration running_time, bool has_queue) {
  // A client with an empty queue is not the cause of a high latency, which thus becomes normal.
  const double rise = has_queue ? 0 : std::min(ToSeconds(running_time) / kNormalLatencyRiseSeconds, 1.0);
  const double cost_sum = kinds_[0].cost_sum + kinds_[1].cost_sum;
  Measurement measurement{.rate = cost_sum / ToSeconds(running_time)};
  for (KindState& state : kinds_) {
    if (state.cost_sum == 0) continue;
    const double latency = state.latency_sum / state.cost_sum;
    const double wall_latency = latency + (state.paused_time_sum / state.cost_sum);
    double& lowest = state.normal_latency;
    lowest = lowest == 0 ? wall_latency : std::min(lowest, wall_latency);
    const double delay = std::max(latency - lowest, 0.0);
    lowest += rise * std::min(delay, lowest);
    state.added_latency = std::min(state.added_latency, wall_latency - lowest);
    measurement.queueing_delay += delay * state.cost_sum / cost_sum;
    measurement.latency += state.latency_sum / cost_sum;
    measurement.normal_latency += (lowest + state.added_latency) * state.cost_sum / cost_sum;
    state.latency_sum = state.paused_time_sum = state.cost_sum = 0;
  }
  return measurement;
}

void RequestWindow::UpdateLimit(Duration elapsed, Duration paused_time, bool has_queue) {
  // The bound keeps the one batch that follows a pause from showing any rate.
  const Duration running_time = std::max(elapsed - paused_time, options_.window_update_interval / 4);
  const Measurement measurement = TakeMeasurement(running_time, has_queue);
  silent_time_ = measurement.rate == 0 ? silent_time_ + running_time : Duration{};
  // A congested cluster still completes some requests. In an outage, extended leases would only hide the stalled lanes.
  if (silent_time_ > 2 * options_.resend_interval) {
    slow_time_ = {};
    is_congested_ = false;
  }
  if (measurement.rate == 0) return;
  Smooth(smoothed_latency_, measurement.latency, 0.25);
  Smooth(queueing_delay_, measurement.queueing_delay, 0.5);
  lease_time_ = options_.resend_interval + ToDuration(2 * smoothed_latency_);

  const double target_latency = measurement.normal_latency + ToSeconds(options_.max_queueing_delay);
  const bool is_slow = measurement.latency > target_latency;
  // A failover also delays many requests, but ends before the threshold. Packet loss delays them in bursts, so one fast
  // interval does not end the congestion.
  const Duration threshold = options_.resend_interval;
  const Duration step = is_slow ? std::min(elapsed, options_.window_update_interval) : -elapsed / 2;
  slow_time_ = std::clamp(slow_time_ + step, Duration{}, 2 * threshold);
  const bool was_congested = is_congested_;
  is_congested_ = slow_time_ > (was_congested ? Duration{} : threshold);
  // Little's law. The constant term makes the windows of competing clients converge to equal sizes.
  const double limit = measurement.rate * target_latency + options_.min_running_requests;
  if (!is_slow) {
    // A queue would fill any growth at once, so the limit then grows only to what the cluster has shown to sustain.
    limit_ = has_queue || is_congested_ ? std::clamp(limit, limit_, 2 * limit_) : 1.5 * limit_;
  } else if (is_congested_) {
    KASKADE_COVER("client_lowers_concurrency_limit");
    limit_ = was_congested ? std::clamp(limit, limit_ / 2, 1.25 * limit_) : limit;
  }
  limit_ = std::min(limit_, max_limit_);
}

}  // namespace kaskade
