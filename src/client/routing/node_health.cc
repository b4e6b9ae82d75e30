#include "client/routing/node_health.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <utility>

#include "base/instrumentation.h"
#include "map/ballot.h"
#include "map/map_limits.h"

namespace kaskade {
namespace {

// A connection loses no ping without a disconnect, so a repetition is only a last resort.
constexpr int kPingResendFactor = 10;
// A client counts as one without reads after this many writes in a row.
constexpr uint32_t kWriteOnlyCount = 16;
// The settled delay rises by this fraction of the time that passes.
constexpr int kSettleDivisor = 64;
// More transfer replies of one node than a slow link has queued.
constexpr uint32_t kReplySeriesLength = 64;

TimePoint ComputeExtendedDeadline(TimePoint reply_time, TimePoint wait_time, Duration timeout) {
  constexpr int kMaxExtensionFactor = 16;
  return std::clamp(reply_time, wait_time, wait_time + kMaxExtensionFactor * timeout) + timeout;
}

}  // namespace

Duration NodeHealth::GetFailureTimeout(const NodeState& state) const {
  const double factor = (state.is_rack_silent ? rack_timeout_ : node_timeout_).GetFactor(clock_.now, nodes_.size());
  return std::chrono::duration_cast<Duration>(read_hedge_delay_.GetDelay() * factor);
}

TimePoint NodeHealth::GetFailureTime(NodeId node) const {
  if (node >= nodes_.size() || nodes_[node].check_time == kNever) return kNever;
  return nodes_[node].check_time + GetFailureTimeout(nodes_[node]);
}

bool NodeHealth::ContinueCheck(NodeId node, const GroupRow& row) {
  NodeState& state = nodes_[node];
  const TimePoint failure_time = GetFailureTime(node);
  if (clock_.now < failure_time) return state.suspect;
  SetSuspect(state, true);
  const Duration ping_interval = options_.probe_interval * (state.is_ping_outstanding ? kPingResendFactor : 1);
  if (state.ping_count == 0 || clock_.now >= state.ping_time + ping_interval) SendPing(node);
  // Without a waiting write there is no hurry, and a node that is only late answers first.
  if (clock_.now < std::max(failure_time + options_.hint_delay, state.hint_time + options_.probe_interval)) return true;
  state.hint_time = clock_.now;
  if (row.primary.node == node) RequestTakeover(row);
  return true;
}

bool NodeHealth::ProbeNode(NodeId node, const GroupRow& row) {
  const NodeState* state = FindState(node);
  if (state == nullptr || !map_.GetNode(node).up) return false;
  if (state->check_time == kNever) {
    StartCheck(node, clock_.now);
    SendPing(node);
  }
  return clock_.now >= GetFailureTime(node) && ContinueCheck(node, row) && AreSuspectsFew();
}

void NodeHealth::UpdateLoad(bool is_congested) {
  is_congested_ = is_congested;
  const Duration elapsed = clock_.now - std::exchange(load_time_, clock_.now);
  settled_delay_ = std::min(read_hedge_delay_.GetDelay(), settled_delay_ + elapsed / kSettleDivisor);
}

// In an overload the busiest nodes are far slower than the others, and moving their groups only makes others the
// busiest. So from its onset only a silent node is replaced, and later only after a long silence.
bool NodeHealth::MayReplace(NodeId node) const {
  if (!map_.GetNode(node).up || (node < nodes_.size() && nodes_[node].is_disconnected)) return true;
  const bool is_overloaded = is_congested_ || !AreSuspectsFew();
  if (!is_overloaded && read_hedge_delay_.GetDelay() < 2 * settled_delay_) return true;
  if (GetFailureTime(node) == kNever) return false;
  const NodeState& state = nodes_[node];
  return clock_.now >= std::max(state.last_message_time, state.check_time) + GetFailureTimeout(state) +
                           (is_overloaded ? options_.probe_interval : Duration());
}

void NodeHealth::RequestTakeover(const GroupRow& row) {
  if (row.voters.size() < 2 || !MayReplace(row.primary.node)) return;
  // Where no ballot is possible, the other voter asks the monitors.
  const Member voter = row.voters.size() == kReplicaCount ? GetThirdVoter(row) : GetSuccessor(row);
  const TakeoverRequest request{row.primary.node, voter.node, clock_.now};
  std::erase_if(takeover_requests_,
                [&](const TakeoverRequest& other) { return clock_.now >= other.time + options_.hint_delay; });
  const auto is_same = [&](const TakeoverRequest& other) {
    return other.primary == request.primary && other.voter == request.voter;
  };
  // A third voter that is marked down may have resumed without monitors.
  const bool may_offer = map_.GetNode(voter.node).up ||
                         (row.voters.size() == kReplicaCount && map_.IsCurrent(voter) && map_.IsLive(row.primary));
  if (!may_offer || std::ranges::any_of(takeover_requests_, is_same)) return;
  KASKADE_COVER("client_requests_takeover");
  takeover_requests_.push_back(request);
  network_.Send(MakeNodePeer(request.voter), SuspicionHint{.node = request.primary});
}

NodeId NodeHealth::ChooseRouteToPrimary(const GroupRow& row, uint32_t attempt_count) {
  const NodeId primary = row.primary.node;
  const TimePoint silence_time = std::max(GetFailureTime(primary), GetLastMessageTime(primary));
  if (silence_time > clock_.now - options_.resend_interval || !map_.GetNode(primary).up) return primary;
  for (size_t step = 0; step < row.voters.size(); ++step) {
    const Member voter = row.voters[(attempt_count + step) % row.voters.size()];
    if (voter == row.primary || !map_.IsLive(voter) || CheckSuspect(voter.node, row)) continue;
    const PeerId peer = MakeNodePeer(voter.node);
    if (network_.IsConnected(peer)) return voter.node;
    network_.Connect(peer);
  }
  return primary;
}

void NodeHealth::StartCheck(NodeId node, TimePoint time) {
  nodes_[node].check_time = time;
  checked_nodes_.push_back(node);
}

void NodeHealth::EndCheck(NodeState& state) {
  state.check_time = kNever;
  state.ping_count = 0;
  state.is_rack_silent = false;
  SetSuspect(state, false);
}

void NodeHealth::SendPing(NodeId node) {
  NodeState& state = nodes_[node];
  state.ping_time = clock_.now;
  state.is_ping_outstanding = true;
  if (state.ping_count < 2) ++state.ping_count;
  // The reply is empty. A restarted node has no deltas, and would otherwise answer each ping with the whole map.
  network_.Send(MakeNodePeer(node), MapRequest{.known_epoch = kMaxCounter});
}

void NodeHealth::HandlePingReply(NodeId node) {
  NodeState& state = nodes_[node];
  const Duration round_trip_time = clock_.now - state.ping_time;
  // Without reads, only pings can adapt the timeout to the network.
  if (clock_.now >= last_read_time_ + options_.probe_interval ||
      (writes_since_read_ >= kWriteOnlyCount && state.ping_count == 1))
    read_hedge_delay_.AddSample(round_trip_time);
  // The voters have waited about one hedge delay more than this client, and so may have replaced the node.
  if (state.ping_count == 1)
    state.may_be_replaced = state.suspect && clock_.now > GetFailureTime(node) + read_hedge_delay_.GetDelay();
  if (round_trip_time <= GetFailureTimeout(state)) {
    // The alarm was not false if the node stayed slow.
    const bool was_brief = clock_.now < state.check_time + options_.probe_interval;
    if (state.may_be_replaced && was_brief)
      (state.is_rack_silent ? rack_timeout_ : node_timeout_).RecordFalseAlarm(clock_.now, nodes_.size());
    return EndCheck(state);
  }
  if (state.ping_count == 1) SendPing(node);
}

void NodeHealth::RecordMessage(NodeId node, const Message& message) {
  NodeState* state = FindState(node);
  if (state == nullptr) return;
  state->last_message_time = clock_.now;
  state->is_disconnected = false;
  // Replies to keep-alive requests, whose tag is 0, would postpone the timeouts of other downloads.
  const auto* payload = std::get_if<PayloadReply>(&message);
  // A node whose disk hangs refuses new chunks at once, which is no progress on the earlier ones.
  const auto* stage = std::get_if<StageReply>(&message);
  if ((payload != nullptr && payload->header.tag != 0) || (stage != nullptr && stage->header.code == ReplyCode::kOk)) {
    state->last_transfer_time = clock_.now;
    if (stage != nullptr) state->last_upload_time = clock_.now;
    if (++state->transfer_reply_count % kReplySeriesLength == 0) {
      reply_series_time_ = std::max(reply_series_time_, std::exchange(state->series_start_time, clock_.now));
    }
  }
  const bool is_ping_reply =
      std::holds_alternative<MapUpdate>(message) && std::exchange(state->is_ping_outstanding, false);
  if (state->check_time == kNever) return;
  // In an overload all nodes are late, and going around them would add to it.
  if (state->ping_count == 0 || !AreSuspectsFew()) return EndCheck(*state);
  if (is_ping_reply) HandlePingReply(node);
}

void NodeHealth::RecordDisconnect(NodeId node) {
  NodeState* state = FindState(node);
  if (state == nullptr) return;
  state->pending_read_count = 0;
  state->is_disconnected = true;
  state->disconnect_time = clock_.now;
  state->is_ping_outstanding = false;
  if (!map_.GetNode(node).up) return EndCheck(*state);
  if (GetFailureTime(node) > clock_.now) StartCheck(node, clock_.now - GetFailureTimeout(*state));
  SetSuspect(*state, true);
}

void NodeHealth::RecordOverdue(NodeId node, TimePoint send_time) {
  NodeState* state = FindState(node);
  if (state == nullptr || !map_.GetNode(node).up) return;
  if (state->last_message_time <= send_time) {
    if (send_time < state->check_time) StartCheck(node, send_time);
    if (state->suspect) return;
    SetSuspect(*state, true);
    return CheckRack(node);
  }
  // Its messages may answer older requests, so only a ping shows whether the node is late.
  StartPingCheck(node);
}

// The client may have sent nothing to most nodes of a rack that has failed, and so would notice each one much later.
void NodeHealth::CheckRack(NodeId suspect) {
  if (suspect_count_ < 2 || !AreSuspectsFew()) return;
  const std::vector<NodeId>& rack = racks_[nodes_[suspect].rack_index];
  const TimePoint check_time = nodes_[suspect].check_time;
  // Replies that were already on their way do not count.
  const TimePoint silence_time = check_time + read_hedge_delay_.GetDelay() / 2;
  if (std::ranges::count_if(rack, [&](NodeId node) { return nodes_[node].suspect; }) < 2 ||
      std::ranges::any_of(rack, [&](NodeId node) { return nodes_[node].last_message_time > silence_time; })) {
    return;
  }
  for (const NodeId node : rack) {
    if (!map_.GetNode(node).up || std::exchange(nodes_[node].is_rack_silent, true)) continue;
    KASKADE_COVER("client_checks_silent_rack");
    StartCheck(node, std::min(check_time, nodes_[node].check_time));
    if (!nodes_[node].is_ping_outstanding) SendPing(node);
  }
}

void NodeHealth::StartPingCheck(NodeId node) {
  const NodeState* state = FindState(node);
  if (state == nullptr || !map_.GetNode(node).up) return;
  if (state->check_time != kNever || clock_.now < state->ping_time + options_.probe_interval) return;
  StartCheck(node, clock_.now);
  SendPing(node);
}

void NodeHealth::RecordWriteRequest(NodeId node, Duration write_delay) {
  if (writes_since_read_ < kWriteOnlyCount) return void(++writes_since_read_);
  const Duration read_delay = read_hedge_delay_.GetDelay();
  const NodeState* state = FindState(node);
  if (!IsPingFaster(write_delay) || state == nullptr || state->check_time != kNever ||
      clock_.now < state->ping_time + read_delay) {
    return;
  }
  StartCheck(node, clock_.now);
  SendPing(node);
}

TimePoint NodeHealth::CheckWaitingWrite(NodeId node, TimePoint send_time, Duration write_delay) {
  const Duration read_delay = read_hedge_delay_.GetDelay();
  if (!IsPingFaster(write_delay)) return kNever;
  if (clock_.now < send_time + write_delay / 2) return send_time + write_delay / 2;
  if (GetLastMessageTime(node) < clock_.now - read_delay && GetPendingReadCount(node) == 0) StartPingCheck(node);
  return kNever;
}

void NodeHealth::RecordReadRequest(NodeId node) {
  writes_since_read_ = 0;
  last_read_time_ = clock_.now;
  if (NodeState* state = FindState(node)) ++state->pending_read_count;
}

void NodeHealth::RecordReadReply(NodeId node) {
  if (GetPendingReadCount(node) > 0) --nodes_[node].pending_read_count;
}

void NodeHealth::RecordMissingPayload(NodeId node) {
  if (NodeState* state = FindState(node)) state->recovering_until = clock_.now + options_.recovering_node_time;
}

void NodeHealth::EndSuspicion(NodeId node) {
  if (NodeState* state = FindState(node)) EndCheck(*state);
}

TimePoint NodeHealth::ComputeTransferDeadline(NodeId node, TimePoint wait_time, Duration timeout) const {
  return ComputeExtendedDeadline(node < nodes_.size() ? nodes_[node].last_transfer_time : wait_time, wait_time,
                                 timeout);
}

TimePoint NodeHealth::ComputeUploadDeadline(NodeId node, TimePoint wait_time, Duration timeout) const {
  return ComputeExtendedDeadline(node < nodes_.size() ? nodes_[node].last_upload_time : wait_time, wait_time, timeout);
}

NodeHealth::NodeState* NodeHealth::FindState(NodeId node) {
  if (nodes_.size() < map_.nodes.size()) AddNewNodes();
  return node < nodes_.size() ? &nodes_[node] : nullptr;
}

void NodeHealth::AddNewNodes() {
  nodes_.resize(map_.nodes.size());
  racks_.clear();
  std::map<std::string_view, uint32_t> rack_indexes;
  size_t largest_size = 0;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    const uint32_t index = rack_indexes.try_emplace(map_.nodes[node].rack, racks_.size()).first->second;
    racks_.resize(rack_indexes.size());
    racks_[index].push_back(node);
    nodes_[node].rack_index = index;
    largest_size = std::max(largest_size, racks_[index].size());
  }
  max_few_count_ = std::min(largest_size + largest_size / 2, (nodes_.size() + 2) / 3);
}

void NodeHealth::SetSuspect(NodeState& state, bool suspect) {
  if (state.suspect == suspect) return;
  state.suspect = suspect;
  suspect_count_ = suspect ? suspect_count_ + 1 : suspect_count_ - 1;
}

}  // namespace kaskade
