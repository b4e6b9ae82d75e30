#include "node/map_follower.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"
#include "map/ballot.h"

namespace kaskade {
namespace {

constexpr size_t kForeignRowsPerStep = 64;  // Each row may decode and encode a page of its own.
constexpr size_t kMaxRunCount = 128;

}  // namespace

MapFollower::MapFollower(const NodeOptions& options, const Clock& clock, Network& network,
                         std::function<void(const MapDelta&)> handle_delta, std::function<bool(GroupId)> holds_group,
                         std::function<bool(const MapDelta&)> skips_known_row)
    : options_(options),
      clock_(clock),
      network_(network),
      handle_delta_(std::move(handle_delta)),
      holds_group_(std::move(holds_group)),
      skips_known_row_(std::move(skips_known_row)),
      next_subscription_times_(options.monitor_count) {}

void MapFollower::Start(uint32_t monitor_index, Epoch epoch) {
  started_ = true;
  expected_epoch_ = 0;
  fetch_monitor_ = monitor_index;
  Subscribe(monitor_index);
  ExpectEpoch(epoch);
}

void MapFollower::Reset() {
  map_ = {};
  runs_.clear();
  snapshot_.reset();
  DiscardDeltas();
}

void MapFollower::ExpectEpoch(Epoch epoch) {
  if (epoch <= expected_epoch_) return;
  expected_epoch_ = epoch;
  if (fetch_deadline_ == kNever) RestartFetchTimer();
}

void MapFollower::HandleUpdate(PeerId sender, MapUpdate&& update) {
  const RowFilter is_urgent = [this](const MapDelta& delta, GroupId group, const GroupRow& row) {
    if (delta.epoch <= map_.epoch) return false;
    if (NamesNode(row, options_.id)) return true;
    const bool is_snapshot = delta.base_epoch == 0;
    if (is_snapshot && map_.groups.empty()) return false;
    return !map_.groups.Contains(group) || own_groups_.contains(group) || (is_snapshot && holds_group_(group));
  };
  for (Bytes& input = update.encoded_deltas.bytes; !input.empty();) {
    std::optional<DecodedDelta> decoded = TakeDelta(input, is_urgent);
    if (!decoded) return;
    const MapDelta& delta = decoded->delta;
    if (delta.epoch <= map_.epoch) continue;
    if (sender.role == Role::kNode) {
      // From cluster version 4, a peer sends a skip or a snapshot only if its history contains this node's epoch.
      const bool is_following = delta.base_epoch == map_.epoch && delta.epoch == GetFollowingEpoch(map_.epoch);
      const bool is_applicable = delta.base_epoch == map_.epoch || delta.base_epoch == 0;
      if (!is_following && !(is_applicable && map_.HasVersion(ClusterVersion::kServersAfter030))) return;
      KASKADE_COVER("node.map_from_peer");
    }
    // Rule E: the new epoch would replace the lost one in this node's claims.
    if (skips_known_row_(delta)) return;
    if (!decoded->ApplyTo(map_)) {
      KASKADE_COVER("node.map_gap");
      const bool was_current = fetch_deadline_ == kNever;
      ExpectEpoch(delta.epoch);
      if (was_current && sender.role == Role::kMonitor) Subscribe(static_cast<uint32_t>(sender.id));
      return;
    }
    snapshot_.reset();
    AddRun({delta.epoch, delta.epoch});
    network_.SetClusterVersion(map_.settings.GetVersion());
    for (const NodeChange& change : delta.nodes) {
      if (!change.record.address.empty()) network_.SetAddress(MakeNodePeer(change.node), change.record.address);
    }
    RestartFetchTimer();
    handle_delta_(delta);
    UpdateOwnGroups(delta);
    RetainDelta(std::move(*decoded));
    CompactLargeMap();
  }
}

void MapFollower::HandleRelayedUpdate(PeerId sender, const RelayedMapUpdate& relayed, Incarnation incarnation) {
  if (relayed.monitor_index >= options_.monitor_count) return;
  if (Contains(relayed.receivers, MapReceiver{options_.id, incarnation})) {
    KASKADE_COVER("node.relayed_map_update");
    HandleUpdate(MakeMonitorPeer(relayed.monitor_index), MapUpdate(relayed.update));
  }
  if (sender.role != Role::kMonitor) return;
  std::vector<PeerId> peers;
  for (const MapReceiver& receiver : relayed.receivers) {
    const PeerId peer = MakeNodePeer(receiver.node);
    const bool has_address = !map_.GetNode(receiver.node).address.empty();
    if (receiver.node != options_.id && has_address && !network_.IsCongested(peer)) peers.push_back(peer);
  }
  network_.Multicast(peers, relayed);
}

void MapFollower::HandleHistoryNotice(const HistoryNotice& notice) {
  for (const EpochRun run : notice.runs) AddRun(run);
}

bool MapFollower::IsInHistory(Epoch epoch) const {
  return std::any_of(runs_.begin(), runs_.upper_bound(epoch), [&](const auto& run) { return epoch <= run.second; });
}

void MapFollower::AddRun(EpochRun run) {
  if (const auto next = runs_.upper_bound(run.first); next != runs_.begin()) {
    const auto& [first, last] = *std::prev(next);
    if (run.first <= GetFollowingEpoch(last)) run.first = first;
  }
  Epoch& last = runs_[run.first];
  last = std::max(last, run.last);
  if (runs_.size() > kMaxRunCount) runs_.erase(runs_.begin());
}

void MapFollower::HandleMonitorDisconnect(uint32_t monitor_index) {
  const TimePoint retry_time = clock_.now + options_.monitor_retry_interval;
  next_subscription_times_[monitor_index] = std::min(next_subscription_times_[monitor_index], retry_time);
  if (fetch_deadline_ != kNever && monitor_index == fetch_monitor_) {
    fetch_deadline_ = std::min(fetch_deadline_, retry_time);
  }
}

TimePoint MapFollower::Poll() {
  // This needs no timer of its own: the heartbeats wake an idle node often enough.
  if (clock_.now >= foreign_rows_time_) QueueAllForeignRows();
  ApplyForeignRowStep();
  const TimePoint deadline = PollSubscriptions();
  return foreign_rows_.empty() ? deadline : clock_.now;
}

TimePoint MapFollower::PollSubscriptions() {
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

MapUpdate MapFollower::MakeUpdate(Epoch known_epoch) {
  if (known_epoch >= map_.epoch) return {};
  std::vector<Bytes> encodings;
  for (auto retained = std::ranges::find(recent_deltas_, known_epoch, &RetainedDelta::base_epoch);
       retained != recent_deltas_.end(); ++retained) {
    encodings.push_back(retained->encoding);
  }
  if (!encodings.empty()) return JoinEncodedDeltas(encodings);
  if (!snapshot_) {
    QueueAllForeignRows();
    while (!foreign_rows_.empty()) ApplyForeignRowStep();
    snapshot_ = MakeSnapshotUpdate(map_);
  }
  return *snapshot_;
}

void MapFollower::Subscribe(uint32_t monitor_index) {
  network_.Send(MakeMonitorPeer(monitor_index), MapSubscription{map_.epoch});
  next_subscription_times_[monitor_index] = clock_.now + options_.status_interval;
}

void MapFollower::UpdateOwnGroups(const MapDelta& delta) {
  const RowVisitor update_group = [this](GroupId group, const GroupRow& row) {
    if (NamesNode(row, options_.id) || holds_group_(group)) {
      own_groups_.insert(group);
    } else {
      own_groups_.erase(group);
    }
  };
  erase_if(own_groups_, [&](GroupId group) { return !map_.groups.Contains(group); });
  // The first snapshot has just made the node load its stored groups, whose rows `delta` may lack.
  if (delta.base_epoch == 0) return map_.groups.VisitRows(update_group);
  for (const auto& [group, row] : delta.rows) update_group(group, row);
}

void MapFollower::RetainDelta(DecodedDelta&& decoded) {
  const MapDelta& delta = decoded.delta;
  if (delta.base_epoch == 0) return DiscardDeltas();
  const bool has_unapplied_rows = delta.rows.size() < decoded.row_count;
  if (has_unapplied_rows && foreign_rows_time_ == kNever) {
    foreign_rows_time_ = clock_.now + options_.foreign_row_delay +
                         options_.foreign_row_delay * static_cast<int>(options_.seed % 1024) / 1024;
  }
  recent_deltas_.push_back(
      {delta.base_epoch, 1 + delta.nodes.size() + decoded.row_count, std::move(decoded.encoding), has_unapplied_rows});
  retained_size_ += recent_deltas_.back().size;
  while (retained_size_ > options_.max_retained_delta_rows) {
    QueueForeignRows(recent_deltas_.front());
    retained_size_ -= recent_deltas_.front().size;
    recent_deltas_.pop_front();
  }
}

void MapFollower::DiscardDeltas() {
  recent_deltas_.clear();
  retained_size_ = 0;
  foreign_rows_.clear();
}

void MapFollower::QueueForeignRows(RetainedDelta& retained) {
  if (!std::exchange(retained.has_unapplied_rows, false)) return;
  Bytes input = retained.encoding;
  TakeDelta(input, [&](const MapDelta& /*delta*/, GroupId group, const GroupRow& row) {
    foreign_rows_.insert_or_assign(group, row);
    return false;
  });
}

void MapFollower::QueueAllForeignRows() {
  for (RetainedDelta& retained : recent_deltas_) QueueForeignRows(retained);
  foreign_rows_time_ = kNever;
}

void MapFollower::ApplyForeignRowStep() {
  if (foreign_rows_.empty()) return;
  KASKADE_COVER("node.foreign_rows_applied");
  for (size_t count = 0; count < kForeignRowsPerStep && !foreign_rows_.empty(); ++count) {
    const auto change = foreign_rows_.extract(foreign_rows_.begin());
    const GroupRow* row = map_.groups.Find(change.key());
    if (row != nullptr && change.mapped().version > row->version) map_.groups[change.key()] = change.mapped();
  }
  CompactLargeMap();
}

void MapFollower::CompactLargeMap() {
  if (map_.groups.GetCount() > options_.max_decoded_group_count) map_.groups.CompactPages();
}

void MapFollower::RestartFetchTimer() {
  fetch_timeout_ = map_.groups.empty() ? options_.snapshot_timeout : options_.monitor_retry_interval;
  fetch_deadline_ = map_.epoch >= expected_epoch_ ? kNever : clock_.now + fetch_timeout_;
}

}  // namespace kaskade
