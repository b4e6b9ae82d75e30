#include "replication/catch_up/rack_share.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

constexpr int kNoticeLifetimeInSweeps = 3;

// A member that lacks data is a learner, or has replaced a past member.
bool IsMoving(const ClusterMap& map, const GroupRow& row) {
  const auto is_up = [&](NodeId target) { return map.GetNode(target).up; };
  const auto is_learner = [&](NodeId target) { return is_up(target) && !Contains(row.voters, map.GetMember(target)); };
  return std::ranges::any_of(row.targets, is_learner) ||
         (!row.past_members.empty() && std::ranges::all_of(row.targets, is_up));
}

bool IsLiveRackMate(const NodeContext& context, NodeId node) {
  const NodeRecord& record = context.map.GetNode(node);
  return node != context.self.node && record.up && record.rack == context.map.GetNode(context.self.node).rack;
}

}  // namespace

uint64_t RackShare::GetBytesPerSecond() const {
  const GroupOptions& options = context_.options;
  return std::max(options.rack_recovery_bytes_per_s / (participants_.size() + 1), options.min_rack_share_bytes_per_s);
}

// Both actions visit the whole map, so a node that moves only a few milliseconds of the rack's limit omits them.
void RackShare::CountBytes(uint64_t size, bool is_pulled) {
  const TimePoint now = context_.clock.now;
  const uint64_t bytes_per_ms = context_.options.rack_recovery_bytes_per_s / 1000;
  bytes_since_update_ += size;
  if (bytes_since_update_ > bytes_per_ms && now >= next_update_time_) {
    bytes_since_update_ = 0;
    next_update_time_ = now + context_.options.sweep_interval;
    UpdateParticipants();
  }
  pulled_bytes_since_notice_ += is_pulled ? size : 0;
  if (pulled_bytes_since_notice_ > 4 * bytes_per_ms && now >= next_notice_time_) {
    pulled_bytes_since_notice_ = 0;
    next_notice_time_ = now + context_.options.sweep_interval;
    SendNotices();
  }
}

void RackShare::HandleNotice(NodeId sender) {
  if (!IsLiveRackMate(context_, sender) || KASKADE_PLANTED_BUG("ignore_pull_notice")) return;
  notice_expiry_times_[sender] = context_.clock.now + kNoticeLifetimeInSweeps * context_.options.sweep_interval;
  participants_.insert(sender);
}

void RackShare::UpdateParticipants() {
  std::erase_if(notice_expiry_times_, [&](const auto& item) { return context_.clock.now >= item.second; });
  participants_.clear();
  const auto add_participant = [&](NodeId node) {
    if (IsLiveRackMate(context_, node)) participants_.insert(node);
  };
  for (const auto& [node, expiry_time] : notice_expiry_times_) add_participant(node);
  context_.map.groups.VisitRows([&](GroupId /*group*/, const GroupRow& row) {
    if (!IsMoving(context_.map, row)) return;
    for (const NodeId target : row.targets) add_participant(target);
    for (const Member voter : row.voters) add_participant(voter.node);
  });
}

void RackShare::SendNotices() {
  for (NodeId node = 0; node < context_.map.nodes.size(); ++node) {
    if (IsLiveRackMate(context_, node)) context_.network.Send(MakeNodePeer(node), RecoveryRequest{});
  }
}

}  // namespace kaskade
