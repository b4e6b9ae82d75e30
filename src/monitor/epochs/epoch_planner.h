#pragma once

#include <optional>
#include <set>
#include <vector>

#include "monitor/admin/waiting_groups.h"
#include "monitor/boot_registry.h"
#include "monitor/epochs/epoch_builder.h"
#include "monitor/placement/node_policy.h"
#include "monitor/placement/split_policy.h"
#include "monitor/placement/term_requests.h"
#include "monitor/placement/voter_changes.h"
#include "monitor/placement/witness_policy.h"

namespace kaskade {

// Decides when the next epoch is due and what goes into it. An epoch with a failure holds nothing else that is slow to
// compute or large to send.
class EpochPlanner {
 public:
  EpochPlanner(const MonitorOptions& options, const Clock& clock, const EpochLog& log, const ReportTable& reports,
               const FailureArbiter& arbiter, const SequenceTable& sequences, BootRegistry& boots,
               const WaitingGroupTable& waiting_groups);

  // Call once the state is loaded.
  void Start();
  // Call after `reports` has the status.
  void HandleStatus(NodeId node);
  void HandleRowChangeRequest(NodeId sender, const RowChangeRequest& request) {
    row_changes_.AddRequest(sender, request);
  }
  void HandleTermRequest(NodeId sender, const TermRequest& request) { term_requests_.AddRequest(sender, request); }
  // Call after `delta` is applied to the state.
  void HandleDelta(const MapDelta& delta);

  // Whether the nodes have had time to show their state to a monitor that has just started.
  bool IsWarm();
  // Answers the boots that need no epoch, and selects those for the next one.
  void EvaluateBoots(bool is_leader);
  // Whether something waits that any leader that hears the nodes would commit promptly.
  bool HasRequestedWork() const;
  // Whether no change of targets is planned.
  bool IsBalanced();
  // Returns the groups of which the latest step could not move a copy for lack of space.
  const std::set<GroupId>& GetGroupsWithoutSpace() const { return groups_without_space_; }

  // Returns the next epoch if one is due and changes anything.
  std::optional<EpochBuilder> PlanEpoch();
  // Returns an epoch that changes only the witnesses and the named monitors (EpochLog::NeedsNamingEpoch).
  EpochBuilder PlanNamingEpoch() const;
  // Begin and complete an epoch, such as one for an operator's command.
  EpochBuilder StartEpoch() const;
  void FinishEpoch(EpochBuilder& builder);
  // Returns the nodes whose boots wait for an epoch.
  std::vector<NodeId> ListStartingNodes() const;

 private:
  // The latest step of the balancer that changed nothing.
  struct IdleStep {
    Epoch epoch = 0;
    uint64_t usage_version = 0;
    TimePoint time;
    bool has_deferred_move = false;
    bool expects_splits = false;
  };

  bool IsColdStart() const;
  // Until when a cold start waits for more boots.
  TimePoint GetCollectionDeadline() const;
  bool HaveAllNodesAsked() const;
  void PlanBackgroundChanges(EpochBuilder& builder);
  // Returns whether the targets are balanced, so that it has changed none.
  bool PlanTargetChanges(EpochBuilder& builder);

  const MonitorOptions& options_;
  const Clock& clock_;
  const EpochLog& log_;
  const MonitorState& state_;
  const ReportTable& reports_;
  const FailureArbiter& arbiter_;
  BootRegistry& boots_;
  const WaitingGroupTable& waiting_groups_;
  NodePolicy node_policy_;
  WitnessPolicy witness_policy_;
  SplitPolicy split_policy_{options_, clock_, reports_};
  RowChangeQueue row_changes_;
  TermRequestQueue term_requests_;

  std::vector<BootRequest> admitted_boots_;
  uint64_t evaluated_boot_version_ = 0;
  bool is_cold_start_ = false;
  bool is_collecting_boots_ = false;
  bool is_warm_ = false;
  bool has_urgent_status_ = false;    // A node may have asked to be marked down, slow or full.
  std::set<NodeId> returning_nodes_;  // They are marked down, but have sent a status since.
  std::optional<IdleStep> idle_step_;
  std::set<GroupId> groups_without_space_;
  TimePoint start_time_;
  TimePoint next_evaluation_time_;
  TimePoint next_boot_epoch_time_;
  TimePoint next_background_time_;
  TimePoint background_deadline_ = kNever;  // Set by the first epoch that postpones the background changes.
  TimePoint next_policy_time_;
  TimePoint next_routine_appointment_time_;
};

}  // namespace kaskade
