#include "monitor/epochs/epoch_log.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "base/instrumentation.h"
#include "base/log.h"
#include "base/status.h"
#include "map/ballot.h"
#include "map/epoch_skip.h"
#include "monitor/epochs/record_validation.h"

namespace kaskade {
namespace {

constexpr size_t kMaxCheckedEpochCount = 1024;
// A commit's outcome is reported as unknown after this many witness timeouts without a quorum.
constexpr int kCommitTimeoutFactor = 3;

// Returns the records that lead to the head of `range` from `known_epoch` or from a snapshot, in epoch order. Fails
// with kNotFound if one of them is missing or damaged, as it is if the store holds another history.
Result<std::vector<StateRecord>> TraceRecords(Epoch known_epoch, const EpochRange& range) {
  std::vector<StateRecord> records;
  Epoch epoch = range.head;
  for (const StoredEpoch& stored : range.records | std::views::reverse) {
    if (epoch == known_epoch) break;
    if (stored.epoch != epoch || stored.value.empty()) continue;
    const Result<EpochRecord> record = DecodeEpochRecord(stored.value);
    KASKADE_RETURN_IF_ERROR(record.status());
    epoch = record->delta.base_epoch;
    records.push_back({epoch, stored.epoch, stored.value});
  }
  if (epoch != known_epoch && (epoch != 0 || records.empty())) return Status(StatusCode::kNotFound, "");
  std::ranges::reverse(records);
  return records;
}

}  // namespace

EpochLog::EpochLog(const MonitorOptions& options, const Clock& clock, Network& network, EpochStore& store,
                   Listener listener)
    : options_(options),
      clock_(clock),
      network_(network),
      store_(store),
      listener_(std::move(listener)),
      acceptors_(options, clock, state_, network),
      certifier_(options, clock, state_, claims_, acceptors_, network),
      random_(options.seed + options.index),
      next_read_time_(clock.now) {}

bool EpochLog::IsStoreBehind() const {
  return lacks_state_ || (!state_.HasWitnesses() && claims_.HasOpenClaim() && successful_read_ >= required_read_);
}

bool EpochLog::CanCommit() const {
  return is_confirmed_ && CanAppend() && !IsStoreBehind() && !stored_successor_ && !commit_done_ &&
         !certifier_.IsProposing();
}

bool EpochLog::NeedsNamingEpoch() const {
  if (KASKADE_PLANTED_BUG("boot_in_first_epoch")) return false;
  const NamedMonitor process{options_.index, certifier_.GetStatus().process_nonce};
  return state_.HasWitnesses() && (IsOverriding() || !Contains(state_.witnesses.monitors, process));
}

Epoch EpochLog::GetNextEpoch(Epoch min_epoch) const {
  const Epoch epoch = std::max(claims_.GetHighestEpoch(), min_epoch);
  if (epoch != 0 && epoch == created_epoch_ && epoch == state_.map.epoch) return GetFollowingEpoch(epoch);
  const bool is_handover = has_seen_commit_ && epoch == state_.map.epoch && !IsOverriding();
  return SkipEpochs(epoch, is_handover ? SkipKind::kHandover : SkipKind::kPossibleFork, skip_draw_);
}

void EpochLog::Commit(EpochRecord record, EpochStore::DoneCallback done) {
  KASKADE_CHECK(CanCommit());
  record.leader_index = options_.index;
  if (state_.map.epoch == 0) record.gaps = {{0, record.delta.epoch}};
  if (IsOverriding() && state_.map.HasVersion(ClusterVersion::kServersAfter030))
    record.override_epoch = record.delta.epoch;
  skip_draw_ = random_();
  created_epoch_ = record.delta.epoch;
  commit_done_ = std::move(done);
  claims_.StartCommit();
  StateRecord encoded = MakeStateRecord(record);
  AppendRecord(state_.map.epoch, encoded, [this, encoded](const Status& status) mutable {
    if (!status.ok()) {
      KASKADE_COVER("monitor: commit failed");
      spdlog::warn("epoch {} was not committed: {}", encoded.epoch, status.message());
      if (!KASKADE_PLANTED_BUG("skip_etcd")) return FinishCommit(status);
    }
    if (encoded.base_epoch != state_.map.epoch) return;
    if (!state_.HasWitnesses() || KASKADE_PLANTED_BUG("skip_certification"))
      return PublishSuccessor(std::move(encoded));
    stored_successor_ = encoded;
    if (certifier_.IsPrepared()) certifier_.Propose(std::move(encoded));
  });
}

void EpochLog::FinishCommit(const Status& status) {
  if (commit_done_) std::exchange(commit_done_, nullptr)(status);
}

void EpochLog::StartOverride(TimePoint deadline, EpochStore::DoneCallback done) {
  spdlog::warn("an operator overrides the quorum of the witnesses of epoch {}", state_.map.epoch);
  if (const MonitorState* fork = acceptors_.FindPreferredFork()) {
    spdlog::warn("more witnesses hold the history of epoch {}, which is continued instead", fork->map.epoch);
    ReplaceState(*fork);
  }
  is_state_offered_ = false;
  override_deadline_ = deadline;
  override_start_epoch_ = created_epoch_;
  override_done_ = std::move(done);
  certifier_.SetOverride(true);
  is_confirmed_ |= !state_.HasWitnesses();
}

void EpochLog::FinishOverride(const Status& status) {
  certifier_.SetOverride(false);
  if (override_done_) std::exchange(override_done_, nullptr)(status);
}

bool EpochLog::HandleMessage(PeerId sender, Message& message) {
  const bool is_monitor = sender.role == Role::kMonitor && sender.id < options_.monitor_count;
  if (!is_monitor && sender.role != Role::kNode) return false;
  if (const auto* status = std::get_if<WitnessStatus>(&message)) {
    const WitnessStatus* previous = acceptors_.FindStatus(sender);
    const bool is_new_process = previous == nullptr || previous->process_nonce != status->process_nonce;
    HandleAcceptorStatus(sender, *status);
    if (is_new_process) certifier_.HandleStatus(sender);
  } else if (const auto* reply = std::get_if<WitnessReply>(&message)) {
    HandleAcceptorStatus(sender, reply->status);
    certifier_.HandleReply(sender, *reply);
    ApplyCertifiedRecord();
    if (reply->kind == WitnessRequest::Kind::kFetch) {
      AdoptOffer(reply->records);
      acceptors_.FinishFetch(sender);
      RequestRead();
    }
  } else if (auto* request = std::get_if<WitnessRequest>(&message); request != nullptr && is_monitor) {
    // The sender has found this monitor's epoch in its history, or has abandoned it.
    AdoptRecords(request->records, /*may_abandon=*/request->replaced_epoch == state_.map.epoch);
    certifier_.HandleRequest(sender, std::move(*request));
  } else if (auto* notice = std::get_if<EpochNotice>(&message); notice != nullptr && is_monitor) {
    const Result<EpochRecord> record = DecodeEpochRecord(notice->record);
    if (!IsLoaded() || !record.ok()) return true;
    const StateRecord encoded{record->delta.base_epoch, record->delta.epoch, std::move(notice->record)};
    has_seen_commit_ |= ApplySuccessor(encoded, notice->commit_unix_us);
    HandleClaim(encoded.epoch);
    if (lacks_state_) RequestRead();
  } else {
    return false;
  }
  return true;
}

void EpochLog::HandleAcceptorStatus(PeerId sender, const WitnessStatus& status) {
  acceptors_.HandleStatus(sender, status);
  if (!acceptors_.HasOtherHistoryId(sender)) HandleClaim(status.epoch);
}

void EpochLog::HandleBeacon(PeerId sender, const MonitorBeacon& beacon) {
  if (acceptors_.HasOtherHistoryId(sender)) return;
  HandleClaim(beacon.epoch);
  is_confirmed_ |= beacon.can_lead && IsLoaded() && beacon.epoch == state_.map.epoch;
}

void EpochLog::HandleNodeClaim(NodeId node, Epoch epoch, bool is_store_new) {
  acceptors_.QueryNode(node);
  if (acceptors_.HasOtherHistoryId(MakeNodePeer(node))) return;
  HandleClaim(epoch);
  if (is_confirmed_ && !lacks_state_) return;
  reporting_nodes_.insert(node);
  if (!is_store_new) nodes_with_history_.insert(node);
}

void EpochLog::HandleClaim(Epoch epoch) {
  if (!claims_.AddClaim(epoch)) return;
  ApplyCertifiedRecord();
  if (claims_.IsClaimed(epoch)) required_read_ = RequestRead();
}

void EpochLog::AdoptRecords(std::span<const StateRecord> records, bool may_abandon) {
  if (records.empty() || state_.MayDescendFrom(records.back().epoch)) return;
  auto next = std::ranges::find(records, state_.map.epoch, &StateRecord::base_epoch);
  if (next != records.end()) {
    while (next != records.end() && ApplySuccessor(*next)) ++next;
    return;
  }
  MonitorState state;
  for (const StateRecord& encoded : records) {
    const std::optional<EpochRecord> record = DecodeSuccessor(state, encoded);
    if (!record || !state.ApplyRecord(*record)) return;
  }
  if (may_abandon || (state.MayDescendFrom(state_.map.epoch) && !state_.IsOtherHistoryId(state.witnesses.history_id))) {
    ReplaceState(state);
  } else {
    acceptors_.AddForkedState(std::move(state));
  }
}

void EpochLog::AdoptOffer(std::span<const StateRecord> records) {
  const Epoch previous_epoch = state_.map.epoch;
  AdoptRecords(records);
  if (KASKADE_PLANTED_BUG("prefer_offer_to_store")) return;
  // A store that already lacks this monitor's history is the one that was restored.
  is_state_offered_ |= state_.map.epoch != previous_epoch && !lacks_state_;
}

void EpochLog::ReplaceState(const MonitorState& state) {
  const Epoch previous_epoch = state_.map.epoch;
  // The monitor's tables never shrink, so the IDs of the other history's nodes become unused ones.
  const size_t node_count = std::max(state_.map.nodes.size(), state.map.nodes.size());
  state_ = state;
  state_.map.nodes.resize(node_count);
  state_.ledgers.resize(node_count);
  const EpochRecord snapshot = state_.MakeSnapshot();
  HandleStateChange(snapshot, MakeStateRecord(snapshot), /*is_own=*/false);
  HandleClaim(previous_epoch);
}

bool EpochLog::ApplySuccessor(StateRecord encoded, uint64_t commit_unix_us) {
  std::optional<EpochRecord> record = DecodeSuccessor(state_, encoded);
  if (!record || !state_.ApplyRecord(*record)) return false;
  record->delta.commit_unix_us = commit_unix_us;
  HandleStateChange(*record, std::move(encoded), /*is_own=*/record->delta.epoch == created_epoch_);
  return true;
}

void EpochLog::ApplyCertifiedRecord() {
  const StateRecord* record = certifier_.FindCertifiedRecord();
  if (record != nullptr && !claims_.IsClaimed(record->epoch)) return PublishSuccessor(*record);
  // An epoch is reported only once it is certified.
  if (stored_successor_ && claims_.IsClaimed(stored_successor_->epoch)) record = &*stored_successor_;
  if (record != nullptr) ApplySuccessor(*record);
}

void EpochLog::PublishSuccessor(StateRecord record) {
  const EpochNotice notice{record.value, clock_.unix_us};
  for (const PeerId peer : MakeMonitorPeers(options_.monitor_count)) {
    if (peer.id != options_.index) network_.Send(peer, notice);
  }
  has_seen_commit_ = true;
  if (ApplySuccessor(std::move(record), notice.commit_unix_us)) CompactStore();
}

void EpochLog::HandleStateChange(const EpochRecord& record, StateRecord encoded, bool is_own) {
  if (record.delta.base_epoch == 0 && !is_own) is_confirmed_ = false;
  ++uncompacted_count_;
  stored_successor_.reset();
  claims_.HandleRecord();
  certifier_.StoreBase(std::move(encoded), is_own);
  if (is_own) {
    claims_.FinishCommit();
    is_store_repaired_ = false;
  }
  listener_(record);
  if (commit_done_) {
    FinishCommit(state_.MayDescendFrom(created_epoch_)
                     ? Status()
                     : MakeError(StatusCode::kConditionFailed, "epoch {} was certified instead", state_.map.epoch));
  }
  // The record of an earlier commit may name the silent witnesses.
  if (is_own && created_epoch_ != override_start_epoch_) FinishOverride({});
}

TimePoint EpochLog::Lead() {
  if (IsOverriding() && clock_.now >= override_deadline_) {
    FinishOverride(MakeError(StatusCode::kUnavailable, "no epoch was certified before the deadline"));
  }
  if (!IsLoaded()) return kNever;
  if (!state_.HasWitnesses()) {
    if (lacks_state_ && state_.map.epoch != 0 && !claims_.HasOpenClaim() && CountSilentNodes(reporting_nodes_) == 0)
      RepairStore();
    return kNever;
  }
  if (!lacks_state_ && !is_state_offered_)
    claims_.MarkOutvotedEpochs(std::bind_front(&AcceptorTable::IsOutvoted, &acceptors_));
  if (certifier_.IsPrepared()) {
    is_confirmed_ = true;
    if (stored_successor_) {
      certifier_.Propose(*stored_successor_);
    } else if (lacks_state_) {
      RepairStore();
    }
  }
  const TimePoint deadline = certifier_.Lead();
  ApplyCertifiedRecord();
  if (certifier_.GetWaitTime() >= kCommitTimeoutFactor * options_.witness_timeout && !is_appending_) {
    FinishCommit(MakeError(StatusCode::kUnavailable, "the witnesses have formed no quorum"));
  }
  return deadline;
}

void EpochLog::RepairStore() {
  if (!CanAppend()) return;
  AppendRecord(store_head_, state_.EncodeSnapshot(), [this](const Status& status) {
    if (!status.ok()) return;
    KASKADE_COVER("monitor: store repaired");
    spdlog::warn("the map store has been repaired with epoch {}", store_head_);
    is_store_repaired_ = true;
    uncompacted_count_ = options_.retained_epoch_count;
  });
}

size_t EpochLog::CountSilentNodes(const std::set<NodeId>& reporting_nodes) const {
  size_t count = 0;
  for (NodeId node = 0; node < state_.map.nodes.size(); ++node) {
    if ((state_.map.nodes[node].in || state_.map.nodes[node].up) && !reporting_nodes.contains(node)) ++count;
  }
  return count;
}

// A new store may stand for a disk that is not mounted, and holds later epochs. It only ends the wait for its node.
bool EpochLog::IsConfirmedByNodes() const {
  return CountSilentNodes(nodes_with_history_) < nodes_with_history_.size() ||
         (!nodes_with_history_.empty() && CountSilentNodes(reporting_nodes_) == 0);
}

void EpochLog::StopLeading() {
  const Status status(StatusCode::kUnavailable, "the monitor no longer leads");
  certifier_.StopLeading();
  FinishOverride(status);
  if (!is_appending_) FinishCommit(status);
}

TimePoint EpochLog::Poll() {
  // The store's state comes first, since of two histories it is more likely to be the current one.
  if (finished_read_count_ != 0) {
    if (backup_) AdoptOffer({&*backup_, 1});
    if (backup_ && backup_->epoch == state_.map.epoch) required_read_ = RequestRead();
    backup_.reset();
    acceptors_.FetchOffer();
  }
  if (!is_confirmed_ && !state_.HasWitnesses() && IsLoaded() && !claims_.HasOpenClaim()) {
    is_confirmed_ = state_.map.groups.empty() || IsConfirmedByNodes();
  }
  if (clock_.now >= next_status_time_) {
    next_status_time_ = clock_.now + options_.witness_retry_interval;
    for (const PeerId peer : MakeMonitorPeers(options_.monitor_count)) {
      if (peer.id != options_.index && !network_.IsCongested(peer)) network_.Send(peer, certifier_.GetStatus());
    }
  }
  if (is_reading_ || is_appending_) return next_status_time_;
  if (clock_.now >= next_read_time_) StartRead();
  return std::min(next_status_time_, next_read_time_);
}

void EpochLog::AppendRecord(Epoch expected_head, const StateRecord& record, EpochStore::DoneCallback done) {
  is_appending_ = true;
  ++append_count_;
  store_.Append(expected_head, {record.epoch, record.value},
                [this, epoch = record.epoch, done = std::move(done)](const Status& status) {
                  is_appending_ = false;
                  if (status.ok()) {
                    store_status_ = status;
                    store_head_ = epoch;
                    lacks_state_ = is_state_offered_ = false;
                  } else {
                    required_read_ = RequestRead();
                    // The next append follows the read, and a full store refuses it at once.
                    if (status.code() == StatusCode::kNoSpace) next_read_time_ += options_.store_read_interval;
                  }
                  done(status);
                });
}

uint64_t EpochLog::RequestRead() {
  next_read_time_ = clock_.now;
  return GetNextRead();
}

bool EpochLog::CheckEpochIsAbsent(Epoch epoch) {
  if (epoch <= std::max(state_.map.epoch, store_head_)) return false;
  if (reads_by_checked_epoch_.size() == kMaxCheckedEpochCount) reads_by_checked_epoch_.clear();
  return successful_read_ >= reads_by_checked_epoch_.try_emplace(epoch, GetNextRead()).first->second;
}

bool EpochLog::NeedsFullRead() const {
  return is_state_offered_ && (!IsLoaded() || (lacks_state_ && store_head_ != fully_read_head_));
}

void EpochLog::StartRead() {
  is_reading_ = true;
  next_read_time_ = clock_.now + options_.store_read_interval;
  const Epoch known_epoch = NeedsFullRead() ? 0 : state_.map.epoch;
  store_.Read(known_epoch, [this, known_epoch, append_count = append_count_](const Result<EpochRange>& range) {
    is_reading_ = false;
    ++finished_read_count_;
    // An append that began meanwhile tells more about the head.
    Status status = range.status();
    if (range.ok() && append_count == append_count_) status = HandleStoredRecords(known_epoch, *range);
    if (status.code() != store_status_.code()) {
      spdlog::info("map store: {}", status.ok() ? "available" : status.message());
    }
    store_status_ = status;
    if (status.ok()) successful_read_ = finished_read_count_;
    if (!status.ok()) next_read_time_ = clock_.now + options_.store_retry_interval;
  });
}

Status EpochLog::HandleStoredRecords(Epoch known_epoch, const EpochRange& range) {
  const Result<std::vector<StateRecord>> records = TraceRecords(known_epoch, range);
  if (records.code() == StatusCode::kCorrupted) return records.status();
  store_head_ = range.head;
  if (known_epoch == 0) fully_read_head_ = range.head;
  bool has_state = records.ok();
  if (records.ok() && !records->empty()) {
    // Only a certified epoch is extended, or written as a snapshot. Rule E4: of two histories, the store's is
    // continued, also if an offer has arrived before this read.
    const StateRecord& head = records->back();
    AdoptRecords(std::span(*records).first(records->size() - (head.base_epoch == 0 ? 0 : 1)),
                 /*may_abandon=*/is_state_offered_ && !acceptors_.IsStateHeldByMajority());
    if (head.base_epoch == state_.map.epoch &&
        (!state_.HasWitnesses() || KASKADE_PLANTED_BUG("extend_uncertified_base"))) {
      ApplySuccessor(head);
    }
    const bool is_successor = DecodeSuccessor(state_, head).has_value();
    if (is_successor) stored_successor_ = head;
    has_state = is_successor || state_.MayDescendFrom(head.epoch);
    ApplyCertifiedRecord();
  }
  // The read may be older than what the monitor has learned since it began.
  if (state_.map.epoch != known_epoch && state_.map.epoch != range.head && !stored_successor_) RequestRead();
  if (!has_state && !lacks_state_) {
    reporting_nodes_.clear();
    nodes_with_history_.clear();
    spdlog::error("the map store ends at epoch {}, and lacks a record up to epoch {}", range.head,
                  std::max(range.head, known_epoch));
  }
  lacks_state_ = !has_state;
  if (has_state && range.head >= state_.map.epoch) is_state_offered_ = false;
  if (NeedsFullRead()) required_read_ = RequestRead();
  return {};
}

void EpochLog::CompactStore() {
  if (is_compacting_ || uncompacted_count_ < options_.retained_epoch_count) return;
  is_compacting_ = true;
  store_.Compact({state_.map.epoch, state_.EncodeSnapshot().value}, [this](const Status& status) {
    is_compacting_ = false;
    if (status.ok()) uncompacted_count_ = 0;
  });
}

}  // namespace kaskade
