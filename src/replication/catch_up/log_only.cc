#include "replication/catch_up/log_only.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/catch_up/record_installer.h"
#include "replication/election/lineage.h"
#include "replication/membership/release_check.h"
#include "store/group_mark.h"
#include "store/reserved_groups.h"
#include "store/unproven_versions.h"

namespace kaskade {
namespace {

// It stays once the copy is complete, for MarkUncertainBackfills.
constexpr GroupMark<LogOnlyState> kLogOnlyMark{kLogOnlyMarkKind};

void SetState(Replica& replica, std::optional<LogOnlyState> state) {
  // In a pair read, an absent key must mean that no entry after the start has changed it.
  replica.log.keeps_tombstones = state && !state->lacked_space && !KASKADE_PLANTED_BUG("purge_while_log_only");
  replica.log_only = state ? std::make_unique<LogOnlyState>(*state) : nullptr;
}

void InstallLogOnlySnapshot(Replica& replica, const LogOnlyState& state, const GroupSnapshot& snapshot) {
  SetState(replica, state);
  replica.has_joined_since_boot = !state.lacked_space;
  SaveLogOnlyState(replica);
  replica.log.InstallSnapshot(snapshot);
  // No damaged batch of the journal can hold both copies of the state without the snapshot.
  SaveLogOnlyState(replica);
}

// The monitors name no stand-in for an evicted voter that is no target. Only one target takes that role, so that a
// voter change leaves two whole copies.
bool IsSuccessorOfEvictedVoter(const Replica& replica) {
  const NodeContext& context = replica.context;
  const ClusterMap& map = context.map;
  const GroupRow& row = replica.row();
  if (row.voters.size() == kReplicaCount || row.stand_in != kNoNode || !IsQuorum(map.CountLiveVoters(row)))
    return false;
  const auto is_evicted = [&](NodeId node) { return map.GetNode(node).evicted; };
  const auto learner =
      std::ranges::find_if(row.targets, [&](NodeId node) { return map.GetNode(node).up && !map.IsVoter(row, node); });
  return learner != row.targets.end() && *learner == context.self.node &&
         std::ranges::any_of(row.past_members, is_evicted, &Member::node) &&
         std::ranges::none_of(row.targets, is_evicted) && context.store.GetSpaceState() == SpaceState::kNormal &&
         map.HasVersion(ClusterVersion::kServersAfter030);
}

}  // namespace

bool MayJoinLog(const Replica& replica) {
  const NodeContext& context = replica.context;
  return (replica.row().stand_in == context.self.node || IsSuccessorOfEvictedVoter(replica)) && !replica.IsVoter() &&
         context.map.HasVersion(ClusterVersion::kUpgradedServers);
}

bool MayKeepFormerRecords(const Replica& replica) {
  if (!replica.context.map.HasVersion(ClusterVersion::kServersAfter030)) return false;
  return replica.HasHistory() ||
         (replica.log.lineage() == kNoLineage && replica.log.CopyUnappliedEntries().empty() &&
          !MayHoldForkedWrites(replica) && ScanUnprovenVersions(replica.context.store, replica.group, 0, 1).empty());
}

void JoinLog(Replica& replica, const GroupSnapshot& snapshot) {
  KASKADE_COVER("catch-up: join the log without its records");
  LogOnlyState state{.start = snapshot.applied, .lineage = snapshot.lineage};
  if (const LogIndex index = FindHighestIndex(replica); index != 0) {
    KASKADE_COVER("catch-up: join the log with the records of a former copy");
    state.former_index = index;
  }
  InstallLogOnlySnapshot(replica, state, snapshot);
  if (!state.former_index) SetPayloadFloor(replica, snapshot.applied.index);
}

void SkipToSnapshot(Replica& replica, const GroupSnapshot& snapshot, LogPosition last_skipped) {
  KASKADE_COVER("catch-up: a voter without space becomes log-only");
  const LogPosition start = replica.GetLogOnlyIndex() > last_skipped.index ? replica.log_only->start : last_skipped;
  InstallLogOnlySnapshot(
      replica, {.start = start, .lineage = snapshot.lineage, .lacked_space = true, .former_index = start.index},
      snapshot);
}

void SaveLogOnlyState(Replica& replica) { kLogOnlyMark.Save(replica.context.store, replica.group, *replica.log_only); }

void CompleteLogOnlyCopy(Replica& replica) {
  KASKADE_COVER("backfill: complete a log-only copy");
  LogOnlyState state = *replica.log_only;
  SetState(replica, std::nullopt);
  if (!KASKADE_PLANTED_BUG("backfill_without_purge_horizon")) replica.log.RaisePurgeHorizon(state.purge_horizon);
  state.is_complete = true;
  kLogOnlyMark.Save(replica.context.store, replica.group, state);
  replica.CountUnsyncedRepair();
  if (KASKADE_PLANTED_BUG("report_unsynced_backfill")) return;
  replica.backfill_sequence = replica.SyncRepairs();
}

void EraseLogOnlyMark(Store& store, GroupId group) {
  if (!kLogOnlyMark.Load(store, group)) return;
  kLogOnlyMark.Erase(store, group);
  if (store.ScanByIndex(kLogOnlyGroup, 0, 1).empty()) store.DeleteGroup(kLogOnlyGroup);
}

void EraseLogOnlyState(Replica& replica) {
  SetState(replica, std::nullopt);
  EraseLogOnlyMark(replica.context.store, replica.group);
}

void LoadLogOnlyState(Replica& replica) {
  const std::optional<LogOnlyState> state = kLogOnlyMark.Load(replica.context.store, replica.group);
  if (!state || state->is_complete || KASKADE_PLANTED_BUG("forget_log_only_state")) return;
  GroupLog& log = replica.log;
  // A voter keeps its position if a crash has lost the snapshot. It then only claims less than it has.
  if (state->lacked_space && log.lineage() == state->lineage) return SetState(replica, state);
  // The state has replaced that of the former copy, which may have been log-only too.
  if (state->former_index && log.lineage() == state->lineage && log.commit_index() < state->start.index)
    log.GiveUpPosition();
  // A crash may have lost the first snapshot, or the erasure that follows one of another lineage.
  if (!IsRebuilding(log) && (log.lineage() != state->lineage || log.commit_index() < state->start.index))
    return EraseLogOnlyState(replica);
  SetState(replica, state);
}

void MarkUncertainBackfills(Store& store, std::vector<StoredGroup>& groups) {
  const auto marks = std::ranges::find(groups, kLogOnlyGroup, &StoredGroup::group);
  if (marks == groups.end()) return;
  const bool may_lack_marks = marks->snapshot.lineage == kDamagedLineage;
  groups.erase(marks);
  if (KASKADE_PLANTED_BUG("trust_backfill_after_loss")) return;
  if (!may_lack_marks && std::ranges::count(groups, kLossMarkGroup, &StoredGroup::group) == 0) return;
  for (StoredGroup& stored : groups) {
    if (!IsPlacementGroup(stored.group) || stored.snapshot.lineage == kNoLineage ||
        stored.snapshot.lineage == kDamagedLineage || (!may_lack_marks && !kLogOnlyMark.Load(store, stored.group)))
      continue;
    // It keeps its records and its tail for the rebuild.
    stored.snapshot = {.applied = stored.snapshot.applied, .lineage = kNoLineage};
    store.InstallSnapshot(stored.group, stored.snapshot);
  }
  if (may_lack_marks) store.InstallSnapshot(kLogOnlyGroup, {});
}

}  // namespace kaskade
