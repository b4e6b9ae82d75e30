#include "replication/catch_up/copy_reporter.h"

#include <utility>

#include "base/instrumentation.h"

namespace kaskade {

void CopyReporter::HandleRequest(const CopyRequest& request) {
  if (request.header.sender != replica_.row().primary || !replica_.HasHistory()) return;
  GroupLog& log = replica_.log;
  Store& store = replica_.context.store;
  const CopyQuery& query = request.query;
  const LogIndex index = query.position.index;
  if (log.Contains(query.position)) log.CommitThrough(index);
  if (log.commit_index() < index)
    return SendReply(request, query.blob && store.HasCompleteBlob(replica_.group, *query.blob));
  // An inline payload is as durable as its entry, unless a repair stored it.
  if (!FindPayload(query) || (!query.blob && log.durable_index() < index)) {
    checks_.erase(index);
    return SendReply(request, false);
  }
  if (checks_.size() >= replica_.options().max_waiting_requests && !checks_.contains(index)) return;

  const auto [found, inserted] = checks_.try_emplace(index);
  Check& check = found->second;
  check.request = request;
  check.is_answered = false;
  check.expiry_time = replica_.now() + replica_.options().request_hold_time + replica_.options().resend_interval;
  if (inserted) check.sequence = replica_.SyncRepairs();
  if (!query.verify || check.verification || KASKADE_PLANTED_BUG("confirm_unread_payload")) return;
  // A replaced version has no payload to read, and the scan for it would pass every later version of a hot key.
  if (const auto stored = store.Lookup(replica_.group, query.key); stored && stored->record.position.index <= index) {
    check.verification = replica_.context.host.VerifyPayloads(
        {.group = replica_.group, .after_index = index - 1, .through_index = index, .is_urgent = true});
  }
}

void CopyReporter::PollChecks() {
  std::erase_if(checks_, [&](const auto& item) { return replica_.now() >= item.second.expiry_time; });
  for (auto item = checks_.begin(); item != checks_.end();) {
    Check& check = item->second;
    const bool is_due = !check.is_answered && replica_.context.store.GetDurableSequence() >= check.sequence &&
                        (!check.verification || check.verification->IsDone());
    const bool is_lost = is_due && !FindPayload(check.request.query);
    if (is_due) SendReply(check.request, !is_lost);
    check.is_answered |= is_due;
    item = is_lost ? checks_.erase(item) : std::next(item);
  }
}

bool CopyReporter::FindPayload(const CopyQuery& query) const {
  const std::optional<StoredObject> stored = replica_.context.store.Lookup(replica_.group, query.key);
  // Elsewhere an absent key means that a later delete was purged, and no record is older than the query.
  const bool lacks_record = !stored || stored->record.position.index < query.position.index;
  if (lacks_record && replica_.IsLogOnly() && !KASKADE_PLANTED_BUG("confirm_absent_record")) return false;
  if (!stored || stored->record.position != query.position || !stored->missing) return true;
  KASKADE_COVER("copy reporter: pull a payload that an acknowledgement waits for");
  replica_.context.host.RecoverPayloads(replica_.group, &stored->record);
  return false;
}

void CopyReporter::SendReply(const CopyRequest& request, bool held) const {
  replica_.Send(request.header.sender,
                CopyReply{replica_.MakeHeader(request.header.sender_incarnation), request.query.position, held});
}

}  // namespace kaskade
