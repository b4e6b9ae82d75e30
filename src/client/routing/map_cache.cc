#include "client/routing/map_cache.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"
#include "base/status.h"
#include "map/map_limits.h"

namespace kaskade {
namespace {

constexpr uint32_t kRefreshesPerMonitorRequest = 4;
// A snapshot may be large, so a monitor gets this many refresh intervals to send it.
constexpr int kSnapshotTimeoutFactor = 20;
// One monitor is asked first, and the others after this time or its failure.
constexpr Duration kSnapshotHedgeDelay = 20ms;

// Returns the epoch of the version or the term that `other` would add to `row`, or 0 if it adds at most a ballot.
Epoch FindAddedEpoch(const GroupRow& row, const GroupRow& other) {
  if (RoundDownToEpoch(other.version) > RoundDownToEpoch(row.version)) return RoundDownToEpoch(other.version);
  return RoundDownToEpoch(other.term) > RoundDownToEpoch(row.term) ? RoundDownToEpoch(other.term) : 0;
}

}  // namespace

MapCache::MapCache(const Clock& clock, Network& network, const ClientCoreOptions& options, ClusterMap& map,
                   NodeHealth& health, ClientRandom& random, std::shared_ptr<RowPageCache> page_cache)
    : clock_(clock),
      network_(network),
      options_(options),
      mutable_map_(map),
      health_(health),
      random_(random),
      page_cache_(std::move(page_cache)),
      monitors_(options.monitor_count, {.next_request_time = clock.now + kSnapshotHedgeDelay}) {
  monitors_[random.DrawIndex(monitors_.size())].next_request_time = clock.now;
}

Status MapCache::GetBootstrapStatus(bool is_expired) const {
  if (HasMap()) return {};
  const size_t rejection_count = std::ranges::count_if(monitors_, &MonitorState::rejected);
  std::vector<std::string> causes;
  for (size_t index = 0; index < monitors_.size(); ++index) {
    const std::string& cause = monitors_[index].cause;
    causes.push_back(cause.empty() ? fmt::format("monitor {}: no reply yet", index) : cause);
  }
  // A minority may have the wrong key itself, so its rejection counts only if no other monitor answers in time.
  const bool is_rejected =
      2 * rejection_count > monitors_.size() ||
      (is_expired && rejection_count > 0 && std::ranges::none_of(monitors_, &MonitorState::accepted));
  return MakeError(is_rejected ? StatusCode::kPermissionDenied : StatusCode::kUnavailable,
                   "cannot get the cluster map from the monitors: {}", fmt::join(causes, "; "));
}

bool MapCache::MayHaveResumed(Member member, const GroupRow& row) const {
  if (!AllowsTakeover(row) || !map_.IsCurrent(member) || !Contains(row.voters, member) || LacksQuorum(row))
    return false;
  const auto has_failed = [&](Member voter) { return map_.IsLive(voter) && health_.IsSuspect(voter.node); };
  return (member == row.primary && GetBallot(row.term) != 0) || std::ranges::any_of(row.voters, has_failed);
}

void MapCache::HandleUpdate(PeerId sender, MapUpdate&& update) {
  const size_t group_count = map_.groups.GetCount();
  if (map_.epoch == 0) {
    LoadFirstMap(update.encoded_deltas.bytes);
  } else {
    for (MapDelta& delta : DecodeDeltas(update)) ApplyDelta(delta, delta.base_epoch == 0 && sender == asked_monitor_);
  }
  has_group_set_changed_ |= group_count != 0 && group_count != map_.groups.GetCount();
  if (sender == MakeNodePeer(fetch_node_)) fetch_node_ = kNoNode;
  if (!HasMap() && sender.role == Role::kMonitor && sender.id < monitors_.size()) {
    monitors_[sender.id] = {.next_request_time = clock_.now + options_.map_refresh_interval,
                            .accepted = true,
                            .cause = fmt::format("monitor {}: the groups are not placed yet", sender.id)};
  }
}

void MapCache::LoadFirstMap(Bytes encoding) {
  std::optional<DecodedDelta> decoded = TakeDelta(encoding, [](auto&&...) { return false; });
  if (decoded && decoded->ApplyTo(mutable_map_)) HandleAppliedDelta(decoded->delta);
}

void MapCache::HandleDenial(const EpochDenial& denial) {
  if (Contains(denied_epochs_, denial.epoch)) return;
  denied_epochs_.push_back(denial.epoch);
  changed_ = true;
}

bool MapCache::CheckEpochIsAbandoned(Epoch epoch) {
  if (Contains(denied_epochs_, epoch)) return true;
  doubted_epoch_ = epoch;
  return false;
}

bool MapCache::UndoesSplit(const MapDelta& snapshot) const {
  const auto is_retired = [&](GroupId group) { return map_.groups.IsRetired(group); };
  return Contains(denied_epochs_, map_.epoch) && std::ranges::any_of(snapshot.rows, is_retired, &RowChange::group) &&
         snapshot.settings && GetRootCountAfter(map_, snapshot) == map_.groups.GetTree().root_count &&
         IsValidDelta({}, snapshot);
}

void MapCache::ApplyDelta(MapDelta& delta, bool is_correction) {
  if (is_correction && delta.epoch != 0 && UndoesSplit(delta)) {
    KASKADE_COVER("client_undoes_abandoned_split");
    mutable_map_.groups = {};
    unconfirmed_epochs_.clear();
    has_group_set_changed_ = true;
  }
  if (is_correction && delta.epoch != 0 && IsValidDelta(map_, delta)) mutable_map_.epoch = 0;
  if (delta.epoch <= map_.epoch || (delta.base_epoch != 0 && delta.base_epoch != map_.epoch)) return;
  for (RowChange& change : delta.rows) {
    if (!map_.groups.Contains(change.group)) continue;
    const Epoch added_epoch = FindAddedEpoch(change.row, map_.groups[change.group]);
    unconfirmed_epochs_.erase(change.group);
    if (added_epoch != 0 && is_correction) continue;
    if (added_epoch != 0) unconfirmed_epochs_[change.group] = added_epoch;
    MergeRow(change.row, map_.groups[change.group]);
  }
  RecordRenewedGroups(delta);
  const size_t node_count = map_.nodes.size();
  if (!mutable_map_.ApplyDelta(delta)) return;
  // Pending requests may still name the nodes of a lost epoch.
  mutable_map_.nodes.resize(std::max(node_count, map_.nodes.size()));
  HandleAppliedDelta(delta);
}

void MapCache::HandleAppliedDelta(const MapDelta& delta) {
  mutable_map_.groups.SetPageCache(page_cache_);
  changed_ = true;
  for (const NodeChange& change : delta.nodes) {
    if (!change.record.up) health_.EndSuspicion(change.node);
    if (change.record.address.empty()) continue;
    network_.SetAddress(MakeNodePeer(change.node), change.record.address);
    if (options_.client.connect_eagerly && change.record.up) network_.Connect(MakeNodePeer(change.node));
  }
}

void MapCache::RecordRenewedGroups(const MapDelta& delta) {
  for (const RowChange& change : delta.rows) {
    if (map_.groups.Contains(change.group) && AddsToRow(map_.groups[change.group], change.row)) {
      renewed_groups_.push_back(change.group);
    }
  }
  std::vector<bool> has_come_up;  // By node; empty if none has.
  for (const NodeChange& change : delta.nodes) {
    if (change.node >= map_.nodes.size() || !change.record.up) continue;
    const NodeRecord& previous = map_.nodes[change.node];
    if (previous.up && previous.incarnation == change.record.incarnation) continue;
    has_come_up.resize(map_.nodes.size());
    has_come_up[change.node] = true;
    health_.EndSuspicion(change.node);
  }
  if (has_come_up.empty()) return;
  const auto is_renewed = [&](Member voter) { return voter.node < has_come_up.size() && has_come_up[voter.node]; };
  map_.groups.VisitRows([&](GroupId group, const GroupRow& row) {
    if (std::ranges::any_of(row.voters, is_renewed)) renewed_groups_.push_back(group);
  });
}

std::vector<GroupId> MapCache::TakeRenewedGroups() {
  const auto is_suspect = [&](Member voter) { return health_.IsSuspect(voter.node); };
  std::erase_if(renewed_groups_, [&](GroupId group) {
    return !map_.groups.Contains(group) || std::ranges::any_of(map_.groups[group].voters, is_suspect);
  });
  return std::exchange(renewed_groups_, {});
}

void MapCache::HandleDisconnect(PeerId peer, const Status& cause) {
  if (peer == MakeNodePeer(fetch_node_)) fetch_node_ = kNoNode;
  if (HasMap() || peer.role != Role::kMonitor || peer.id >= monitors_.size()) return;
  const bool rejected = cause.code() == StatusCode::kPermissionDenied;
  if (!std::exchange(has_lost_monitor_, true)) {
    for (MonitorState& monitor : monitors_) monitor.next_request_time = clock_.now;
  }
  monitors_[peer.id] = {
      .next_request_time = clock_.now + options_.map_refresh_interval, .rejected = rejected, .cause = cause.message()};
  changed_ = true;
}

void MapCache::LearnRow(GroupId group, const GroupRow& row) {
  if (!map_.groups.Contains(group) || !AddsToRow(map_.groups[group], row)) return;
  KASKADE_COVER("client_learns_row_from_reply");
  if (const Epoch epoch = FindAddedEpoch(map_.groups[group], row); epoch != 0) unconfirmed_epochs_[group] = epoch;
  MergeRow(mutable_map_.groups[group], row);
  learned_groups_.push_back(group);
}

void MapCache::LearnEpoch(NodeId node, Epoch epoch) {
  if (!Contains(reply_epochs_, epoch)) {
    reply_epochs_.push_front(epoch);
    ++reply_epoch_count_;
  }
  if (epoch <= map_.epoch || (fetch_node_ != kNoNode && clock_.now < fetch_expiry_time_)) return;
  fetch_node_ = node;
  fetch_expiry_time_ = clock_.now + options_.map_refresh_interval;
  network_.Send(MakeNodePeer(node), MapRequest{.known_epoch = map_.epoch});
}

void MapCache::RequestRefresh() {
  if (clock_.now < next_refresh_time_ || !HasMap()) return;
  next_refresh_time_ = clock_.now + options_.map_refresh_interval;
  const MapRequest request{.known_epoch = map_.epoch};
  bool asked_node = false;
  const size_t first = random_.DrawIndex(map_.nodes.size());
  for (size_t step = 0; step < map_.nodes.size() && !asked_node; ++step) {
    const auto node = static_cast<NodeId>((first + step) % map_.nodes.size());
    asked_node = map_.nodes[node].up && !health_.IsSuspect(node);
    if (asked_node) network_.Send(MakeNodePeer(node), request);
  }
  if (!asked_node || ++refresh_count_ % kRefreshesPerMonitorRequest == 0) AskMonitor();
}

void MapCache::AskMonitor() {
  KASKADE_COVER("client_refreshes_map_from_monitor");
  asked_monitor_ = MakeMonitorPeer(random_.DrawIndex(monitors_.size()));
  if (doubted_epoch_ != 0) network_.Send(*asked_monitor_, MapRequest{std::exchange(doubted_epoch_, 0)});
  network_.Send(*asked_monitor_, MapRequest{.known_epoch = map_.epoch});
  if (unconfirmed_epochs_.empty()) return;
  // The map confirms the other rows as it advances, until only lost ones remain.
  network_.Send(*asked_monitor_, MapRequest{.known_epoch = unconfirmed_epochs_.begin()->second});
}

TimePoint MapCache::Poll() {
  if (page_cache_) mutable_map_.groups.CompactPages();
  if (HasMap()) return kNever;
  TimePoint next_time = kNever;
  for (uint32_t index = 0; index < monitors_.size(); ++index) {
    TimePoint& request_time = monitors_[index].next_request_time;
    if (clock_.now >= request_time) {
      network_.Send(MakeMonitorPeer(index), MapRequest{.known_epoch = map_.epoch});
      request_time = clock_.now + kSnapshotTimeoutFactor * options_.map_refresh_interval;
    }
    next_time = std::min(next_time, request_time);
  }
  return next_time;
}

}  // namespace kaskade
