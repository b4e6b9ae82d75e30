#include <fmt/ranges.h>

#include <iostream>
#include <memory>
#include <set>
#include <thread>

#include "base/status.h"
#include "cli/admin_command.h"
#include "monitor/admin/group_release.h"
#include "wire/admin_json.h"

namespace kaskade {
namespace {

using nlohmann::json;

constexpr double kDefaultTimeoutSeconds = 30;
constexpr Duration kReportTimeout = 2s;
constexpr Duration kRetryInterval = 100ms;
// A group reports that it waits only once its primary has the reports of the other voters.
constexpr Duration kPeeringTimeout = 1s;
constexpr Duration kFreshReportTimeout = 5s;  // They take several round trips.
constexpr const char* kConfirmation = "trust disks";
constexpr const char* kNoWaitsMessage =
    "no group waits for a proof of an intact disk, or after a restart of all monitors";

struct TrustOptions {
  bool is_dry_run = false;
  bool is_confirmed = false;
};

// What the leading monitor knows of the groups that wait.
struct Waits {
  bool operator==(const Waits&) const = default;
  bool IsEmpty() const { return groups.empty() && held_group_count == 0; }
  std::vector<NodeId> ListNodesWithHolds() const {
    std::vector<NodeId> nodes;
    std::ranges::merge(unreported_nodes, held_old_nodes, std::back_inserter(nodes));
    return nodes;
  }
  std::vector<NodeId> ListAbsentNodes() const {
    std::set<NodeId> nodes = awaited_nodes;
    nodes.insert(unreported_nodes.begin(), unreported_nodes.end());
    return {nodes.begin(), nodes.end()};
  }

  std::set<NodeId> awaited_nodes;  // Rule O
  std::vector<GroupId> groups;
  std::vector<NodeId> unreported_nodes;  // Rule E
  std::vector<NodeId> held_old_nodes;    // Rule E: they have reported, but run release 0244dab.
  size_t held_group_count = 0;
  size_t unavailable_group_count = 0;  // For any cause.
};

Result<Waits> FetchReportedWaits(const AdminSession& session) {
  std::ignore = session.client.WaitForHealth(&ClusterHealth::IsServing, kPeeringTimeout);
  const Result<json> status = session.CallMonitor({{"command", "status"}});
  KASKADE_RETURN_IF_ERROR(status.status());
  if (!status->contains("awaited_nodes")) {
    return MakeError(StatusCode::kUnavailable, "the leading monitor runs a release without trust-disks");
  }
  if (!status->at("is_map_store_ok")) {
    return MakeError(StatusCode::kUnavailable, "the map cannot change now, and may be outdated: {}",
                     status->value("map_store_error", "see `kaskade status`"));
  }
  Waits waits{.unreported_nodes = status->at("unreported_nodes"),
              .held_old_nodes = status->value("held_old_nodes", std::vector<NodeId>()),
              .held_group_count = status->at("held_group_count"),
              .unavailable_group_count = status->at("unavailable_group_count")};
  for (const json& awaited : status->at("awaited_nodes")) {
    waits.awaited_nodes.insert(awaited.at("node").get<NodeId>());
    for (const GroupId group : awaited.at("groups")) waits.groups.push_back(group);
  }
  return waits;
}

// A group names an absent node only once that is marked down. Until then, the node counts as up and does not report.
Result<Waits> FetchWaits(const AdminSession& session) {
  const TimePoint deadline = ReadSystemClock().now + session.timeout;
  while (true) {
    const Status reported =
        session.client.WaitForHealth([](const ClusterHealth& /*health*/) { return true; }, kFreshReportTimeout)
            .status();
    Result<Waits> waits = FetchReportedWaits(session);
    if (!waits.ok() || reported.ok()) return waits;
    // The groups of the nodes that did report are still released.
    if (ReadSystemClock().now >= deadline) return waits->IsEmpty() ? Result<Waits>(reported) : waits;
  }
}

std::string FormatAssumptions(const Waits& waits) {
  if (waits.IsEmpty()) return kNoWaitsMessage;
  std::string text;
  if (!waits.groups.empty()) {
    text += fmt::format(
        "{} groups wait for the nodes {}, since their other voters cannot prove their disks intact.\n"
        "This ASSUMES that no disk of a running node has lost a synced write, for example by the restore of a "
        "snapshot or by a write cache that ignores flushes. If one has, acknowledged writes may be lost, also after "
        "the absent nodes return.\n",
        waits.groups.size(), fmt::join(waits.awaited_nodes, ", "));
  }
  if (waits.held_group_count != 0) {
    text += fmt::format(
        "{} groups are held until the nodes {} confirm that etcd has lost no epoch.\n"
        "This ASSUMES that etcd has not been restored from a backup, and that no disk of a running node has lost a "
        "synced write. Otherwise those groups may serve old values and lose acknowledged writes.\n",
        waits.held_group_count, fmt::join(waits.ListNodesWithHolds(), ", "));
  }
  return text + "Nothing is erased or given up, and the absent nodes can rejoin with their data.";
}

Status ConfirmAssumptions() {
  fmt::print(stderr, "Type \"{}\" to continue: ", kConfirmation);
  std::string answer;
  std::getline(std::cin, answer);
  return answer == kConfirmation ? Status() : MakeError(StatusCode::kCancelled, "not confirmed; nothing was changed");
}

// Confirms `waits` with the nodes themselves, and commits the release.
Status ReleaseWaits(const AdminSession& session, const Waits& waits) {
  const Result<ClusterMap> map = session.GetMap();
  KASKADE_RETURN_IF_ERROR(map.status());
  if (const auto node = session.client.FindRunningNode(waits.ListAbsentNodes())) {
    return MakeError(StatusCode::kConditionFailed, "node {} is awaited but answers; check its log and its network",
                     *node);
  }
  Result<ReleasePlan> plan = PlanFencedRelease(*map, waits.groups, [&](const auto& groups_by_node, bool is_fenced) {
    return is_fenced ? session.client.FenceGroups(groups_by_node, kReportTimeout)
                     : session.client.InspectNodes(groups_by_node, kReportTimeout);
  });
  KASKADE_RETURN_IF_ERROR(plan.status());
  plan->unreported_nodes = waits.ListNodesWithHolds();
  KASKADE_RETURN_IF_ERROR(session.CallMonitor(MakeReleaseRequest(*plan)).status());
  if (!plan->old_source_nodes.empty()) {
    return MakeError(StatusCode::kUnavailable,
                     "released {} more, but the best logs of other groups are on the nodes {}, whose release 0244dab "
                     "cannot confirm that they are durable; upgrade those nodes, and run the command again",
                     plan->groups.size(), fmt::join(plan->old_source_nodes, ", "));
  }
  if (plan->damaged_groups.empty()) return {};
  return MakeError(StatusCode::kCorrupted,
                   "released {} more, but the best log of the groups {} has a damaged entry that the absent node may "
                   "hold; start that node, or see `kaskade declare-lost`",
                   plan->groups.size(), fmt::join(plan->damaged_groups, ", "));
}

// Repeats until nothing waits, since rows change meanwhile, and a held group can only wait once it has a primary.
// The monitor may accept a release and keep a hold (EraPolicy), so a round without progress fails after the timeout.
Result<std::set<GroupId>> ReleaseAllWaits(const AdminSession& session, Waits waits) {
  const std::vector<NodeId> confirmed_nodes = waits.ListAbsentNodes();
  const bool has_confirmed_holds = waits.held_group_count != 0;
  const TimePoint deadline = ReadSystemClock().now + session.timeout;
  std::set<GroupId> released_groups;
  Status status;
  while (!waits.IsEmpty()) {
    const bool has_timed_out = ReadSystemClock().now >= deadline;
    if (!std::ranges::includes(confirmed_nodes, waits.ListAbsentNodes()) ||
        (!has_confirmed_holds && waits.held_group_count != 0)) {
      status = MakeError(StatusCode::kConditionFailed, "more groups wait than were shown; run the command again");
    } else if (status = ReleaseWaits(session, waits); status.ok()) {
      released_groups.insert(waits.groups.begin(), waits.groups.end());
    } else if (status.code() == StatusCode::kConditionFailed && ReadSystemClock().now < deadline) {
      status = {};
      std::this_thread::sleep_for(kRetryInterval);
    }
    Result<Waits> remaining = status.ok() ? FetchWaits(session) : Result<Waits>(status);
    if (remaining.ok() && *remaining == waits) {
      if (has_timed_out) {
        remaining = MakeError(StatusCode::kUnavailable,
                              "{} groups are still held and {} still wait; start the nodes {}, or see `kaskade status`",
                              waits.held_group_count, waits.groups.size(), fmt::join(waits.ListAbsentNodes(), ", "));
      }
      std::this_thread::sleep_for(kRetryInterval);
    }
    KASKADE_RETURN_IF_ERROR(remaining.status().AddContext(fmt::format("{} groups released", released_groups.size())));
    waits = *std::move(remaining);
  }
  return released_groups;
}

Status TrustDisks(const AdminSession& session, const TrustOptions& options) {
  const Result<Waits> waits = FetchWaits(session);
  KASKADE_RETURN_IF_ERROR(waits.status());
  json result = {{"awaited_nodes", waits->awaited_nodes},
                 {"groups", waits->groups},
                 {"unreported_nodes", waits->unreported_nodes},
                 {"held_group_count", waits->held_group_count}};
  if (!options.is_dry_run && waits->IsEmpty() && waits->unavailable_group_count != 0) {
    return MakeError(StatusCode::kUnavailable, "{} groups are unavailable, but {}; see `kaskade status`",
                     waits->unavailable_group_count, kNoWaitsMessage);
  }
  if (options.is_dry_run || waits->IsEmpty()) {
    session.PrintResult(result, FormatAssumptions(*waits));
    return {};
  }
  fmt::print(stderr, "{}\n", FormatAssumptions(*waits));
  if (!options.is_confirmed) KASKADE_RETURN_IF_ERROR(ConfirmAssumptions());
  const Result<std::set<GroupId>> groups = ReleaseAllWaits(session, *waits);
  KASKADE_RETURN_IF_ERROR(groups.status());
  result["groups"] = *groups;
  session.PrintResult(result, fmt::format("{} waiting groups released, and none is held", groups->size()));
  return {};
}

}  // namespace

void AddTrustCommand(CommandLine& command_line) {
  auto options = std::make_shared<TrustOptions>();
  CLI::App& command = AddAdminCommand(
      command_line, "trust-disks", "Release the groups that wait for an absent node after a power cut; erases nothing",
      [options](const AdminSession& session) { return TrustDisks(session, *options); }, kDefaultTimeoutSeconds);
  command.add_flag("--dry-run", options->is_dry_run, "Only show the groups, and what their release assumes");
  command.add_flag("--yes", options->is_confirmed, "Do not ask for confirmation");
}

}  // namespace kaskade
