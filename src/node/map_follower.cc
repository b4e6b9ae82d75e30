#include "node/map_follower.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

size_t GetDeltaSize(const MapDelta& delta) { return 1 + delta.nodes.size() + delta.rows.size(); }

}  // namespace

MapFollower::MapFollower(const NodeOptions& options, const Clock& clock, Network& network,
                         std::function<void(const MapDelta&)> handle_delta)
    : options_(options),
      clock_(clock),
      network_(network),
      handle_delta_(std::move(handle_delta)),
      next_subscription_times_(options.monitor_count) {}

void MapFollower::Start(uint32_t monitor_index, Epoch epoch) {
  started_ = true;
  fetch_monitor_ = monitor_index;
  Subscribe(monitor_index);
  ExpectEpoch(epoch);
}

void MapFollower::ExpectEpoch(Epoch epoch) {
  if (epoch <= expected_epoch_) return;
  expected_epoch_ = epoch;
  if (fetch_deadline_ == kNever) RestartFetchTimer();
}

void MapFollower::HandleUpdate(PeerId sender, MapUpdate&& update) {
  for (MapDelta& delta : update.deltas) {
    if (delta.epoch <= map_.epoch) continue;
    if (!map_.ApplyDelta(delta)) {
      KASKADE_COVER("node.map_gap");
      const bool was_current = fetch_deadline_ == kNever;
      ExpectEpoch(delta.epoch);
      if (was_current) Subscribe(static_cast<uint32_t>(sender.id));
      return;
    }
    for (const NodeChange& change : delta.nodes) {
      if (!change.record.address.empty()) network_.SetAddress(MakeNodePeer(change.node), change.record.address);
    }
    RestartFetchTimer();
    handle_delta_(delta);
    RetainDelta(std::move(delta));
  }
}

void MapFollower::HandleMonitorDisconnect(uint32_t monitor_index) {
  const TimePoint retry_time = clock_.now + options_.monitor_retry_interval;
  next_subscription_times_[monitor_index] = std::min(next_subscription_times_[monitor_index], retry_time);
  if (fetch_deadline_ != kNever && monitor_index == fetch_monitor_) {
    fetch_deadline_ = std::min(fetch_deadline_, retry_time);
  }
}

TimePoint MapFollower::Poll() {
  if (!started_) return kNever;
  if (fetch_deadline_ != kNever) {
    if (clock_.now >= fetch_deadline_) {
      KASKADE_COVER("node.map_fetch_retried");
      fetch_monitor_ = (fetch_monitor_ + 1) % options_.monitor_count;
      Subscribe(fetch_monitor_);
      fetch_timeout_ = std::min(2 * fetch_timeout_, 2 * options_.snapshot_timeout);
      fetch_deadline_ = clock_.now + fetch_timeout_;
    }
    return fetch_deadline_;
  }
  for (uint32_t index = 0; index < options_.monitor_count; ++index) {
    if (clock_.now >= next_subscription_times_[index]) Subscribe(index);
  }
  return std::ranges::min(next_subscription_times_);
}

MapUpdate MapFollower::MakeUpdate(Epoch known_epoch) const {
  if (known_epoch >= map_.epoch) return {};
  const auto first = std::ranges::find(recent_deltas_, known_epoch, &MapDelta::base_epoch);
  if (first != recent_deltas_.end()) return {.deltas = {first, recent_deltas_.end()}};
  MapUpdate update;
  update.deltas.push_back(map_.MakeSnapshot());
  return update;
}

void MapFollower::Subscribe(uint32_t monitor_index) {
  network_.Send(MakeMonitorPeer(monitor_index), MapSubscription{map_.epoch});
  next_subscription_times_[monitor_index] = clock_.now + options_.status_interval;
}

void MapFollower::RetainDelta(MapDelta&& delta) {
  if (delta.base_epoch == 0) {
    recent_deltas_.clear();
    retained_size_ = 0;
    return;
  }
  retained_size_ += GetDeltaSize(delta);
  recent_deltas_.push_back(std::move(delta));
  while (retained_size_ > options_.max_retained_delta_rows) {
    retained_size_ -= GetDeltaSize(recent_deltas_.front());
    recent_deltas_.pop_front();
  }
}

void MapFollower::RestartFetchTimer() {
  fetch_timeout_ = map_.groups.empty() ? options_.snapshot_timeout : options_.monitor_retry_interval;
  fetch_deadline_ = map_.epoch >= expected_epoch_ ? kNever : clock_.now + fetch_timeout_;
}

}  // namespace kaskade
