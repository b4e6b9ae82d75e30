#include "net/address_check.h"

#include <utility>

#include "base/log.h"
#include "wire/message_validation.h"
#include "wire/names.h"

namespace kaskade {
namespace {

// With two, the witnesses outvote a monitor on the node's own machine, which reaches even a loopback address.
constexpr uint32_t kMaxWitnessCount = 2;
constexpr Duration kRoundTimeout = 6s;  // Above the timeout of a handshake, so that the failure has a cause.
constexpr Duration kConnectTimeout = 1s;
// A witness that has just failed never answers. The monitors choose others once they have marked it down.
constexpr Duration kWitnessTimeout = 500ms;
constexpr uint32_t kMaxAbandonedRoundCount = 4;  // Later rounds wait for dials that time out.
constexpr Duration kRetryInterval = 250ms;
constexpr Duration kLogInterval = 5s;

}  // namespace

void AddressCheckServer::HandleCheckMessage(PeerId sender, const Message& message) {
  if (!AdmitMessage(sender, message, transport_, clock_.now)) return;
  const bool is_monitor = transport_.GetSelf().role == Role::kMonitor;
  if (const auto* reply = std::get_if<AddressCheckReply>(&message)) {
    const PeerId node = MakeNodePeer(reply->request.node);
    if (is_monitor && transport_.IsConnected(node)) transport_.Send(node, *reply);
    return;
  }
  const auto& request = std::get<AddressCheckRequest>(message);
  AddressCheckReply reply{request, is_monitor ? AskWitnesses(request) : 0, !is_monitor};
  transport_.IdentifyProcess(
      MakeNodePeer(request.node), request.address, [this, sender, reply](const Result<uint64_t>& instance) mutable {
        if (!instance.ok() || *instance != reply.request.instance) {
          reply.error = fmt::format("{} reports: {:.512}", DescribePeer(transport_.GetSelf()),
                                    instance.ok() ? "another process answers there" : instance.status().message());
        }
        if (transport_.IsConnected(sender)) transport_.Send(sender, std::move(reply));
      });
}

uint32_t AddressCheckServer::AskWitnesses(const AddressCheckRequest& request) {
  // Each monitor and each round starts elsewhere, so that no broken witness decides for good.
  const uint64_t start = request.instance + (request.round * 7919ULL) + (transport_.GetSelf().id * kMaxWitnessCount);
  uint32_t count = 0;
  for (size_t step = 0; step < map_.nodes.size() && count < kMaxWitnessCount; ++step) {
    const auto node = static_cast<NodeId>(((start % map_.nodes.size()) + step) % map_.nodes.size());
    if (node == request.node || !map_.nodes[node].up || !transport_.IsConnected(MakeNodePeer(node))) continue;
    transport_.Send(MakeNodePeer(node), request);
    ++count;
  }
  return count;
}

AddressCheck::AddressCheck(Transport& transport, const Clock& clock, NodeId node, std::string address,
                           uint32_t monitor_count)
    : transport_(transport),
      clock_(clock),
      request_{node, std::move(address), transport.GetInstance()},
      monitors_(monitor_count) {}

void AddressCheck::HandleReply(PeerId monitor, const AddressCheckReply& reply) {
  if (!is_round_running_ || monitor.id >= monitors_.size() || reply.request.instance != request_.instance ||
      reply.request.round != request_.round) {
    return;
  }
  if (!reply.is_from_witness) {
    monitors_[monitor.id] = MonitorState::kAnswered;
    expected_count_ += 1 + std::min(reply.witness_count, kMaxWitnessCount);
  }
  ++(reply.error.empty() ? success_count_ : failure_count_);
  if (!reply.error.empty()) error_ = EscapeText(reply.error);
}

void AddressCheck::HandleDisconnect(PeerId peer) {
  if (peer.role != Role::kMonitor || peer.id >= monitors_.size()) return;
  if (monitors_[peer.id] != MonitorState::kAnswered) monitors_[peer.id] = MonitorState::kAbsent;
}

TimePoint AddressCheck::Poll() {
  if (!is_round_running_) {
    if (clock_.now < deadline_) return deadline_;
    StartRound();
  } else if (clock_.now >= GetWitnessDeadline() && !HasMajority()) {
    ++abandoned_round_count_;
    StartRound();
  }
  for (uint32_t index = 0; index < monitors_.size(); ++index) {
    const PeerId monitor = MakeMonitorPeer(index);
    if (monitors_[index] != MonitorState::kConnecting) continue;
    if (!transport_.IsConnected(monitor)) {
      if (clock_.now >= connect_deadline_) monitors_[index] = MonitorState::kAbsent;
      continue;
    }
    monitors_[index] = MonitorState::kAsked;
    if (const std::string setting = transport_.FindDifferentKey(monitor); !setting.empty()) {
      HandleReply(monitor, {.request = request_,
                            .error = fmt::format("its setting '{}' is absent, or names another key than that of {}",
                                                 setting, DescribePeer(monitor))});
      continue;
    }
    transport_.Send(monitor, request_);
  }
  if (HasMajority() || CountOutstandingResults() == 0 || clock_.now >= deadline_) FinishRound();
  if (!is_round_running_) return deadline_;
  return std::min(GetWitnessDeadline(), clock_.now < connect_deadline_ ? connect_deadline_ : deadline_);
}

bool AddressCheck::HasMajority() const { return success_count_ > failure_count_ + CountOutstandingResults(); }

TimePoint AddressCheck::GetWitnessDeadline() const {
  const bool awaits_witness = failure_count_ == 0 && success_count_ < expected_count_;
  const bool may_abandon = awaits_witness && abandoned_round_count_ < kMaxAbandonedRoundCount;
  return may_abandon ? deadline_ - kRoundTimeout + kWitnessTimeout : kNever;
}

void AddressCheck::StartRound() {
  is_round_running_ = true;
  ++request_.round;
  deadline_ = clock_.now + kRoundTimeout;
  connect_deadline_ = clock_.now + kConnectTimeout;
  success_count_ = failure_count_ = expected_count_ = 0;
  for (uint32_t index = 0; index < monitors_.size(); ++index) {
    monitors_[index] = MonitorState::kConnecting;
    transport_.Connect(MakeMonitorPeer(index));
  }
}

void AddressCheck::FinishRound() {
  is_round_running_ = false;
  deadline_ = clock_.now + kRetryInterval;
  has_passed_ = success_count_ > failure_count_;
  if (has_passed_ || failure_count_ == 0 || !log_limiter_.TryAdmit(clock_.now, kLogInterval)) return;
  spdlog::error(
      "node {} does not join, because {} of {} checks of its address {} and its keys have failed; {}; trying again",
      request_.node, failure_count_, success_count_ + failure_count_, EscapeText(request_.address), error_);
}

size_t AddressCheck::CountOutstandingResults() const {
  const size_t answered_count = CountMonitors(MonitorState::kAnswered);
  const size_t silent_count = CountMonitors(MonitorState::kConnecting) + CountMonitors(MonitorState::kAsked);
  // A silent monitor has as many witnesses as the others.
  const size_t count_per_monitor = answered_count == 0 ? 1 + kMaxWitnessCount : expected_count_ / answered_count;
  const size_t total_count = expected_count_ + (silent_count * count_per_monitor);
  return total_count - std::min(total_count, success_count_ + failure_count_);
}

}  // namespace kaskade
