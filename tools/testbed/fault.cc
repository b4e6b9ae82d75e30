#include "testbed/fault.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/status.h"
#include "base/text.h"

namespace kaskade {
namespace {

// Both are in the order of their enum.
constexpr auto kActionNames =
    std::to_array<std::string_view>({"kill",         "stop",         "restart",    "pause",     "resume",
                                     "power-loss",   "isolate",      "heal",       "wipe",      "snapshot",
                                     "rollback",     "slow-disk",    "corrupt",    "fill-disk", "ignore-peers",
                                     "accuse-peers", "slow-network", "limit-link", "none",      "block-disk",
                                     "age-store",    "steal-cpu",    "add-nodes",  "split",     "close-connections"});
constexpr auto kTargetNames = std::to_array<std::string_view>(
    {"node:", "rack:", "monitor:", "monitor:leader", "all", "gateway", "index:", "host:"});

Result<FaultTarget> ParseTarget(std::string_view text) {
  for (size_t kind = 0; kind < kTargetNames.size(); ++kind) {
    const std::string_view name = kTargetNames[kind];
    const FaultTarget target{.kind = static_cast<FaultTarget::Kind>(kind)};
    if (!name.ends_with(':')) {
      if (text == name) return target;
    } else if (text.starts_with(name)) {
      if (const auto index = ParseUnsigned<uint32_t>(text.substr(name.size()))) return FaultTarget{target.kind, *index};
    }
  }
  return MakeError(
      StatusCode::kInvalidArgument,
      "unknown target {:?}; expected node:N, host:N, rack:N, monitor:N, monitor:leader, index:N, gateway or all", text);
}

Status CheckRange(std::string_view name, double value, double max_value) {
  if (value >= 0 && value <= max_value) return {};
  return MakeError(StatusCode::kInvalidArgument, "{} is {}; expected 0 to {}", name, value, max_value);
}

}  // namespace

Result<Fault> ParseFault(std::string_view action, std::string_view target, std::string_view direction) {
  const auto* const name = std::ranges::find(kActionNames, action);
  if (name == kActionNames.end()) {
    return MakeError(StatusCode::kInvalidArgument, "unknown action {:?}; expected one of {}", action,
                     ListActionNames());
  }
  const Result<FaultTarget> parsed_target = ParseTarget(target);
  if (!parsed_target.ok()) return parsed_target.status();
  const Fault fault{.action = static_cast<FaultAction>(name - kActionNames.begin()),
                    .target = *parsed_target,
                    .incoming = direction != "out",
                    .outgoing = direction != "in"};
  if (!direction.empty() && direction != "in" && direction != "out") {
    return MakeError(StatusCode::kInvalidArgument, "unknown direction {:?}; expected in or out", direction);
  }
  if (!direction.empty() && fault.action != FaultAction::kIsolate && fault.action != FaultAction::kHeal) {
    return MakeError(StatusCode::kInvalidArgument, "action {} takes no direction", action);
  }
  if (fault.action == FaultAction::kAddNodes && fault.target.kind != FaultTarget::Kind::kAll) {
    return MakeError(StatusCode::kInvalidArgument, "action {} has the target all, not {}", action, target);
  }
  const bool is_gateway = fault.target.kind == FaultTarget::Kind::kGateway;
  if (is_gateway && (fault.action == FaultAction::kSlowDisk || fault.action == FaultAction::kSlowNetwork ||
                     fault.action == FaultAction::kLimitLink)) {
    return MakeError(StatusCode::kInvalidArgument, "action {} applies to nodes and monitors, not to gateway", action);
  }
  using enum FaultAction;
  const bool replaces_data = fault.action == kWipe || fault.action == kSnapshot || fault.action == kRollback;
  const bool is_unfit_for_index = fault.action == kSlowDisk || (IsNodeAction(fault.action) && !replaces_data);
  if ((IsNodeAction(fault.action) && (is_gateway || target.starts_with("monitor:"))) ||
      (is_unfit_for_index && fault.target.kind == FaultTarget::Kind::kIndex)) {
    return MakeError(StatusCode::kInvalidArgument, "action {} applies to nodes, not to {}", action, target);
  }
  return fault;
}

std::string_view GetActionName(FaultAction action) { return kActionNames[static_cast<size_t>(action)]; }

std::string FormatTarget(const FaultTarget& target) {
  const std::string name(kTargetNames[static_cast<size_t>(target.kind)]);
  return name.ends_with(':') ? name + std::to_string(target.index) : name;
}

std::string ListActionNames() { return fmt::format("{}", fmt::join(kActionNames, ", ")); }

bool IsNodeAction(FaultAction action) {
  using enum FaultAction;
  return action == kWipe || action == kSnapshot || action == kRollback || action == kCorrupt || action == kFillDisk ||
         action == kIgnorePeers || action == kAccusePeers || action == kBlockDisk || action == kAgeStore ||
         action == kStealCpu || action == kSplit || action == kCloseConnections;
}

bool IsRecoveryAction(FaultAction action) {
  using enum FaultAction;
  return action == kRestart || action == kResume || action == kHeal;
}

Result<uint32_t> ConvertDelayToMicroseconds(std::string_view name, double delay_ms) {
  KASKADE_RETURN_IF_ERROR(CheckRange(name, delay_ms, kMaxDelayMs));
  return static_cast<uint32_t>(std::lround(delay_ms * 1000));
}

Result<uint32_t> ConvertRateToKilobits(std::string_view name, double mbit_per_s) {
  KASKADE_RETURN_IF_ERROR(CheckRange(name, mbit_per_s, kMaxLinkMbitPerS));
  return static_cast<uint32_t>(std::ceil(mbit_per_s * 1000));
}

Result<uint32_t> ConvertStealToPermille(std::string_view name, double percent) {
  KASKADE_RETURN_IF_ERROR(CheckRange(name, percent, kMaxStealPercent));
  return static_cast<uint32_t>(std::ceil(percent * 10));
}

}  // namespace kaskade
