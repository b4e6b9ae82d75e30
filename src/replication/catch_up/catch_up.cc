#include "replication/catch_up/catch_up.h"

#include <algorithm>
#include <tuple>

#include "base/codec.h"
#include "base/instrumentation.h"
#include "map/retained_key.h"
#include "objects/records/read.h"
#include "replication/catch_up/skip_mark.h"
#include "replication/log/divergence.h"
#include "replication/membership/release_check.h"
#include "store/salvaged_position.h"
#include "store/time_floor.h"
#include "store/unproven_versions.h"

namespace kaskade {
namespace {

constexpr Duration kQueuePollInterval = 5ms;
constexpr Duration kRefillPollInterval = 1ms;
constexpr int kMaxTimeoutFactor = 8;
constexpr size_t kMaxUnlistedRecords = 1024;
constexpr Duration kMaxQueueingTime = 60s;  // The largest pages of 12 groups take 20 s at 10 Mbit/s.

void SendTimeFloor(Replica& replica, Member receiver, const CatchUpReply& page) {
  const uint64_t unix_us = LoadTimeFloor(replica.context.store, replica.group, replica.context.clock.unix_us);
  replica.Send(receiver, TimeFloorNotice{page.header, page.tag, unix_us});
}

// Rule M: whether `page` is a last page whose TimeFloorNotice was lost, as when the connection failed between the two.
bool LacksTimeFloor(const Replica& replica, const CatchUpReply& page) {
  return page.is_last && replica.time_floor_tag < page.tag &&
         replica.context.map.HasVersion(ClusterVersion::kUpgradedServers);
}

bool IsLastOfIndex(const std::vector<ObjectRecord>& records, size_t index) {
  return index + 1 == records.size() || records[index + 1].position.index != records[index].position.index;
}

// Returns nothing if `replica` cannot be a source now. The first index always fits `max_payload_bytes`.
std::optional<CatchUpReply> MakePage(Replica& replica, const CatchUpRequest& request, size_t max_count,
                                     size_t max_record_bytes, size_t max_payload_bytes) {
  if (!replica.HasHistory()) return std::nullopt;
  // After an unfinished catch-up of its own the source has records past its applied index. If the cursor is among them,
  // entries that were applied since the previous page lie before it.
  const bool has_applied_more = replica.log.commit_index() != request.previous_applied;
  CatchUpReply reply{
      .header = replica.MakeHeader(request.header.sender_incarnation),
      .tag = request.tag,
      .after_index = has_applied_more ? std::min(request.cursor, request.previous_applied) : request.cursor};
  reply.records = replica.context.store.ScanByIndex(replica.group, reply.after_index, max_count);
  // Rule G. A copy that ends inside an index, and starts a lineage, should lack a put rather than a delete. And the
  // receiver keeps the unclaimed payloads of an index until its last record.
  const auto get_order = [](const ObjectRecord& record) {
    return std::tuple(record.position.index, record.kind == EntryKind::kPut, record.size != 0 || record.blob);
  };
  if (!std::ranges::is_sorted(reply.records, {}, get_order)) std::ranges::stable_sort(reply.records, {}, get_order);
  size_t count = 0;  // Of the records of whole indexes.
  size_t payload_bytes = 0;
  for (size_t index = 0, size = 0; index < reply.records.size(); ++index) {
    const ObjectRecord& record = reply.records[index];
    if (record.HasInlinePayload()) payload_bytes += record.size;
    if (count != 0 && payload_bytes > max_payload_bytes) break;
    size += EstimateSize(record);
    if (!IsLastOfIndex(reply.records, index) && !KASKADE_PLANTED_BUG("page_ends_inside_index")) continue;
    count = index + 1;
    if (size >= max_record_bytes) break;
  }
  reply.is_last = count == reply.records.size() && count < max_count;
  reply.records.resize(count);
  reply.snapshot = replica.log.MakeSnapshot(reply.is_last);
  const bool is_first_page = reply.after_index == 0 || request.cursor == request.previous_applied;
  if (is_first_page && !reply.is_last) reply.snapshot.results = replica.log.ListTermEnds();
  if (reply.is_last) {
    replica.log.ExtendRetention();
    SendTimeFloor(replica, request.header.sender, reply);
  }
  return reply;
}

// Returns by what factor a page must grow to outrun the entries that were applied since the previous one. It assumes
// large records, of which a page holds a fraction of its limit.
size_t ComputePageScale(const Replica& replica, const CatchUpRequest& request) {
  const bool is_first_page = request.cursor == request.previous_applied;
  if (is_first_page || KASKADE_PLANTED_BUG("fixed_catch_up_page")) return 1;
  const LogIndex applied_count =
      std::max(replica.log.commit_index(), request.previous_applied) - request.previous_applied;
  const size_t records_per_step = std::max<size_t>(replica.options().catch_up_page_records / kMaxPageScale, 1);
  return std::min<size_t>(1 + applied_count / records_per_step, kMaxPageScale);
}

// Whether the store needs no more space with `record` than with `stored`, the key's present record.
bool FreesSpace(const ObjectRecord& record, const std::optional<StoredObject>& stored) {
  if (!stored || stored->record.kind != EntryKind::kPut) return false;
  // The index holds the record of a missing payload once more.
  return record.kind == EntryKind::kDelete || (!stored->missing && stored->record.size >= 3 * EstimateSize(record));
}

// Whether `stored` stands in for the lost `record`. Installing `record` keeps its payload, which may be the last copy.
bool IsSalvagedCopy(const ObjectRecord& stored, const ObjectRecord& record) {
  return IsSalvagedPosition(stored.position, record.position) && stored.key == record.key;
}

}  // namespace

CatchUp::CatchUp(Replica& replica, Member source, Incarnation source_incarnation, bool urgent)
    : replica_(replica),
      source_(source),
      source_incarnation_(source_incarnation),
      urgent_(urgent),
      is_new_stand_in_(replica.row().stand_in == replica.context.self.node && replica.log.last().index == 0 &&
                       replica.context.store.ScanByIndex(replica.group, 0, 1).empty()),
      cursor_(replica.log.commit_index()),
      previous_applied_(cursor_) {
  ++replica_.context.counters.catch_ups;
  if (!replica_.HasHistory()) StartRebuild();
  if (!MayHaveDiverged(replica_)) return;
  copied_record_ = FindCopiedRecord(replica_);
  if (copied_record_) copied_term_ends_ = ListCopiedTermEnds(replica_);
  // The last page proves only the requests of this log. The source may have records in place of the later no-ops.
  RewindCursor(std::min(cursor_, GetLastRequest(replica_.log).index));
}

void CatchUp::RewindCursor(LogIndex index) {
  if (replica_.IsVoter()) verify_only_index_ = replica_.log.commit_index();
  cursor_ = previous_applied_ = index;
  has_rewound_to_start_ = index == 0;
}

void CatchUp::HandleReply(const CatchUpReply& reply, const PackedPayloads& payloads) {
  if (tag_ == 0 || reply.tag < tag_ || reply.tag > last_tag_ || reply.snapshot.lineage != replica_.row().lineage)
    return;
  if (reply.tag != tag_) {
    early_pages_.try_emplace(reply.tag, reply);
    return;
  }
  tag_ = 0;
  const Duration round_time = replica_.now() - request_time_;
  if (round_time < GetRequestTimeout() / 4) timeout_factor_ = std::max(timeout_factor_ / 2, 1);
  if (const std::unique_ptr<PullLease> lease = std::move(lease_)) {
    expected_payload_bytes_ = payloads.chunk.size();
    lease->HandleReply(expected_payload_bytes_);
  }
  const bool continues_pass = !LacksTimeFloor(replica_, reply) && InstallPage(reply, payloads);
  is_awaiting_space_ = continues_pass && reply.is_last;
  if (!continues_pass) {
    window_ = {};
  } else if (reply.is_last || reply.tag == last_tag_) {
    window_.EndRound(reply, /*is_timely=*/round_time < GetRequestTimeout() / timeout_factor_);
  } else {
    KASKADE_COVER("catch-up: a series of pages");
    tag_ = reply.tag + 1;
    request_deadline_ = replica_.now() + GetRequestTimeout();
    if (const auto early_page = early_pages_.extract(tag_)) HandleReply(early_page.mapped());
  }
}

bool CatchUp::InstallPage(const CatchUpReply& reply, const PackedPayloads& payloads) {
  DataCounters& counters = replica_.context.counters;
  counters.recovery_bytes += 1 + Encode(reply).size();  // MeasureMessage would first copy every record.
  counters.catch_up_records += reply.records.size();

  if (MayHaveDiverged(replica_) && !VerifyHistory(reply)) {
    MarkDiverged(replica_);
    StartRebuild();
    return false;
  }
  if (IsRebuilding() && reply.after_index == 0) rebuild_start_index_ = reply.snapshot.applied.index;
  if (reply.snapshot.purge_horizon > std::max({reply.after_index, rebuild_start_index_, verify_only_index_}) &&
      !KASKADE_PLANTED_BUG("ignore_purge_horizon")) {
    KASKADE_COVER("catch-up: behind the purge horizon");
    needs_rebuild_ = true;
  }
  // No append raises the horizon meanwhile, and the records that do not fit may need the space of those tombstones.
  if (!IsRebuilding())
    replica_.log.RaisePurgeHorizon(std::min(reply.snapshot.purge_horizon, replica_.log.commit_index()));
  // The tail may hold one of the two copies of a committed payload, so the pages that cover it come before the rebuild.
  const bool is_past_tail =
      reply.is_last || replica_.log.last().index <= std::max(cursor_, replica_.log.commit_index());
  // A rebuild that has skipped records is repeated anyway, and must go on to erase the others.
  const bool restarts_rebuild = needs_rebuild_ && !(IsRebuilding() && has_skipped_records_);
  if (restarts_rebuild && (IsRebuilding() || KASKADE_PLANTED_BUG("rebuild_drops_own_tail"))) {
    StartRebuild();
    return false;
  }
  if (IsRebuilding() && (reply.after_index == 0 || !drop_guard_)) drop_guard_.emplace(replica_, reply);
  if (IsRebuilding() && !(EraseUnlistedRecords(reply) && SecureReplacedRecords(reply))) return false;
  if (is_last_request_unproven_ && has_rewound_to_start_) CollectUnlistedRecords(reply);
  std::vector<Bytes> received = payloads.SplitChunk();
  received.resize(reply.records.size());
  for (size_t index = 0; index < received.size(); ++index) {
    if (reply.records[index].position.index <= verify_only_index_) continue;
    if (!IsInlinePayloadOf(reply.records[index], received[index])) received[index] = {};
    counters.recovered_payload_bytes += received[index].size();
    const LogIndex previous_index = index == 0 ? reply.after_index : reply.records[index - 1].position.index;
    // The records that do not fit yet may need that space.
    if (IsRebuilding())
      replica_.context.store.DropUnclaimedPayloads(replica_.group, previous_index,
                                                   reply.records[index].position.index - 1);
    if (!InstallRecord(reply.records[index], received[index], IsLastOfIndex(reply.records, index))) return false;
    // Past its applied index, the source may itself have skipped a put.
    if (has_skipped_records_ && reply.records[index].position.index <= reply.snapshot.applied.index)
      ApplyBlobRelease(reply.records[index]);
  }
  if (!has_skipped_records_ && !reply.records.empty() && reply.records.back().position.index > verify_only_index_)
    AdvanceSkipMark(replica_, reply.records.back().position);
  // The group waits for this primary, and the source already holds what does not fit here.
  if (urgent_ && has_skipped_records_)
    replica_.context.host.RequestTerm({replica_.group, replica_.row().term, source_.node});
  if (restarts_rebuild && is_past_tail) {
    StartRebuild();
    return false;
  }
  if (reply.is_last && !has_skipped_records_) {
    // Only the source's older records can still show a divergence.
    if (is_last_request_unproven_ && !has_rewound_to_start_ && !IsRebuilding()) {
      RewindCursor(0);
    } else if (HasUnlistedRecord()) {
      MarkDiverged(replica_);
      StartRebuild();
    } else {
      Finish(reply.snapshot);
    }
    return false;
  }
  if (reply.is_last) {
    // No record of this pass uses them, and the skipped ones may need their space.
    if (IsRebuilding()) replica_.context.store.DropUnclaimedBlobs(replica_.group);
    next_request_time_ = replica_.now() + replica_.options().sweep_interval;
    StopRunning();
    // Only a new pass finds the records whose tombstones the source has purged.
    const bool is_repeat_due = replica_.now() >= pass_time_ + replica_.options().full_voter_timeout;
    if ((needs_rebuild_ && is_repeat_due) || HasSpaceForRecords()) {
      RepeatPass();
      return false;
    }
  }
  KASKADE_COVER("catch-up: several pages");
  if (!reply.records.empty()) cursor_ = reply.records.back().position.index;
  unpaced_record_count_ -= unpaced_record_count_ >= reply.records.size() ? reply.records.size() : 0;
  if (reply.after_index != 0) {
    unpaced_record_count_ += std::max(reply.snapshot.applied.index, previous_applied_) - previous_applied_;
  }
  previous_applied_ = reply.snapshot.applied.index;
  return true;
}

bool CatchUp::VerifyHistory(const CatchUpReply& page) {
  const GroupLog& log = replica_.log;
  const auto contradicts_commits = [&](LogPosition position) {
    return ContradictsCommits(log, copied_record_, position);
  };
  if (std::ranges::any_of(page.records, contradicts_commits, &ObjectRecord::position) ||
      contradicts_commits(page.snapshot.applied))
    return false;
  // The term ends of a first page show a divergence before a record of the source replaces a forked one (rule Q).
  if (page.snapshot.results.empty() && !page.is_last) return true;
  const auto verify_position = [&](LogPosition position, bool is_request) {
    if (position.index > page.snapshot.applied.index) return true;
    const RequestPresence presence = FindRequestInHistory(page.snapshot, position);
    // A voter never gives up its position without evidence.
    needs_rebuild_ |= presence != RequestPresence::kPresent && !replica_.IsVoter() && page.is_last;
    return presence != RequestPresence::kAbsent || !is_request;
  };
  const auto verify_record = [&](const ObjectRecord& record) {
    return verify_position(record.position, !IsRetainedKey(record.key));
  };
  if (page.is_last)
    is_last_request_unproven_ = FindRequestInHistory(page.snapshot, GetLastRequest(log)) == RequestPresence::kUnknown;
  return verify_position(GetLastRequest(log), /*is_request=*/true) &&
         (!copied_record_ || verify_record(*copied_record_)) && std::ranges::all_of(copied_term_ends_, verify_record);
}

void CatchUp::CollectUnlistedRecords(const CatchUpReply& page) {
  LogIndex end_index = std::min(verify_only_index_, page.snapshot.applied.index);
  if (!page.is_last && !page.records.empty()) end_index = std::min(end_index, page.records.back().position.index);
  if (page.after_index >= end_index) return;
  const auto get_index = [](const ObjectRecord& record) { return record.position.index; };
  for (const ObjectRecord& record : replica_.context.store.ScanByIndex(replica_.group, page.after_index,
                                                                       page.records.size() + kMaxUnlistedRecords)) {
    if (record.position.index > end_index) return;
    const bool may_be_purged =
        record.kind == EntryKind::kDelete && record.position.index <= page.snapshot.purge_horizon;
    if (may_be_purged || IsSalvagedPosition(record.position, record.position)) continue;
    if (std::ranges::binary_search(page.records, record.position.index, {}, get_index)) continue;
    unlisted_records_.push_back({record.key, record.position});
    if (unlisted_records_.size() > kMaxUnlistedRecords) unlisted_records_.pop_front();
  }
}

bool CatchUp::HasUnlistedRecord() const {
  return std::ranges::any_of(unlisted_records_, [&](const ObjectReference& record) {
    const std::optional<StoredObject> stored = replica_.context.store.Lookup(replica_.group, record.key);
    return stored && stored->record.position == record.position;
  });
}

TimePoint CatchUp::Poll() {
  NodeContext& context = replica_.context;
  if (done_) return kNever;
  if (tag_ != 0) {
    if (replica_.now() >= request_deadline_ && MayReplyBeQueued()) request_deadline_ += GetRequestTimeout();
    if (replica_.now() < request_deadline_) return request_deadline_;
    HandleTimeout();
    return replica_.now() + 2 * kQueuePollInterval;
  }
  if (replica_.now() < next_request_time_) return next_request_time_;
  if (context.store.GetWriteLimit() == WriteLimit::kPaused) return replica_.now() + kQueuePollInterval;
  is_awaiting_quarantine_ = is_awaiting_quarantine_ && context.quarantine.IsBusy();
  if (is_awaiting_quarantine_) {
    StopRunning();
    return replica_.now() + kQueuePollInterval;
  }
  if (!TryStartRunning()) return replica_.now() + kQueuePollInterval;
  if (!urgent_ && context.store.IsBacklogged()) return replica_.now() + kQueuePollInterval;
  const bool is_series = window_.page_count() > 1 && !KASKADE_PLANTED_BUG("fixed_catch_up_page") &&
                         !KASKADE_PLANTED_BUG("request_single_pages");
  const bool refills = running_ && !is_series && ShouldRefill();
  RecoveryPacer& pacer = context.host.GetRecoveryPacer();
  if (refills && expected_payload_bytes_ != 0 &&
      (pacer.IsDiskBehind() || replica_.now() < pacer.GetPullTime(source_.node)))
    return replica_.now() + kRefillPollInterval;
  if (IsPaced() && !context.stand_in_limiter.TryAdmit(replica_.now(), context.options.stand_in_page_interval)) {
    KASKADE_COVER("catch-up: pace a stand-in");
    StopRunning();
    return context.stand_in_limiter.GetAdmissionTime();
  }
  if (refills) lease_ = pacer.StartRefill(source_.node, expected_payload_bytes_);
  tag_ = context.last_tag + 1;
  last_tag_ = context.last_tag += is_series ? window_.page_count() : 1;
  early_pages_.clear();
  request_time_ = replica_.now();
  request_deadline_ = request_time_ + GetRequestTimeout();
  const CatchUpRequest request{replica_.MakeHeader(source_incarnation_), tag_, cursor_, previous_applied_};
  if (is_series) {
    replica_.Send(source_, CatchUpSeriesRequest{request, window_.page_count()});
  } else {
    replica_.Send(source_, refills ? Message(RefillRequest{request}) : Message(request));
  }
  return request_deadline_;
}

void CatchUp::HandleTimeout() {
  NodeContext& context = replica_.context;
  context.host.SuspectNode(source_.node);
  if (context.answered_tags[source_.node] < tag_ &&
      context.network.GetBulkProgress(MakeNodePeer(source_.node)).receive_time < request_time_)
    context.silent_sources.try_emplace(source_.node, replica_.now());
  tag_ = 0;
  lease_.reset();
  window_ = {};
  has_timed_out_ = true;
  timeout_factor_ = std::min(2 * timeout_factor_, kMaxTimeoutFactor);
  StopRunning();
}

// The groups of a silent source would hold every slot until their timeouts. They take none, but share a rate limit.
bool CatchUp::TryStartRunning() {
  NodeContext& context = replica_.context;
  if (running_) return true;
  if (!urgent_) {
    if (const auto silent = context.silent_sources.find(source_.node); silent != context.silent_sources.end()) {
      if (replica_.now() < silent->second) return false;
      silent->second = replica_.now() + context.options.resend_interval;
      return true;
    }
    if (context.running_catch_ups >= context.options.max_running_catch_ups) return false;
  }
  running_ = true;
  ++context.running_catch_ups;
  return true;
}

// A repetition would only queue behind that reply. One timeout comes first, since a request may also be dropped.
bool CatchUp::MayReplyBeQueued() const {
  // The connection keeps the order, so the reply to a later request shows that this one was lost.
  if (replica_.context.answered_tags[source_.node] > last_tag_) return false;
  return timeout_factor_ > 1 && replica_.now() < request_time_ + kMaxQueueingTime &&
         replica_.context.network.GetBulkProgress(MakeNodePeer(source_.node)).receive_time >
             replica_.now() - GetRequestTimeout();
}

// A stand-in is a precaution while two other voters are live and not slow. Otherwise writes wait for it.
bool CatchUp::IsPaced() const {
  const NodeContext& context = replica_.context;
  const auto is_healthy = [&](Member voter) {
    return voter != context.self && context.map.IsLive(voter) && !context.map.GetNode(voter.node).slow;
  };
  return !urgent_ && replica_.row().stand_in == context.self.node &&
         unpaced_record_count_ < context.options.catch_up_page_records &&
         std::ranges::count_if(replica_.row().voters, is_healthy) >= 2;
}

// One pass over records and payloads costs a third of two, but delays the metadata (journal/refill.md). So the group
// must not need this member to serve, and the member must lack and want all those payloads.
bool CatchUp::ShouldRefill() const {
  NodeContext& context = replica_.context;
  return !urgent_ && !has_timed_out_ && context.host.GetRecoveryPacer().MayRefill() &&
         replica_.ListOtherLiveNodes(replica_.row().voters).size() >= 2 &&
         Contains(replica_.row().targets, context.self.node) && context.store.GetSpaceState() == SpaceState::kNormal &&
         context.store.ScanByIndex(replica_.group, cursor_, 1).empty();
}

// A rebuild erases records, so the member first gives up its position. That never happens to an intact voter of the
// current lineage, because the purge horizon never passes a voter's durable commit index. A damaged log claims no
// records, and stays until the last page, since peering needs its position and its tail.
void CatchUp::StartRebuild() {
  GroupLog& log = replica_.log;
  if (!IsRebuilding() && !replica_.HasHistory()) WriteForkMark(replica_.context.store, replica_.group);
  if (!KASKADE_PLANTED_BUG("rebuild_drops_own_tail")) dropped_tail_ = log.CopyUnappliedEntries();
  if (!IsRebuilding() || (log.last().index != 0 && KASKADE_PLANTED_BUG("rebuild_drops_damaged_log"))) {
    log.GiveUpPosition();
    replica_.ClearAcknowledgement();
  }
  EraseReleaseMarks(replica_);
  cursor_ = previous_applied_ = rebuild_start_index_ = verify_only_index_ = 0;
  needs_rebuild_ = has_skipped_records_ = false;
  unlisted_records_.clear();
}

bool CatchUp::HasSpaceForRecords() const {
  const bool is_needed = urgent_ || !IsQuorum(replica_.ListOtherLiveNodes(replica_.row().voters).size());
  return replica_.context.store.GetWriteLimit() <= (is_needed ? WriteLimit::kUrgentPuts : WriteLimit::kNone);
}

bool CatchUp::ClaimsPayload(const ObjectRecord& record, const std::optional<StoredObject>& stored) const {
  if (stored && (IsSalvagedCopy(stored->record, record) || (record.blob && stored->record.blob == record.blob)))
    return true;
  const Store& store = replica_.context.store;
  return (record.blob && (store.HasUnclaimedBlob(replica_.group, *record.blob) ||
                          store.HasCompleteBlob(replica_.group, *record.blob))) ||
         std::ranges::count(dropped_tail_, record, &LogEntry::record) != 0;
}

void CatchUp::SkipRecord(const ObjectRecord& record) {
  KASKADE_COVER("catch-up: skip a record for lack of space");
  if (std::exchange(has_skipped_records_, true)) return;
  MarkSkippedRecord(replica_, record.position);
  releasable_blobs_.clear();
  for (const RequestId blob : replica_.context.store.ListUnusedBlobs(replica_.group))
    releasable_blobs_.emplace(MakeReleasedBlobKey(blob), blob);
  // Rule X would commit these entries, and the versions that replace them may be skipped.
  for (const LogEntry& entry : replica_.log.CopyUnappliedEntries()) {
    if (entry.record.blob) releasable_blobs_.erase(MakeReleasedBlobKey(*entry.record.blob));
  }
}

// A put that uses the blob precedes the tombstone, so the pass has installed its record unless that was replaced.
void CatchUp::ApplyBlobRelease(const ObjectRecord& record) {
  Store& store = replica_.context.store;
  const auto blob = releasable_blobs_.find(record.key);
  if (blob == releasable_blobs_.end() || store.GetWriteLimit() == WriteLimit::kPaused) return;
  store.ReleaseUnusedBlob(replica_.group, blob->second);
  store.RequestSync();
}

void CatchUp::RepeatPass() {
  pass_time_ = replica_.now();
  if (IsRebuilding()) return StartRebuild();
  cursor_ = previous_applied_ = replica_.log.commit_index();
  has_skipped_records_ = false;
}

bool CatchUp::EraseUnlistedRecords(const CatchUpReply& page) {
  Store& store = replica_.context.store;
  const size_t limit = replica_.options().catch_up_page_records;
  const LogIndex page_end = page.records.empty() ? page.after_index : page.records.back().position.index;
  if (!drop_guard_->SecureUnprovenVersions(page.after_index, page.is_last ? UINT64_MAX : page_end, page.records)) {
    is_awaiting_quarantine_ = true;
    return false;
  }
  size_t unsecured_count = 0;
  for (LogIndex cursor = page.after_index; unsecured_count < limit;) {
    const std::vector<ObjectRecord> records = store.ScanByIndex(replica_.group, cursor, limit);
    for (const ObjectRecord& record : records) {
      cursor = record.position.index;
      if (!page.is_last && cursor > page_end) return unsecured_count == 0;
      if (IsVersionListed(page.records, record)) continue;
      if (store.GetWriteLimit() == WriteLimit::kPaused) return false;
      if (!SecureRecord(record)) {
        ++unsecured_count;
        continue;
      }
      KASKADE_COVER("catch-up: erase a record that the source does not list");
      store.EraseRecord(replica_.group, record.key);
    }
    if (records.size() < limit) break;
  }
  return unsecured_count == 0;
}

bool CatchUp::SecureReplacedRecords(const CatchUpReply& page) {
  bool is_secured = true;
  for (const ObjectRecord& record : page.records) {
    if (drop_guard_->AreRecordsContained()) break;
    const std::optional<StoredObject> stored = replica_.context.store.Lookup(replica_.group, record.key);
    // EraseUnlistedRecords has left no other record within the range of this page or an earlier one.
    if (stored && stored->record.position.index > record.position.index) is_secured &= SecureRecord(stored->record);
  }
  return is_secured;
}

bool CatchUp::SecureRecord(const ObjectRecord& record) {
  const bool is_secured = drop_guard_->SecureRecord(record);
  is_awaiting_quarantine_ |= !is_secured;
  return is_secured;
}

bool CatchUp::InstallRecord(const ObjectRecord& record, const Bytes& payload, bool is_last_of_index) {
  GroupLog& log = replica_.log;
  Store& store = replica_.context.store;
  if (!IsRebuilding() && record.position.index > log.commit_index() && log.Contains(record.position)) {
    // The record proves these entries committed. Applying them keeps their payloads, which may be the last copies.
    KASKADE_COVER("catch-up: commit own tail");
    log.CommitThrough(record.position.index);
    return true;
  }
  const std::optional<ObjectRecord> unproven =
      log.lineage() == kDamagedLineage ? FindUnprovenVersion(store, replica_.group, record) : std::nullopt;
  if (!HasSpaceForRecords()) {
    const std::optional<StoredObject> stored = store.Lookup(replica_.group, record.key);
    const bool is_present = stored && stored->record.position == record.position;
    if (!is_present && store.GetWriteLimit() == WriteLimit::kPaused) return false;
    if (!is_present && !unproven && !FreesSpace(record, stored) && !ClaimsPayload(record, stored)) {
      SkipRecord(record);
      return true;
    }
  }
  replica_.may_have_copied_records = true;
  if (payload.empty() || store.GetSpaceState() == SpaceState::kExhausted) {
    store.InstallRecord(replica_.group, record, IsRebuilding());
  } else {
    KASKADE_COVER("catch-up: install a record with its payload");
    store.InstallObject(replica_.group, record, IsRebuilding(), payload);
  }
  if (unproven) EraseUnprovenVersion(store, replica_.group, *unproven);
  if (IsRebuilding() && is_last_of_index)
    store.DropUnclaimedPayloads(replica_.group, record.position.index - 1, record.position.index);
  for (const LogEntry& entry : dropped_tail_) {
    if (entry.record == record && entry.payload && IsInlinePayloadOf(record, *entry.payload)) {
      store.RepairPayload(replica_.group, record.key, record.position, *entry.payload);
    }
  }
  return true;
}

void CatchUp::Finish(GroupSnapshot snapshot) {
  GroupLog& log = replica_.log;
  if (!IsRebuilding() && log.Matches(snapshot.applied)) {
    log.CommitThrough(snapshot.applied.index);
  } else {
    is_awaiting_quarantine_ = !SecureTail(replica_, snapshot);
    if (is_awaiting_quarantine_) return;
    KASKADE_COVER("catch-up: install snapshot");
    if (KASKADE_PLANTED_BUG("catch_up_without_results")) snapshot.results.clear();
    if (!IsRebuilding()) snapshot.purge_horizon = std::max(snapshot.purge_horizon, log.purge_horizon());
    const bool was_rebuilding = IsRebuilding();
    log.InstallSnapshot(snapshot);
    if (was_rebuilding) EraseForkMark(replica_.context.store, replica_.group);
  }
  if (is_new_stand_in_) SetPayloadFloor(replica_, snapshot.applied.index);
  ClearSkipMark(replica_);
  done_ = true;
  StopRunning();
  replica_.context.host.RecoverPayloads(replica_.group, nullptr);
}

void CatchUp::StopRunning() {
  if (std::exchange(running_, false)) --replica_.context.running_catch_ups;
}

void HandleTimeFloor(Replica& replica, const TimeFloorNotice& notice) {
  RaiseTimeFloor(replica.context.store, replica.group, notice.unix_us, replica.context.clock.unix_us);
  replica.time_floor_tag = std::max(replica.time_floor_tag, notice.tag);
}

void ServeCatchUp(Replica& replica, const CatchUpRequest& request) {
  const GroupOptions& options = replica.options();
  const size_t scale = ComputePageScale(replica, request);
  if (auto page = MakePage(replica, request, scale * options.catch_up_page_records, scale * options.max_message_bytes,
                           SIZE_MAX))
    replica.Send(request.header.sender, *std::move(page));
}

void ServeCatchUpSeries(Replica& replica, const CatchUpSeriesRequest& request) {
  const GroupOptions& options = replica.options();
  std::optional<CatchUpReply> page = MakePage(replica, request.page, kMaxPageScale * options.catch_up_page_records,
                                              options.max_message_bytes, SIZE_MAX);
  if (!page) return;
  const GroupHeader& header = request.page.header;
  if (!page->is_last && request.page_count > 1) {
    const CatchUpRequest next_page{header, page->tag + 1, page->records.back().position.index,
                                   page->snapshot.applied.index};
    replica.context.host.QueueBackgroundMessage(MakeNodePeer(header.sender.node),
                                                CatchUpSeriesRequest{next_page, request.page_count - 1});
  }
  replica.Send(header.sender, *std::move(page));
}

// To the receiver, the time that the read takes is network delay.
void ServeRefill(Replica& replica, const RefillRequest& request) {
  const size_t max_payload_bytes = std::min<size_t>(kMaxChunkSize, 4 * replica.options().max_message_bytes);
  std::optional<CatchUpReply> page = MakePage(replica, request.page, replica.options().refill_page_records,
                                              replica.options().max_message_bytes, max_payload_bytes);
  if (!page) return;
  std::vector<ObjectReference> objects;
  objects.reserve(page->records.size());
  for (const ObjectRecord& record : page->records) objects.push_back({record.key, record.position});
  replica.context.store.ReadPackedPayloads(replica.group, std::move(objects),
                                           [&host = replica.context.host, receiver = request.page.header.sender.node,
                                            page = *std::move(page)](PackedPayloads payloads) mutable {
                                             host.SendToNode(receiver,
                                                             RefillReply{std::move(page), std::move(payloads)});
                                           });
}

}  // namespace kaskade
