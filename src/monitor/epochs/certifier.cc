#include "monitor/epochs/certifier.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

using enum WitnessRequest::Kind;

// The backoff of a proposer that others keep preempting grows to this many witness timeouts.
constexpr int kMaxBackoffFactor = 4;
constexpr int kMaxSyncWaitFactor = 10;

bool MayAskMonitors(const WitnessTally& tally) {
  return tally.HasMajority() || KASKADE_PLANTED_BUG("monitors_certify_alone");
}

}  // namespace

Certifier::Certifier(const MonitorOptions& options, const Clock& clock, const MonitorState& state,
                     const EpochClaims& claims, const AcceptorTable& acceptors, Network& network)
    : options_(options),
      clock_(clock),
      state_(state),
      claims_(claims),
      acceptors_(acceptors),
      network_(network),
      random_(~(options.seed + options.index)),
      acceptor_(random_(), /*storage=*/nullptr) {}

void Certifier::StoreBase(StateRecord record, bool is_own) {
  if (!state_.HasWitnesses()) return;
  const Epoch stored_epoch = GetStatus().epoch;
  if (record.base_epoch != 0 && record.base_epoch != stored_epoch) {
    acceptor_.HandleRequest(MakeSnapshotRequest(stored_epoch));
  } else {
    acceptor_.HandleRequest(
        {kStore, state_.witnesses.history_id, state_.map.epoch, {std::move(record)}, /*replaced_epoch=*/stored_epoch});
  }
  phase_ = is_own || KASKADE_PLANTED_BUG("share_ballot_zero") ? Phase::kPrepared : Phase::kIdle;
  ballot_ = {};
  record_.reset();
  wait_start_time_.reset();
  next_prepare_time_ = IsPrepared() ? kNever : clock_.now;
  backoff_ = {};
  // The next proposal tells the witnesses of this base without another sync. The first witnesses have no state yet.
  next_send_time_ = clock_.now + (stored_epoch == 0 ? Duration() : options_.witness_retry_interval);
}

void Certifier::HandleRequest(PeerId sender, WitnessRequest request) {
  request.records.clear();
  WitnessReply reply{request.kind, request.base_epoch, request.ballot, GetStatus()};
  if (request.kind == kFetch || (request.kind != kQuery && request.base_epoch == reply.status.epoch)) {
    reply = acceptor_.HandleRequest(request);
  }
  network_.Send(sender, std::move(reply));
}

void Certifier::HandleReply(PeerId sender, const WitnessReply& reply) {
  if (reply.kind < kStore) return;
  // A late reply counts here too: while the file holds an abandoned epoch, it is missing from every restart quorum.
  if (claims_.IsAbandonedOrOutvoted(reply.status.epoch)) return SendMissingRecords(sender, reply.status.epoch);
  if (reply.base_epoch != state_.map.epoch) return;
  if (reply.status.epoch != reply.base_epoch) return SendMissingRecords(sender, reply.status.epoch);
  next_transfer_times_.erase(sender);
  if (!IsWaiting() || reply.ballot != ballot_ || reply.kind != (IsProposing() ? kAccept : kPrepare)) return;
  CountReply(sender, reply);
  FinishPhaseOnQuorum();
}

void Certifier::HandleStatus(PeerId sender) {
  next_transfer_times_.erase(sender);  // A transfer to the previous process or connection may be lost.
  const Witness* witness = state_.FindWitness(sender);
  if (!IsWaiting() || witness == nullptr) return;
  // The vote of an empty store counts for less, and the new process may have the witness's file again.
  if (HasGranted(sender) && votes_.at(sender).status.file_id != witness->file_id) votes_.erase(sender);
  if (!HasGranted(sender)) network_.Send(sender, MakeRequest());
}

void Certifier::Propose(StateRecord record) {
  record_ = std::move(record);
  StartPhase(Phase::kAccepting);
}

const StateRecord* Certifier::FindCertifiedRecord() const {
  return record_ && (phase_ == Phase::kCertified || claims_.IsClaimed(record_->epoch)) ? &*record_ : nullptr;
}

void Certifier::SetOverride(bool is_on) {
  is_override_on_ = is_on;
  if (is_on && next_prepare_time_ != kNever) next_prepare_time_ = clock_.now;
}

std::vector<NodeId> Certifier::ListMissingWitnesses() const {
  std::vector<NodeId> nodes;
  for (const Witness& witness : state_.witnesses.nodes) {
    if (!votes_.contains(MakeNodePeer(witness.node))) nodes.push_back(witness.node);
  }
  return nodes;
}

TimePoint Certifier::Lead() {
  // The votes of this phase may precede the end of a monitor that it has not counted.
  if (IsWaiting() && next_prepare_time_ == kNever && ListEndedMonitors().size() > ended_monitors_.size() &&
      HasQuorum(/*counts_refusals=*/true) && clock_.now >= phase_start_time_ + options_.witness_retry_interval)
    next_prepare_time_ = clock_.now;
  // A higher ballot without a quorum would only preempt another leader, which may have one or an override.
  if (clock_.now >= next_prepare_time_ && (!IsWaiting() || is_override_on_ || HasQuorum(/*counts_refusals=*/true))) {
    KASKADE_COVER("monitor: ballot prepared");
    ballot_ = {++highest_round_, GetStatus().process_nonce};
    record_.reset();
    StartPhase(Phase::kPreparing);
  }
  if (IsWaiting() && !wait_start_time_) wait_start_time_ = clock_.now;
  FinishPhaseOnQuorum();
  if (clock_.now >= next_send_time_) IsWaiting() ? SendToMissingAcceptors() : UpdateIdleAcceptors();
  return next_prepare_time_ > clock_.now || !IsWaiting() ? std::min(next_send_time_, next_prepare_time_)
                                                         : next_send_time_;
}

std::vector<Witness> Certifier::ListVotingWitnesses() const {
  if (KASKADE_PLANTED_BUG("new_witnesses_certify") && IsProposing() && record_)
    return DecodeEpochRecord(record_->value)->witnesses.value_or(state_.witnesses).nodes;
  return state_.witnesses.nodes;
}

WitnessRequest Certifier::MakeRequest() const {
  WitnessRequest request{.kind = kStore, .history_id = state_.witnesses.history_id, .base_epoch = state_.map.epoch};
  if (!IsWaiting()) return request;
  request.kind = IsProposing() ? kAccept : kPrepare;
  request.ballot = ballot_;
  if (IsProposing()) request.proposal = record_;
  return request;
}

void Certifier::StartPhase(Phase phase) {
  phase_ = phase;
  phase_start_time_ = clock_.now;
  next_prepare_time_ = kNever;
  votes_.clear();
  ended_monitors_ = ListEndedMonitors();
  are_monitors_asked_ = KASKADE_PLANTED_BUG("ask_monitors_first");
  if (!KASKADE_PLANTED_BUG("skip_own_acceptor")) {
    // Rule E2, step 4: no witness may accept what this monitor's acceptor would not report to a monitor quorum.
    const WitnessReply reply = acceptor_.HandleRequest(MakeRequest());
    CountReply(MakeMonitorPeer(options_.index), reply);
    if (!reply.is_granted) {
      phase_ = Phase::kIdle;
      return;
    }
  }
  SendToMissingAcceptors();
}

void Certifier::SendToMissingAcceptors() {
  next_send_time_ = clock_.now + options_.witness_retry_interval;
  std::vector<PeerId> peers;
  for (const Witness& witness : ListVotingWitnesses()) peers.push_back(MakeNodePeer(witness.node));
  for (const NamedMonitor& monitor : state_.witnesses.monitors) {
    if (are_monitors_asked_ && monitor.index != options_.index) peers.push_back(MakeMonitorPeer(monitor.index));
  }
  std::erase_if(peers, [&](PeerId peer) { return HasGranted(peer) || network_.IsCongested(peer); });
  network_.Multicast(peers, MakeRequest());
  // Its answer needs no sync, and so tells a slow witness from one that is cut off.
  if (clock_.now >= phase_start_time_ + options_.witness_retry_interval) {
    std::erase_if(peers, [](PeerId peer) { return peer.role != Role::kNode; });
    network_.Multicast(peers, WitnessRequest{.kind = kQuery});
  }
}

void Certifier::CountReply(PeerId sender, const WitnessReply& reply) {
  highest_round_ = std::max(highest_round_, reply.promised_ballot.round);
  if ((sender.role == Role::kNode || are_monitors_asked_) && !HasGranted(sender))
    votes_[sender] = {reply.status, reply.is_granted};
  if (!reply.is_granted) {
    if (next_prepare_time_ != kNever) return;
    KASKADE_COVER("monitor: ballot preempted");
    // The others may still grant it. The first retry is at once, since the rival may be a former leader.
    const Duration delay = is_override_on_ ? Duration() : backoff_ * static_cast<int>(32 + random_() % 32) / 64;
    next_prepare_time_ = clock_.now + delay;
    backoff_ = std::min(2 * backoff_ + options_.witness_retry_interval, kMaxBackoffFactor * options_.witness_timeout);
    return;
  }
  if (phase_ == Phase::kPreparing && !reply.records.empty() && (!record_ || reply.accepted_ballot > record_ballot_) &&
      reply.records[0].base_epoch == state_.map.epoch && !KASKADE_PLANTED_BUG("ignore_accepted_record")) {
    record_ = reply.records[0];
    record_ballot_ = reply.accepted_ballot;
  }
}

bool Certifier::AwaitsSyncs() const {
  // No monitor knows whether a sync will end. After this time, another may reach witnesses whose disks work.
  if (!wait_start_time_ || GetWaitTime() >= kMaxSyncWaitFactor * options_.witness_timeout) return false;
  const WitnessTally tally = CountWitnesses([this](PeerId peer) {
    return HasGranted(peer) || acceptors_.IsAnswering(peer) ? acceptors_.FindStatus(peer) : nullptr;
  });
  return (IsIndexNamed() && tally.HasCertainQuorum()) || tally.HasRestartQuorum() ||
         HasQuorumWithMonitors(tally, /*counts_refusals=*/true);
}

WitnessTally Certifier::CountVotes(bool counts_refusals) const {
  return CountWitnesses([&](PeerId peer) {
    const auto vote = votes_.find(peer);
    return vote != votes_.end() && (vote->second.is_granted || counts_refusals) ? &vote->second.status : nullptr;
  });
}

WitnessTally Certifier::CountWitnesses(const std::function<const WitnessStatus*(PeerId)>& find_vote) const {
  const std::vector<Witness> witnesses = ListVotingWitnesses();
  WitnessTally tally{.witness_count = witnesses.size()};
  if (KASKADE_PLANTED_BUG("half_certifies") && witnesses.size() % 2 == 0) --tally.witness_count;
  for (const Witness& witness : witnesses) {
    const bool is_absent = state_.witnesses.IsAbsent(witness.node);
    tally.absent_count += is_absent ? 1 : 0;
    const WitnessStatus* vote = find_vote(MakeNodePeer(witness.node));
    if (vote == nullptr) continue;
    const WitnessStatus& status = *vote;
    const bool is_empty = witness.file_id != status.file_id && !KASKADE_PLANTED_BUG("count_all_empty_stores");
    if (is_empty && KASKADE_PLANTED_BUG("empty_store_is_silent")) continue;
    const bool is_certain =
        witness.process_nonce == status.process_nonce || KASKADE_PLANTED_BUG("restarted_node_is_certain");
    ++tally.reply_count;
    tally.empty_count += is_empty ? 1 : 0;
    tally.certain_count += is_certain && !is_empty ? 1 : 0;
    tally.present_certain_count += is_certain && !is_empty && !is_absent ? 1 : 0;
  }
  return tally;
}

bool Certifier::IsIndexNamed() const {
  return state_.FindMonitor(options_.index) != nullptr || KASKADE_PLANTED_BUG("unnamed_monitor_uses_majority");
}

std::optional<WitnessStatus> Certifier::FindMonitorStatus(uint32_t index) const {
  if (index == options_.index) return GetStatus();
  const WitnessStatus* status = acceptors_.FindStatus(MakeMonitorPeer(index));
  return status != nullptr ? std::optional(*status) : std::nullopt;
}

std::vector<uint32_t> Certifier::ListEndedMonitors() const {
  std::vector<uint32_t> indexes;
  for (const NamedMonitor& monitor : state_.witnesses.monitors) {
    const std::optional<WitnessStatus> status = FindMonitorStatus(monitor.index);
    if (status && status->epoch == state_.map.epoch && status->process_nonce != monitor.process_nonce)
      indexes.push_back(monitor.index);
  }
  return indexes;
}

bool Certifier::HasQuorumWithMonitors(const WitnessTally& tally, bool counts_refusals) const {
  const std::vector<uint32_t> ended_monitors = counts_refusals ? ListEndedMonitors() : ended_monitors_;
  const size_t named_count = state_.witnesses.monitors.size();
  size_t vote_count = 0;
  size_t ended_count = 0;
  for (const NamedMonitor& monitor : state_.witnesses.monitors) {
    const PeerId peer = MakeMonitorPeer(monitor.index);
    std::optional<WitnessStatus> status = FindMonitorStatus(monitor.index);
    if (!counts_refusals) status = HasGranted(peer) ? std::optional(votes_.at(peer).status) : std::nullopt;
    if (status &&
        (status->process_nonce == monitor.process_nonce || KASKADE_PLANTED_BUG("restarted_monitor_answers"))) {
      ++vote_count;
    } else if (Contains(ended_monitors, monitor.index)) {
      ++ended_count;
    }
  }
  if (IsIndexNamed() && tally.HasCertainMajority() && 2 * (vote_count + ended_count) >= named_count) {
    KASKADE_COVER("monitor: return quorum");
    return true;
  }
  if (!MayAskMonitors(tally) || KASKADE_PLANTED_BUG("no_monitor_quorum")) return false;
  if (vote_count + (KASKADE_PLANTED_BUG("omit_one_monitor") ? 1 : 0) >= named_count) {
    KASKADE_COVER("monitor: monitor quorum");
    return true;
  }
  if (!tally.BlocksCertainQuorums() || 2 * vote_count <= named_count) return false;
  KASKADE_COVER("monitor: blocking quorum");
  return true;
}

bool Certifier::HasQuorum(bool counts_refusals) const {
  WitnessTally tally = CountVotes(counts_refusals);
  if (KASKADE_PLANTED_BUG("absent_witness_needs_no_monitors") && tally.HasCertainMajority() && IsIndexNamed())
    return true;
  if ((IsIndexNamed() && tally.HasCertainQuorum()) || HasQuorumWithMonitors(tally, counts_refusals)) return true;
  if (KASKADE_PLANTED_BUG("shrink_restart_quorum")) ++tally.reply_count;
  if (KASKADE_PLANTED_BUG("restart_needs_all") && tally.reply_count < tally.witness_count)
    tally = {tally.witness_count};
  // Rule E4: more witnesses than tolerated may have been restored, if none supplies a reported epoch. Only
  // a granted prepare shows whether one does.
  if (tally.HasRestartQuorum() && (counts_refusals || !claims_.HasLaterClaim())) return true;
  return is_override_on_ && next_prepare_time_ == kNever && !acceptors_.HasUnfetchedOffer() &&
         clock_.now >= phase_start_time_ + options_.witness_timeout;
}

void Certifier::FinishPhaseOnQuorum() {
  if (!IsWaiting()) return;
  const auto has_quorum = [this] { return HasQuorum(/*counts_refusals=*/false); };
  if (!has_quorum() && !are_monitors_asked_ && MayAskMonitors(CountVotes(/*counts_refusals=*/false))) {
    are_monitors_asked_ = true;
    const WitnessRequest request = MakeRequest();
    CountReply(MakeMonitorPeer(options_.index), acceptor_.HandleRequest(request));
    for (const NamedMonitor& monitor : state_.witnesses.monitors) {
      if (monitor.index != options_.index) network_.Send(MakeMonitorPeer(monitor.index), request);
    }
  }
  if (!has_quorum()) return;
  wait_start_time_.reset();
  next_prepare_time_ = kNever;
  if (IsProposing()) {
    phase_ = Phase::kCertified;
  } else if (record_) {
    KASKADE_COVER("monitor: reported record proposed");
    StartPhase(Phase::kAccepting);
  } else {
    phase_ = Phase::kPrepared;
  }
}

void Certifier::SendMissingRecords(PeerId peer, Epoch epoch) {
  const bool may_replace = state_.MayDescendFrom(epoch) || claims_.IsAbandonedOrOutvoted(epoch);
  if (!may_replace && !KASKADE_PLANTED_BUG("accept_older_base")) return;
  TimePoint& next_time = next_transfer_times_[peer];
  if (clock_.now < next_time || network_.IsCongested(peer) || acceptors_.HasOtherHistoryId(peer)) return;
  next_time = clock_.now + options_.witness_timeout;
  // A monitor must not answer a phase before a majority of the witnesses has.
  WitnessRequest request = peer.role == Role::kNode || are_monitors_asked_
                               ? MakeRequest()
                               : WitnessRequest{kStore, state_.witnesses.history_id, state_.map.epoch};
  request.records = acceptor_.ListRecordsAfter(epoch);
  request.replaced_epoch = epoch;
  network_.Send(peer, std::move(request));
}

void Certifier::UpdateIdleAcceptors() {
  next_send_time_ = clock_.now + options_.witness_retry_interval;
  std::vector<PeerId> peers = MakeMonitorPeers(options_.monitor_count);
  for (const Witness& witness : state_.witnesses.nodes) peers.push_back(MakeNodePeer(witness.node));
  // At most one snapshot is encoded in each interval.
  bool may_compact = !GetStatus().needs_snapshot;
  if (!may_compact) acceptor_.HandleRequest(MakeSnapshotRequest(state_.map.epoch));
  for (const PeerId peer : peers) {
    const WitnessStatus* status = acceptors_.FindStatus(peer);
    if (status == nullptr || network_.IsCongested(peer)) continue;
    if (status->epoch != state_.map.epoch) {
      network_.Send(peer, MakeRequest());
    } else if (status->needs_snapshot && peer.role == Role::kNode && clock_.now >= next_transfer_times_[peer] &&
               std::exchange(may_compact, false)) {
      next_transfer_times_[peer] = clock_.now + options_.witness_timeout;
      network_.Send(peer, MakeSnapshotRequest(state_.map.epoch));
    }
  }
}

WitnessRequest Certifier::MakeSnapshotRequest(Epoch replaced_epoch) const {
  return {kStore, state_.witnesses.history_id, state_.map.epoch, {state_.EncodeSnapshot()}, replaced_epoch};
}

}  // namespace kaskade
