#include "node/node.h"

#include <algorithm>
#include <random>
#include <set>
#include <utility>
#include <vector>

#include "base/instrumentation.h"
#include "base/log.h"
#include "base/status.h"
#include "liveness/failure_detector.h"
#include "map/ballot.h"
#include "node/epoch_mark.h"
#include "node/map_follower.h"
#include "node/pair_checker.h"
#include "node/primary_prober.h"
#include "node/status_reporter.h"
#include "node/storage_reporter.h"
#include "replication/log/divergence.h"
#include "replication/log/log.h"
#include "store/reserved_groups.h"
#include "wire/message_validation.h"

namespace kaskade {
namespace {

StoredLog GetStoredLog(const StoredGroup& stored) {
  const auto& [group, snapshot, tail] = stored;
  if (snapshot.lineage == kNoLineage || snapshot.lineage == kDamagedLineage) {
    return {.group = group, .last = kUnfinishedCopyPosition};
  }
  return {group, snapshot.lineage, tail.empty() ? snapshot.applied : tail.back().record.position};
}

std::vector<StoredLog> ListStoredLogs(const std::vector<StoredGroup>& groups, const EpochMark& mark,
                                      DiskProofScope proof_scope) {
  std::vector<StoredLog> logs;
  if (mark.GetEpoch() != 0) logs.push_back({kEpochMarkGroup, 0, {mark.GetEpoch(), static_cast<LogIndex>(proof_scope)}});
  for (const StoredGroup& stored : groups) {
    if (IsPlacementGroup(stored.group)) logs.push_back(GetStoredLog(stored));
  }
  return logs;
}

class NodeImpl final : public Node, private ControlPlane {
 public:
  NodeImpl(NodeOptions options, const Clock& clock, Store& store, ProofMemory& proof_memory, WitnessService& witness,
           Network& network)
      : options_(std::move(options)),
        clock_(clock),
        store_(store),
        witness_(witness),
        network_(network),
        map_follower_(
            options_, clock, network, [this](const MapDelta& delta) { HandleMapDelta(delta); },
            [this](GroupId group) { return data_service_ && data_service_->HoldsGroup(group); },
            [this](const MapDelta& delta) { return data_service_ && data_service_->SkipsKnownRow(delta); }),
        has_reused_boot_count_(store.ReuseBootCount()),
        disk_trust_(store, proof_memory),
        recovered_groups_(store.TakeRecoveredGroups()),
        epoch_mark_(clock, store),
        boot_nonce_(options_.seed) {
    std::erase_if(recovered_groups_, [](const StoredGroup& stored) {
      return stored.group == kEpochMarkGroup || stored.group == kStopRecordGroup;
    });
  }

  void HandleMessage(PeerId sender, Message&& message) override {
    if (exit_status_ || !AdmitMessage(sender, message, network_, clock_.now)) return;
    if (sender.role == Role::kMonitor) {
      disconnected_monitors_.erase(sender);
      const bool is_silent = KASKADE_PLANTED_BUG("booting_node_is_silent") && !data_service_;
      if (!is_silent && witness_.HandleMessage(sender, message)) return;
    }
    if (HandleControlMessage(sender, message)) {
      control_deadline_ = {};
      return;
    }
    if (data_service_) {
      data_service_->HandleMessage(sender, std::move(message));
    } else if (std::optional<Message> refusal = MakeRefusal(message, ReplyCode::kNotServing)) {
      KASKADE_COVER("node.request_before_boot");
      network_.Send(sender, std::move(*refusal));
    }
  }

  void PrefetchMessages(std::span<const ReceivedMessage> messages) const override {
    if (data_service_) data_service_->PrefetchMessages(messages);
  }

  void HandleDisconnect(PeerId peer, const Status& cause) override {
    if (exit_status_) return;
    control_deadline_ = {};
    if (peer.role == Role::kMonitor) {
      HandleMonitorDisconnect(peer, cause);
      return;
    }
    if (peer.role == Role::kNode && detector_ && cause.code() == StatusCode::kIoError) {
      if (reporter_) reporter_->PostponeStatus();
      if (prober_) prober_->HandleDisconnect(static_cast<NodeId>(peer.id));
      detector_->HandleDisconnect(static_cast<NodeId>(peer.id));
    }
    if (data_service_) data_service_->HandleDisconnect(peer, cause);
  }

  TimePoint Poll() override {
    if (exit_status_) return kNever;
    witness_.Poll();
    // If the epoch of the boot is abandoned, no map may ever reach it. Otherwise the same request gets the same reply.
    if (!data_service_ && clock_.now >= boot_map_deadline_ && !KASKADE_PLANTED_BUG("await_lost_boot"))
      detector_.reset();
    if (!detector_) return PollBoot();
    const TimePoint probe_deadline = prober_ ? prober_->Poll() : kNever;
    const TimePoint data_deadline = data_service_ ? std::min(probe_deadline, data_service_->Poll()) : kNever;
    if (clock_.now >= control_deadline_) control_deadline_ = PollControl();
    return std::min(data_deadline, control_deadline_);
  }

  void RequestStop() override {
    if (stop_deadline_ || exit_status_) return;
    if (!data_service_) {
      exit_status_ = Status();
      return;
    }
    stop_deadline_ = clock_.now + options_.stop_timeout;
    reporter_->MarkStopping();
    control_deadline_ = {};
  }

  const std::optional<Status>& GetExitStatus() const override { return exit_status_; }
  bool NeedsRestart() const override { return needs_restart_; }
  const ClusterMap& GetMap() const override { return map_follower_.GetMap(); }
  DataService* GetDataService() override { return data_service_.get(); }

 private:
  void SuspectNode(NodeId node) override {
    detector_->SuspectNode(node);
    control_deadline_ = {};
  }

  void SuspectPrimary(NodeId node) override {
    if (!prober_ || !prober_->HandleHint(node)) SuspectNode(node);
  }

  void RecordRow(const GroupRow& row) override { epoch_mark_.RecordEpoch(RoundDownToEpoch(row.version)); }
  void RecordEpoch(Epoch epoch) override { epoch_mark_.RecordEpoch(epoch); }
  bool IsMonitored() const override { return detector_->IsMonitored(); }
  void SendToMonitors(Message message) override { network_.Multicast(monitors_, message); }

  // Returns false if `message` is for the data service.
  bool HandleControlMessage(PeerId sender, Message& message) {
    const bool from_monitor = sender.role == Role::kMonitor && sender.id < monitors_.size();
    if (const auto* probe = std::get_if<Probe>(&message)) {
      if (detector_) detector_->HandleProbe(sender, *probe);
    } else if (const auto* reply = std::get_if<ProbeReply>(&message)) {
      const auto node = static_cast<NodeId>(sender.id);
      if (sender.role == Role::kNode && pair_checker_ && pair_checker_->HandleProbeReply(node, *reply)) return true;
      if (!detector_ || sender.role != Role::kNode || (prober_ && prober_->HandleProbeReply(node, *reply))) return true;
      detector_->HandleProbeReply(node, *reply);
    } else if (const auto* hint = std::get_if<SuspicionHint>(&message)) {
      // A monitor needs this node as a witness.
      if (detector_) from_monitor ? SuspectNode(hint->node) : SuspectPrimary(hint->node);
    } else if (const auto* request = std::get_if<MapRequest>(&message)) {
      if (sender.role != Role::kNode || MayUpdatePeer(request->known_epoch))
        network_.Send(sender, map_follower_.MakeUpdate(request->known_epoch));
    } else if (auto* update = std::get_if<MapUpdate>(&message)) {
      if (detector_ && (from_monitor || (data_service_ && sender.role == Role::kNode)))
        map_follower_.HandleUpdate(sender, std::move(*update));
    } else if (const auto* relayed = std::get_if<RelayedMapUpdate>(&message)) {
      if (detector_) map_follower_.HandleRelayedUpdate(sender, *relayed, incarnation_);
    } else if (const auto* boot = std::get_if<BootReply>(&message)) {
      if (!detector_ && from_monitor && boot->boot_nonce == boot_nonce_) HandleBootReply(sender, *boot);
      const bool is_diverged = boot->outcome == BootReply::Outcome::kDiverged && boot->incarnation == incarnation_;
      if (data_service_ && from_monitor && is_diverged) RestartAfterDivergence();
    } else if (const auto* status = std::get_if<StatusRequest>(&message)) {
      map_follower_.ExpectEpoch(status->map_epoch);
      if (status->override_epoch)
        announced_override_epoch_ = std::max(announced_override_epoch_, *status->override_epoch);
      override_epoch_ = std::max(override_epoch_, announced_override_epoch_);
      if (data_service_) {
        data_service_->SetOverrideEpoch(override_epoch_);
        storage_reporter_->SendReport({sender});
        reporter_->AnswerStatusRequest(sender);
      }
    } else if (const auto* beacon = std::get_if<RelayedBeacon>(&message)) {
      if (from_monitor) ForwardBeacon(sender, *beacon);
    } else if (const auto* check = std::get_if<PairCheckRequest>(&message)) {
      if (pair_checker_) pair_checker_->HandleRequest(sender, *check);
    } else if (const auto* history = std::get_if<HistoryNotice>(&message)) {
      if (detector_ && from_monitor) map_follower_.HandleHistoryNotice(*history);
    } else if (const auto* inspect = std::get_if<InspectRequest>(&message); inspect != nullptr && data_service_) {
      network_.Send(sender, data_service_->Inspect(*inspect));
    } else {
      return false;
    }
    return true;
  }

  // Rule Q: a peer must learn of an override from a monitor, before the map. A snapshot is costly, so it replaces only
  // monitors that do not answer.
  bool MayUpdatePeer(Epoch known_epoch) const {
    if (known_epoch < announced_override_epoch_) return false;
    return map_follower_.RetainsDeltasAfter(known_epoch) ||
           (data_service_ && !IsMonitored() && map_follower_.IsInHistory(known_epoch) &&
            GetMap().HasVersion(ClusterVersion::kServersAfter030));
  }

  void ForwardBeacon(PeerId sender, const RelayedBeacon& beacon) {
    const PeerId receiver = MakeMonitorPeer(beacon.monitor_index);
    if (receiver.id >= monitors_.size() || !network_.IsConnected(receiver) || network_.IsCongested(receiver)) return;
    network_.Send(receiver, RelayedBeacon{static_cast<uint32_t>(sender.id), beacon.can_lead});
  }

  void HandleMonitorDisconnect(PeerId monitor, const Status& cause) {
    if (monitor.id >= monitors_.size()) return;
    disconnected_monitors_.insert(monitor);
    map_follower_.HandleMonitorDisconnect(static_cast<uint32_t>(monitor.id));
    if (detector_ || cause.code() != StatusCode::kPermissionDenied) return;
    denying_monitors_.insert(monitor);
    if (2 * denying_monitors_.size() > monitors_.size())
      exit_status_ = cause.AddContext("the monitors reject this node");
  }

  StorageReport MakeStorageReport() const {
    return {.boot_nonce = boot_nonce_, .host = options_.host, .capacity_bytes = store_.GetStatistics().capacity_bytes};
  }

  TimePoint PollBoot() {
    if (clock_.now < next_boot_request_time_) return next_boot_request_time_;
    const StoreIdentity identity = store_.GetIdentity();
    SendToMonitors(witness_.GetStatus());
    SendToMonitors(MakeStorageReport());
    SendToMonitors(BootRequest{.node = options_.id,
                               .address = options_.address,
                               .rack = options_.rack,
                               .weight = options_.weight,
                               .store_id = identity.store_id,
                               .boot_count = identity.boot_count,
                               .boot_nonce = boot_nonce_,
                               .durable_sequence = store_.GetDurableSequence(),
                               .confirmed_incarnation = confirmed_incarnation_,
                               .logs = ListStoredLogs(recovered_groups_, epoch_mark_, disk_trust_.GetProofScope())});
    next_boot_request_time_ = clock_.now + options_.monitor_retry_interval;
    return next_boot_request_time_;
  }

  TimePoint PollControl() {
    TimePoint deadline = detector_->Poll();
    map_follower_.ExpectEpoch(detector_->GetNewestEpoch());
    deadline = std::min(deadline, map_follower_.Poll());
    // The status has no timer of its own: the heartbeats wake an idle node often enough.
    if (reporter_ && reporter_->IsCheckDue()) {
      epoch_mark_.SyncEpochAfterDelay(GetMap().epoch, options_.epoch_mark_delay);
      reporter_->CheckStatus();
    }
    if (storage_reporter_) deadline = std::min(deadline, storage_reporter_->Poll());
    return stop_deadline_ ? std::min(deadline, PollStop()) : deadline;
  }

  void HandleBootReply(PeerId monitor, const BootReply& reply) {
    switch (reply.outcome) {
      case BootReply::Outcome::kRegistered:
        // If the boot still holds, the map that has not reached it may be of an abandoned history.
        if (std::exchange(incarnation_, reply.incarnation) == reply.incarnation) map_follower_.Reset();
        if (reply.return_epoch) override_epoch_ = std::max(override_epoch_, *reply.return_epoch);
        boot_map_deadline_ = clock_.now + options_.boot_map_timeout;
        detector_.emplace(options_.liveness, FailureDetector::Identity{options_.id, incarnation_, monitors_}, clock_,
                          GetMap(), network_, [this] { return store_.GetDurableSequence(); });
        map_follower_.Start(static_cast<uint32_t>(monitor.id), incarnation_.value());
        // After a repeated registration the map may already have `incarnation_`, and then no delta follows.
        if (GetMap().GetNode(options_.id).incarnation == incarnation_) HandleMapDelta({});
        return;
      case BootReply::Outcome::kRolledBack:
        if (std::exchange(has_reused_boot_count_, false)) {
          // That start has registered, and a copy of this store may have served since.
          KASKADE_COVER("node.reused_boot_count_refused");
          if (!KASKADE_PLANTED_BUG("keep_proof_of_registered_boot")) disk_trust_.DiscardProof();
          store_.RaiseBootCount();
          return RestartBoot();
        }
        KASKADE_COVER("node.boot_rolled_back");
        store_.RenewStoreId();
        return RestartBoot();
      case BootReply::Outcome::kDiverged:
        KASKADE_COVER("node.boot_diverged");
        spdlog::warn("{}; this node marks its copies as diverged", EscapeText(reply.reason));
        disk_trust_.DiscardProof();
        // The store keeps a prefix of the mutations, so the mark stays until no copy counts.
        if (!KASKADE_PLANTED_BUG("keep_late_history")) MarkCopiesDiverged(store_, recovered_groups_);
        epoch_mark_.Reset();
        map_follower_.Reset();
        return RestartBoot();
      case BootReply::Outcome::kConfirm:
        if (std::exchange(confirmed_incarnation_, reply.incarnation) != reply.incarnation) next_boot_request_time_ = {};
        return;
      case BootReply::Outcome::kDiscardProof:
        if (disk_trust_.GetProofScope() != DiskProofScope::kNone) next_boot_request_time_ = {};
        disk_trust_.DiscardProof();
        return;
      case BootReply::Outcome::kRefused:
        exit_status_ =
            MakeError(StatusCode::kInvalidArgument, "the monitors refuse node {}: {}", options_.id, reply.reason);
        return;
    }
  }

  // Replies to the earlier requests no longer match.
  void RestartBoot() {
    boot_nonce_ = std::mt19937_64(boot_nonce_)();
    next_boot_request_time_ = {};
  }

  // Only a boot can mark the copies, since the groups have their logs in memory.
  void RestartAfterDivergence() {
    KASKADE_COVER("node.running_node_diverged");
    epoch_mark_.RecordEpoch(GetMap().epoch);
    needs_restart_ = !stop_deadline_;
    exit_status_ = MakeError(StatusCode::kUnavailable, "the certified history has abandoned epoch {} of node {}",
                             epoch_mark_.GetEpoch(), options_.id);
  }

  void HandleMapDelta(const MapDelta& delta) {
    const ClusterMap& map = GetMap();
    for (const NodeChange& change : delta.nodes) detector_->HandleNodeChange(change.node);
    if (exit_status_ || map.epoch < incarnation_.value()) return;
    const NodeRecord& record = map.GetNode(options_.id);
    if (record.incarnation != incarnation_ || record.address.empty() ||
        (data_service_ && record.generation != generation_)) {
      exit_status_ = MakeError(StatusCode::kUnavailable,
                               "node {} booted in epoch {}, but by epoch {} another process has taken its ID, or an "
                               "operator has removed it or declared its store lost",
                               options_.id, incarnation_, map.epoch);
      return;
    }
    if (data_service_) {
      data_service_->HandleMapDelta(delta);
      if (delta.nodes.size() > 1) reporter_->PostponeStatus();
      return;
    }
    generation_ = record.generation;
    epoch_mark_.RecordEpoch(map.epoch);
    store_.RequestSync();  // The next boot keeps its proof only if the store has this epoch (rule O).
    ControlPlane& control_plane = *this;
    data_service_ = DataService::Create(options_.group, map.GetMember(options_.id), incarnation_, clock_, map, store_,
                                        disk_trust_, std::move(recovered_groups_), network_, control_plane);
    data_service_->SetOverrideEpoch(override_epoch_);
    prober_.emplace(options_.takeover_trigger, clock_, map, network_, *data_service_,
                    [this](NodeId node) { SuspectNode(node); });
    pair_checker_.emplace(map, store_, epoch_mark_, network_);
    reporter_.emplace(options_, incarnation_, clock_, map, store_, epoch_mark_, *detector_, *data_service_, network_);
    storage_reporter_.emplace(options_, MakeStorageReport(), clock_, map, store_, *data_service_, network_);
  }

  TimePoint PollStop() {
    if (!GetMap().GetNode(options_.id).up) {
      stop_deadline_ = std::min(*stop_deadline_, clock_.now + options_.stop_redirect_time);
    }
    const bool has_monitor = disconnected_monitors_.size() < monitors_.size();
    if (has_monitor && clock_.now < *stop_deadline_) return *stop_deadline_;
    disk_trust_.WriteStopRecord();
    reporter_->SendLastStatus();  // Rule O: the last durable sequence.
    exit_status_ = Status();
    return kNever;
  }

  const NodeOptions options_;
  const Clock& clock_;
  Store& store_;
  WitnessService& witness_;
  Network& network_;
  const std::vector<PeerId> monitors_ = MakeMonitorPeers(options_.monitor_count);
  std::set<PeerId> disconnected_monitors_;  // Those not heard from since a disconnect.
  MapFollower map_follower_;

  bool has_reused_boot_count_;  // Rule O: it repeats the boot of a start that may not have registered.
  DiskTrust disk_trust_;
  std::vector<StoredGroup> recovered_groups_;  // Until the data service takes them.
  EpochMark epoch_mark_;
  uint64_t boot_nonce_;
  Incarnation confirmed_incarnation_ = 0;
  TimePoint next_boot_request_time_;
  TimePoint boot_map_deadline_;
  std::set<PeerId> denying_monitors_;

  Incarnation incarnation_ = 0;
  uint32_t generation_ = 0;
  Epoch override_epoch_ = 0;                   // The highest override or return epoch that a monitor has announced.
  Epoch announced_override_epoch_ = 0;         // Likewise, but only of an override.
  std::optional<FailureDetector> detector_;    // Set once the boot is committed.
  std::unique_ptr<DataService> data_service_;  // Set once the map has reached `incarnation_` (rule B).
  std::optional<PairChecker> pair_checker_;
  std::optional<PrimaryProber> prober_;     // Set together with `data_service_`.
  std::optional<StatusReporter> reporter_;  // Likewise.
  std::optional<StorageReporter> storage_reporter_;

  std::optional<TimePoint> stop_deadline_;
  TimePoint control_deadline_;  // Until then a Poll for the data path touches none of the state above.
  std::optional<Status> exit_status_;
  bool needs_restart_ = false;
};

}  // namespace

std::unique_ptr<Node> Node::Create(const NodeOptions& options, const Clock& clock, Store& store,
                                   ProofMemory& proof_memory, WitnessService& witness, Network& network) {
  return std::make_unique<NodeImpl>(options, clock, store, proof_memory, witness, network);
}

}  // namespace kaskade
