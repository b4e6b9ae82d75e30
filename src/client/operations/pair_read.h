#pragma once

#include "base/instrumentation.h"
#include "map/ballot.h"
#include "wire/client_messages.h"

namespace kaskade {

// Whether `reply` lets `member` take part in a pair read: no voter change is pending that would remove it.
inline bool IsAllowedByPendingVoters(const ReadReply& reply, Member member) {
  return KASKADE_PLANTED_BUG("client_ignores_pending_voters") || reply.pending_voters.empty() ||
         Contains(reply.pending_voters, member);
}

// Rule R. Returns the reply whose record answers the read, or null if this pair proves nothing. Both replies must be
// to kPair or kConfirm requests sent after the read began. `row` is any row of the group; only replies given under
// its version count.
inline const ReadReply* DecidePairRead(const GroupRow& row, const ReadReply& first, const ReadReply& second) {
  if (first.member.node == second.member.node) return nullptr;
  for (const ReadReply* reply : {&first, &second}) {
    if (reply->header.code != ReplyCode::kOk || !Contains(row.voters, reply->member)) return nullptr;
    const bool has_version = reply->header.row_version == row.version ||
                             KASKADE_PLANTED_BUG("client_ignores_row_versions") ||
                             (KASKADE_PLANTED_BUG("read_ignores_ballot") &&
                              RoundDownToEpoch(reply->header.row_version) == RoundDownToEpoch(row.version));
    if (!has_version) return nullptr;
    if (!IsAllowedByPendingVoters(first, reply->member) || !IsAllowedByPendingVoters(second, reply->member)) {
      return nullptr;
    }
  }
  for (const ReadReply* reply : {&first, &second}) {
    if (!reply->from_primary || !reply->record.ChangesKey()) continue;
    // Before the primary commits an entry, only both replicas together can have shown it to a client.
    const ReadReply& replica = reply == &first ? second : first;
    const bool may_be_stale = reply->pending_index != 0 && replica.durable_index >= reply->pending_index;
    return may_be_stale && !KASKADE_PLANTED_BUG("client_ignores_pending_index") ? nullptr : reply;
  }
  // A reply to kConfirm carries no entry.
  if (!first.record.ChangesKey() || !second.record.ChangesKey()) return nullptr;

  const ReadReply& newer = second.record.position.index > first.record.position.index ? second : first;
  if (newer.committed || KASKADE_PLANTED_BUG("client_returns_unproven_entry")) return &newer;
  if (first.record.position != second.record.position) return nullptr;
  return second.committed || (first.acknowledged && second.acknowledged) ? &second : nullptr;
}

}  // namespace kaskade
