#include "objects/records/writer.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"
#include "map/retained_key.h"
#include "objects/records/space_classifier.h"
#include "replication/log/damaged_entry.h"
#include "wire/batch_rules.h"

namespace kaskade {
namespace {

template <typename Members>
size_t CountMembers(const VoterSet& voters, const Members& members) {
  return std::count_if(voters.begin(), voters.end(), [&](Member voter) { return members.contains(voter); });
}

CopyQuery MakeCopyQuery(const WriteRequest& request, LogPosition position) {
  return {GetWrittenKey(request, position), position, request.payload ? std::nullopt : std::optional(request.request)};
}

// A holder confirms a blob in one round trip, so the other voters are asked after this fraction of `suspicion_delay`.
constexpr int kFirstBlobRoundDivisor = 4;

// Rule X can commit no readable version of such a put, so its refusal need not reach every member.
bool AbandonsLostBlob(const WriteRequest& request) {
  return request.abandon && !request.payload && !request.lacks_space;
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
  if (request.kind == EntryKind::kPut && IsRetainedKey(request.key))
    return Refuse(client, request.header, ReplyCode::kInvalid);
  if (HandleDuplicate(client, request)) return;
  // DeferAbandonment would withhold the refusal, so the put goes on waiting for space.
  if (request.abandon && !AbandonsLostBlob(request) && !AreAllMembersFollowing()) request.abandon = false;
  if (const ReplyCode code = CheckAdmission(request); code != ReplyCode::kOk)
    return Refuse(client, request.header, code);
  if (request.kind == EntryKind::kPut && !request.payload && !request.abandon && !IsBlobReleased(request.request)) {
    const RequestId blob = request.request;
    const BlobDigest digest = request.digest;
    return StartBlobWrite(client, std::move(request), blob, digest);
  }
  // A member that misses the move may drop the source's record in a rebuild, so a quorum must hold the blob now.
  if (const std::optional<ObjectRecord> source =
          request.abandon ? std::nullopt : evaluator_.FindMovedBlobRecord(request))
    return StartBlobWrite(client, std::move(request), source->blob.value(), {source->size, source->crc32c});
  AppendWrite(client, std::move(request));
}

void Writer::HandleBlobReply(const BlobReply& reply) {
  const auto found = blob_writes_.find(reply.blob);
  if (found == blob_writes_.end() || found->second.nonce != reply.nonce) return;
  BlobWrite& write = found->second;
  if (reply.held) {
    write.holders[reply.header.sender] = replica_.now();
    write.failed_members.erase(reply.header.sender);
  } else if (write.failed_members.insert(reply.header.sender).second) {
    write.next_request_time = replica_.now();
  }
}

void Writer::HandleBlobExpiry(const BlobExpiry& expiry) {
  if (blob_writes_.contains(expiry.blob) || expiry.blob == RequestId{}) return;
  const std::optional<LogIndex> index = replica_.log.results().FindIndex(expiry.blob);
  if (index && *index > replica_.log.commit_index()) return;
  // The results keep the index of a blob's first entry, so they do not show a release that follows it.
  if (replica_.log.FindUncommitted(MakeReleasedBlobKey(expiry.blob)) != nullptr) return;
  if (replica_.log.uncommitted_bytes() >= replica_.options().max_uncommitted_bytes) return;
  KASKADE_COVER("writer: release an unused blob");
  // The tombstone outlives the result, until every voter has applied the release. A write that used the blob before
  // that would have one of its copies deleted, which may by then be the last.
  if (!KASKADE_PLANTED_BUG("forget_blob_release"))
    replicator_.Append({.record = {.kind = EntryKind::kDelete, .key = MakeReleasedBlobKey(expiry.blob)}});
  AppendRequest({.record = {.kind = EntryKind::kRefusal}, .request = expiry.blob, .result = StatusCode::kCancelled});
}

TimePoint Writer::Poll() {
  credit_account_.UpdateDebts();
  TimePoint deadline = kNever;
  for (auto write = blob_writes_.begin(); write != blob_writes_.end();) {
    if (PollBlobWrite(write->second)) {
      write = blob_writes_.erase(write);
    } else {
      deadline = std::min(deadline, write++->second.next_request_time);
    }
  }
  return std::min(deadline, acknowledger_.Poll());
}

void Writer::Interrupt() {
  acknowledger_.Interrupt();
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
      RepairFromRetry(replica_, request);
      const LogPosition position = is_committed ? results.GetResult(*index).position : log.GetPosition(*index);
      if (DeferAbandonment(client, request, result, position.index)) return true;
      const bool may_be_committed = is_committed || *index < replicator_.first_index();
      std::unique_ptr<Acknowledger::PayloadCheck> check;
      if (request.kind == EntryKind::kPut &&
          (may_be_committed || !request.payload || !FindMoveSource(request).empty())) {
        check = std::make_unique<Acknowledger::PayloadCheck>(MakeCopyQuery(request, position));
        check->query.verify = may_be_committed;
      }
      acknowledger_.AddWrite(client, request.header, position, result, std::move(check));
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

ReplyCode Writer::CheckAdmission(const WriteRequest& request) {
  const Store& store = replica_.context.store;
  const GroupOptions& options = replica_.options();
  // A retry that competed equally with new writes could be refused until the group has forgotten it (rule D).
  const GroupLog& log = replica_.log;
  const bool is_old = log.uncommitted_bytes() >= options.max_uncommitted_bytes &&
                      request.issued_unix_us < log.GetEntry(log.commit_index() + 1).issued_unix_us;
  if (log.uncommitted_bytes() >= options.max_uncommitted_bytes * (is_old ? 2 : 1) ||
      blob_writes_.size() >= options.max_waiting_requests) {
    return ReplyCode::kOverloaded;
  }
  const bool has_payload = request.payload && !request.abandon;
  const SpaceCost cost = ComputeSpaceCost(request);
  const bool is_delete = request.kind != EntryKind::kPut && !request.abandon;
  // A delete is classified only if it lacks the credit of the strictest class, since that takes lookups.
  SpaceUse use = is_delete ? SpaceUse::kNewRecord : ClassifySpaceUse(request, evaluator_);
  ReplyCode code = credit_account_.CheckCredit(use, cost);
  if (is_delete && code != ReplyCode::kOk) {
    use = ClassifySpaceUse(request, evaluator_);
    code = credit_account_.CheckCredit(use, cost);
  }
  if (code == ReplyCode::kNoSpace) {
    KASKADE_COVER("writer: no space");
    return use < SpaceUse::kUrgent ? code : ReplyCode::kOverloaded;
  }
  return has_payload && IsDiskBehind(store) ? ReplyCode::kOverloaded : code;
}

bool Writer::IsBlobReleased(RequestId blob) const {
  const std::string key = MakeReleasedBlobKey(blob);
  return replica_.log.FindUncommitted(key) != nullptr || replica_.context.store.Lookup(replica_.group, key);
}

void Writer::AppendWrite(PeerId client, WriteRequest&& request, std::optional<RequestId> blob,
                         Acknowledger::Confirmations blob_holders) {
  ++replica_.context.counters.writes;
  credit_account_.Charge(ComputeSpaceCost(request));
  const bool lacks_blob = request.kind == EntryKind::kPut && !request.payload && blob_holders.empty();
  StatusCode result = request.abandon ? StatusCode::kUnavailable
                      : lacks_blob    ? StatusCode::kCancelled
                                      : evaluator_.EvaluateConditions(request);
  // Rule Q: a quarantine may hold a put of this key that the restart has lost, and a restore must not undo this delete.
  if (result == StatusCode::kNotFound && replica_.row().lineage != 0 && !IsRetainedKey(request.key))
    replicator_.Append({.record = evaluator_.MakeTombstone(request)});
  if (result == StatusCode::kOk && evaluator_.IsInvalidMove(request, blob)) result = StatusCode::kConditionFailed;
  LogEntry entry{.record = {.kind = EntryKind::kRefusal},
                 .request = request.request,
                 .issued_unix_us = request.issued_unix_us,
                 .result = result};
  const LogPosition position = replicator_.PrepareAppend(result == StatusCode::kOk && request.payload);
  std::unique_ptr<Acknowledger::PayloadCheck> check;
  if (!blob_holders.empty()) {
    check = std::make_unique<Acknowledger::PayloadCheck>(CopyQuery{GetWrittenKey(request, position), position, blob},
                                                         std::move(blob_holders));
  }
  if (result == StatusCode::kOk) evaluator_.FillEntry(request, blob, position, entry);
  AppendRequest(std::move(entry));
  if (DeferAbandonment(client, request, result, position.index)) return;
  acknowledger_.AddWrite(client, request.header, position, result, std::move(check));
}

bool Writer::AreAllMembersFollowing() const {
  const auto is_following = [&](const Progress& progress) { return replicator_.IsFollowing(progress); };
  return std::ranges::all_of(replicator_.members(), is_following) && replica_.row().past_members.empty();
}

// A member that lacks the refusal may have an earlier attempt in its tail, which rule X would commit.
bool Writer::DeferAbandonment(PeerId client, const WriteRequest& request, StatusCode result, LogIndex index) const {
  if (result != StatusCode::kUnavailable || AbandonsLostBlob(request)) return false;
  const auto holds_refusal = [&](const Progress& progress) { return progress.durable_index >= index; };
  if (replica_.log.durable_index() >= index && std::ranges::all_of(replicator_.members(), holds_refusal) &&
      replica_.row().past_members.empty()) {
    return false;
  }
  Refuse(client, request.header, ReplyCode::kInterrupted);
  return true;
}

void Writer::AppendRequest(LogEntry entry) {
  const RequestId request = entry.request;
  const StatusCode result = entry.result;
  const LogPosition position = replicator_.Append(std::move(entry));
  replica_.log.results().Register(request, position.index, result);
}

void Writer::Refuse(PeerId client, const RequestHeader& header, ReplyCode code) const {
  replica_.context.network.Send(client, WriteReply{replica_.MakeReplyHeader(header, code)});
}

void Writer::StartBlobWrite(PeerId client, WriteRequest&& request, RequestId blob, BlobDigest digest) {
  const auto [found, inserted] = blob_writes_.try_emplace(blob);
  BlobWrite& write = found->second;
  // The retry takes the place of the earlier attempt.
  if (!inserted) Refuse(write.client, write.request.header, ReplyCode::kInterrupted);
  // The members have confirmed the blob for one digest, and either as used, for a move, or as unused.
  if (write.digest != digest || write.request.payload.has_value() != request.payload.has_value()) write = {};
  // The client may have copied the blob to a member that could not.
  std::erase_if(write.failed_members, [&](Member member) {
    return Contains(request.blob_holders, member.node) && !Contains(write.request.blob_holders, member.node);
  });
  write.client = client;
  write.request = std::move(request);
  write.blob = blob;
  write.digest = digest;
  write.deadline = replica_.now() + 30 * replica_.options().request_hold_time;
}

bool Writer::PollBlobWrite(BlobWrite& write) {
  const VoterSet& voters = replica_.row().voters;
  const VoterSet& pending_voters = replica_.pending_voters();
  // Between two rows a member may have left the group, deleted the blob, and joined again.
  if (std::exchange(write.row_version, replica_.row().version) != replica_.row().version) {
    write.nonce = ++replica_.context.last_tag;
    if (!KASKADE_PLANTED_BUG("keep_blob_holders_across_rows")) write.holders.clear();
    write.failed_members.clear();
    write.next_request_time = replica_.now();
  }
  const size_t required_count = KASKADE_PLANTED_BUG("append_blob_with_one_holder") ? 1 : kQuorumSize;
  if (CountMembers(voters, write.holders) >= required_count &&
      (pending_voters.empty() || CountMembers(pending_voters, write.holders) >= required_count)) {
    // The result table may have changed since the request arrived.
    if (HandleDuplicate(write.client, write.request)) return true;
    const bool is_everywhere = std::all_of(voters.begin(), voters.end(), [&](Member voter) {
      return write.holders.contains(voter) || Contains(write.request.blob_holders, voter.node);
    });
    if (write.request.payload) KASKADE_COVER("writer: move a blob");
    write.request.payload.reset();
    write.request.digest = write.digest;
    AppendWrite(write.client, std::move(write.request), write.blob, std::move(write.holders));
    if (!is_everywhere) replicator_.RequireApplied(replica_.log.last().index);
    return true;
  }
  const bool is_quorum_impossible = !IsQuorum(voters.size() - CountMembers(voters, write.failed_members));
  if (is_quorum_impossible && write.request.payload) {
    // The move fails without its blob, and its client reads the source to learn why.
    if (!HandleDuplicate(write.client, write.request)) AppendWrite(write.client, std::move(write.request));
    return true;
  }
  if (is_quorum_impossible || replica_.now() >= write.deadline) {
    KASKADE_COVER("writer: too few voters hold a blob");
    Refuse(write.client, write.request.header,
           is_quorum_impossible ? ExplainFailedCopies(write) : ReplyCode::kOverloaded);
    return true;
  }
  if (replica_.now() >= write.next_request_time) SendBlobRequests(write);
  return false;
}

// Full voters deny a blob at once, so its holder may not have answered yet.
ReplyCode Writer::ExplainFailedCopies(const BlobWrite& write) {
  const auto may_hold_blob = [&](Member voter) {
    return write.holders.contains(voter) || (Contains(write.request.blob_holders, voter.node) &&
                                             replicator_.IsLive(voter) && !write.failed_members.contains(voter));
  };
  if (std::ranges::any_of(replica_.row().voters, may_hold_blob) &&
      credit_account_.CheckCredit(SpaceUse::kNewPayload, {}) == ReplyCode::kNoSpace)
    return ReplyCode::kNoSpace;
  return write.holders.empty() ? ReplyCode::kPayloadMissing : ReplyCode::kOverloaded;
}

void Writer::SendBlobRequests(BlobWrite& write) {
  const ClusterMap& map = replica_.context.map;
  // A voter copies from the first holder, and one that has not confirmed may be silent.
  TargetSet client_holders = write.request.blob_holders;
  std::stable_partition(client_holders.begin(), client_holders.end(),
                        [&](NodeId node) { return write.holders.contains(map.GetMember(node)); });
  Duration delay = replica_.options().suspicion_delay;
  std::vector<Member> members(replica_.row().voters.begin(), replica_.row().voters.end());
  for (const Member voter : replica_.pending_voters()) {
    if (!Contains(members, voter)) members.push_back(voter);
  }
  std::erase_if(members, [&](Member member) { return !replicator_.IsLive(member); });
  // A voter that the client has not finished would copy the blob, which is wasted if two others confirm.
  const auto is_unfinished = [&](Member member) { return !Contains(client_holders, member.node); };
  if (!std::exchange(write.has_asked, true) && replica_.pending_voters().empty() &&
      IsQuorum(members.size() - std::ranges::count_if(members, is_unfinished))) {
    if (std::erase_if(members, is_unfinished) != 0) delay /= kFirstBlobRoundDivisor;
  }
  for (const Member member : members) {
    // A member whose copy has failed tries again while a source is known. The only other holder may stay silent.
    if (write.holders.contains(member) || (write.failed_members.contains(member) && write.holders.empty())) continue;
    BlobRequest request{replica_.MakeHeader(replica_.GetIncarnation(member), /*with_row=*/true),
                        write.blob,
                        write.digest,
                        client_holders,
                        write.nonce,
                        replica_.log.results().GetUntrackedIndex()};
    if (write.request.payload) request.is_move = true;
    replica_.Send(member, std::move(request));
  }
  write.next_request_time = replica_.now() + delay;
}

}  // namespace kaskade
