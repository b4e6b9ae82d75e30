#include "bench/fault_state.h"

#include <algorithm>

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
        flags.full = flags.slow = flags.ignores_peers = false;
      break;
    case kSlowDisk:
      flags.slow = fault.sync_delay_us != 0;
      break;
    case kFillDisk:
      flags.full = true;
      break;
    case kIgnorePeers:
      flags.ignores_peers = true;
      break;
    case kAccusePeers:
    case kWipe:
    case kSnapshot:
    case kRollback:
    case kCorrupt:
      break;
  }
}

void FaultState::Apply(const FaultRecord& record) {
  for (const NodeId node : record.nodes) Apply(record.fault, {Component::Kind::kNode, node});
}

bool FaultState::IsExcused(std::span<const NodeId> members) const {
  return std::ranges::count_if(members, [&](NodeId node) { return IsUsable(node); }) < 2;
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
