#include "monitor/epochs/map_publisher.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/instrumentation.h"
#include "base/log.h"
#include "map/ballot.h"

namespace kaskade {
namespace {

// Bounds on the work of one Poll, so that a failover never waits long behind it.
constexpr size_t kMaxPeersPerPoll = 32;
constexpr size_t kMaxRowsPerPoll = 200000;
constexpr int kSpreadStepCount = 64;
constexpr size_t kLargeUpdateRows = 4096;
constexpr Duration kLargeUpdateTransferTime = 1s;

constexpr size_t kMaxAnnouncedRunCount = 32;

// Lists the newest runs of `state` that start after `known_epoch`.
HistoryNotice MakeHistoryNotice(const MonitorState& state, Epoch known_epoch) {
  HistoryNotice notice;
  Epoch last = state.map.epoch;
  for (const EpochGap& gap : state.gaps | std::views::reverse | std::views::take(kMaxAnnouncedRunCount)) {
    if (gap.after <= known_epoch) break;
    notice.runs.push_back({gap.after, std::exchange(last, gap.before)});
  }
  return notice;
}

size_t CountRows(const MapDelta& delta) { return delta.rows.size() + delta.nodes.size(); }

// Returns for each node whether `delta` changes its record, or a row that names it.
std::vector<bool> MarkAffectedNodes(const MapDelta& delta, size_t node_count) {
  std::vector<bool> is_affected(node_count, delta.base_epoch == 0);
  if (delta.base_epoch == 0) return is_affected;
  for (const NodeChange& change : delta.nodes) is_affected[change.node] = true;
  for (const RowChange& change : delta.rows) {
    for (const NodeId node : ListMemberNodes(change.row)) is_affected[node] = true;
  }
  return is_affected;
}

}  // namespace

MapPublisher::MapPublisher(const MonitorOptions& options, const Clock& clock, const MonitorState& state,
                           const FailureArbiter& arbiter, Network& network)
    : options_(options), clock_(clock), state_(state), arbiter_(arbiter), network_(network) {}

void MapPublisher::HandleSubscription(PeerId peer, Epoch known_epoch) {
  if (peer.role == Role::kNode && state_.IsSkipped(known_epoch)) return HandleDisconnect(peer);
  if (peer.role == Role::kNode && known_epoch < map_.epoch && map_.HasVersion(ClusterVersion::kServersAfter030)) {
    if (HistoryNotice notice = MakeHistoryNotice(state_, known_epoch); !notice.runs.empty())
      network_.Send(peer, std::move(notice));
  }
  Subscriber& subscriber = subscribers_[peer];
  subscriber.is_one_shot = false;
  if (known_epoch == subscriber.large_update_base && clock_.now < subscriber.large_update_expiry) return;
  subscriber.sent_epoch = known_epoch;
  if (known_epoch >= map_.epoch) return;
  const bool awaits_batch = peer.role == Role::kNode && UsesRelays(known_epoch);
  ScheduleUpdate(peer, subscriber, clock_.now + (awaits_batch ? options_.snapshot_batch_delay : Duration()),
                 awaits_batch);
}

void MapPublisher::HandleRequest(PeerId peer, Epoch known_epoch) {
  if (known_epoch >= map_.epoch) return network_.Send(peer, MapUpdate{});
  Subscriber& subscriber = subscribers_.try_emplace(peer, Subscriber{.is_one_shot = true}).first->second;
  // The update from the older epoch, or a snapshot, answers both this request and one that is still due.
  const auto get_base_epoch = [&](Epoch epoch) { return FindFirstDelta(epoch) ? epoch : 0; };
  if (subscriber.due_time == kNever || get_base_epoch(known_epoch) < get_base_epoch(subscriber.sent_epoch)) {
    subscriber.sent_epoch = known_epoch;
  }
  ScheduleUpdate(peer, subscriber, clock_.now);
}

void MapPublisher::HandleDelta(const MapDelta& delta) {
  snapshot_.reset();
  RetainDelta(delta);
  if (delta.epoch != GetFollowingEpoch(delta.base_epoch) && !KASKADE_PLANTED_BUG("publish_to_lost_subscriber")) {
    std::erase_if(subscribers_, [&](const auto& entry) {
      return entry.first.role == Role::kNode && state_.IsSkipped(entry.second.sent_epoch);
    });
  }
  const Epoch settled_epoch = GetSettledEpoch();
  if (!delta.nodes.empty()) IndexRacks();
  const std::vector<bool> is_affected = MarkAffectedNodes(delta, map_.nodes.size());
  for (auto& [peer, subscriber] : subscribers_) {
    if (peer.role != Role::kNode) {
      ScheduleUpdate(peer, subscriber, clock_.now);
    } else if (is_leader_ && peer.id < is_affected.size() && is_affected[peer.id]) {
      ScheduleUpdate(peer, subscriber, clock_.now, UsesRelays(subscriber.sent_epoch));
    } else if (is_leader_) {
      const auto step = static_cast<int>(peer.id % kSpreadStepCount + 1);
      ScheduleUpdate(peer, subscriber, clock_.now + options_.unaffected_publish_spread * step / kSpreadStepCount,
                     UsesRelays(subscriber.sent_epoch));
    } else if (subscriber.due_time == kNever) {
      subscriber.sent_epoch = std::max(subscriber.sent_epoch, settled_epoch);
    }
  }
}

void MapPublisher::SetLeader(bool is_leader) {
  if (is_leader == is_leader_) return;
  is_leader_ = is_leader;
  if (!is_leader) return;
  // The previous leader may have failed while it published.
  const Epoch settled_epoch = GetSettledEpoch();
  for (auto& [peer, subscriber] : subscribers_) {
    if (peer.role != Role::kNode || subscriber.due_time != kNever) continue;
    subscriber.sent_epoch = std::max(subscriber.sent_epoch, settled_epoch);
    if (subscriber.sent_epoch < map_.epoch)
      ScheduleUpdate(peer, subscriber, clock_.now, UsesRelays(subscriber.sent_epoch));
  }
}

std::optional<PeerId> MapPublisher::TakeDueSubscriber() {
  while (!queue_.empty() && queue_.begin()->first <= clock_.now) {
    const auto [due_time, peer] = queue_.extract(queue_.begin()).value();
    const auto found = subscribers_.find(peer);
    if (found == subscribers_.end() || found->second.due_time != due_time) continue;
    found->second.due_time = kNever;
    if (found->second.sent_epoch >= map_.epoch) continue;
    if (!network_.IsCongested(peer)) return peer;
    ScheduleUpdate(peer, found->second, clock_.now + options_.beacon_interval);
  }
  return std::nullopt;
}

TimePoint MapPublisher::Poll() {
  std::map<Epoch, std::vector<PeerId>> peers_by_epoch;
  size_t peer_count = 0;
  for (size_t row_count = 0; peer_count < kMaxPeersPerPoll && row_count < kMaxRowsPerPoll; ++peer_count) {
    const std::optional<PeerId> peer = TakeDueSubscriber();
    if (!peer) break;
    if (std::vector<MapReceiver> receivers = ListReceivers(*peer); receivers.size() > 1) {
      row_count += SendRelayedUpdate(std::move(receivers));
    } else {
      const Epoch known_epoch = MarkSent(*peer);
      row_count += CountUpdateRows(known_epoch);
      peers_by_epoch[known_epoch].push_back(*peer);
    }
  }
  for (const auto& [known_epoch, peers] : peers_by_epoch) network_.Multicast(peers, MakeUpdate(known_epoch));
  if (peer_count > 0) {
    spdlog::debug("sending epoch {} to {} peers, {} us after its commit", map_.epoch, peer_count,
                  ToMicroseconds(clock_.now - deltas_.back().time));
  }
  return queue_.empty() ? kNever : std::max(queue_.begin()->first, clock_.now);
}

void MapPublisher::ScheduleUpdate(PeerId peer, Subscriber& subscriber, TimePoint time, bool may_be_relayed) {
  subscriber.may_be_relayed = may_be_relayed && (subscriber.may_be_relayed || subscriber.due_time == kNever);
  if (time >= subscriber.due_time) return;
  subscriber.due_time = time;
  queue_.emplace(time, peer);
}

std::vector<MapReceiver> MapPublisher::ListReceivers(PeerId peer) const {
  const Subscriber& first = subscribers_.at(peer);
  const auto first_node = static_cast<NodeId>(peer.id);
  if (!first.may_be_relayed || !map_.GetNode(first_node).up) return {};
  const bool needs_snapshot = !FindFirstDelta(first.sent_epoch);
  std::vector<MapReceiver> receivers = {{first_node, map_.nodes[first_node].incarnation}};
  for (const NodeId node : rack_nodes_[rack_indexes_[first_node]]) {
    const auto found = subscribers_.find(MakeNodePeer(node));
    if (found == subscribers_.end() || !map_.nodes[node].up) continue;
    const Subscriber& other = found->second;
    if (other.due_time == kNever || !other.may_be_relayed || other.sent_epoch >= map_.epoch ||
        needs_snapshot == FindFirstDelta(other.sent_epoch).has_value()) {
      continue;
    }
    receivers.push_back({node, map_.nodes[node].incarnation});
    if (receivers.size() >= options_.max_relay_receiver_count) break;
  }
  return receivers;
}

Epoch MapPublisher::MarkSent(PeerId peer) {
  Subscriber& subscriber = subscribers_.at(peer);
  const Epoch known_epoch = std::exchange(subscriber.sent_epoch, map_.epoch);
  subscriber.due_time = kNever;
  if (CountUpdateRows(known_epoch) >= kLargeUpdateRows) {
    subscriber.large_update_base = known_epoch;
    subscriber.large_update_expiry = clock_.now + kLargeUpdateTransferTime;
  }
  if (subscriber.is_one_shot) subscribers_.erase(peer);
  return known_epoch;
}

size_t MapPublisher::SendRelayedUpdate(std::vector<MapReceiver> receivers) {
  KASKADE_COVER("monitor: map update relayed");
  Epoch known_epoch = map_.epoch;
  for (const MapReceiver& receiver : receivers)
    known_epoch = std::min(known_epoch, MarkSent(MakeNodePeer(receiver.node)));
  // A relay keeps its connections, so the choice must be stable: any node of the rack that has the map, or else a
  // receiver. Witnesses tend to have the lowest IDs.
  const auto rank_relay = [&](NodeId node) {
    const PeerId peer = MakeNodePeer(node);
    const auto found = subscribers_.find(peer);
    const bool has_map = found != subscribers_.end() && found->second.sent_epoch == map_.epoch && map_.nodes[node].up;
    const bool is_receiver = std::ranges::find(receivers, node, &MapReceiver::node) != receivers.end();
    const bool is_heard = arbiter_.IsHeard(node);
    return std::tuple(is_receiver || (has_map && is_heard), !network_.IsCongested(peer), is_heard, node);
  };
  const NodeId relay = std::ranges::max(rack_nodes_[rack_indexes_[receivers.front().node]], {}, rank_relay);
  network_.Send(MakeNodePeer(relay), RelayedMapUpdate{options_.index, std::move(receivers), MakeUpdate(known_epoch)});
  return CountUpdateRows(known_epoch);
}

void MapPublisher::IndexRacks() {
  std::map<std::string_view, uint32_t> indexes_by_name;
  rack_nodes_.clear();
  rack_indexes_.clear();
  for (NodeId node = 0; node < map_.nodes.size(); ++node) {
    const uint32_t index = indexes_by_name.try_emplace(map_.nodes[node].rack, indexes_by_name.size()).first->second;
    rack_indexes_.push_back(index);
    rack_nodes_.resize(indexes_by_name.size());
    rack_nodes_[index].push_back(node);
  }
}

bool MapPublisher::UsesRelays(Epoch known_epoch) const {
  // Rule Q: only a node's own connection orders the map after the notice of an override.
  if (known_epoch != 0 && known_epoch < state_.override_epoch && !KASKADE_PLANTED_BUG("relay_override")) return false;
  return map_.nodes.size() > options_.max_direct_update_count && map_.HasVersion(ClusterVersion::kUpgradedServers) &&
         CountUpdateRows(known_epoch) >= map_.groups.GetCount();
}

void MapPublisher::RetainDelta(const MapDelta& delta) {
  if (delta.base_epoch == 0) {
    deltas_.clear();
    retained_row_count_ = 0;
  }
  // No update starts with a retained snapshot.
  deltas_.push_back({clock_.now, delta.base_epoch, delta.commit_unix_us, CountRows(delta),
                     delta.base_epoch == 0 ? Bytes() : EncodeDelta(map_, delta)});
  retained_row_count_ += CountRows(delta);
  while (deltas_.size() > 1 &&
         (deltas_.size() > options_.retained_epoch_count || retained_row_count_ > options_.retained_row_count)) {
    retained_row_count_ -= deltas_.front().row_count;
    deltas_.pop_front();
  }
}

Epoch MapPublisher::GetSettledEpoch() const {
  Epoch epoch = map_.epoch;
  for (auto retained = deltas_.rbegin(); retained != deltas_.rend(); ++retained) {
    if (retained->time + options_.settle_time <= clock_.now || retained->base_epoch == 0) break;
    epoch = retained->base_epoch;
  }
  return epoch;
}

std::optional<MapPublisher::DeltaIterator> MapPublisher::FindFirstDelta(Epoch known_epoch) const {
  const size_t snapshot_rows = map_.groups.GetCount() + map_.nodes.size();
  size_t row_count = 0;
  for (auto retained = deltas_.end(); known_epoch != 0 && retained != deltas_.begin();) {
    --retained;
    row_count += retained->row_count;
    if (row_count > std::max(snapshot_rows, kLargeUpdateRows)) break;
    if (retained->base_epoch == known_epoch) return retained;
  }
  return std::nullopt;
}

size_t MapPublisher::CountUpdateRows(Epoch known_epoch) const {
  const std::optional<DeltaIterator> first = FindFirstDelta(known_epoch);
  if (!first) return map_.groups.GetCount() + map_.nodes.size();
  size_t row_count = 0;
  for (auto retained = *first; retained != deltas_.end(); ++retained) row_count += retained->row_count;
  return row_count;
}

MapUpdate MapPublisher::MakeUpdate(Epoch known_epoch) {
  if (const std::optional<DeltaIterator> first = FindFirstDelta(known_epoch)) {
    std::vector<Bytes> encodings;
    for (auto retained = *first; retained != deltas_.end(); ++retained) encodings.push_back(retained->encoding);
    return JoinEncodedDeltas(encodings);
  }
  if (!snapshot_) snapshot_ = MakeSnapshotUpdate(map_, deltas_.back().commit_unix_us);
  return *snapshot_;
}

}  // namespace kaskade
