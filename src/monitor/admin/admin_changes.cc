#include "monitor/admin/admin_changes.h"

#include <algorithm>

#include "base/status.h"
#include "monitor/admin/admin_queries.h"
#include "monitor/placement/voter_changes.h"
#include "monitor/quarantine_ledger.h"

namespace kaskade {
namespace {

// Ends the generation and the incarnation of `node`. A process that still runs as the node exits on seeing that.
void RetireStore(EpochBuilder& builder, NodeId node) {
  NodeRecord& record = builder.EditNode(node);
  ++record.generation;
  record.incarnation = Incarnation(builder.GetEpoch());
  record.weight = 0;
  record.slow = record.full = false;
  NodeLedger& ledger = builder.EditLedger(node);
  ledger = {.out_while_down = ledger.out_while_down, .is_joining = ledger.is_joining};
}

// A member that has stopped or booted since its inspection may have another store, with a better or a worse copy.
// Requires: `builder` has given up the lost stores.
bool IsPlanCurrent(const EpochBuilder& builder, const GroupRow& row, const LineagePlan& plan) {
  const auto is_unchanged = [&](NodeId node) {
    const NodeRecord& record = builder.GetBase().map.GetNode(node);
    const bool is_given_up = builder.GetLedger(node).store_id == 0;
    return record.incarnation.value() <= plan.epoch && (record.up || is_given_up);
  };
  return plan.row_version == row.version && std::ranges::all_of(ListMemberNodes(row), is_unchanged) &&
         std::ranges::all_of(plan.survivors, is_unchanged);
}

}  // namespace

Status ChangeMembership(EpochBuilder& builder, const std::vector<NodeId>& added, const std::vector<NodeId>& drained) {
  const auto set_in = [&](NodeId node, bool in) {
    builder.EditNode(node).in = in;
    NodeLedger& ledger = builder.EditLedger(node);
    ledger.out_while_down = ledger.is_joining = false;
    ledger.load_percent = 100;
  };
  for (const NodeId node : added) set_in(node, true);
  for (const NodeId node : drained) {
    if (Contains(added, node)) return MakeError(StatusCode::kInvalidArgument, "node {} would replace itself", node);
    set_in(node, false);
  }
  const size_t in_count = std::ranges::count_if(builder.GetNodes(), &NodeRecord::in);
  if (!drained.empty() && in_count < kReplicaCount) {
    return MakeError(StatusCode::kConditionFailed, "only {} nodes would remain for {} copies", in_count, kReplicaCount);
  }
  return {};
}

Status RemoveNodes(EpochBuilder& builder, const std::vector<NodeId>& nodes) {
  KASKADE_RETURN_IF_ERROR(CheckSafeToDestroy(builder.GetBase(), nodes));
  for (const NodeId node : nodes) {
    if (builder.GetNode(node).address.empty()) continue;
    if (builder.GetNode(node).up) return MakeError(StatusCode::kConditionFailed, "node {} is up; stop it first", node);
    RetireStore(builder, node);
    NodeRecord& record = builder.EditNode(node);
    record = {.generation = record.generation, .incarnation = record.incarnation};
    builder.EditLedger(node) = {};
  }
  return {};
}

void GiveUpStore(EpochBuilder& builder, NodeId node) {
  RetireStore(builder, node);
  NodeRecord& record = builder.EditNode(node);
  record.up = false;
  record.evicted = true;
  builder.EditLedger(node).out_while_down |= std::exchange(record.in, false);
}

Status DeclareLost(EpochBuilder& builder, const std::vector<Member>& lost,
                   const std::map<GroupId, LineagePlan>& plans) {
  for (const Member member : lost) {
    if (!builder.IsCurrent(member)) {
      std::erase_if(builder.EditLedger(member.node).former_stores,
                    [&](const FormerStore& store) { return store.generation == member.generation; });
      continue;
    }
    if (builder.IsLive(member)) return MakeError(StatusCode::kConditionFailed, "node {} is up", member.node);
    GiveUpStore(builder, member.node);
  }
  for (const GroupId group : builder.GetGroupIds()) {
    const GroupRow& row = builder.GetRow(group);
    const auto plan = plans.find(group);
    const bool lacks_history = plan != plans.end() && (plan->second.lacks_history || builder.HasLostLineageSource(row));
    if (builder.CanEverPeer(row) && !lacks_history) continue;
    if (plan == plans.end() || !IsPlanCurrent(builder, row, plan->second)) {
      return MakeError(StatusCode::kConditionFailed, "group {} has changed since it was inspected; try again", group);
    }
    std::vector<Member> members = row.past_members;
    members.insert(members.end(), row.voters.begin(), row.voters.end());
    for (const Member member : members) {
      if (!builder.IsLive(member)) RecordUncheckedCopy(builder, member);
    }
    KASKADE_RETURN_IF_ERROR(RestartLineage(builder, group, plan->second.survivors));
  }
  return {};
}

}  // namespace kaskade
