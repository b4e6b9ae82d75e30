#include "monitor/voter_recovery.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "monitor/voter_changes.h"

namespace kaskade {
namespace {

struct Holder {
  Member member;
  Epoch lineage = 0;
  LogPosition last;
};

// Gives the store of `boot` the generation that its boot will have, so that rows can name it.
void RegisterStore(const BootRequest& boot, MonitorState& state) {
  state.map.nodes.resize(std::max<size_t>(state.map.nodes.size(), boot.node + 1));
  state.ledgers.resize(state.map.nodes.size());
  NodeRecord& record = state.map.nodes[boot.node];
  NodeLedger& ledger = state.ledgers[boot.node];
  if (ledger.store_id == boot.store_id) return;
  if (record.generation == 0 || ledger.store_id != 0) ++record.generation;
  ledger = {.store_id = boot.store_id};
  if (!record.address.empty()) return;
  record.address = boot.address;
  record.rack = boot.rack;
  record.weight = boot.weight;
  record.in = true;
}

// A committed entry is in the logs of two stores, and so in every log that ends at or after the shorter of those two.
// The two logs that end highest therefore hold all committed entries. The log of an absent voter may end anywhere.
void RecoverRow(std::vector<Holder>& holders, const VoterSet& absent_voters, GroupRow& row) {
  std::ranges::stable_sort(holders, std::greater(), [&](const Holder& holder) {
    return std::tuple(holder.lineage, holder.last, Contains(row.voters, holder.member));
  });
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
  // They may hold the only copies of payloads.
  for (const Holder& holder : holders) {
    if (!Contains(ListMemberNodes(row), holder.member.node)) row.past_members.push_back(holder.member);
  }
  if (holders[0].lineage > row.lineage) {
    row.lineage = holders[0].lineage;
    row.lineage_source = holders[0].member;
  }
}

}  // namespace

size_t RecoverVoters(const std::map<NodeId, BootRequest>& boots, MonitorState& state) {
  std::vector<std::vector<Holder>> holders(state.map.groups.size());
  for (const auto& [node, boot] : boots) {
    RegisterStore(boot, state);
    for (const StoredLog& log : boot.logs) {
      if (log.group < holders.size()) holders[log.group].push_back({state.map.GetMember(node), log.lineage, log.last});
    }
  }
  for (GroupId group = 0; group < holders.size(); ++group) {
    GroupRow& row = state.map.groups[group];
    VoterSet absent_voters;
    for (const Member voter : row.voters) {
      if (!boots.contains(voter.node) || state.map.GetMember(voter.node) != voter) absent_voters.push_back(voter);
    }
    RecoverRow(holders[group], absent_voters, row);
  }
  return std::ranges::count_if(holders, [](const auto& group_holders) { return group_holders.size() < 2; });
}

}  // namespace kaskade
