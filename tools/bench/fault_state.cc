#include "bench/fault_state.h"

#include <algorithm>
#include <utility>

#include "map/cluster_map.h"

namespace kaskade {

void FaultState::Apply(const Fault& fault, Component component) {
  using enum FaultAction;
  Flags& flags = flags_[component];
  switch (fault.action) {
    case kKill:
    case kStop:
    case kPowerLoss:
      flags.dead = true;
      break;
    case kRestart:
      flags = {};
      break;
    case kPause:
    case kResume:
      flags.paused = fault.action == kPause;
      break;
    case kIsolate:
    case kHeal:
      if (fault.incoming) flags.drops_incoming = fault.action == kIsolate;
      if (fault.outgoing) flags.drops_outgoing = fault.action == kIsolate;
      if (fault.action == kHeal && fault.incoming && fault.outgoing)
        flags = {.dead = flags.dead, .paused = flags.paused};
      break;
    case kSlowDisk:
      flags.slow = fault.sync_delay_us != 0;
      break;
    case kBlockDisk:
      flags.slow = true;
      break;
    case kSlowNetwork:
      flags.delayed = fault.network_delay_us != 0;
      break;
    case kLimitLink:
      flags.limited = fault.link_kbit_per_s != 0;
      break;
    case kFillDisk:
      flags.full = true;
      break;
    case kIgnorePeers:
      flags.ignores_peers = true;
      break;
    case kAccusePeers:
    case kStealCpu:  // It is noise, so a takeover that it causes is false.
    case kAddNodes:
    case kAgeStore:
    case kWipe:
    case kSnapshot:
    case kRollback:
    case kCorrupt:
    case kSplit:
    case kCloseConnections:
    case kNone:
      break;
  }
}

void FaultState::Apply(const FaultRecord& record) {
  using enum FaultAction;
  if (std::exchange(planned_ns_, record.planned_ns) != record.planned_ns) CatchUpServingGroups();
  for (const NodeId node : record.nodes) Apply(record.fault, {Component::Kind::kNode, node});
  const FaultAction action = record.fault.action;
  const bool voids_proof = action == kPowerLoss || action == kRollback || action == kWipe;
  for (const AffectedGroup& row : record.groups) {
    GroupTrust& trust = groups_[row.group];
    trust.row = row;
    trust.needs_peering |= !IsUsable(row.primary);
    for (const NodeId node : row.members) {
      if (voids_proof && Contains(record.nodes, node)) trust.untrusted_nodes.insert(node);
    }
  }
}

bool FaultState::IsExcused(GroupId group, std::span<const NodeId> members) const {
  const auto trust = groups_.find(group);
  return std::ranges::count_if(members, [&](NodeId node) { return IsUsable(node); }) < 2 ||
         (trust != groups_.end() && AwaitsVoter(trust->second));
}

bool FaultState::AwaitsVoter(const GroupTrust& trust) const {
  const std::vector<NodeId>& voters = trust.row.voters;
  if (!trust.needs_peering || std::ranges::all_of(voters, [&](NodeId node) { return IsUsable(node); })) return false;
  const size_t trusted_count = std::ranges::count_if(
      voters, [&](NodeId node) { return IsUsable(node) && !trust.untrusted_nodes.contains(node); });
  return trusted_count + 1 < voters.size();
}

void FaultState::CatchUpServingGroups() {
  for (auto& [group, trust] : groups_) {
    if (IsExcused(group, trust.row.members)) continue;
    trust.needs_peering = false;
    std::erase_if(trust.untrusted_nodes, [&](NodeId node) { return IsUsable(node); });
  }
}

size_t FaultState::CountUnusable(Component::Kind kind) const {
  return std::ranges::count_if(flags_,
                               [&](const auto& entry) { return entry.first.kind == kind && !entry.second.IsUsable(); });
}

FaultState::Flags FaultState::GetFlags(Component component) const {
  const auto entry = flags_.find(component);
  return entry == flags_.end() ? Flags{} : entry->second;
}

}  // namespace kaskade
