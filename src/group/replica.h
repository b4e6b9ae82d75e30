#pragma once

#include <utility>

#include "group/log.h"
#include "group/node_context.h"

namespace kaskade {

// The state of this node's member of one group, which outlives terms. The roles of each term operate on it.
struct Replica {
  Replica(NodeContext& node_context, StoredGroup stored)
      : context(node_context), group(stored.group), log(node_context, std::move(stored)) {}

  TimePoint now() const { return context.clock.now; }
  const GroupOptions& options() const { return context.options; }

  bool IsVoter() const { return Contains(row.voters, context.self); }
  bool IsVoterOrTarget() const { return IsVoter() || Contains(row.targets, context.self.node); }
  // Rule B: a restarted primary never resumes its term.
  bool IsAppointed() const { return row.primary == context.self && context.incarnation <= row.term; }
  // Whether the log belongs to the group's history. If not, it counts for nothing until a full catch-up.
  bool HasHistory() const { return log.lineage() == row.lineage; }
  bool IsGateOpen() const { return context.store.GetDurableSequence() >= gate_sequence; }
  bool HasSerialStep(SerialStep step) const { return (context.map.settings.serial_steps & step) != 0; }
  // False once the map shows that the store of `member` was replaced or declared lost.
  bool MayReturn(Member member) const { return context.map.GetNode(member.node).generation <= member.generation; }
  Epoch GetIncarnation(Member member) const { return context.map.GetNode(member.node).incarnation; }
  // Whether `member` is up, and has not restarted since `incarnation`.
  bool IsRunning(Member member, Epoch incarnation) const {
    return context.map.IsLive(member) && GetIncarnation(member) <= incarnation;
  }

  // Returns the nodes of the live `voters` other than this member.
  TargetSet ListOtherLiveNodes(const VoterSet& voters) const {
    TargetSet nodes;
    for (const Member voter : voters) {
      if (voter != context.self && context.map.IsLive(voter)) nodes.push_back(voter.node);
    }
    return nodes;
  }

  // Counts a repair that is not yet durable as missing, because past members delete their copies once this is 0.
  uint64_t GetMissingCount() const {
    const uint64_t count = context.store.GetMissingCount(group);
    return count == 0 && (has_unsynced_repairs || context.store.GetDurableSequence() < repair_sequence) ? 1 : count;
  }

  // Rule O: takes from `entries` the payloads that were damaged here, and closes the gate until they are durable.
  void RepairTail(std::span<const LogEntry> entries) {
    if (log.RepairEntries(entries)) gate_sequence = context.store.RequestSync();
  }

  // Takes `record` out of the missing set. See Store::RepairPayload.
  void RepairPayload(const ObjectRecord& record, const Bytes& payload) {
    context.store.RepairPayload(group, record.key, record.position, payload);
    has_unsynced_repairs = true;
  }

  GroupHeader MakeHeader(Epoch receiver_incarnation, bool with_row = false) const {
    GroupHeader header{group, row.term, row.version, context.self, context.incarnation, receiver_incarnation};
    if (with_row) header.row = row;
    return header;
  }

  ReplyHeader MakeReplyHeader(const RequestHeader& request, ReplyCode code = ReplyCode::kOk) const {
    if (code != ReplyCode::kOk) ++context.counters.refused_requests;
    return kaskade::MakeReplyHeader(request, code, row, context.map.epoch);
  }

  void Send(Member member, Message message) const { context.host.SendToNode(member.node, std::move(message)); }

  NodeContext& context;
  const GroupId group;
  GroupLog log;
  GroupRow row;              // The newest known, from the map or from a message.
  VoterSet pending_voters;   // Rule V: the mark of `row.version`, or empty.
  LogPosition acknowledged;  // The newest index that counted as durable here, and the term in which it did.
  bool restarted = true;     // Rule O: not caught up with any primary since boot.
  // Rule O: the voters with which it may commit entries that no other node knows of. While `restarted`, those that it
  // had before its boot.
  TargetSet partners;
  Sequence gate_sequence = 0;         // The member neither peers nor acknowledges until this is durable.
  bool has_unsynced_repairs = false;  // Repairs are synced only once the missing set is empty.
  Sequence repair_sequence = 0;       // Covers the repairs before that.
  // When it last confirmed a term, which a previous incarnation may have done just before this one started. kNever
  // stands for the time of the next Poll.
  TimePoint lease_grant_time = kNever;
};

}  // namespace kaskade
