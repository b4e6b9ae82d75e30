#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "monitor/monitor.h"
#include "monitor/options.h"
#include "monitor/state.h"
#include "monitor/usage_table.h"
#include "wire/quarantine_messages.h"

namespace kaskade {

// What one monitor has observed of a node. All times are by the monitor's clock, and restart with the monitor.
struct NodeObservation {
  NodeStatus status;  // The newest, without its groups.
  TimePoint status_time;
  StorageReport storage;           // The newest, without its groups.
  Duration copy_lag{};             // From the CopyLagReport before `status`.
  Duration next_copy_lag{};        // From one after it.
  uint64_t quarantined_count = 0;  // From the QuarantineReport before `status`.
  uint64_t next_quarantined_count = 0;
  TimePoint slow_time;  // When it last reported that condition.
  TimePoint full_time;
  TimePoint heard_time;    // When its heartbeats were last seen to arrive.
  bool is_silent = false;  // It is up, but neither its heartbeats nor its statuses arrive, relayed ones included.

  NodeRecord record;        // As of the last map change.
  Epoch changed_epoch = 0;  // When `up`, the incarnation or the generation last changed.
  TimePoint changed_time;
  TimePoint recovered_time;  // Like `changed_time`, but a change of `slow` counts too.

  Duration displacement_probation{};  // Its length after the node last lost a ballot.
  TimePoint displacement_end_time;
  // When it last lost a ballot without being marked down afterwards, and when it did in the pause before.
  TimePoint displacement_time = TimePoint::min();
  TimePoint previous_displacement_time = TimePoint::min();
};

// The newest reports of nodes about themselves and their groups, judged against the current map.
class ReportTable {
 public:
  ReportTable(const MonitorOptions& options, const Clock& clock, const MonitorState& state);

  void HandleStatus(NodeId node, NodeStatus&& status);
  void HandleCopyLag(NodeId node, const CopyLagReport& report);
  void HandleQuarantineReport(NodeId node, const QuarantineReport& report);
  void HandleStorageReport(NodeId node, StorageReport&& report) {
    usage_.HandleReport(node, std::exchange(report.groups, {}));
    EditObservation(node).storage = std::move(report);
  }
  // Call after `delta` is applied to the map.
  void HandleDelta(const MapDelta& delta);

  // Call in each `policy_interval` for each node that is up.
  void UpdateSilence(NodeId node, bool is_heard);

  // `nodes`, in order, have failed while the witnesses form no quorum to record that.
  void SetUnrecordedFailures(std::vector<NodeId> nodes) { unrecorded_failures_ = std::move(nodes); }
  // Like those of the map, but with these failures.
  bool IsUp(NodeId node) const;
  bool IsLive(Member member) const { return state_.map.IsCurrent(member) && IsUp(member.node); }

  size_t GetNodeCount() const { return nodes_.size(); }
  // Returns Duration::max() if FindStatus returns null.
  Duration GetStatusAge(NodeId node) const;
  // Like GetStatusAge, but since the time before which its complete copies hold all commits.
  Duration GetCopyStateAge(NodeId node) const;
  const NodeObservation& GetObservation(NodeId node) const;
  // Returns null unless the node's incarnation in the map has sent a status recently.
  const NodeStatus* FindStatus(NodeId node) const;
  // Whether `node` has failed or been slow so recently that it gets no primaries back yet.
  bool IsOnProbation(NodeId node) const;

  // Whether `node` has lost a ballot so recently that it gets no primaries back yet.
  bool IsDisplaced(NodeId node) const { return clock_.now < GetObservation(node).displacement_end_time; }
  // Whether it has also lost one in a later pause during that probation, or this one followed soon after the last.
  bool IsDisplacedRepeatedly(NodeId node) const;
  // Whether it has lost one since its last failure or return.
  bool WasDisplaced(NodeId node) const { return GetObservation(node).displacement_time != TimePoint::min(); }
  Duration GetTimeSinceChange(NodeId node) const { return clock_.now - GetObservation(node).changed_time; }

  // Returns null unless the primary has recently reported on `group`, in its current term or in a ballot of it.
  const GroupHealth* FindHealth(GroupId group) const;
  // Returns the winner of the highest reported ballot, or else the row's primary.
  Member GetActingPrimary(GroupId group) const;
  // Returns the time since the first report of that ballot, if there is one.
  std::optional<Duration> GetBallotAge(GroupId group) const;
  // Whether the primary reported `node` in `list`, one of the lists in GroupHealth, after its last failure or return.
  bool IsListed(GroupId group, TargetSet GroupHealth::* list, NodeId node) const;
  // Whether `node` is a live voter with a complete copy of `group`, on a disk that takes writes.
  bool HasCompleteCopy(GroupId group, NodeId node) const;
  // Whether `group` serves, but no voter holds all its objects, and a member that may hold the others is absent.
  bool MayLackObjects(GroupId group) const;
  // Whether the primary of `group` has peered, but reports that it commits nothing.
  bool IsStalled(GroupId group) const;
  // Whether `group` lacks payloads, and no live voter is known to hold them all.
  bool LacksCompleteVoter(GroupId group) const;
  // Returns kPeering for a group that is not known to serve. A stale report never yields kClean, and that
  // of a silent node does not count.
  GroupState GetGroupState(GroupId group) const;
  // Whether `group` is not known to serve, but has a live quorum, and served until so recently that the report
  // of its failover may not have arrived.
  bool IsReportPending(GroupId group) const;
  // Like GetGroupState, but for a few seconds after a change of term that changed no member, it returns the state from
  // before, if reports of all live voters within `max_age` confirmed that. On noisy hosts some group is always in
  // such a change.
  GroupState GetPresumedState(GroupId group, Duration max_age = Duration::max()) const;
  // Counts by GetPresumedState.
  GroupCounts CountGroups(Duration max_age = Duration::max()) const;
  const UsageTable& GetUsage() const { return usage_; }
  const GroupUsage* FindUsage(GroupId group) const { return usage_.Find(group); }
  // Returns how many missing objects were recently recovered in a second.
  double GetRecoveryRate() const;

 private:
  // What remains of a report after its term.
  struct PastReport {
    TargetSet complete_members;
    Epoch map_epoch = 0;
    // The report's term was the newest at this time, and its complete copies held all earlier commits.
    TimePoint confirmed_time;
    TimePoint end_time;  // When the monitor learned of a newer term.
  };

  struct GroupReport {
    GroupHealth health;
    NodeId reporter = kNoNode;
    Epoch map_epoch = 0;
    TimePoint time;
    Duration copy_lag{};
    TimePoint ballot_time;
    TimePoint serving_time = TimePoint::min();  // Of the latest report that it, or an ancestor, serves.
    TimePoint end_time = kNever;                // When the map got a newer term.
    // The latest reports of these states, if a change of term has ended the state.
    std::optional<PastReport> past_serving;
    std::optional<PastReport> past_clean;
  };

  struct RecoverySample {
    TimePoint time;
    uint64_t recovered_count = 0;
  };

  NodeObservation& EditObservation(NodeId node);
  // Whether `status` was sent before the one in `observation`.
  bool IsReordered(const NodeStatus& status, const NodeObservation& observation) const;
  bool IsReordered(const GroupHealth& health) const;
  // Returns the node that has lost a ballot by `health`, or kNoNode.
  NodeId ReplaceReport(NodeId node, Epoch map_epoch, const GroupHealth& health);
  PastReport MakePastReport(const GroupReport& report, const GroupRow& row) const;
  // Keeps `report` as the past report of its state.
  void RetainReport(GroupReport& report, const GroupRow& row) const;
  // Whether `past` ended recently, and no voter of `row` has failed or returned since it was made.
  bool IsRecent(const std::optional<PastReport>& past, const GroupRow& row, Duration max_age) const;
  // These judge the `complete_members` of a report that was made with `map_epoch`.
  bool IsCopyComplete(NodeId node, const TargetSet& complete_members, Epoch map_epoch) const;
  bool AreTargetsComplete(const GroupRow& row, const TargetSet& complete_members, Epoch map_epoch) const;
  // Replaces the reports of retired groups by empty ones of their leaves.
  void UpdateGroupSet(const MapDelta& delta);
  size_t CountLiveVoters(const GroupRow& row) const;
  void RecordDisplacement(NodeObservation& observation) const;
  void AddRecoveredObjects(uint64_t count, TimePoint since);

  const MonitorOptions& options_;
  const Clock& clock_;
  const MonitorState& state_;
  std::vector<NodeObservation> nodes_;
  UsageTable usage_{clock_, state_.map};
  std::vector<NodeId> unrecorded_failures_;
  boost::unordered_flat_map<GroupId, GroupReport> groups_;  // One for each group of the map.
  std::deque<RecoverySample> recovery_samples_;             // Objects recovered since each time, until the next.
};

}  // namespace kaskade
