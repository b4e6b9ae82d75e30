#include "node/data/stored_fork.h"

#include <algorithm>
#include <functional>
#include <map>
#include <span>

#include "base/instrumentation.h"
#include "kaskade/batch.h"
#include "replication/log/log.h"
#include "store/fork.h"
#include "store/group_mark.h"
#include "store/unproven_versions.h"

namespace kaskade {
namespace {

// It erases each record of `ancestor` last, so it can be repeated after a crash.
void MoveLocalRecords(GroupTree tree, Store& store, GroupId ancestor, std::span<const GroupId> descendants) {
  for (const GroupMarkKind& kind : kGroupMarkKinds) {
    const std::optional<std::string> mark = kind.Read(store, ancestor);
    if (!mark) continue;
    for (const GroupId group : descendants) {
      if (!kind.Read(store, group) && !KASKADE_PLANTED_BUG("fork_drops_marks")) kind.Write(store, group, *mark);
    }
    kind.Erase(store, ancestor);
  }
  MoveUnprovenVersions(store, ancestor, [&](std::string_view key) {
    const auto has_key = [&](GroupId group) { return tree.ContainsHash(group, GetKeyHash(key)); };
    const auto owner = std::ranges::find_if(descendants, has_key);
    return owner != descendants.end() ? std::optional(*owner) : std::nullopt;
  });
}

void ForkToLeaves(const LeafTable& rows, Store& store, GroupId group) {
  store.ForkGroup(group, rows.GetTree());
  for (const GroupId child : rows.GetTree().GetChildren(group)) {
    if (rows.Contains(child) || KASKADE_PLANTED_BUG("fork_only_one_level")) continue;
    KASKADE_COVER("fork: several levels at once");
    ForkToLeaves(rows, store, child);
  }
}

void TrimStoredResults(NodeContext& context, StoredGroup& stored) {
  GroupLog log(context, {stored.group, stored.snapshot});
  const size_t result_count = log.results().results().size();
  log.TrimResultsForFork(context.map.groups.ListLeaves(stored.group).size());
  if (log.results().results().size() == result_count) return;
  stored.snapshot.result_horizon_unix_us = log.results().horizon_unix_us();
  std::erase_if(stored.snapshot.results, [index = log.results().GetTrimmedIndex()](const RequestResult& result) {
    return result.position.index <= index;
  });
  stored.snapshot.results.shrink_to_fit();
}

}  // namespace

std::vector<GroupId> ForkStoredGroup(const LeafTable& rows, Store& store, GroupId group) {
  ForkToLeaves(rows, store, group);
  std::vector<GroupId> leaves = rows.ListLeaves(group);
  MoveLocalRecords(rows.GetTree(), store, group, leaves);
  return leaves;
}

void ForkStoredGroups(NodeContext& context, std::vector<StoredGroup>& groups) {
  const LeafTable& rows = context.map.groups;
  for (StoredGroup& stored : std::exchange(groups, {})) {
    if (!rows.IsRetired(stored.group) || KASKADE_PLANTED_BUG("boot_skips_fork")) {
      groups.push_back(std::move(stored));
      continue;
    }
    KASKADE_COVER("fork: a group that is not loaded");
    TrimStoredResults(context, stored);
    for (const GroupId leaf : ForkStoredGroup(rows, context.store, stored.group)) {
      StoredGroup& child = groups.emplace_back(stored);
      child.group = leaf;
      for (LogEntry& entry : child.tail) RestrictEntry(entry, rows.GetTree().GetRange(leaf));
    }
  }
}

void FinishInterruptedForks(const LeafTable& rows, Store& store, const std::vector<StoredGroup>& groups) {
  if (rows.empty() || KASKADE_PLANTED_BUG("boot_leaves_marks_with_parent")) return;
  const GroupTree tree = rows.GetTree();
  // The nearest ancestor comes first, since its marks are the newest.
  std::map<GroupId, std::vector<GroupId>, std::greater<>> descendants;
  for (const StoredGroup& stored : groups) {
    if (!tree.IsValid(stored.group)) continue;
    for (GroupId ancestor = stored.group; !tree.IsRoot(ancestor);) {
      ancestor = tree.GetParent(ancestor);
      descendants[ancestor].push_back(stored.group);
    }
  }
  for (const auto& [ancestor, stored_ids] : descendants) MoveLocalRecords(tree, store, ancestor, stored_ids);
}

}  // namespace kaskade
