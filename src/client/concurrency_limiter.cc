#include "client/concurrency_limiter.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

// The backlog's window shrinks while latency exceeds the normal one by this factor and by this many seconds.
constexpr double kBacklogLatencyFactor = 1.3;
constexpr double kBacklogLatencyMargin = 0.001;
constexpr double kNormalLatencyRiseSeconds = 30;

}  // namespace

ConcurrencyLimiter::ConcurrencyLimiter(const ClientCoreOptions& options)
    : options_(options), total_limit_(options.max_running_requests), backlog_limit_(std::max(total_limit_ / 2, 1.0)) {}

void ConcurrencyLimiter::AddSample(RequestKind kind, Duration latency) {
  // The bound keeps a few requests that waited for an unavailable group from dominating the mean.
  KindState& state = kinds_[static_cast<size_t>(kind)];
  state.latency_sum += ToSeconds(std::clamp<Duration>(latency, 1us, 2 * options_.resend_interval));
  ++state.sample_count;
}

void ConcurrencyLimiter::UpdateLimits(Duration elapsed, const Demand& demand) {
  // A client with an empty queue or a tiny window is not the cause of a high latency, which thus becomes normal.
  const bool may_raise_normal = demand.required_backlog_rate == 0 || total_limit_ <= 4 * options_.min_running_requests;
  const double rise = may_raise_normal ? std::min(ToSeconds(elapsed) / kNormalLatencyRiseSeconds, 1.0) : 0;
  double sample_count = 0;
  double latency_sum = 0;
  double normal_latency_sum = 0;
  double backlog_factor = 1.25;
  for (KindState& state : kinds_) {
    if (state.sample_count == 0) continue;
    const double latency = state.latency_sum / state.sample_count;
    double normal = state.normal_latency == 0 ? latency : std::min(state.normal_latency, latency);
    normal += rise * std::min(latency - normal, normal);
    const double backlog_target = std::max(kBacklogLatencyFactor * normal, normal + kBacklogLatencyMargin);
    backlog_factor = std::min(backlog_factor, backlog_target / latency);
    sample_count += state.sample_count;
    latency_sum += state.latency_sum;
    normal_latency_sum += normal * state.sample_count;
    state = {.normal_latency = normal};
  }
  if (sample_count == 0) return;
  const double latency = latency_sum / sample_count;
  UpdateTotalLimit(elapsed, demand, sample_count, latency,
                   normal_latency_sum / sample_count + ToSeconds(options_.max_queueing_delay));
  // A new backlog starts with the largest window, so that one from a short burst is gone before the window shrinks.
  const double limit =
      demand.required_backlog_rate == 0 ? total_limit_ : backlog_limit_ * std::max(backlog_factor, 0.7);
  // While new requests alone fill the window, a smaller share would not lower their latency.
  const double min_limit =
      std::max(demand.required_backlog_rate * latency + 1, demand.is_overloaded ? total_limit_ / 4 : 0);
  backlog_limit_ = std::max(std::min(std::max(limit, min_limit), total_limit_ / 2), 1.0);
}

void ConcurrencyLimiter::UpdateTotalLimit(Duration elapsed, const Demand& demand, double sample_count, double latency,
                                          double target_latency) {
  const double max_limit = options_.max_running_requests;
  // A failover also delays many requests, but ends before the threshold. Packet loss delays them in bursts, so one fast
  // interval does not end the congestion.
  const Duration threshold = options_.resend_interval;
  const Duration step = latency > target_latency ? std::min(elapsed, options_.backlog_age) : -elapsed / 2;
  slow_time_ = std::clamp(slow_time_ + step, Duration{}, 2 * threshold);
  const bool was_congested = is_congested_;
  is_congested_ = slow_time_ > (was_congested ? Duration{} : threshold);
  if (!is_congested_) {
    // An unused window must not grow beside a backlog, which would fill it at once when new requests pause.
    const bool may_grow =
        demand.required_backlog_rate == 0 || demand.is_overloaded || 2 * demand.running_count >= GetTotalLimit();
    if (may_grow && latency <= target_latency) total_limit_ = std::min(1.5 * total_limit_, max_limit);
    return;
  }
  KASKADE_COVER("client_lowers_concurrency_limit");
  // Little's law. The constant term makes the windows of competing clients converge to equal sizes.
  const double limit = sample_count / ToSeconds(elapsed) * target_latency + options_.min_running_requests;
  total_limit_ = std::min(was_congested ? std::clamp(limit, total_limit_ / 2, 1.25 * total_limit_) : limit, max_limit);
}

}  // namespace kaskade
