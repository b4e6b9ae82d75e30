#include "replication/log/acknowledger.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace kaskade {

void Acknowledger::AddWrite(PeerId client, const RequestHeader& header, LogPosition position, StatusCode result,
                            std::unique_ptr<PayloadCheck> check) {
  // The uncommitted entries are bounded, but not the retries of each.
  constexpr size_t kMaxWaiterCount = 131072;
  if (waiters_.size() >= kMaxWaiterCount) {
    return replica_.context.network.Send(client, WriteReply{replica_.MakeReplyHeader(header, ReplyCode::kInterrupted)});
  }
  Waiter waiter{client, header, position, result, replica_.now() + 5 * replica_.options().request_hold_time};
  waiter.check = std::move(check);
  auto next = waiters_.end();
  while (next != waiters_.begin() && std::prev(next)->position.index > position.index) --next;
  waiters_.insert(next, std::move(waiter));
}

void Acknowledger::HandleReply(const CopyReply& reply) {
  const auto [begin, end] = unconfirmed_writes_.equal_range(reply.position.index);
  for (auto item = begin; item != end; ++item) {
    UnconfirmedWrite& write = item->second;
    if (!write.has_sent_query) continue;
    Confirmations& confirmations = write.waiter.check->confirmations;
    if (!reply.held) {
      confirmations.erase(reply.header.sender);
    } else if (confirmations.insert_or_assign(reply.header.sender, replica_.now()).second && confirmations.size() > 1) {
      // The earlier confirmations may have expired while this member copied the payload.
      write.retry_delay = {};
      write.next_round_time = replica_.now();
    }
  }
}

TimePoint Acknowledger::Poll() {
  TimePoint deadline = kNever;
  for (; !waiters_.empty(); waiters_.pop_front()) {
    Waiter& waiter = waiters_.front();
    if (waiter.position.index <= replica_.log.commit_index()) {
      HandleCommit(std::move(waiter));
    } else if (replica_.now() >= waiter.deadline) {
      SendInterruption(waiter);
    } else {
      deadline = waiter.deadline;
      break;
    }
  }
  for (auto item = unconfirmed_writes_.begin(); item != unconfirmed_writes_.end();) {
    if (PollUnconfirmed(item->second)) {
      item = unconfirmed_writes_.erase(item);
    } else {
      deadline = std::min(deadline, item++->second.next_round_time);
    }
  }
  return deadline;
}

void Acknowledger::Interrupt() {
  for (const Waiter& waiter : waiters_) SendInterruption(waiter);
  for (const auto& [index, write] : unconfirmed_writes_) SendInterruption(write.waiter);
}

void Acknowledger::HandleCommit(Waiter waiter) {
  const GroupLog& log = replica_.log;
  const LogIndex index = waiter.position.index;
  // A member takes an entry without its inline payload only once it knows of the commit.
  if (waiter.result != StatusCode::kOk || KASKADE_PLANTED_BUG("acknowledge_at_commit") ||
      (IsEntryConfirmed(index) && (!waiter.check || IsPayloadConfirmed(*waiter.check)))) {
    return SendResult(waiter);
  }
  if (unconfirmed_writes_.size() >= replica_.options().max_waiting_requests) return SendInterruption(waiter);
  KASKADE_COVER("acknowledger: a committed write lacks recent confirmations");
  if (!waiter.check && index > log.base().index && log.GetEntry(index).record.kind == EntryKind::kPut) {
    waiter.check = std::make_unique<PayloadCheck>(CopyQuery{log.GetEntry(index).record.key, waiter.position});
  }
  unconfirmed_writes_.emplace(index, UnconfirmedWrite{.waiter = std::move(waiter), .next_round_time = replica_.now()});
}

bool Acknowledger::PollUnconfirmed(UnconfirmedWrite& write) {
  const Waiter& waiter = write.waiter;
  const bool is_entry_confirmed = IsEntryConfirmed(waiter.position.index);
  if (is_entry_confirmed && (!waiter.check || IsPayloadConfirmed(*waiter.check))) {
    SendResult(waiter);
    return true;
  }
  if (replica_.now() >= waiter.deadline) {
    SendInterruption(waiter);
    return true;
  }
  // A voter that is still syncing the entry would deny the payload, so the first query waits for the entry.
  const bool is_first_query = waiter.check && is_entry_confirmed && !write.has_sent_query;
  if (is_first_query || replica_.now() >= write.next_round_time)
    StartRound(write, is_first_query || write.has_sent_query);
  return false;
}

void Acknowledger::StartRound(UnconfirmedWrite& write, bool sends_query) {
  const GroupOptions& options = replica_.options();
  replicator_.RequestConfirmation();  // Every live member replies at once.
  size_t holder_count = 0;
  for (const Member voter : replica_.row().voters) {
    if (!replicator_.IsLive(voter)) continue;
    holder_count += !sends_query || write.waiter.check->confirmations.contains(voter) ? 1 : 0;
    if (!sends_query) continue;
    replica_.Send(voter, CopyRequest{replica_.MakeHeader(replica_.GetIncarnation(voter)), write.waiter.check->query});
  }
  write.has_sent_query = sends_query;
  // Rounds at half the lifetime make the confirmations of 2 holders overlap, whatever their delays.
  const Duration min_delay = options.confirmation_lifetime / 2;
  write.retry_delay = IsQuorum(holder_count)
                          ? min_delay
                          : std::max(min_delay, std::min(2 * write.retry_delay, options.resend_interval));
  write.next_round_time = replica_.now() + write.retry_delay;
}

bool Acknowledger::HoldsEntry(const Progress& progress, LogIndex index) const {
  return progress.durable_index >= index && replicator_.IsLiveVoter(progress) && IsRecent(progress.reply_time);
}

bool Acknowledger::IsEntryConfirmed(LogIndex index) const {
  const auto holds_entry = [&](const Progress& progress) { return HoldsEntry(progress, index); };
  return IsQuorum(std::ranges::count_if(replicator_.members(), holds_entry) +
                  (replica_.log.durable_index() >= index ? 1 : 0));
}

bool Acknowledger::IsPayloadConfirmed(const PayloadCheck& check) const {
  const auto has_confirmed = [&](Member member) {
    const auto confirmation = check.confirmations.find(member);
    return confirmation != check.confirmations.end() && IsRecent(confirmation->second);
  };
  const auto holds_payload = [&](const Progress& progress) {
    return replicator_.IsLiveVoter(progress) && has_confirmed(progress.member);
  };
  return IsQuorum(std::ranges::count_if(replicator_.members(), holds_payload) +
                  (has_confirmed(replica_.context.self) ? 1 : 0));
}

void Acknowledger::SendResult(const Waiter& waiter) const {
  replica_.context.network.Send(waiter.client,
                                WriteReply{replica_.MakeReplyHeader(waiter.header), waiter.result, waiter.position});
}

void Acknowledger::SendInterruption(const Waiter& waiter) const {
  replica_.context.network.Send(waiter.client,
                                WriteReply{replica_.MakeReplyHeader(waiter.header, ReplyCode::kInterrupted)});
}

}  // namespace kaskade
