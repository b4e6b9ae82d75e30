#pragma once

// Rule E (docs/protocol.md): monitors that have all restarted cannot tell whether the store was restored. A group whose
// voters may have changed unknown to all nodes that have reported is held: its row does not change.

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "monitor/epochs/epoch_builder.h"
#include "wire/control_messages.h"

namespace kaskade {

// Whether the voters of `row` are its 3 targets, and none is evicted or about to be replaced by a stand-in. The monitor
// changes the voters of no such row. `Map` is a ClusterMap or an EpochBuilder.
template <typename Map>
bool IsSettled(const Map& map, const GroupRow& row) {
  return row.stand_in == kNoNode && std::ranges::all_of(row.targets, [&](NodeId target) {
           return map.IsVoter(row, target) && !map.GetNode(target).evicted;
         });
}

// Returns the nodes that must all have reported no newer epoch than that of `map` before `row` may change. If
// it is settled, all but one suffice.
std::vector<NodeId> ListRequiredWitnesses(const ClusterMap& map, const GroupRow& row);

// Returns the nodes that may hold a group of `map`, or may have received one since.
std::set<NodeId> ListWitnesses(const ClusterMap& map);

// Holds each group for its required witnesses that are `is_silent`. A pair of voters ends the hold of a settled row
// that `accepts_pair`.
void HoldGroups(EpochBuilder& builder, const std::function<bool(NodeId)>& is_silent,
                const std::function<bool(const GroupRow&)>& accepts_pair);

// Returns the ID of the store that sent `boot`, or 0 if that store may have lost the newest epoch that it had seen.
uint64_t GetWitnessStoreId(const BootRequest& boot);

// For each of `boots` that cannot say what its node had seen, passes the node's holds to the nodes that may know
// instead: the other silent voters of a settled group, and otherwise every node that `is_silent`. Call it before the
// boots are applied.
void TransferHolds(EpochBuilder& builder, const std::vector<BootRequest>& boots,
                   const std::function<bool(NodeId)>& is_silent);

// A restarted voter may have forgotten its report to a lost term, and without ballots nothing keeps it from following
// an older term. So each such row that is held for a voter of `boots` stays held until all its voters have reported.
// If the booting voter itself has not, it may have told the others of that term since, so they must report again.
// Returns the held groups whose primary must stop before `boots` are applied, each with a voter that is booting. A term
// of that voter stops it, since a primary never resumes a term from before its boot.
std::map<GroupId, Member> HoldTermsWithoutBallots(EpochBuilder& builder, const std::vector<BootRequest>& boots);

// Whether `status` of `node`, which claims no lost epoch, is recent enough to end the holds for that node. In a term
// without ballots it must follow the latest boot of each voter.
bool EndsHolds(const MonitorState& state, NodeId node, const NodeStatus& status);

// Starts a term in each group with a voter that boots in this epoch, if its term has no ballots and precedes a skip.
// The voter's earlier process may have told another of a lost term, even after that one had reported.
void RestartTermsWithoutBallots(EpochBuilder& builder);

// Ends the hold of each group that was settled and of whose voters a pair has reported.
void ReleaseSettledGroups(EpochBuilder& builder);

// Raises the version of each row for which `builder` allows a voter change that its base does not. A request for such a
// change then names a row version that is no older than this epoch. Then discards all edits of held groups. Call it
// last.
void ApplyHoldRules(EpochBuilder& builder);

// Ends the holds for `reported_nodes` of each group that `builder` restarts by rule X. Fails with kUnavailable if such
// a group is held for another node, since ApplyHoldRules would discard its restart.
Status ReleaseRestartedGroups(EpochBuilder& builder, const std::vector<NodeId>& reported_nodes);

// Ends all holds, on the assumption that the store has lost no epoch.
void ReleaseHeldGroups(EpochBuilder& builder);

}  // namespace kaskade
