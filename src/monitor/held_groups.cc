#include "monitor/held_groups.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <set>

#include "base/instrumentation.h"
#include "base/status.h"
#include "map/ballot.h"

namespace kaskade {
namespace {

void RaiseUnsettledRowVersions(EpochBuilder& builder) {
  const ClusterMap& base = builder.GetBase().map;
  std::set<NodeId> changed_nodes;
  for (NodeId node = 0; node < base.nodes.size(); ++node) {
    const NodeRecord& before = base.nodes[node];
    const NodeRecord& after = builder.GetNode(node);
    if ((after.up && !before.up) || (after.evicted && !before.evicted) || after.generation != before.generation) {
      changed_nodes.insert(node);
    }
  }
  if (changed_nodes.empty()) return;
  for (GroupId group = 0; group < base.groups.size(); ++group) {
    const GroupRow& row = builder.GetRow(group);
    const auto is_new_learner = [&](NodeId node) {
      return changed_nodes.contains(node) && builder.GetNode(node).up && !builder.IsVoter(row, node);
    };
    if ((IsSettled(base, row) && !IsSettled(builder, row)) || std::ranges::any_of(row.targets, is_new_learner) ||
        is_new_learner(row.stand_in)) {
      builder.EditRow(group);
    }
  }
}

bool MayPrimaryLead(const EpochBuilder& builder, const GroupRow& row) {
  return IsTermSinceBoot(row.term, builder.GetNode(row.primary.node).incarnation);
}

}  // namespace

std::vector<NodeId> ListRequiredWitnesses(const ClusterMap& map, const GroupRow& row) {
  std::vector<NodeId> nodes;
  if (KASKADE_PLANTED_BUG("hold_no_group")) return nodes;
  for (const NodeId node : ListMemberNodes(row)) {
    const bool is_learner = map.GetNode(node).up && (Contains(row.targets, node) || node == row.stand_in);
    if (map.IsVoter(row, node) || is_learner) nodes.push_back(node);
  }
  return nodes;
}

std::set<NodeId> ListWitnesses(const ClusterMap& map) {
  std::set<NodeId> nodes;
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    if (map.nodes[node].in || map.nodes[node].up) nodes.insert(node);
  }
  for (const GroupRow& row : map.groups) {
    for (const Member voter : row.voters) {
      if (map.IsCurrent(voter)) nodes.insert(voter.node);
    }
  }
  return nodes;
}

void HoldGroups(EpochBuilder& builder, const std::function<bool(NodeId)>& is_silent,
                const std::function<bool(const GroupRow&)>& accepts_pair) {
  const MonitorState& base = builder.GetBase();
  std::set<GroupId> unsettled_groups;  // They are already held for a node that no pair replaces.
  for (const NodeLedger& ledger : base.ledgers) {
    std::ranges::copy_if(ledger.held_groups, std::inserter(unsettled_groups, unsettled_groups.end()),
                         [&](GroupId group) { return !Contains(ledger.settled_groups, group); });
  }
  for (GroupId group = 0; group < base.map.groups.size(); ++group) {
    const GroupRow& row = base.map.groups[group];
    const bool is_settled = IsSettled(base.map, row) && accepts_pair(row) && !unsettled_groups.contains(group);
    for (const NodeId node : ListRequiredWitnesses(base.map, row)) {
      if (!is_silent(node) || Contains(base.GetLedger(node).held_groups, group)) continue;
      NodeLedger& ledger = builder.EditLedger(node);
      ledger.held_groups.push_back(group);
      if (is_settled) ledger.settled_groups.push_back(group);
    }
  }
  ReleaseSettledGroups(builder);
}

uint64_t GetWitnessStoreId(const BootRequest& boot) {
  const auto mark = std::ranges::find(boot.logs, kEpochMarkGroup, &StoredLog::group);
  return mark != boot.logs.end() && mark->lineage == kDamagedLineage ? 0 : boot.store_id;
}

void TransferHolds(EpochBuilder& builder, const std::vector<BootRequest>& boots,
                   const std::function<bool(NodeId)>& is_silent) {
  if (KASKADE_PLANTED_BUG("count_empty_witness")) return;
  std::set<GroupId> groups;
  std::set<GroupId> open_groups;  // Any node may know their newest voters.
  for (const BootRequest& boot : boots) {
    if (boot.node >= builder.GetLedgers().size()) continue;
    const NodeLedger& ledger = builder.GetLedger(boot.node);
    if (GetWitnessStoreId(boot) == ledger.store_id) continue;
    for (const GroupId group : ledger.held_groups) {
      const bool is_first_loss = groups.insert(group).second;
      if (!is_first_loss || !Contains(ledger.settled_groups, group)) open_groups.insert(group);
    }
  }
  if (groups.empty()) return;
  for (const NodeId node : ListWitnesses(builder.GetBase().map)) {
    if (!is_silent(node)) continue;
    NodeLedger& ledger = builder.EditLedger(node);
    std::erase_if(ledger.settled_groups, [&](GroupId group) { return groups.contains(group); });
    for (const GroupId group : open_groups) {
      if (!Contains(ledger.held_groups, group)) ledger.held_groups.push_back(group);
    }
  }
}

std::map<GroupId, Member> HoldTermsWithoutBallots(EpochBuilder& builder, const std::vector<BootRequest>& boots) {
  std::map<GroupId, Member> idle_primaries;
  if (KASKADE_PLANTED_BUG("continue_term_without_ballots")) return idle_primaries;
  std::set<NodeId> booting_nodes;
  for (const BootRequest& boot : boots) booting_nodes.insert(boot.node);
  const auto is_booting = [&](Member voter) { return booting_nodes.contains(voter.node); };
  for (const GroupId group : ListHeldGroups(builder.GetLedgers())) {
    const GroupRow& row = builder.GetBase().map.groups[group];
    const auto booting_voter = std::ranges::find_if(row.voters, is_booting);
    if (AllowsBallots(row.term) || booting_voter == row.voters.end()) continue;
    for (const Member voter : row.voters) std::erase(builder.EditLedger(voter.node).settled_groups, group);
    const auto is_held_for = [&](Member voter) { return Contains(builder.GetLedger(voter.node).held_groups, group); };
    if (std::ranges::any_of(row.voters, [&](Member voter) { return is_booting(voter) && is_held_for(voter); })) {
      for (const Member voter : row.voters) {
        if (builder.IsVoter(row, voter.node) && !is_held_for(voter))
          builder.EditLedger(voter.node).held_groups.push_back(group);
      }
    }
    if (!is_booting(row.primary) && MayPrimaryLead(builder, row)) idle_primaries[group] = *booting_voter;
  }
  return idle_primaries;
}

bool EndsHolds(const MonitorState& state, NodeId node, const NodeStatus& status) {
  return std::ranges::all_of(state.GetLedger(node).held_groups, [&](GroupId group) {
    const GroupRow& row = state.map.groups[group];
    return AllowsBallots(row.term) || std::ranges::all_of(row.voters, [&](Member voter) {
             return state.map.GetNode(voter.node).incarnation.value() <= status.map_epoch;
           });
  });
}

void RestartTermsWithoutBallots(EpochBuilder& builder) {
  if (KASKADE_PLANTED_BUG("continue_term_without_ballots")) return;
  const MonitorState& base = builder.GetBase();
  Epoch skip_end = base.gaps.empty() ? 0 : base.gaps.back().after;
  if (builder.GetEpoch() != GetFollowingEpoch(base.map.epoch)) skip_end = builder.GetEpoch();
  const auto has_booted = [&](Member voter) {
    return builder.GetNode(voter.node).incarnation == Incarnation(builder.GetEpoch());
  };
  for (GroupId group = 0; group < base.map.groups.size(); ++group) {
    const GroupRow& row = builder.GetRow(group);
    if (AllowsBallots(row.term) || row.term >= Term(skip_end) || !MayPrimaryLead(builder, row)) continue;
    if (std::ranges::any_of(row.voters, has_booted)) builder.StartTerm(group, row.primary);
  }
}

void ReleaseSettledGroups(EpochBuilder& builder) {
  std::map<GroupId, size_t> silent_counts;
  for (const NodeLedger& ledger : builder.GetLedgers()) {
    for (const GroupId group : ledger.settled_groups) ++silent_counts[group];
  }
  for (NodeId node = 0; node < builder.GetNodes().size(); ++node) {
    NodeLedger& ledger = builder.EditLedger(node);
    std::erase_if(ledger.settled_groups, [&](GroupId group) {
      return silent_counts[group] == 1 && std::erase(ledger.held_groups, group) > 0;
    });
  }
}

void ApplyHoldRules(EpochBuilder& builder) {
  RaiseUnsettledRowVersions(builder);
  for (const GroupId group : ListHeldGroups(builder.GetLedgers())) builder.DiscardRowEdit(group);
}

Status ReleaseRestartedGroups(EpochBuilder& builder, const std::vector<NodeId>& reported_nodes) {
  const auto is_restarted = [&](GroupId group) { return builder.GetRow(group).lineage == builder.GetEpoch(); };
  for (const NodeId node : reported_nodes) std::erase_if(builder.EditLedger(node).held_groups, is_restarted);
  ReleaseSettledGroups(builder);
  for (const GroupId group : ListHeldGroups(builder.GetLedgers())) {
    if (!is_restarted(group)) continue;
    return MakeError(StatusCode::kUnavailable, "group {} is held, and cannot restart; see `kaskade explain`", group);
  }
  return {};
}

void ReleaseHeldGroups(EpochBuilder& builder) {
  for (NodeId node = 0; node < builder.GetNodes().size(); ++node) builder.EditLedger(node).ClearHolds();
}

}  // namespace kaskade
