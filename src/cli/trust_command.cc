#include <fmt/ranges.h>

#include <memory>
#include <set>
#include <thread>

#include "base/status.h"
#include "cli/admin_command.h"
#include "cli/gateway_session.h"
#include "cli/quorum_override.h"
#include "gateway/buckets/release_records.h"
#include "map/hash_range.h"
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
constexpr Duration kFailoverTimeout = 10s;
constexpr const char* kConfirmation = "trust disks";
constexpr const char* kNoWaitsMessage = "no group waits for a proof of an intact disk";
constexpr const char* kAssumptions =
    "This ASSUMES that no disk of a running node has lost a synced write, for example by the restore of a snapshot or "
    "by a write cache that ignores flushes. If one has, acknowledged writes may be lost, also after the absent nodes "
    "return.\nNothing is erased or given up, and the absent nodes can rejoin with their data.";

struct TrustOptions {
  bool is_dry_run = false;
  bool is_confirmed = false;
};

// What the leading monitor knows of the groups that wait.
struct Waits {
  bool IsEmpty() const { return groups.empty(); }
  bool HasOnlyOtherOutages() const { return IsEmpty() && unavailable_group_count != 0; }

  std::set<NodeId> awaited_nodes;  // Rule O
  std::vector<GroupId> groups;
  size_t unavailable_group_count = 0;  // For any cause.
};

Result<Waits> FetchReportedWaits(const AdminSession& session) {
  std::ignore = session.client.WaitForHealth(&ClusterHealth::IsServing, kPeeringTimeout);
  const Result<json> status = session.CallMonitor({{"command", "status"}});
  KASKADE_RETURN_IF_ERROR(status.status());
  if (!status->at("is_map_store_ok")) {
    return MakeError(StatusCode::kUnavailable, "the map cannot change now, and may be outdated: {}",
                     status->value("map_store_error", "see `kaskade status`"));
  }
  Waits waits{.unavailable_group_count = status->at("unavailable_group_count")};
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
    const bool is_late = ReadSystemClock().now >= deadline;
    // `status` fails on one slow probe of etcd, whereas the wait for reports outlasts it.
    if (reported.ok() && waits.code() == StatusCode::kUnavailable && !is_late) continue;
    if (!waits.ok() || reported.ok()) return waits;
    // The groups of the nodes that did report are still released.
    if (is_late) return waits->IsEmpty() ? Result<Waits>(reported) : waits;
  }
}

// Groups also count as unavailable while their primary or the leading monitor changes, and until they report a wait.
Result<Waits> FetchWaitsAfterFailovers(const AdminSession& session) {
  const TimePoint deadline = ReadSystemClock().now + std::min(session.timeout, kFailoverTimeout);
  while (true) {
    Result<Waits> waits = FetchWaits(session);
    if (!waits.ok() || !waits->HasOnlyOtherOutages() || ReadSystemClock().now >= deadline) return waits;
  }
}

std::string FormatAssumptions(const Waits& waits) {
  if (waits.IsEmpty()) return kNoWaitsMessage;
  return fmt::format("{} groups wait for the nodes {}, since their other voters cannot prove their disks intact.\n{}",
                     waits.groups.size(), fmt::join(waits.awaited_nodes, ", "), kAssumptions);
}

// Tells the gateways that `releases` have lost no write. `map` may be older than a split of their groups.
Status WriteReleaseRecords(const AdminSession& session, const std::string& config_path, const ClusterMap& map,
                           const std::vector<ReleasedLineage>& releases) {
  if (releases.empty() || !map.HasVersion(ClusterVersion::kUpgradedClients)) return {};  // No group-local keys.
  std::vector<gateway::ReleasedGroup> groups(releases.size());
  std::ranges::transform(releases, groups.begin(), [&](const ReleasedLineage& release) {
    return gateway::ReleasedGroup{.hash = uint64_t{GetGroupRange(map, release.group).first} << 32,
                                  .lineage = release.lineage,
                                  .previous_lineage = release.previous_lineage};
  });
  const Result<std::unique_ptr<GatewaySession>> gateway_session = GatewaySession::Open(config_path, session.timeout);
  KASKADE_RETURN_IF_ERROR(gateway_session.status());
  return CatchS3Error([&] {
    (*gateway_session)->Run(gateway::WriteReleaseRecords((*gateway_session)->GetStorage(), groups));
    return Status();
  });
}

// Records the release of `plan`, which has started `lineage`. `map` is from before it.
Status RecordRelease(const AdminSession& session, const std::string& config_path, const ClusterMap& map,
                     const ReleasePlan& plan, Epoch lineage) {
  std::vector<ReleasedLineage> releases;
  if (map.HasVersion(ClusterVersion::kServersAfter030)) {
    // The monitors also know of an earlier release that was not recorded.
    const Result<json> reply = session.CallMonitor({{"command", "releases"}});
    KASKADE_RETURN_IF_ERROR(reply.status());
    releases = ParseReleases(*reply);
    std::erase_if(releases, [&](const ReleasedLineage& release) { return release.lineage != lineage; });
  } else {
    for (const GroupRelease& release : plan.groups)
      releases.push_back({release.group, lineage, map.groups[release.group].lineage});
  }
  return WriteReleaseRecords(session, config_path, map, releases);
}

// Completes the records that an interrupted command has left out. Requires: no group waits.
Status RecordAllReleases(const AdminSession& session, const std::string& config_path) {
  const Result<ClusterMap> map = session.GetMap();
  if (!map.ok() || !map->HasVersion(ClusterVersion::kServersAfter030)) return map.status();
  const Result<json> reply = session.CallMonitor({{"command", "releases"}});
  KASKADE_RETURN_IF_ERROR(reply.status());
  return WriteReleaseRecords(session, config_path, *map, ParseReleases(*reply));
}

// Confirms `waits` with the nodes themselves, and commits the release.
Status ReleaseWaits(const AdminSession& session, const std::string& config_path, const Waits& waits) {
  const Result<ClusterMap> map = session.GetMap();
  KASKADE_RETURN_IF_ERROR(map.status());
  for (const GroupId group : waits.groups) KASKADE_RETURN_IF_ERROR(FindLeaf(*map, group).status());
  std::set<NodeId> absent_nodes;  // Without those that run on a damaged store, or another than the awaited one.
  for (const GroupId group : waits.groups) {
    for (const Member voter : map->groups[group].voters) {
      if (waits.awaited_nodes.contains(voter.node) && !map->GetNode(voter.node).up) absent_nodes.insert(voter.node);
    }
  }
  if (const auto node = session.client.FindRunningNode({absent_nodes.begin(), absent_nodes.end()})) {
    return MakeError(StatusCode::kConditionFailed, "node {} is awaited but answers; check its log and its network",
                     *node);
  }
  Result<ReleasePlan> plan = PlanFencedRelease(*map, waits.groups, [&](const auto& groups_by_node, bool is_fenced) {
    return is_fenced ? session.client.FenceGroups(groups_by_node, kReportTimeout)
                     : session.client.InspectNodes(groups_by_node, kReportTimeout);
  });
  KASKADE_RETURN_IF_ERROR(plan.status());
  const Result<json> reply = session.CallMonitor(MakeReleaseRequest(*plan));
  KASKADE_RETURN_IF_ERROR(reply.status());
  if (const Status status = RecordRelease(session, config_path, *map, *plan, reply->at("epoch")); !status.ok()) {
    fmt::print(stderr,
               "warning: not every group has recorded its release, so S3 bucket policies, CORS rules and lifecycle "
               "rules may be out of force; run the command again, or put them again: {}\n",
               status.message());
  }
  if (plan->damaged_groups.empty()) return {};
  return MakeError(StatusCode::kCorrupted,
                   "released {} more, but the best log of the groups {} has a damaged entry that the absent node may "
                   "hold; start that node, or see `kaskade declare-lost`",
                   plan->groups.size(), fmt::join(plan->damaged_groups, ", "));
}

// Repeats until nothing waits, since rows change meanwhile.
Result<std::set<GroupId>> ReleaseAllWaits(const AdminSession& session, const std::string& config_path, Waits waits) {
  const std::set<NodeId> confirmed_nodes = waits.awaited_nodes;
  const TimePoint deadline = ReadSystemClock().now + session.timeout;
  std::set<GroupId> released_groups;
  Status status;
  while (!waits.IsEmpty()) {
    if (!std::ranges::includes(confirmed_nodes, waits.awaited_nodes)) {
      status = MakeError(StatusCode::kConditionFailed, "more groups wait than were shown; run the command again");
    } else if (status = ReleaseWaits(session, config_path, waits); status.ok()) {
      released_groups.insert(waits.groups.begin(), waits.groups.end());
    } else if (status.code() == StatusCode::kConditionFailed && ReadSystemClock().now < deadline) {
      status = {};
      std::this_thread::sleep_for(kRetryInterval);
    }
    Result<Waits> remaining = status.ok() ? FetchWaits(session) : Result<Waits>(status);
    KASKADE_RETURN_IF_ERROR(remaining.status().AddContext(fmt::format("{} groups released", released_groups.size())));
    waits = *std::move(remaining);
  }
  return released_groups;
}

Status TrustDisks(const AdminSession& session, const std::string& config_path, const TrustOptions& options) {
  const Result<std::optional<QuorumOverride>> plan = PlanQuorumOverride(session);
  KASKADE_RETURN_IF_ERROR(plan.status());
  const std::vector<NodeId> missing_witnesses = *plan ? (*plan)->missing_witnesses : std::vector<NodeId>();
  // No group can report that it waits before its voters have booted, which takes an epoch.
  if (*plan) {
    const std::string warning = fmt::format("{}\nThe groups that then wait for an absent node are released.\n{}",
                                            (*plan)->warning, kAssumptions);
    if (options.is_dry_run) {
      session.PrintResult(
          {{"missing_witnesses", missing_witnesses}, {"awaited_nodes", json::array()}, {"groups", json::array()}},
          warning);
      return {};
    }
    fmt::print(stderr, "{}\n", warning);
    if (!options.is_confirmed) KASKADE_RETURN_IF_ERROR(AskForConfirmation(kConfirmation));
    KASKADE_RETURN_IF_ERROR(CommitQuorumOverride(session, **plan).status());
  }
  const Result<Waits> waits = FetchWaitsAfterFailovers(session);
  KASKADE_RETURN_IF_ERROR(waits.status());
  json result = {
      {"missing_witnesses", missing_witnesses}, {"awaited_nodes", waits->awaited_nodes}, {"groups", waits->groups}};
  if (!options.is_dry_run && waits->HasOnlyOtherOutages()) {
    return MakeError(StatusCode::kUnavailable, "{} groups are unavailable, but {}; see `kaskade status`",
                     waits->unavailable_group_count, kNoWaitsMessage);
  }
  if (!options.is_dry_run && waits->IsEmpty())
    KASKADE_RETURN_IF_ERROR(RecordAllReleases(session, config_path).AddContext("recording earlier releases"));
  if (options.is_dry_run || waits->IsEmpty()) {
    session.PrintResult(result, (*plan ? "the map can change again, and " : "") + FormatAssumptions(*waits));
    return {};
  }
  if (!*plan) {
    fmt::print(stderr, "{}\n", FormatAssumptions(*waits));
    if (!options.is_confirmed) KASKADE_RETURN_IF_ERROR(AskForConfirmation(kConfirmation));
  }
  const Result<std::set<GroupId>> groups = ReleaseAllWaits(session, config_path, *waits);
  KASKADE_RETURN_IF_ERROR(groups.status());
  result["groups"] = *groups;
  if (const Status status = RecordAllReleases(session, config_path); !status.ok())
    fmt::print(stderr, "warning: not every release is recorded; run the command again: {}\n", status.message());
  session.PrintResult(result, fmt::format("{} waiting groups released", groups->size()));
  return {};
}

}  // namespace

void AddTrustCommand(CommandLine& command_line) {
  auto options = std::make_shared<TrustOptions>();
  CLI::App& command = AddAdminCommand(
      command_line, "trust-disks", "Release the groups that wait for an absent node after a power cut; erases nothing",
      [options, &command_line](const AdminSession& session) {
        return TrustDisks(session, *command_line.GetConfigPath(), *options);
      },
      kDefaultTimeoutSeconds);
  command.add_flag("--dry-run", options->is_dry_run, "Only show the groups, and what their release assumes");
  command.add_flag("--yes", options->is_confirmed, "Do not ask for confirmation");
}

}  // namespace kaskade
