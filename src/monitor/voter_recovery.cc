#include "monitor/voter_recovery.h"

#include <algorithm>
#include <optional>
#include <tuple>
#include <vector>

#include "base/instrumentation.h"
#include "base/status.h"
#include "map/ballot.h"
#include "monitor/epochs/map_history.h"
#include "monitor/held_groups.h"
#include "monitor/placement/voter_changes.h"

namespace kaskade {
namespace {

struct Holder {
  Member member;
  Epoch lineage = 0;
  LogPosition last;
  Epoch newest_epoch = 0;  // That its store has seen.
};

// Returns the epoch of the lineage or of the last term of `holder`, whichever is higher.
Epoch GetLastEpoch(const Holder& holder) { return std::max(holder.lineage, RoundDownToEpoch(GetTerm(holder.last))); }

// Gives the store of `boot` the generation that its boot will have, so that rows can name it.
void RegisterStore(const BootRequest& boot, MonitorState& state) {
  state.map.nodes.resize(std::max<size_t>(state.map.nodes.size(), boot.node + 1));
  state.ledgers.resize(state.map.nodes.size());
  NodeRecord& record = state.map.nodes[boot.node];
  NodeLedger& ledger = state.ledgers[boot.node];
  record.up = true;
  if (ledger.store_id == boot.store_id) return;
  if (NeedsNewGeneration(record, ledger, boot.store_id)) ++record.generation;
  ledger = {.store_id = boot.store_id};
  if (!record.address.empty()) return;
  record.address = boot.address;
  record.rack = boot.rack;
  record.weight = boot.weight;
  record.in = true;
}

// A committed entry is in the logs of two stores, and so in every log that ends at or after the shorter of those two.
// The two logs that end highest therefore hold all committed entries. The log of an absent voter may end anywhere.
void RecoverRow(const std::vector<Holder>& holders, const VoterSet& absent_voters, GroupRow& row) {
  // No store has adopted the row's lineage yet, so the row is newer than all logs.
  if (holders.empty() || holders[0].lineage < row.lineage) return;
  VoterSet voters = absent_voters;
  const auto add_voter = [&](Member member) {
    if (voters.size() == kReplicaCount || std::ranges::count(voters, member.node, &Member::node) > 0) return;
    voters.push_back(member);
  };
  for (const Holder& holder : holders) {
    if (voters.size() < absent_voters.size() + 2) add_voter(holder.member);
  }
  if (!std::ranges::all_of(voters, [&](Member voter) { return Contains(row.voters, voter); })) {
    row.primary = voters[absent_voters.size()];
    for (const Member voter : row.voters) {
      if (voters.size() < 2) add_voter(voter);
    }
    SetVoters(row, voters);
  }
  if (holders[0].lineage > row.lineage) {
    row.lineage = holders[0].lineage;
    row.lineage_source = holders[0].member;
  }
}

// Whether a holder has seen a lost epoch, and the group has since had a term that does not descend from that epoch.
bool HasDiverged(const std::vector<Holder>& holders, const std::map<NodeId, Epoch>& lost_epoch_claims) {
  return std::ranges::any_of(holders, [&](const Holder& holder) {
    const auto claim = lost_epoch_claims.find(holder.member.node);
    return claim != lost_epoch_claims.end() && !lost_epoch_claims.contains(holders[0].member.node) &&
           holders[0].last.term > claim->second;
  });
}

// If the highest log ends in a term that `map` lacks, and a pair of voters may never have seen a lost epoch, returns
// the holder from which the group must restart. That pair may have committed entries that the highest log lacks.
std::optional<NodeId> FindSourceBesideLostTerm(const std::vector<Holder>& holders, size_t absent_voter_count,
                                               const GroupRow& row, const ClusterMap& map,
                                               const SurvivingStores& stores) {
  const auto is_lost = [&](Epoch epoch) { return epoch > map.epoch || IsInGap(stores.gaps, epoch); };
  const auto has_lost_term = [&](const Holder& holder) { return is_lost(GetLastEpoch(holder)); };
  const size_t unaware_count = std::ranges::count_if(holders, [&](const Holder& holder) {
    return Contains(row.voters, holder.member) && !has_lost_term(holder) && !is_lost(holder.newest_epoch) &&
           !stores.lost_epoch_claims.contains(holder.member.node);
  });
  if (unaware_count == 0 || unaware_count + absent_voter_count < 2 || !has_lost_term(holders[0]) ||
      KASKADE_PLANTED_BUG("prefer_lost_term")) {
    return std::nullopt;
  }
  // Only a voter change lets a lost term commit without that pair. Below `map`, a monitor would have held such a group.
  const bool may_have_committed =
      holders[0].last.term > map.epoch && !IsSettled(map, row) && std::ranges::count_if(holders, has_lost_term) >= 2;
  return (may_have_committed ? holders[0] : *std::ranges::find_if_not(holders, has_lost_term)).member.node;
}

// Whether `map` provably descends from `epoch`. Outside the range that `gaps` covers, only its own run is known.
bool IsKnownAncestor(Epoch epoch, const ClusterMap& map, const std::vector<EpochGap>& gaps) {
  const bool is_covered = !gaps.empty() && gaps.front().before <= epoch && epoch <= gaps.back().after;
  return epoch <= map.epoch && !IsInGap(gaps, epoch) && (is_covered || AreInSameRun(epoch, map.epoch));
}

// If a pair of stores may never have seen the run in which the highest log ends, and one has an epoch that is no known
// ancestor of `map`, returns the holder from which the group must restart. That pair may be of another history.
std::optional<NodeId> FindSourceBesideUnknownRun(const std::vector<Holder>& holders, size_t lost_voter_count,
                                                 const ClusterMap& map, const SurvivingStores& stores) {
  if (holders.empty()) return std::nullopt;
  const Epoch highest_epoch = GetLastEpoch(holders[0]);
  const auto is_earlier_run = [&](Epoch epoch) { return epoch < highest_epoch && !AreInSameRun(epoch, highest_epoch); };
  const size_t unaware_count = std::ranges::count_if(holders, is_earlier_run, &Holder::newest_epoch);
  const bool has_unknown_run = std::ranges::any_of(holders, [&](const Holder& holder) {
    return is_earlier_run(holder.newest_epoch) && !IsKnownAncestor(holder.newest_epoch, map, stores.gaps);
  });
  if (!has_unknown_run || unaware_count + lost_voter_count < 2) return std::nullopt;
  // `map` is outdated, so a store that it does not count as lost may have held the second copy of the highest log.
  return holders[0].member.node;
}

// Whether the ends of two logs prove that the first is a prefix of the second.
bool IsPrefix(LogPosition first, LogPosition second) {
  if (KASKADE_PLANTED_BUG("take_prefix_for_divergence")) return first == second;
  return first.term == second.term && first.index <= second.index;
}

// Like HasDiverged, for lost epochs that are above those of `map`: a holder that `map` has down has seen one, and a
// pair of other holders that has not may have committed entries that it lacks.
bool HasDivergedAbove(const std::vector<Holder>& holders, const ClusterMap& map) {
  return std::ranges::any_of(holders, [&](const Holder& witness) {
    if (witness.newest_epoch <= map.epoch || map.GetNode(witness.member.node).up) return false;
    return std::ranges::count_if(holders, [&](const Holder& other) {
             return other.newest_epoch <= map.epoch && !IsPrefix(other.last, witness.last);
           }) >= 2;
  });
}

// Whether `map` is only outdated, as a backup is: its own leader committed the newest epoch of every holder, and
// restarted no lineage in `row`. A term of those epochs fences older ones until a voter boots, and that voter
// records the epoch of its boot before any entry. So the logs have one history, unless a store is an older copy.
// An epoch of an earlier run may be of another history, since `stores.gaps` can be incomplete.
bool HasSingleHistory(const std::vector<Holder>& holders, const GroupRow& row, const ClusterMap& map,
                      const SurvivingStores& stores) {
  if (stores.may_lack_second_copy || !stores.lost_epoch_claims.empty()) return false;
  return std::ranges::all_of(holders, [&](const Holder& holder) {
    return holder.lineage <= row.lineage && !IsInGap(stores.gaps, holder.lineage) &&
           !IsInGap(stores.gaps, RoundDownToEpoch(GetTerm(holder.last))) &&
           AreInSameRun(map.epoch, holder.newest_epoch);
  });
}

}  // namespace

Epoch FindNewestEpoch(const BootRequest& boot) {
  Epoch epoch = 0;
  for (const StoredLog& log : boot.logs) epoch = std::max(epoch, RoundDownToEpoch(GetTerm(log.last)));
  return epoch;
}

Result<RecoveredVoters> RecoverVoters(const SurvivingStores& stores, MonitorState& state) {
  std::vector<std::vector<Holder>> holders_by_group(state.map.groups.size());
  const ClusterMap stored_nodes{.epoch = state.map.epoch, .nodes = state.map.nodes};
  for (NodeRecord& record : state.map.nodes) record.up = false;
  for (const auto& [node, boot] : stores.boots) {
    RegisterStore(boot, state);
    const Epoch newest_epoch = FindNewestEpoch(boot);
    for (const StoredLog& log : boot.logs) {
      if (log.group == kEpochMarkGroup) continue;
      if (log.group >= holders_by_group.size()) {
        return MakeError(StatusCode::kUnavailable, "node {} holds group {}, but the map of epoch {} has {} groups",
                         node, log.group, state.map.epoch, holders_by_group.size());
      }
      holders_by_group[log.group].push_back({state.map.GetMember(node), log.lineage, log.last, newest_epoch});
    }
  }
  RecoveredVoters recovered;
  for (GroupId group = 0; group < holders_by_group.size(); ++group) {
    GroupRow& row = state.map.groups[group];
    std::vector<Holder>& holders = holders_by_group[group];
    std::ranges::stable_sort(holders, std::greater(), [&](const Holder& holder) {
      return std::tuple(holder.lineage, holder.last, Contains(row.voters, holder.member),
                        !stores.lost_nodes.contains(holder.member.node));
    });
    std::vector<NodeId> survivors(holders.size());
    std::ranges::transform(holders, survivors.begin(), [](const Holder& holder) { return holder.member.node; });
    // An unfinished copy proves no entry, but may hold the last copies of objects.
    const size_t damaged_voter_count = std::ranges::count_if(holders, [&](const Holder& holder) {
      return holder.last == kUnfinishedCopyPosition && Contains(row.voters, holder.member);
    });
    std::erase_if(holders, [](const Holder& holder) { return holder.last == kUnfinishedCopyPosition; });
    VoterSet absent_voters;
    for (const Member voter : row.voters) {
      if (!state.map.IsLive(voter)) absent_voters.push_back(voter);
    }
    // A held group has had no term since the store lost its epochs.
    const bool may_have_forked = !state.held_groups.contains(group) &&
                                 !(absent_voters.empty() && HasSingleHistory(holders, row, state.map, stores));
    const bool has_diverged =
        may_have_forked && (HasDiverged(holders, stores.lost_epoch_claims) || HasDivergedAbove(holders, stored_nodes));
    std::optional<NodeId> source = may_have_forked
                                       ? FindSourceBesideLostTerm(holders, absent_voters.size(), row, state.map, stores)
                                       : std::nullopt;
    const size_t lost_voter_count = absent_voters.size() + damaged_voter_count;
    if (!source && !has_diverged) source = FindSourceBesideUnknownRun(holders, lost_voter_count, state.map, stores);
    std::ranges::stable_partition(survivors, [&](NodeId node) { return node == source; });
    // Any two voters may be the only ones with a write.
    const bool has_lost_pair = !absent_voters.empty() && lost_voter_count >= 2;
    // The row is then of another history than the logs, or its source is gone.
    const bool has_lost_lineage =
        !holders.empty() && holders[0].lineage < row.lineage &&
        !(state.map.IsCurrent(row.lineage_source) && Contains(survivors, row.lineage_source.node));
    const bool is_at_risk = holders.size() < 2 || has_diverged || source || has_lost_pair || has_lost_lineage;
    // A store cannot vote beside another one of its node.
    const bool is_best_holder_excluded =
        !holders.empty() && std::ranges::count(absent_voters, holders[0].member.node, &Member::node) > 0;
    // No pair of the voters may then hold a committed entry of the highest log.
    const bool needs_restart =
        is_at_risk || ((stores.may_lack_second_copy || is_best_holder_excluded) &&
                       std::tie(holders[0].lineage, holders[0].last) != std::tie(holders[1].lineage, holders[1].last));
    if (!needs_restart) {
      RecoverRow(holders, absent_voters, row);
      // They may hold the only copies of payloads.
      for (const NodeId node : survivors) {
        if (!NamesNode(row, node)) row.past_members.push_back(state.map.GetMember(node));
      }
      continue;
    }
    if (is_at_risk) recovered.at_risk_groups.insert(group);
    recovered.restarted_groups[group] = std::move(survivors);
  }
  return recovered;
}

}  // namespace kaskade
