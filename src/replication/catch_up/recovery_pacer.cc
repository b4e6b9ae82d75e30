#include "replication/catch_up/recovery_pacer.h"

#include <algorithm>
#include <bit>

namespace kaskade {
namespace {

constexpr uint64_t kObjectCostBytes = 4096;
constexpr uint64_t kRequestsPerWindow = 4;
constexpr int kIdleDelayFactor = 6;  // Without client traffic, this multiple of the queueing delay is tolerated.
// Refill pages are charged afterwards, several in one batch of events, and may exceed a rate limit by this time.
constexpr Duration kMaxRefillDebt = 10ms;
// Under a lower limit, the first pages are too large a burst.
constexpr uint64_t kMinRefillBytesPerSecond = 100'000'000;
// Enough to keep the disk busy. More would only take new receive buffers instead of reusing warm ones.
constexpr uint64_t kMaxUnwrittenBytes = uint64_t{12} << 20;
// For this time in each BaseDelay::kInterval, a node has only one request in flight.
constexpr Duration kBaseMeasurementTime = 100ms;
// In hold times. The largest window drains in this time at about 2 Mbit/s.
constexpr int kMaxLeaseFactor = 64;
// In hold times. The connections that share a saturated link may starve each other for seconds.
constexpr int kMaxSilenceFactor = 5;

Duration ComputeCost(uint64_t size, uint64_t bytes_per_s) {
  return std::chrono::duration_cast<Duration>(1s * static_cast<double>(size) / static_cast<double>(bytes_per_s));
}

}  // namespace

PullLease::PullLease(RecoveryPacer& pacer, NodeId source, uint64_t size)
    : pacer_(pacer),
      source_(source),
      size_(size),
      start_time_(pacer.context_.clock.now),
      is_measurement_(pacer.lease_count_ == 0 && start_time_ < pacer.GetBaseMeasurementEnd()) {
  const uint64_t unit_bytes = pacer_.context_.options.min_recovery_request_bytes;
  if (pacer_.lease_count_++ == 0 && start_time_ > pacer_.last_lease_end_time_ + BaseDelay::kInterval)
    pacer_.congestion_ = RecoveryPacer::Congestion(unit_bytes);
  pacer_.congestion_.window.AddRequest(size_);
  pacer_.congestion_.source_windows.try_emplace(source_, unit_bytes).first->second.AddRequest(size_);
}

PullLease::~PullLease() {
  --pacer_.lease_count_;
  pacer_.last_lease_end_time_ = pacer_.context_.clock.now;
  pacer_.congestion_.window.RemoveRequest(size_);
  pacer_.congestion_.source_windows.at(source_).RemoveRequest(size_);
}

void PullLease::HandleReply(uint64_t received_size) { pacer_.HandleReply(*this, received_size); }

void PullLease::HandleDenial(uint64_t received_size, uint64_t overhead_size) {
  HandleReply(received_size);
  if (const uint64_t used_size = received_size + overhead_size; used_size < size_)
    pacer_.ChargeCost(pacer_.pull_limiter_, -ComputeCost(size_ - used_size, pacer_.GetRateLimit()));
}

bool PullLease::TryExtend() {
  const NodeContext& context = pacer_.context_;
  const Duration hold_time = context.options.request_hold_time;
  RecoveryPacer::Congestion& congestion = pacer_.congestion_;
  TimePoint progress_time = context.network.GetBulkProgress(MakeNodePeer(source_)).receive_time;
  if (const auto found = congestion.late_reply_times.find(source_); found != congestion.late_reply_times.end()) {
    progress_time = std::max(progress_time, found->second);
  }
  if (progress_time <= context.clock.now - kMaxSilenceFactor * hold_time) return false;
  // After a sudden drop of the rate, the delays of the replies would show it only when the queue has drained.
  congestion.source_windows.at(source_).ShrinkToOneRequest();
  if (progress_time > context.clock.now - hold_time) congestion.window.ShrinkToOneRequest();
  return context.clock.now < start_time_ + kMaxLeaseFactor * hold_time;
}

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
         context_.clock.now + kMaxRefillDebt >= std::max(GetAdmissionTime(pull_limiter_), next_serve_time());
}

bool RecoveryPacer::IsDiskBehind() const {
  return context_.store.IsBacklogged() || context_.store.GetStatistics().unwritten_bytes > kMaxUnwrittenBytes;
}

TimePoint RecoveryPacer::GetPullTime(NodeId source) const {
  const auto found = congestion_.source_windows.find(source);
  return std::max({GetAdmissionTime(pull_limiter_), congestion_.window.GetStartTime(),
                   lease_count_ != 0 ? GetBaseMeasurementEnd() : TimePoint(),
                   found != congestion_.source_windows.end() ? found->second.GetStartTime() : TimePoint()});
}

// A power of two, so that few base delays are needed. Under a rate limit one request is at most 5 ms of it.
uint64_t RecoveryPacer::GetRequestSize() const {
  const GroupOptions& options = context_.options;
  const uint64_t size = std::bit_floor(std::min(congestion_.window.size() / kRequestsPerWindow, GetRateLimit() / 200));
  return std::min<uint64_t>(
      {std::max(size, options.min_recovery_request_bytes), kMaxChunkSize, 4 * options.max_message_bytes});
}

double RecoveryPacer::GetLoad(NodeId source) const {
  const auto found = congestion_.source_windows.find(source);
  if (found == congestion_.source_windows.end()) return 0;
  return static_cast<double>(found->second.in_flight_bytes()) / static_cast<double>(found->second.size());
}

std::unique_ptr<PullLease> RecoveryPacer::StartPull(NodeId source, uint64_t size, size_t inline_count) {
  CountPulledBytes(size);
  if (HasClientTraffic())
    ChargeCost(pull_limiter_, ComputeCost(inline_count * kObjectCostBytes, context_.options.busy_source_bytes_per_s));
  return std::make_unique<PullLease>(*this, source, size);
}

std::unique_ptr<PullLease> RecoveryPacer::StartRefill(NodeId source, uint64_t size) {
  return std::make_unique<PullLease>(*this, source, size);
}

void RecoveryPacer::CountPulledBytes(uint64_t size) {
  rack_share_.CountBytes(size, /*is_pulled=*/true);
  ChargeCost(pull_limiter_, ComputeCost(size, GetRateLimit()));
}

void RecoveryPacer::CountServedBytes(uint64_t size) {
  rack_share_.CountBytes(size, /*is_pulled=*/false);
  ChargeCost(serve_limiter_, ComputeCost(size, GetServeLimit()));
}

void RecoveryPacer::RefundServedBytes(uint64_t size) {
  ChargeCost(serve_limiter_, -ComputeCost(size, GetServeLimit()));
}

void RecoveryPacer::CountServedObjects(size_t count) {
  if (HasClientTraffic())
    ChargeCost(serve_limiter_, ComputeCost(count * kObjectCostBytes, context_.options.busy_source_bytes_per_s));
}

void RecoveryPacer::HandleReply(const PullLease& lease, uint64_t received_size) {
  const TimePoint now = context_.clock.now;
  const Duration delay = now - lease.start_time_;
  PullWindow& source_window = congestion_.source_windows.at(lease.source_);
  if (received_size == 0) {
    // A late reply without payloads is a refusal or a timeout, which must not slow the pulls from other sources.
    if (delay >= context_.options.request_hold_time / 2) source_window.HandleReply(now, lease.size_, delay, {-1});
    return;
  }
  if (delay >= context_.options.request_hold_time) congestion_.late_reply_times[lease.source_] = now;
  const int size_class = std::bit_width(std::max(received_size, kObjectCostBytes));
  const Duration base_delay =
      congestion_.base_delays[{context_.map.GetNode(lease.source_).rack, size_class}].Update(now, delay);
  if (lease.is_measurement_) congestion_.reply_jitter.AddSample(now, delay - base_delay);
  const double headroom = ComputeHeadroom(delay, base_delay + congestion_.reply_jitter.mean());
  source_window.HandleReply(now, lease.size_, delay, {headroom});
  congestion_.window.HandleReply(now, lease.size_, delay, {headroom, MeasureSyncHeadroom(lease.is_measurement_)});
}

double RecoveryPacer::ComputeHeadroom(Duration delay, Duration normal_delay) {
  const Duration queueing_delay =
      context_.options.recovery_queueing_delay * (HasClientTraffic() ? 1 : kIdleDelayFactor);
  // The clients' latency grows with the normal delay, and so does the tolerated queueing delay.
  const Duration tolerated_delay = normal_delay + std::max(normal_delay / 2, queueing_delay);
  return 1 - std::chrono::duration<double>(delay) / tolerated_delay;
}

// The syncs of client writes wait for recovered bytes on the same disk.
double RecoveryPacer::MeasureSyncHeadroom(bool is_measurement) {
  const TimePoint now = context_.clock.now;
  const Sequence durable_sequence = context_.store.GetDurableSequence();
  if (std::exchange(seen_durable_sequence_, durable_sequence) != durable_sequence) {
    const Duration sync_time = context_.store.GetStatistics().last_sync_time;
    const Duration base_time = base_sync_time_.Update(now, sync_time);
    if (is_measurement) congestion_.sync_jitter.AddSample(now, sync_time - base_time);
    sync_headroom_ = ComputeHeadroom(sync_time, base_time + congestion_.sync_jitter.mean());
    sync_headroom_expiry_time_ = now + sync_time;
  }
  return now < sync_headroom_expiry_time_ && HasClientTraffic() ? sync_headroom_ : 1;
}

// Otherwise a base delay would come to include the queue that the windows keep. The wall clock makes the nodes that
// share a link do this together.
TimePoint RecoveryPacer::GetBaseMeasurementEnd() const {
  const std::chrono::microseconds elapsed(context_.clock.unix_us % ToMicroseconds(BaseDelay::kInterval));
  return context_.clock.now - elapsed + kBaseMeasurementTime;
}

uint64_t RecoveryPacer::GetOperatorLimit() const {
  const uint64_t limit = context_.map.settings.GetRecoveryLimit();
  return limit == 0 ? UINT64_MAX : limit;
}

uint64_t RecoveryPacer::GetRateLimit() const { return std::min(GetOperatorLimit(), rack_share_.GetBytesPerSecond()); }

uint64_t RecoveryPacer::GetServeLimit() {
  return std::min(GetRateLimit(), HasClientTraffic() ? context_.options.busy_source_bytes_per_s : UINT64_MAX);
}

TimePoint RecoveryPacer::GetAdmissionTime(const ByteLimiter& limiter) const {
  const TimePoint time = limiter.debt.GetAdmissionTime();
  if (GetOperatorLimit() <= limiter.operator_limit) return time;
  const double ratio = static_cast<double>(limiter.operator_limit) / static_cast<double>(GetOperatorLimit());
  return limiter.charge_time + std::chrono::duration_cast<Duration>((time - limiter.charge_time) * ratio);
}

void RecoveryPacer::ChargeCost(ByteLimiter& limiter, Duration cost) const {
  ByteLimiter charged{.charge_time = context_.clock.now, .operator_limit = GetOperatorLimit()};
  charged.debt.PauseUntil(GetAdmissionTime(limiter));
  charged.debt.ChargeCost(context_.clock.now, cost);
  limiter = charged;
}

}  // namespace kaskade
