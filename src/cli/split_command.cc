#include <memory>
#include <nlohmann/json.hpp>

#include "base/status.h"
#include "cli/admin_command.h"

namespace kaskade {
namespace {

using nlohmann::json;

constexpr size_t kMaxListedSplits = 20;

struct SplitOptions {
  std::vector<uint64_t> groups;
  bool splits_all = false;
  bool is_forced = false;
};

Status SplitGroups(const AdminSession& session, SplitOptions options) {
  if (options.groups.empty() && !options.splits_all) return {StatusCode::kInvalidArgument, "give a GROUP or --all"};
  const Result<ClusterMap> map = session.GetMap();
  KASKADE_RETURN_IF_ERROR(map.status());
  if (map->groups.empty()) return {StatusCode::kUnavailable, "the groups are not placed yet"};
  std::vector<uint64_t>& groups = options.groups;
  if (options.splits_all) groups.assign(map->groups.GetIds().begin(), map->groups.GetIds().end());
  std::ranges::sort(groups);
  groups.erase(std::ranges::unique(groups).begin(), groups.end());
  // The monitors skip a retired group, since they cannot tell it from a repeated request.
  for (const uint64_t group : groups) KASKADE_RETURN_IF_ERROR(FindLeaf(*map, group).status());
  Result<json> result =
      session.CallMonitor({{"command", "split"}, {"group_ids", groups}, {"force", options.is_forced}});
  KASKADE_RETURN_IF_ERROR(result.status());

  const GroupTree tree = map->groups.GetTree();
  json& splits = (*result)["splits"];
  std::vector<std::string> lines;
  for (const GroupId group : groups) {
    const std::array children = {tree.GetChild(group, 0), tree.GetChild(group, 1)};
    splits.push_back({{"group", group}, {"children", children}});
    if (lines.size() == kMaxListedSplits) continue;
    lines.push_back(fmt::format("group {} is split into groups {} and {}", group, children[0], children[1]));
  }
  if (groups.size() > lines.size()) lines.push_back(fmt::format("and {} more", groups.size() - lines.size()));
  session.PrintResult(*result, fmt::format("{}", fmt::join(lines, "\n")));
  return {};
}

}  // namespace

void AddSplitCommand(CommandLine& command_line) {
  auto options = std::make_shared<SplitOptions>();
  CLI::App& command = AddAdminCommand(
      command_line, "split", "Replace groups by two halves each, on the same nodes; this cannot be undone",
      [options](const AdminSession& session) { return SplitGroups(session, *options); });
  CLI::Option* groups = command.add_option("GROUP", options->groups, "The ID of a group, as `locate` prints it");
  command.add_flag("--all", options->splits_all, "Split every group")->excludes(groups);
  command.add_flag("--force", options->is_forced, "Also if a group is not clean, or a disk of it is full");
}

}  // namespace kaskade
