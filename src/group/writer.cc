#include "group/writer.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "group/damaged_entry.h"

namespace kaskade {
namespace {

size_t CountMembers(const VoterSet& voters, const std::vector<Member>& members) {
  return std::count_if(voters.begin(), voters.end(), [&](Member voter) { return Contains(members, voter); });
}

}  // namespace

Writer::Writer(Replica& replica, Replicator& replicator) : replica_(replica), replicator_(replicator) {
  GroupLog& log = replica_.log;
  log.results().EnableLookup();
  for (LogIndex index = log.commit_index() + 1; index <= log.last().index; ++index) {
    const LogEntry& entry = log.GetEntry(index);
    if (entry.request != RequestId{}) log.results().Register(entry.request, index, entry.result);
  }
}

void Writer::HandleWrite(PeerId client, WriteRequest&& request) {
  if (HandleDuplicate(client, request)) return;
  if (const ReplyCode code = CheckAdmission(request); code != ReplyCode::kOk)
    return Refuse(client, request.header, code);
  if (request.kind == EntryKind::kPut && !request.payload && !request.abandon)
    return StartBlobWrite(client, std::move(request));
  AppendWrite(client, std::move(request));
}

void Writer::HandleBlobReply(const BlobReply& reply) {
  const auto found = blob_writes_.find(reply.blob);
  if (found == blob_writes_.end() || found->second.nonce != reply.nonce) return;
  BlobWrite& write = found->second;
  std::vector<Member>& members = reply.held ? write.holders : write.failed_members;
  if (Contains(members, reply.header.sender)) return;
  members.push_back(reply.header.sender);
  if (!reply.held) write.next_request_time = replica_.now();
}

void Writer::HandleBlobExpiry(const BlobExpiry& expiry) {
  if (blob_writes_.contains(expiry.blob) || expiry.blob == RequestId{}) return;
  const std::optional<LogIndex> index = replica_.log.results().FindIndex(expiry.blob);
  if (index && *index > replica_.log.commit_index()) return;
  if (replica_.log.uncommitted_bytes() >= replica_.options().max_uncommitted_bytes) return;
  KASKADE_COVER("writer: release an unused blob");
  AppendRequest({.record = {.kind = EntryKind::kRefusal}, .request = expiry.blob, .result = StatusCode::kCancelled});
}

TimePoint Writer::Poll() {
  TimePoint deadline = kNever;
  for (auto write = blob_writes_.begin(); write != blob_writes_.end();) {
    if (PollBlobWrite(write->second)) {
      write = blob_writes_.erase(write);
    } else {
      deadline = std::min(deadline, write++->second.next_request_time);
    }
  }
  for (; !waiters_.empty(); waiters_.pop_front()) {
    const Waiter& waiter = waiters_.front();
    if (waiter.position.index <= replica_.log.commit_index()) {
      replica_.context.network.Send(
          waiter.client, WriteReply{replica_.MakeReplyHeader(waiter.header), waiter.result, waiter.position});
    } else if (replica_.now() >= waiter.deadline) {
      Refuse(waiter.client, waiter.header, ReplyCode::kInterrupted);
    } else {
      return std::min(deadline, waiter.deadline);
    }
  }
  return deadline;
}

void Writer::Interrupt() {
  for (const Waiter& waiter : waiters_) Refuse(waiter.client, waiter.header, ReplyCode::kInterrupted);
  for (const auto& [blob, write] : blob_writes_) Refuse(write.client, write.request.header, ReplyCode::kNotServing);
  replica_.log.results().DisableLookup();
}

bool Writer::HandleDuplicate(PeerId client, const WriteRequest& request) {
  if (KASKADE_PLANTED_BUG("skip_deduplication")) return false;
  GroupLog& log = replica_.log;
  const ResultTable& results = log.results();
  const bool is_forgotten =
      request.issued_unix_us <= results.horizon_unix_us() && !KASKADE_PLANTED_BUG("ignore_result_horizon");
  if (const std::optional<LogIndex> index = results.FindIndex(request.request)) {
    const bool is_committed = *index <= log.commit_index();
    const StatusCode result = is_committed ? results.GetResult(*index).result : log.GetEntry(*index).result;
    // The release of a blob may follow a write of that blob which has been forgotten since.
    if (result != StatusCode::kCancelled || !is_forgotten) {
      KASKADE_COVER("writer: duplicate request");
      ++replica_.context.counters.duplicate_writes;
      if (result == StatusCode::kOutcomeUnknown) RepairFromRetry(replica_, request);
      AwaitCommit(client, request.header, is_committed ? results.GetResult(*index).position : log.GetPosition(*index),
                  result);
      return true;
    }
  }
  // A timestamp far in the future would become the horizon, and make every other client's request stale.
  const uint64_t now_us = std::max(replica_.context.clock.unix_us, results.newest_issued_unix_us() + 1);
  // `now_us` stands still while this clock is behind, and a client may wait for a held attempt before it retries.
  const Duration max_lead = std::max(replica_.options().result_retention / 2, 2 * replica_.options().request_hold_time);
  if (!is_forgotten && request.issued_unix_us <= now_us + ToMicroseconds(max_lead)) return false;
  KASKADE_COVER("writer: stale request");
  replica_.context.network.Send(client,
                                WriteReply{.header = replica_.MakeReplyHeader(request.header, ReplyCode::kStaleRequest),
                                           .suggested_unix_us = now_us});
  return true;
}

ReplyCode Writer::CheckAdmission(const WriteRequest& request) const {
  const Store& store = replica_.context.store;
  const GroupOptions& options = replica_.options();
  if (replica_.log.uncommitted_bytes() >= options.max_uncommitted_bytes ||
      blob_writes_.size() >= options.max_waiting_requests) {
    return ReplyCode::kOverloaded;
  }
  if (!request.payload) return ReplyCode::kOk;  // A blob has its space already, and deletes must work on a full disk.
  const auto has_space = [&](const Progress& progress) {
    return replicator_.IsLiveVoter(progress) && progress.space == SpaceState::kNormal;
  };
  const std::span<const Progress> members = replicator_.members();
  if (store.GetSpaceState() != SpaceState::kNormal || std::none_of(members.begin(), members.end(), has_space)) {
    KASKADE_COVER("writer: no space");
    return ReplyCode::kNoSpace;
  }
  return store.IsBacklogged() ? ReplyCode::kOverloaded : ReplyCode::kOk;
}

StatusCode Writer::EvaluateCondition(const WriteRequest& request) const {
  if (request.kind == EntryKind::kPut && request.condition.kind == Condition::Kind::kNone) return StatusCode::kOk;
  std::optional<Version> version;
  if (const LogEntry* entry = replica_.log.FindUncommitted(request.key)) {
    if (entry->record.kind == EntryKind::kPut) version = entry->record.position;
  } else if (const auto stored = replica_.context.store.Lookup(replica_.group, request.key)) {
    if (stored->record.kind == EntryKind::kPut) version = stored->record.position;
  }
  if (request.kind == EntryKind::kDelete && !version) return StatusCode::kNotFound;
  const bool holds =
      request.condition.kind == Condition::Kind::kNone ||
      (request.condition.kind == Condition::Kind::kAbsent ? !version : version == request.condition.version);
  return holds ? StatusCode::kOk : StatusCode::kConditionFailed;
}

void Writer::AppendWrite(PeerId client, WriteRequest&& request) {
  ++replica_.context.counters.writes;
  const StatusCode result = request.abandon ? StatusCode::kUnavailable : EvaluateCondition(request);
  LogEntry entry{.record = {.kind = EntryKind::kRefusal},
                 .request = request.request,
                 .issued_unix_us = request.issued_unix_us,
                 .result = result};
  if (result == StatusCode::kOk) {
    entry.record = {.kind = request.kind, .key = std::move(request.key)};
    if (request.kind == EntryKind::kPut) {
      entry.record.size = request.digest.size;
      entry.record.crc32c = request.digest.crc32c;
      entry.record.modified_unix_us = replica_.context.clock.unix_us;
      entry.record.metadata = std::move(request.metadata);
      if (!request.payload) entry.record.blob = request.request;
      entry.payload = std::move(request.payload);
    }
  }
  AwaitCommit(client, request.header, AppendRequest(std::move(entry)), result);
}

LogPosition Writer::AppendRequest(LogEntry entry) {
  const RequestId request = entry.request;
  const StatusCode result = entry.result;
  const LogPosition position = replicator_.Append(std::move(entry));
  replica_.log.results().Register(request, position.index, result);
  return position;
}

void Writer::AwaitCommit(PeerId client, const RequestHeader& header, LogPosition position, StatusCode result) {
  auto next = waiters_.end();
  while (next != waiters_.begin() && std::prev(next)->position.index > position.index) --next;
  waiters_.insert(next, {client, header, position, result, replica_.now() + 5 * replica_.options().request_hold_time});
}

void Writer::Refuse(PeerId client, const RequestHeader& header, ReplyCode code) const {
  replica_.context.network.Send(client, WriteReply{replica_.MakeReplyHeader(header, code)});
}

void Writer::StartBlobWrite(PeerId client, WriteRequest&& request) {
  const auto [found, inserted] = blob_writes_.try_emplace(request.request);
  BlobWrite& write = found->second;
  // The retry takes the place of the earlier attempt.
  if (!inserted) Refuse(write.client, write.request.header, ReplyCode::kInterrupted);
  write.client = client;
  write.request = std::move(request);
  write.deadline = replica_.now() + 30 * replica_.options().request_hold_time;
}

bool Writer::PollBlobWrite(BlobWrite& write) {
  const VoterSet& voters = replica_.row.voters;
  const VoterSet& pending_voters = replica_.pending_voters;
  // Between two rows a member may have left the group, deleted the blob, and joined again.
  if (std::exchange(write.row_version, replica_.row.version) != replica_.row.version) {
    write.nonce = ++replica_.context.last_tag;
    if (!KASKADE_PLANTED_BUG("keep_blob_holders_across_rows")) write.holders.clear();
    write.failed_members.clear();
    write.next_request_time = replica_.now();
  }
  const size_t required_count = KASKADE_PLANTED_BUG("append_blob_with_one_holder") ? 1 : 2;
  if (CountMembers(voters, write.holders) >= required_count &&
      (pending_voters.empty() || CountMembers(pending_voters, write.holders) >= required_count)) {
    // The result table may have changed since the request arrived.
    if (HandleDuplicate(write.client, write.request)) return true;
    const bool is_everywhere = std::all_of(voters.begin(), voters.end(), [&](Member voter) {
      return Contains(write.holders, voter) || Contains(write.request.blob_holders, voter.node);
    });
    AppendWrite(write.client, std::move(write.request));
    if (!is_everywhere) replicator_.RequireApplied(replica_.log.last().index);
    return true;
  }
  const bool is_hopeless = voters.size() - CountMembers(voters, write.failed_members) < 2;
  if (is_hopeless || replica_.now() >= write.deadline) {
    KASKADE_COVER("writer: too few voters hold a blob");
    const bool is_lost = is_hopeless && write.holders.empty();
    Refuse(write.client, write.request.header, is_lost ? ReplyCode::kPayloadMissing : ReplyCode::kOverloaded);
    return true;
  }
  if (replica_.now() >= write.next_request_time) SendBlobRequests(write);
  return false;
}

void Writer::SendBlobRequests(BlobWrite& write) {
  const ClusterMap& map = replica_.context.map;
  const TargetSet& client_holders = write.request.blob_holders;
  std::vector<Member> members(replica_.row.voters.begin(), replica_.row.voters.end());
  for (const Member voter : replica_.pending_voters) {
    if (!Contains(members, voter)) members.push_back(voter);
  }
  std::erase_if(members, [&](Member member) { return member != replica_.context.self && !map.IsLive(member); });
  // A voter that the client has not finished would copy the blob, which is wasted if two others confirm.
  const auto is_unfinished = [&](Member member) { return !Contains(client_holders, member.node); };
  if (!std::exchange(write.has_asked, true) && replica_.pending_voters.empty() &&
      members.size() - std::count_if(members.begin(), members.end(), is_unfinished) >= 2) {
    std::erase_if(members, is_unfinished);
  }
  for (const Member member : members) {
    if (Contains(write.holders, member) || Contains(write.failed_members, member)) continue;
    replica_.Send(member, BlobRequest{replica_.MakeHeader(replica_.GetIncarnation(member), /*with_row=*/true),
                                      write.request.request, write.request.digest, client_holders, write.nonce,
                                      replica_.log.results().GetUntrackedIndex()});
  }
  write.next_request_time = replica_.now() + replica_.options().suspicion_delay;
}

}  // namespace kaskade
