#include "monitor/epochs/map_publisher.h"

#include <algorithm>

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

size_t CountRows(const MapDelta& delta) { return delta.rows.size() + delta.nodes.size(); }

}  // namespace

MapPublisher::MapPublisher(const MonitorOptions& options, const Clock& clock, const MonitorState& state,
                           Network& network)
    : options_(options), clock_(clock), state_(state), network_(network) {}

void MapPublisher::HandleSubscription(PeerId peer, Epoch known_epoch) {
  if (peer.role == Role::kNode && state_.IsSkipped(known_epoch)) return HandleDisconnect(peer);
  Subscriber& subscriber = subscribers_[peer];
  subscriber.is_one_shot = false;
  if (known_epoch == subscriber.large_update_base && clock_.now < subscriber.large_update_expiry) return;
  subscriber.sent_epoch = known_epoch;
  if (known_epoch < map_.epoch) ScheduleUpdate(peer, subscriber, clock_.now);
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
  std::set<uint64_t> affected_nodes;
  for (const NodeChange& change : delta.nodes) affected_nodes.insert(change.node);
  for (const RowChange& change : delta.rows) {
    for (const NodeId node : ListMemberNodes(change.row)) affected_nodes.insert(node);
  }
  for (auto& [peer, subscriber] : subscribers_) {
    if (peer.role != Role::kNode || (is_leader_ && affected_nodes.contains(peer.id))) {
      ScheduleUpdate(peer, subscriber, clock_.now);
    } else if (is_leader_) {
      ScheduleUpdate(peer, subscriber,
                     clock_.now + options_.unaffected_publish_spread *
                                      static_cast<int>(peer.id % kSpreadStepCount + 1) / kSpreadStepCount);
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
    if (subscriber.sent_epoch < map_.epoch) ScheduleUpdate(peer, subscriber, clock_.now);
  }
}

std::map<PeerId, MapPublisher::Subscriber>::iterator MapPublisher::TakeDueSubscriber() {
  while (!queue_.empty() && queue_.begin()->first <= clock_.now) {
    const auto [due_time, peer] = queue_.extract(queue_.begin()).value();
    const auto found = subscribers_.find(peer);
    if (found != subscribers_.end() && found->second.due_time == due_time) return found;
  }
  return subscribers_.end();
}

TimePoint MapPublisher::Poll() {
  std::map<Epoch, std::vector<PeerId>> peers_by_epoch;
  size_t peer_count = 0;
  size_t row_count = 0;
  while (peer_count < kMaxPeersPerPoll && row_count < kMaxRowsPerPoll) {
    const auto found = TakeDueSubscriber();
    if (found == subscribers_.end()) break;
    const PeerId peer = found->first;
    Subscriber& subscriber = found->second;
    subscriber.due_time = kNever;
    if (subscriber.sent_epoch >= map_.epoch) continue;
    if (network_.IsCongested(peer)) {
      ScheduleUpdate(peer, subscriber, clock_.now + options_.beacon_interval);
      continue;
    }
    const size_t update_rows = CountUpdateRows(subscriber.sent_epoch);
    if (update_rows >= kLargeUpdateRows) {
      subscriber.large_update_base = subscriber.sent_epoch;
      subscriber.large_update_expiry = clock_.now + kLargeUpdateTransferTime;
    }
    ++peer_count;
    row_count += update_rows;
    peers_by_epoch[subscriber.sent_epoch].push_back(peer);
    subscriber.sent_epoch = map_.epoch;
    if (subscriber.is_one_shot) subscribers_.erase(found);
  }
  for (const auto& [known_epoch, peers] : peers_by_epoch) SendUpdate(known_epoch, peers);
  if (peer_count > 0) {
    spdlog::debug("sending epoch {} to {} peers, {} us after its commit", map_.epoch, peer_count,
                  ToMicroseconds(clock_.now - deltas_.back().time));
  }
  return queue_.empty() ? kNever : std::max(queue_.begin()->first, clock_.now);
}

void MapPublisher::ScheduleUpdate(PeerId peer, Subscriber& subscriber, TimePoint time) {
  if (time >= subscriber.due_time) return;
  subscriber.due_time = time;
  queue_.emplace(time, peer);
}

void MapPublisher::RetainDelta(const MapDelta& delta) {
  if (delta.base_epoch == 0) {
    deltas_.clear();
    retained_row_count_ = 0;
  }
  deltas_.push_back(
      {clock_.now, delta.base_epoch, delta.commit_unix_us, CountRows(delta), Bytes::FromString(Encode(delta))});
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

void MapPublisher::SendUpdate(Epoch known_epoch, const std::vector<PeerId>& peers) {
  if (const std::optional<DeltaIterator> first = FindFirstDelta(known_epoch)) {
    std::vector<Bytes> encodings;
    for (auto retained = *first; retained != deltas_.end(); ++retained) encodings.push_back(retained->encoding);
    return network_.Multicast(peers, JoinEncodedDeltas(encodings));
  }
  if (!snapshot_) {
    MapDelta snapshot = map_.MakeSnapshot();
    snapshot.commit_unix_us = deltas_.back().commit_unix_us;
    snapshot_ = MakeMapUpdate(snapshot);
  }
  network_.Multicast(peers, *snapshot_);
}

}  // namespace kaskade
