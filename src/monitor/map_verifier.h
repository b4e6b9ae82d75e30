#pragma once

#include <map>
#include <set>
#include <vector>

#include "monitor/options.h"
#include "monitor/state.h"
#include "wire/control_messages.h"
#include "wire/network.h"

namespace kaskade {

// A monitor that has just started cannot tell whether its store was restored from a snapshot. This class decides when
// enough witnesses have stated their newest epoch for the monitor to continue from `state`, and which groups must
// wait for the others (journal/map-rebuild.md).
class MapVerifier {
 public:
  MapVerifier(const MonitorOptions& options, const Clock& clock, const MonitorState& state, Network& network)
      : options_(options),
        clock_(clock),
        state_(state),
        network_(network),
        next_request_time_(clock.now + options.witness_timeout / 4) {}

  // `node` has stated its newest epoch, in a status.
  void HandleNodeClaim(NodeId node);
  void HandleBootRequest(const BootRequest& request);
  void HandleBackup() { has_backup_ = true; }
  // A monitor has verified the map and committed its holds, or an operator has rebuilt it.
  void MarkVerified();
  // The map was replaced, so all witnesses must report again.
  void Reset();

  // Asks the silent nodes for their status, and updates IsVerified, which only Reset makes false again. Requires: the
  // map is loaded.
  void CheckWitnesses();
  bool IsVerified() const { return is_verified_; }
  // Rule E: for each silent node, the groups that the next epoch must hold. Empty once any monitor has committed those.
  const std::map<NodeId, std::vector<GroupId>>& GetUncommittedHolds() const { return uncommitted_holds_; }
  bool HasUncommittedHolds() const { return !uncommitted_holds_.empty(); }
  // Whether a report of any 2 voters of `row` ends its hold.
  bool IsPairSufficient(const GroupRow& row) const;
  // Returns the nodes that may hold groups and have not stated an epoch.
  const std::set<NodeId>& GetSilentNodes() const { return silent_nodes_; }

 private:
  bool IsFinished() const { return is_verified_ && !HasUncommittedHolds(); }
  void ListSilentNodes();
  // Counts the required witnesses of `row` that have booted with another store, or one that may have lost epochs.
  size_t CountLostWitnesses(const GroupRow& row) const;
  // Counts the voters of `row` that are known to refuse a lost term. A node of release 0244dab follows any higher term.
  size_t CountUpgradedVoters(const GroupRow& row) const;

  const MonitorOptions& options_;
  const Clock& clock_;
  const MonitorState& state_;
  Network& network_;
  std::set<NodeId> heard_nodes_;
  std::set<NodeId> upgraded_nodes_;              // Of `heard_nodes_`.
  std::map<NodeId, uint64_t> booted_store_ids_;  // See GetWitnessStoreId.
  std::set<NodeId> silent_nodes_;
  std::map<NodeId, std::vector<GroupId>> uncommitted_holds_;
  size_t witness_count_ = 0;
  Epoch listed_epoch_ = 0;  // Of the map from which `silent_nodes_` and `witness_count_` were computed.
  TimePoint next_request_time_;
  TimePoint deadline_ = kNever;  // When the monitor stops waiting for `silent_nodes_`.
  bool has_backup_ = false;
  bool has_term_without_ballots_ = false;
  bool is_verified_ = false;
};

}  // namespace kaskade
