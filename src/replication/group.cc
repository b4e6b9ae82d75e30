#include "replication/group.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/instrumentation.h"
#include "base/prefetch.h"
#include "objects/records/read.h"
#include "replication/catch_up/page_server.h"
#include "replication/catch_up/record_installer.h"
#include "replication/log/divergence.h"
#include "replication/membership/copy_release.h"

namespace kaskade {
namespace {

constexpr size_t kInspectedKeyCount = 10;

size_t GetPayloadSize(const ReadRequest& /*request*/) { return 0; }
size_t GetPayloadSize(const WriteRequest& request) { return request.payload ? request.payload->size() : 0; }

// Rule R: a log-only voter leaves the keys that it lacks to the other voter of the pair, which must have them. The row
// has one stand-in, and no rollback has made this one log-only after it was promoted as a whole copy.
bool MayDeferToOtherVoter(const Replica& replica) {
  return (replica.row().stand_in == replica.context.self.node && replica.has_joined_since_boot) ||
         KASKADE_PLANTED_BUG("read_from_any_log_only_voter");
}

}  // namespace

Group::Group(NodeContext& context, StoredGroup stored, const GroupRow& row)
    : replica_(context, std::move(stored), row) {
  StartTerm(/*has_won_ballot=*/false);
}

Group::Group(const Group& parent, GroupId child, const GroupRow& row) : replica_(parent.replica_, child, row) {
  if (KASKADE_PLANTED_BUG("learner_starts_empty") && !parent.replica_.IsVoter()) replica_.log.InstallSnapshot({});
  StartTerm(/*has_won_ballot=*/false);
  if (KASKADE_PLANTED_BUG("child_skips_peering") && std::exchange(peering_, nullptr))
    primary_ = std::make_unique<Primary>(replica_, std::vector<Report>());
}

void Group::Retire() {
  EndRole();
  for (const HeldRequest& held : std::exchange(held_requests_, {}))
    std::visit([&](const auto& request) { Refuse(held.client, request, ReplyCode::kNotServing); }, held.request);
  replica_.log.TrimResultsForFork(replica_.context.map.groups.ListLeaves(replica_.group).size());
}

void Group::HandleRow(const GroupRow& row) {
  if (!AddsToRow(replica_.row(), row)) return;
  const Term old_term = replica_.row().term;
  const VoterSet old_voters = replica_.row().voters;
  const Epoch old_lineage = replica_.row().lineage;
  has_followed_term_ |= replica_.HasHistory() && !MayHaveDiverged(replica_);
  replica_.MergeRow(row);
  // A repeated check would quarantine the versions again that an operator has restored or discarded since.
  if (former_copy_check_ && (!former_copy_check_->IsDone() || replica_.row().lineage != old_lineage ||
                             NamesNode(replica_.row(), replica_.context.self.node)))
    former_copy_check_.reset();
  CheckFormerCopy();
  AnnouncePayloadFloor(replica_);
  const bool is_new_term = replica_.row().term != old_term;
  if (primary_ && !is_new_term && replica_.row().voters != old_voters) primary_->replicator.HandleVoterSwap();
  if (primary_ && is_new_term && GetBallot(replica_.row().term) != 0) ++replica_.context.counters.depositions;
  has_disposition_changed_ = true;
  if (is_new_term && replica_.row().lineage != old_lineage) EndRole();  // With its catch-up.
  if (is_new_term) return StartTerm(/*has_won_ballot=*/false);
  if (primary_) {
    primary_->membership.HandleRowChange();
    primary_->UpdateMembers();
  }
}

void Group::HandleNodeChange() {
  has_disposition_changed_ = true;
  if (primary_) primary_->UpdateMembers();
}

void Group::HandleDisconnect(NodeId node) {
  if (primary_) primary_->replicator.HandleDisconnect(node);
}

void Group::HandleMessage(const GroupHeader& header, Message& message) {
  if (header.row) HandleRow(*header.row);
  if (fence_.IsActive(replica_)) return;
  if (auto* offer = std::get_if<Offer>(&message)) return HandleOffer(*offer);
  if (header.term < replica_.row().term && !std::holds_alternative<RowNotice>(message)) {
    KASKADE_COVER("group: message of an older term");
    if (KASKADE_PLANTED_BUG("no_fencing") && std::holds_alternative<Append>(message)) {
      const Append& append = std::get<Append>(message);
      AppendReply reply{.header = replica_.MakeHeader(header.sender_incarnation),
                        .durable_index = append.previous.index + append.entries.size(),
                        .confirmation = append.confirmation};
      reply.header.term = header.term;
      return replica_.Send(header.sender, std::move(reply));
    }
    return replica_.Send(header.sender, RowNotice{replica_.MakeHeader(header.sender_incarnation, /*with_row=*/true)});
  }
  if (header.term != replica_.row().term) return;
  // Without a reply the sender would wait for its timeout, and the required sync is already in progress.
  if ((std::holds_alternative<CatchUpRequest>(message) || std::holds_alternative<RefillRequest>(message) ||
       std::holds_alternative<CatchUpSeriesRequest>(message)) &&
      !replica_.IsRequiredSyncComplete()) {
    KASKADE_COVER("group: defer a catch-up request until the required sync");
    if (deferred_messages_.size() < replica_.options().max_waiting_requests)
      deferred_messages_.emplace_back(header, message);
    return;
  }
  std::visit(Overloaded{[&](Append& append) {
                          if (follower_) follower_->HandleAppend(append);
                        },
                        [&](Admission& admission) {
                          if (follower_) follower_->HandleAdmission(admission);
                        },
                        [&](AdmissionRequest& request) {
                          if (primary_) primary_->admitter.HandleRequest(request);
                        },
                        [&](EpochRequest& request) {
                          if (follower_) follower_->HandleEpochRequest(request);
                        },
                        [&](HandoverRequest& request) {
                          if (follower_) follower_->HandleHandoverRequest(request);
                        },
                        [&](EpochReply& reply) {
                          if (primary_) primary_->admitter.HandleEpochReply(reply);
                        },
                        [&](AppendReply& reply) {
                          if (primary_) primary_->replicator.HandleReply(reply);
                        },
                        [&](Report& report) { HandleReport(std::move(report)); },
                        [&](PartnerReport& wrapper) {
                          wrapper.report.header = header;
                          HandleReport(std::move(wrapper.report));
                        },
                        [&](ReportRequest& request) {
                          if (follower_) follower_->HandleReportRequest(request);
                        },
                        [&](CatchUpRequest& request) { ServeCatchUp(replica_, request); },
                        [&](CatchUpSeriesRequest& request) { ServeCatchUpSeries(replica_, request); },
                        [&](TimeFloorNotice& notice) { HandleTimeFloor(replica_, notice); },
                        [&](RefillRequest& request) { ServeRefill(replica_, request); },
                        [&](RefillReply& reply) {
                          if (follower_) follower_->HandleCatchUpReply(reply.page, reply.payloads);
                          if (peering_) peering_->HandleCatchUpReply(reply.page);
                          if (former_copy_check_) former_copy_check_->HandleReply(reply.page);
                          if (backfill_ && replica_.IsLogOnly()) backfill_->HandleReply(reply.page);
                        },
                        [&](BlobRequest& request) { staged_blobs_.HandleRequest(request); },
                        [&](BlobReply& reply) {
                          if (primary_) primary_->writer.HandleBlobReply(reply);
                          if (peering_) peering_->HandleBlobReply(reply);
                        },
                        [&](CopyRequest& request) { copy_reporter_.HandleRequest(request); },
                        [&](CopyReply& reply) {
                          if (primary_) primary_->writer.HandleCopyReply(reply);
                        },
                        [&](BlobExpiry& expiry) {
                          if (primary_) primary_->writer.HandleBlobExpiry(expiry);
                        },
                        [&](PayloadFloorNotice& notice) {
                          if (primary_) primary_->membership.release_check().HandleNotice(notice);
                        },
                        [&](VerificationRequest& request) { copy_verifier_.HandleRequest(request); },
                        [&](VerificationReply& reply) {
                          if (primary_) primary_->membership.release_check().HandleReply(reply);
                        },
                        [&](ReleaseRequest& request) {
                          if (primary_) AnswerCopyRelease(*primary_, request);
                          if (follower_) RecordFormerHolder(replica_, request);
                        },
                        [](auto& /*row_notice_or_release_reply*/) {}},
             message);
}

bool Group::HandleRead(PeerId client, ReadRequest&& request) {
  return Dispatch(client, std::move(request), replica_.now() + replica_.options().request_hold_time);
}

void Group::HandleWrite(PeerId client, WriteRequest&& request) {
  Duration hold_time = replica_.options().request_hold_time;
  if (request.timeout_ms != 0) hold_time = std::min<Duration>(hold_time, std::chrono::milliseconds(request.timeout_ms));
  Dispatch(client, std::move(request), replica_.now() + hold_time);
}

std::optional<Member> Group::FindSuccessor() const { return follower_ ? follower_->FindSuccessor() : std::nullopt; }

void Group::ReplacePrimary(NodeId successor) {
  if (follower_) follower_->ReplacePrimary(successor);
}

void Group::AwaitReadBarrier(std::string_view prefix, ReadBarriers::Callback done) {
  if (!primary_) return done(false);
  // Full disks may never commit the writes of other keys.
  const GroupLog& log = replica_.log;
  LogIndex index = log.last().index;
  const auto is_listed = [&](const LogEntry& entry) {
    bool has_prefix = false;
    entry.VisitChanges([&](const ObjectRecord& record) { has_prefix |= record.key.starts_with(prefix); });
    return has_prefix;
  };
  while (index > log.commit_index() && !is_listed(log.GetEntry(index))) --index;
  primary_->read_barriers.AddForListing(index, std::move(done));
}

bool Group::PrepareDeletion() {
  if (!former_copy_check_) former_copy_check_ = std::make_unique<FormerCopyCheck>(replica_);
  former_copy_check_->RequestTermEnds();
  return former_copy_check_->IsDone();
}

bool Group::IsUnchecked() const {
  if (former_copy_check_ && former_copy_check_->IsDone()) return false;
  const GroupLog& log = replica_.log;
  if (log.last().index == 0 && !IsRebuilding(log)) return false;
  if (!replica_.HasHistory() && MayHoldForkedWrites(replica_)) return true;
  return !has_followed_term_ && !NamesNode(replica_.row(), replica_.context.self.node);
}

void Group::CheckFormerCopy() {
  has_followed_term_ |= replica_.HasHistory() && !MayHaveDiverged(replica_);
  if (!NamesNode(replica_.row(), replica_.context.self.node) && IsUnchecked()) PrepareDeletion();
}

void Group::Sweep() {
  CheckFormerCopy();
  replica_.log.ExpireResults();
  replica_.log.LimitDeferredTombstones();
  fence_.Sweep(replica_);
  copy_verifier_.Sweep();
  AnnouncePayloadFloor(replica_);
  RequestCopyRelease(replica_);
  AnnounceFormerCopy(replica_);
  // Clients wait for a silent holder only once the map shows it as down, which needs the monitors and etcd.
  const bool lacks_payloads = replica_.context.store.GetMissingCount(replica_.group) != 0;
  std::erase_if(replica_.former_holders, [&](const auto& holder) {
    return replica_.now() >= holder.second && !(lacks_payloads && replica_.context.map.GetNode(holder.first).up);
  });
  if (follower_) follower_->Sweep();
  if (primary_) primary_->Sweep();
  if (!follower_) RequestHandoverIfStuck(replica_, /*lacks_space=*/peering_ && peering_->LacksSpace());
  staged_blobs_.ExpireUnused(/*is_serving=*/primary_ || (follower_ && follower_->MayExpireBlobs()));
  if (replica_.context.store.GetMissingCount(replica_.group) != 0) {
    replica_.context.host.RecoverPayloads(replica_.group, nullptr);
  } else if (replica_.IsVoter() && !replica_.IsLogOnly()) {
    replica_.has_been_complete = true;
  }
}

TimePoint Group::Poll() {
  TimePoint deadline = backfill_ || replica_.IsLogOnly() ? PollBackfill() : kNever;
  replica_.SyncRepairsIfComplete();
  if (!deferred_messages_.empty() && replica_.IsRequiredSyncComplete()) {
    for (auto& [header, message] : std::exchange(deferred_messages_, {})) HandleMessage(header, message);
  }
  copy_reporter_.Poll();
  copy_verifier_.Poll();
  if (!replica_.HasHistory() && !adopter_.Poll(IsLineageKnownUnstarted(replica_)))
    deadline = std::min(deadline, replica_.now() + 1ms);
  if (former_copy_check_) deadline = std::min(deadline, former_copy_check_->Poll());
  if (peering_) {
    deadline = std::min(deadline, peering_->Poll());
    if (peering_->IsDone()) {
      primary_ = std::make_unique<Primary>(replica_, peering_->reports());
      peering_.reset();
      has_disposition_changed_ = true;
    } else {
      HandOverTerm();
    }
  }
  replica_.log.Synchronize();
  if (primary_ && !primary_->IsActivated()) {
    primary_->replicator.AdvanceCommitIndex();
    has_disposition_changed_ = has_disposition_changed_ || primary_->IsActivated();
  }
  if (follower_) {
    deadline = std::min(deadline, follower_->Poll());
    const bool may_answer = follower_->MayAnswerReads();
    has_disposition_changed_ =
        std::exchange(follower_may_answer_, may_answer) != may_answer || has_disposition_changed_;
  }
  // Held writes join the term's first entry in one append and one sync.
  deadline = std::min(deadline, PollHeldRequests());
  if (primary_) deadline = std::min(deadline, primary_->Poll());
  replica_.log.Synchronize();
  return deadline;
}

std::optional<GroupHealth> Group::GetHealth() const {
  if (primary_) return primary_->membership.GetHealth();
  if (peering_) return GroupHealth{.group = replica_.group, .row_version = replica_.row().version};
  return std::nullopt;
}

TargetSet Group::ListAwaitedNodes() const { return peering_ ? peering_->ListAwaitedNodes() : TargetSet(); }

GroupInspection Group::Inspect() const {
  const GroupLog& log = replica_.log;
  GroupInspection inspection{.group = replica_.group,
                             .member = replica_.context.self,
                             .row_version = replica_.row().version,
                             .lineage = log.lineage() == kNoLineage ? 0 : log.lineage(),
                             .last = log.last(),
                             .commit_index = log.commit_index(),
                             .missing_count = replica_.GetMissingCount()};
  for (ObjectRecord& record : replica_.context.store.ScanMissing(replica_.group, 0, kInspectedKeyCount)) {
    inspection.missing_keys.push_back(std::move(record.key));
  }
  // Rule X: it must not start a lineage in place of a whole copy.
  if (replica_.IsLogOnly() && !IsBackfillProgressing()) inspection.lineage = kDamagedLineage;
  if (follower_) inspection.description = follower_->Describe();
  if (peering_) inspection.description = peering_->Describe();
  if (const LogOnlyState* state = replica_.log_only.get()) {
    inspection.description += fmt::format("; log-only, has copied the records through index {} of {}",
                                          std::min(state->cursor, state->start.index), state->start.index);
  }
  if (primary_) {
    inspection.description = primary_->HasLiveQuorum() ? "primary, serving" : "primary, without a second live voter";
    if (!replica_.pending_voters().empty()) inspection.description += "; changing its voters";
    for (const Progress& progress : primary_->replicator.members()) {
      if (primary_->replicator.IsCurrent(progress)) continue;
      inspection.description +=
          fmt::format("; waiting for node {}, which is {}", progress.member.node, progress.live ? "behind" : "down");
    }
  }
  return inspection;
}

void Group::PrefetchForRead() const {
  if (primary_) PrefetchBytes(primary_.get(), 1);
  if (follower_) PrefetchBytes(follower_.get(), 1);
}

void Group::PrefetchForChange() const {
  if (primary_) PrefetchObject(*primary_);
  if (follower_) PrefetchObject(*follower_);
  replica_.log.PrefetchEnds();
}

void Group::HandleOffer(Offer& offer) {
  const GroupHeader& header = offer.header;
  if (!WinsBallot(replica_, offer)) {
    if (follower_) follower_->HandleLostOffer(offer);
    if (header.row_version >= replica_.row().version) return;
    return replica_.Send(header.sender, RowNotice{replica_.MakeHeader(header.sender_incarnation, /*with_row=*/true)});
  }
  KASKADE_COVER("group: win a ballot");
  if (replica_.row().primary != replica_.context.self) ++replica_.context.counters.takeovers;
  replica_.WinBallot(offer.term);
  has_disposition_changed_ = true;
  StartTerm(/*has_won_ballot=*/true);
  offer.report.header = header;
  HandleReport(std::move(offer.report));
}

std::unique_ptr<CatchUp> Group::EndRole() {
  std::unique_ptr<CatchUp> catch_up = follower_ ? follower_->TakeCatchUp() : nullptr;
  if (peering_) catch_up = peering_->TakeCatchUp();
  if (const std::unique_ptr<Primary> former_primary = std::move(primary_)) {
    former_primary->replicator.SaveDurableCommitIndexes();
    former_primary->writer.Interrupt();
    former_primary->read_barriers.Interrupt();
  }
  follower_.reset();
  follower_may_answer_ = false;
  peering_.reset();
  return catch_up;
}

void Group::StartTerm(bool has_won_ballot) {
  std::unique_ptr<CatchUp> catch_up = EndRole();
  Store& store = replica_.context.store;
  adopter_.Poll(/*is_known_unstarted=*/false);
  if (replica_.HasSerialStep(kSyncMap)) {
    // Stands for the write of the map: a mutation that changes nothing, and its sync.
    store.TrimResults(replica_.group, 0, replica_.log.results().horizon_unix_us());
    replica_.RequireSync();
  }
  if (has_won_ballot || (replica_.IsAppointed() && !replica_.HasOpenPromise()) ||
      (KASKADE_PLANTED_BUG("resume_term") && replica_.row().primary == replica_.context.self)) {
    peering_ = std::make_unique<Peering>(replica_, std::move(catch_up));
  } else {
    follower_ = std::make_unique<Follower>(replica_, std::move(catch_up));
  }
}

// Rule T. A primary that has appended nothing in its term may offer a ballot like a follower. The monitors need longer.
void Group::HandOverTerm() {
  std::optional<Member> successor = peering_->FindHolderOfNewestLog();
  if (!successor) successor = peering_->FindBetterPrimary();
  if (!successor || !MayHandOverTerm(replica_, *successor)) return;
  KASKADE_COVER("group: a peering primary offers a ballot");
  follower_ = std::make_unique<Follower>(replica_, EndRole());
  follower_->OfferBallot(*successor);
  has_disposition_changed_ = true;
}

void Group::HandleReport(Report&& report) {
  adopter_.Poll(ProvesLineageUnstarted(replica_.row(), report));
  if (primary_) primary_->replicator.HandleReport(report);
  if (peering_) peering_->HandleReport(std::move(report));
}

Group::Disposition Group::Classify(const ReadRequest& request) const {
  if (request.header.row_version > replica_.row().version) return Disposition::kHold;
  if (peering_) return Disposition::kHold;
  if (primary_) return primary_->IsActivated() ? Disposition::kRun : Disposition::kHold;
  if (request.path == ReadPath::kPrimary || !replica_.IsVoter()) return Disposition::kRefuse;
  if (replica_.IsLogOnly() && request.path != ReadPath::kConfirm && !MayDeferToOtherVoter(replica_))
    return Disposition::kRefuse;
  if (follower_->MayAnswerReads() || KASKADE_PLANTED_BUG("read_before_first_append")) return Disposition::kRun;
  return follower_->IsCatchingUp() ? Disposition::kRefuse : Disposition::kHold;
}

Group::Disposition Group::Classify(const WriteRequest& request) const {
  if (primary_) return primary_->IsActivated() && primary_->HasLiveQuorum() ? Disposition::kRun : Disposition::kHold;
  if (peering_ || request.header.row_version > replica_.row().version) return Disposition::kHold;
  const bool client_knows_primary = KnowsTerm(request.header.row_version, replica_.row().term);
  return request.hold && client_knows_primary && replica_.IsVoter() ? Disposition::kHold : Disposition::kRefuse;
}

bool Group::Run(PeerId client, ReadRequest&& request) {
  if (request.relay_tail && follower_ && follower_->MayAnswerReads()) follower_->RelayTail();
  const bool confirm_term = request.path == ReadPath::kPrimary;
  const LogEntry* entry =
      primary_ && request.path != ReadPath::kConfirm ? replica_.log.FindUncommitted(request.key) : nullptr;
  const bool is_hidden = entry != nullptr && primary_->replicator.AreWritesHidden(request.key);
  if (!confirm_term && (entry == nullptr || is_hidden || KASKADE_PLANTED_BUG("primary_skips_read_barrier"))) {
    AnswerRead(replica_, client, request, /*from_primary=*/primary_ != nullptr);
    return true;
  }
  if (!confirm_term && request.allow_pending &&
      replica_.context.store.GetStatistics().last_sync_time >= replica_.options().pending_read_sync_time) {
    const LogIndex pending_index = replica_.log.FindOldestUncommitted(request.key);
    // An inherited entry may have been committed, and read, in its own term.
    if (pending_index > primary_->replicator.first_index() || KASKADE_PLANTED_BUG("read_past_inherited_entry")) {
      KASKADE_COVER("group: answer a read beside an uncommitted write");
      AnswerRead(replica_, client, request, /*from_primary=*/true, pending_index);
      return true;
    }
  }
  // The other voter's payload is probably of an older version, so this saves the client a second round trip.
  if (!confirm_term && request.length == 0 && entry->payload) request.length = entry->payload->size();
  auto done = [this, client, request = std::move(request)](bool is_reached) mutable {
    if (is_reached) return AnswerRead(replica_, client, request, /*from_primary=*/true);
    replica_.context.network.Send(client, ReadReply{replica_.MakeReplyHeader(request.header, ReplyCode::kNotServing)});
  };
  primary_->read_barriers.Add(entry != nullptr ? entry->index() : 0, confirm_term, std::move(done));
  return false;
}

bool Group::Run(PeerId client, WriteRequest&& request) {
  primary_->writer.HandleWrite(client, std::move(request));
  return false;
}

template <typename Request>
bool Group::Dispatch(PeerId client, Request&& request, TimePoint deadline) {
  const Disposition disposition = Classify(request);
  if (disposition == Disposition::kRun) return Run(client, std::forward<Request>(request));
  const GroupOptions& options = replica_.options();
  const bool has_room =
      held_requests_.size() < options.max_waiting_requests && held_bytes_ < options.max_uncommitted_bytes;
  if (disposition == Disposition::kHold && has_room && replica_.now() < deadline) {
    held_bytes_ += GetPayloadSize(request);
    held_deadline_ = std::min(held_deadline_, deadline);
    held_requests_.push_back({client, std::forward<Request>(request), deadline});
    return false;
  }
  Refuse(client, request,
         disposition == Disposition::kHold && !has_room ? ReplyCode::kOverloaded : ReplyCode::kNotServing);
  return true;
}

template <typename Request>
void Group::Refuse(PeerId client, const Request& request, ReplyCode code) const {
  using Reply = std::conditional_t<std::is_same_v<Request, ReadRequest>, ReadReply, WriteReply>;
  replica_.context.network.Send(client, Reply{replica_.MakeReplyHeader(request.header, code)});
}

TimePoint Group::PollBackfill() {
  TimePoint deadline = kNever;
  // A past member's copy is about to be deleted.
  const bool is_member = replica_.IsVoterOrTarget() || replica_.row().stand_in == replica_.context.self.node;
  if (replica_.IsLogOnly() && is_member) {
    if (!backfill_) backfill_ = std::make_unique<Backfill>(replica_);
    deadline = backfill_->Poll(IsCatchingUp() || (peering_ && peering_->IsCatchingUp()));
  }
  if (!replica_.IsLogOnly() || !is_member) backfill_.reset();
  return deadline;
}

TimePoint Group::PollHeldRequests() {
  if (!std::exchange(has_disposition_changed_, false) && replica_.now() < held_deadline_) return held_deadline_;
  held_bytes_ = 0;
  held_deadline_ = kNever;
  for (HeldRequest& held : std::exchange(held_requests_, {})) {
    std::visit([&](auto& request) { Dispatch(held.client, std::move(request), held.deadline); }, held.request);
  }
  // Expiry is checked in steps, so that many held requests do not each cause a pass over all of them.
  if (held_deadline_ != kNever) {
    held_deadline_ = std::max(held_deadline_, replica_.now() + replica_.options().request_hold_time / 20);
  }
  return held_deadline_;
}

}  // namespace kaskade
