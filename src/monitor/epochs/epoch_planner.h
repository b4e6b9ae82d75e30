#pragma once

#include <optional>
#include <set>
#include <vector>

#include "monitor/boot_registry.h"
#include "monitor/epochs/epoch_builder.h"
#include "monitor/era_policy.h"
#include "monitor/map_verifier.h"
#include "monitor/placement/node_policy.h"
#include "monitor/placement/term_requests.h"
#include "monitor/placement/voter_changes.h"
#include "monitor/session_verifier.h"

namespace kaskade {

// Decides when the next epoch is due and what goes into it. An epoch with a failure holds nothing else that is slow to
// compute or large to send.
class EpochPlanner {
 public:
  EpochPlanner(const MonitorOptions& options, const Clock& clock, const MonitorState& state, const ReportTable& reports,
               const FailureArbiter& arbiter, const SequenceTable& sequences, const MapVerifier& verifier,
               const SessionVerifier& session, const EraPolicy& eras, BootRegistry& boots);

  // Call once the state is loaded.
  void Start();
  // Call after `reports` has the status.
  void HandleStatus(NodeId node);
  void HandleRowChangeRequest(NodeId sender, const RowChangeRequest& request);
  void HandleTermRequest(NodeId sender, const TermRequest& request) { term_requests_.AddRequest(sender, request); }
  // Call after `delta` is applied to the state.
  void HandleDelta(const MapDelta& delta);

  // Whether the nodes have had time to show their state, and any newer epoch, to a monitor that has just started.
  bool IsWarm();
  // Answers the boots that need no epoch, and selects those for the next one.
  void EvaluateBoots(bool is_leader);
  // Whether something waits that any leader that hears the nodes would commit promptly.
  bool HasRequestedWork() const;
  // Whether no change of targets is planned.
  bool IsBalanced();

  // Returns the next epoch if one is due and changes anything.
  std::optional<EpochBuilder> PlanEpoch(Epoch epoch);
  // Completes an epoch that an operator's command has begun.
  void FinishEpoch(EpochBuilder& builder);

 private:
  bool IsColdStart() const;
  bool HaveAllNodesAsked() const;
  // Holds the groups that the verifier lists, and releases those whose witnesses have reported.
  void UpdateHeldGroups(EpochBuilder& builder) const;
  void PlanBackgroundChanges(EpochBuilder& builder);
  void PlanTargetChanges(EpochBuilder& builder);

  const MonitorOptions& options_;
  const Clock& clock_;
  const MonitorState& state_;
  const ReportTable& reports_;
  const FailureArbiter& arbiter_;
  const MapVerifier& verifier_;
  const SessionVerifier& session_;
  const EraPolicy& eras_;
  BootRegistry& boots_;
  NodePolicy node_policy_;
  RowChangeQueue row_changes_;
  TermRequestQueue term_requests_;

  std::optional<EpochBuilder> unchanged_builder_;  // For queries of the policies between epochs.
  std::vector<BootRequest> admitted_boots_;
  uint64_t evaluated_boot_version_ = 0;
  bool is_cold_start_ = false;
  bool is_collecting_boots_ = false;
  bool is_warm_ = false;
  bool has_urgent_status_ = false;       // A node may have asked to be marked down, slow or full, or ended a hold.
  std::set<NodeId> returning_nodes_;     // They are marked down, but have sent a status since.
  std::optional<Epoch> balanced_epoch_;  // The latest in which the balancer found nothing to do.
  TimePoint start_time_;
  TimePoint next_evaluation_time_;
  TimePoint next_boot_epoch_time_;
  TimePoint next_background_time_;
  TimePoint background_deadline_ = kNever;  // Set by the first epoch that postpones the background changes.
  TimePoint next_policy_time_;
};

}  // namespace kaskade
