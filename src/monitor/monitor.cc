#include "monitor/monitor.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/log.h"
#include "liveness/failure_arbiter.h"
#include "monitor/admin/admin_service.h"
#include "monitor/boot_registry.h"
#include "monitor/epochs/epoch_log.h"
#include "monitor/epochs/epoch_planner.h"
#include "monitor/epochs/leadership.h"
#include "monitor/epochs/map_publisher.h"
#include "monitor/report_table.h"
#include "monitor/sequence_table.h"
#include "monitor/status_relay.h"
#include "monitor/store_probe.h"
#include "wire/connection_failures.h"
#include "wire/message_validation.h"

namespace kaskade {
namespace {

// Logs the nodes that `record` marks up or down.
void LogRecord(const EpochRecord& record) {
  constexpr size_t kMaxLoggedNodes = 50;
  std::string nodes;
  for (size_t index = 0; index < std::min(record.delta.nodes.size(), kMaxLoggedNodes); ++index) {
    const auto& [node, changed] = record.delta.nodes[index];
    nodes += fmt::format("; node {} {}{}{}{}{}", node, changed.up ? "up" : "down", changed.in ? "" : " out",
                         changed.evicted ? " evicted" : "", changed.slow ? " slow" : "", changed.full ? " full" : "");
  }
  spdlog::info("epoch {} by monitor {}: {} rows, {} nodes{}", record.delta.epoch, record.leader_index,
               record.delta.rows.size(), record.delta.nodes.size(), nodes);
}

class MonitorImpl final : public Monitor {
 public:
  MonitorImpl(const MonitorOptions& options, const Clock& clock, Network& network, EpochStore& store)
      : options_(options),
        clock_(clock),
        network_(network),
        log_(options_, clock, network, store, [this](const EpochRecord& record) { HandleRecord(record); }),
        probe_(options_, clock, log_, store),
        arbiter_(FailureArbiter::Create(options_.liveness, clock, GetMap(), network, options.uses_takeovers)),
        leadership_(options_, clock, GetMap(), *arbiter_, network),
        publisher_(options_, clock, GetState(), *arbiter_, network),
        reports_(options_, clock, GetState()),
        status_relay_(options_, clock, GetMap(), reports_, *arbiter_, network),
        waiting_groups_(GetMap(), reports_),
        sequences_(options_, clock, GetState(), *arbiter_, store),
        boots_(options_, clock, log_, sequences_, network),
        planner_(options_, clock, log_, reports_, *arbiter_, sequences_, boots_, waiting_groups_),
        admin_({options_, clock, log_, reports_, leadership_, planner_, probe_, sequences_, waiting_groups_, *arbiter_},
               network) {}

  void HandleMessage(PeerId sender, Message&& message) override {
    if (!AdmitMessage(sender, message, network_, clock_.now) || arbiter_->HandleMessage(sender, message) ||
        log_.HandleMessage(sender, message))
      return;
    if (sender.role == Role::kMonitor) {
      HandleMonitorMessage(sender.id, message);
    } else if (const auto* request = std::get_if<MapRequest>(&message)) {
      HandleMapRequest(sender, request->known_epoch);
    } else if (const auto* subscription = std::get_if<MapSubscription>(&message)) {
      if (sender.role == Role::kNode) log_.HandleNodeClaim(static_cast<NodeId>(sender.id), subscription->known_epoch);
      AnnounceOverride(sender);
      // Rule E4: the store may yet replace the state, and a node without a map names no epoch that would contradict it.
      const bool is_premature = sender.role == Role::kNode && subscription->known_epoch == 0 && !log_.IsLoaded();
      if (!is_premature && !log_.GetAcceptors().HasOtherHistoryId(sender))
        publisher_.HandleSubscription(sender, subscription->known_epoch);
    } else if (sender.role == Role::kNode) {
      status_relay_.HandleNodeMessage(static_cast<NodeId>(sender.id), message);
      HandleNodeMessage(static_cast<NodeId>(sender.id), std::move(message));
    } else if (const auto* command = std::get_if<AdminRequest>(&message); command && sender.role == Role::kAdmin) {
      admin_.HandleRequest(sender, *command, is_elected_);
    }
  }

  void HandleDisconnect(PeerId peer, const Status& cause) override {
    if (cause.code() == StatusCode::kIoError) arbiter_->HandleDisconnect(peer);
    publisher_.HandleDisconnect(peer);
    log_.HandleDisconnect(peer);
    if (peer.role == Role::kMonitor) leadership_.HandleDisconnect(peer.id);
    connection_log_.LogFailure(peer, cause, clock_.now);
  }

  TimePoint Poll() override {
    arbiter_->SetDeferring(leadership_.MayOtherMonitorLead());
    TimePoint deadline = probe_.Poll();
    admin_.RunWaitingRequests(is_elected_);
    deadline = std::min({deadline, log_.Poll(), arbiter_->Poll()});
    if (log_.IsLoaded() && !is_started_) Start();
    // The saved sequences of incarnations that an older map lacks would be ignored, and overwritten.
    if (log_.IsConfirmed()) deadline = std::min(deadline, sequences_.Poll());
    const bool is_ready = log_.IsConfirmed() && sequences_.IsLoaded() && planner_.IsWarm() &&
                          (GetState().HasWitnesses() || !log_.IsStoreBehind());
    // The beacon interval is also the tick of all policy timers.
    status_relay_.Poll();
    leadership_.UpdateYielding(arbiter_->CompareHeardNodes());
    // Monitors that all defer a verdict would otherwise take turns for as long as the witnesses form no quorum.
    const bool may_be_cut_off = arbiter_->MayBeCutOff() && !log_.HasUncertifiedRecord();
    MonitorBeacon beacon{GetMap().epoch, is_ready && log_.GetStoreStatus().ok() && !may_be_cut_off};
    if (GetMap().HasVersion(ClusterVersion::kServersAfter030) && log_.GetCertifier().AwaitsSyncs())
      beacon.awaits_syncs = true;
    deadline = std::min(deadline, leadership_.SendBeacon(beacon, status_relay_.LacksDirectReports()));
    if (is_ready) planner_.EvaluateBoots(is_leader_ && log_.CanCommit());
    UpdateLeadership(is_ready);
    // A monitor yields if it hears few nodes, as it does during an override. That would suspend the override.
    const bool is_acting = is_leader_ && (!leadership_.IsYielding() || log_.IsOverriding());
    if (is_acting) deadline = std::min(deadline, log_.Lead());
    reports_.SetUnrecordedFailures(log_.LacksQuorum() ? ListUnheardNodes() : std::vector<NodeId>());
    arbiter_->SetEchoing(is_acting && is_ready && sequences_.IsSaving() && probe_.GetStatus().ok() &&
                         !log_.LacksQuorum());
    if (is_acting && is_ready && log_.CanCommit()) CommitNextEpoch();
    return std::min(deadline, publisher_.Poll());
  }

  const ClusterMap& GetMap() const override { return GetState().map; }
  const MonitorState& GetState() const override { return log_.GetState(); }
  bool IsLeader() const override { return is_elected_; }
  bool IsMapVerified() const override { return log_.IsConfirmed() && !log_.GetClaims().HasOpenClaim(); }
  GroupCounts CountGroups() const override { return reports_.CountGroups(); }
  std::map<NodeId, std::vector<GroupId>> ListGroupsByAwaitedNode() const override {
    return waiting_groups_.ListGroupsByAwaitedNode();
  }
  ClusterHealth GetHealth() override { return SummarizeHealth(admin_.GetView()); }
  bool MayBeIsolated() const override { return kaskade::MayBeIsolated(admin_.GetView()); }
  MapStoreHealth GetMapStoreHealth() const override { return AssessMapStore(admin_.GetView()); }

  void SetBackup(const EpochRecord& snapshot) override { log_.SetBackup(snapshot); }
  void SubmitEdit(std::function<Status(EpochBuilder&)> edit) override {
    if (is_elected_) admin_.SubmitChange(std::move(edit));
  }

 private:
  void HandleMapRequest(PeerId sender, Epoch known_epoch) {
    // Any certified map lets a client find the nodes, which correct it.
    if (!log_.IsLoaded() && GetMap().groups.empty()) return;
    const bool may_deny = sender.role != Role::kNode && IsMapVerified();
    const bool is_lost = may_deny && log_.CheckEpochIsAbsent(known_epoch);
    if ((is_lost || (may_deny && GetState().IsSkipped(known_epoch))) && sender.role != Role::kMonitor)
      network_.Send(sender, EpochDenial{known_epoch});
    AnnounceOverride(sender);
    publisher_.HandleRequest(sender, is_lost ? 0 : known_epoch);
  }

  // Rule Q: a node must know of an override before its map lets a primary of a later term truncate its logs.
  void AnnounceOverride(PeerId peer) {
    if (peer.role == Role::kNode && GetState().override_epoch != 0)
      network_.Send(peer, StatusRequest{GetMap().epoch, GetState().override_epoch});
  }

  void HandleNodeMessage(NodeId node, Message&& message) {
    if (auto* status = std::get_if<NodeStatus>(&message)) {
      if (log_.GetAcceptors().HasOtherHistoryId(MakeNodePeer(node))) return;
      for (const Epoch epoch : {status->map_epoch, status->newest_row_version}) {
        log_.HandleNodeClaim(node, epoch);
        if (is_leader_ && log_.GetClaims().IsAbandoned(epoch) && log_.GetAcceptors().FindStatus(MakeNodePeer(node))) {
          network_.Send(MakeNodePeer(node),
                        BootReply{.outcome = BootReply::Outcome::kDiverged, .incarnation = status->incarnation});
        }
      }
      boots_.HandleStatus(node);
      if (!status->stopping && status->incarnation == GetMap().GetNode(node).incarnation) arbiter_->HandleStatus(node);
      sequences_.HandleStatus(node, *status);
      reports_.HandleStatus(node, std::move(*status));
      planner_.HandleStatus(node);
    } else if (auto* boot = std::get_if<BootRequest>(&message); boot != nullptr && boot->node == node) {
      const Epoch epoch = FindNewestEpoch(*boot);
      log_.HandleNodeClaim(node, epoch, epoch == 0 && boot->store_id != GetState().GetLedger(node).store_id);
      boots_.HandleRequest(std::move(*boot));
    } else if (const auto* waits = std::get_if<WaitReport>(&message)) {
      waiting_groups_.HandleReport(node, *waits);
    } else if (const auto* lag = std::get_if<CopyLagReport>(&message)) {
      reports_.HandleCopyLag(node, *lag);
    } else if (const auto* quarantine = std::get_if<QuarantineReport>(&message)) {
      reports_.HandleQuarantineReport(node, *quarantine);
    } else if (auto* storage = std::get_if<StorageReport>(&message)) {
      reports_.HandleStorageReport(node, std::move(*storage));
    } else if (const auto* batch = std::get_if<RowChangeBatch>(&message)) {
      for (const RowChangeRequest& request : batch->requests) planner_.HandleRowChangeRequest(node, request);
    } else if (const auto* terms = std::get_if<TermRequestBatch>(&message)) {
      for (const TermRequest& request : terms->requests) planner_.HandleTermRequest(node, request);
    } else if (const auto* beacon = std::get_if<RelayedBeacon>(&message)) {
      leadership_.HandleRelayedBeacon(node, *beacon);
    }
  }

  void HandleMonitorMessage(uint64_t index, const Message& message) {
    if (const auto* beacon = std::get_if<MonitorBeacon>(&message)) {
      leadership_.HandleBeacon(index, *beacon);
      log_.HandleBeacon(MakeMonitorPeer(index), *beacon);
      // Another proposer would wait for the same syncs, and preempt that one.
      if (beacon->awaits_syncs && !is_leader_) stalled_since_.reset();
    } else if (const auto* request = std::get_if<StatusRelayRequest>(&message)) {
      status_relay_.HandleRequest(index, *request);
    } else if (const auto* relayed = std::get_if<RelayedStatus>(&message);
               relayed && GetMap().GetNode(relayed->node).up) {
      if (relayed->waits) HandleNodeMessage(relayed->node, *relayed->waits);
      HandleNodeMessage(relayed->node, relayed->copy_lag);
      HandleNodeMessage(relayed->node, relayed->status);
    }
  }

  void HandleRecord(const EpochRecord& record) {
    if (options_.on_certified) options_.on_certified(record);
    if (record.delta.base_epoch == 0 && !log_.IsConfirmed()) sequences_.Reload();
    if (!GetState().MayDescendFrom(previous_epoch_)) arbiter_->ForgetDurableSequences();
    previous_epoch_ = GetMap().epoch;
    network_.SetClusterVersion(GetMap().settings.GetVersion());
    for (const auto& [node, changed] : record.delta.nodes) {
      if (!changed.address.empty()) network_.SetAddress(MakeNodePeer(node), changed.address);
    }
    arbiter_->HandleMapChange();
    reports_.HandleDelta(record.delta);
    planner_.HandleDelta(record.delta);
    for (NodeId node = 0; record.override_epoch != 0 && node < GetMap().nodes.size(); ++node) {
      if (network_.IsConnected(MakeNodePeer(node))) AnnounceOverride(MakeNodePeer(node));
    }
    publisher_.HandleDelta(record.delta);
    admin_.HandleDelta(record.delta);
    stalled_since_.reset();
    const bool was_own = std::exchange(has_committed_last_, record.leader_index == options_.index);
    if (was_own && !has_committed_last_ && is_leader_) {
      leadership_.HandleRivalCommit(record.leader_index, arbiter_->CompareHeardNodes());
    }
    if (log_.IsLoaded()) LogRecord(record);
  }

  std::vector<NodeId> ListUnheardNodes() const {
    std::vector<NodeId> nodes;
    for (NodeId node = 0; node < GetMap().nodes.size(); ++node) {
      if (!arbiter_->IsHeard(node) || std::ranges::binary_search(arbiter_->GetFailedNodes(), node))
        nodes.push_back(node);
    }
    return nodes;
  }

  void Start() {
    is_started_ = true;
    spdlog::info("loaded the map at epoch {}", GetMap().epoch);
    planner_.Start();
    for (NodeId node = 0; node < GetMap().nodes.size(); ++node) {
      if (GetMap().nodes[node].up) network_.Send(MakeNodePeer(node), StatusRequest{GetMap().epoch});
    }
  }

  void UpdateLeadership(bool is_ready) {
    // The leader may lack a quorum that this monitor can form, if the state names only this one.
    const bool awaits_quorum =
        GetState().HasWitnesses() && log_.IsLoaded() && (!log_.IsConfirmed() || log_.IsStoreBehind());
    const bool has_work =
        is_ready && (planner_.HasRequestedWork() || arbiter_->HasReturningNode() || boots_.HasWithheldReply());
    if (leadership_.IsYielding() || !(awaits_quorum || has_work)) {
      stalled_since_.reset();
    } else if (!stalled_since_) {
      stalled_since_ = clock_.now;
    }
    // The leader sends beacons but does not act: it may be cut off from the nodes.
    const bool is_stalled = stalled_since_ && clock_.now >= *stalled_since_ + options_.stalled_leader_timeout;
    // Only the elected leader answers operators, so that they get one view while the witnesses form no quorum.
    const bool was_elected =
        std::exchange(is_elected_, log_.IsOverriding() || leadership_.ShouldLead(GetState().leader_index));
    if (was_elected && !is_elected_) admin_.DropRequests();
    if (is_leader_ == (is_elected_ || is_stalled)) return;
    is_leader_ = !is_leader_;
    spdlog::info(is_leader_ ? "leading" : "standing by");
    publisher_.SetLeader(is_leader_);
    if (!is_leader_) log_.StopLeading();
  }

  void CommitNextEpoch() {
    if (log_.NeedsNamingEpoch()) {
      log_.Commit(planner_.PlanNamingEpoch().MakeRecord(), [](const Status& /*status*/) {});
    } else if (const std::optional<EpochBuilder> planned = planner_.PlanEpoch()) {
      log_.Commit(planned->MakeRecord(), [](const Status& /*status*/) {});
    } else if (admin_.HasChange()) {
      EpochBuilder builder = planner_.StartEpoch();
      EpochStore::DoneCallback done = admin_.ApplyNextChange(builder);
      if (!done) return;
      planner_.FinishEpoch(builder);
      log_.Commit(builder.MakeRecord(), std::move(done));
    }
  }

  const MonitorOptions options_;
  const Clock& clock_;
  Network& network_;
  EpochLog log_;
  StoreProbe probe_;
  const std::unique_ptr<FailureArbiter> arbiter_;
  Leadership leadership_;
  MapPublisher publisher_;
  ReportTable reports_;
  StatusRelay status_relay_;
  WaitingGroupTable waiting_groups_;
  SequenceTable sequences_;
  BootRegistry boots_;
  EpochPlanner planner_;
  AdminService admin_;

  Epoch previous_epoch_ = 0;  // Of the state before the record that is being handled.
  bool is_started_ = false;
  bool is_elected_ = false;
  bool is_leader_ = false;  // It is elected, or requested work has waited too long for the elected one.
  bool has_committed_last_ = false;
  ConnectionFailureLog connection_log_;
  std::optional<TimePoint> stalled_since_;  // Since when requested work has waited without any new epoch.
};

}  // namespace

std::unique_ptr<Monitor> Monitor::Create(const MonitorOptions& options, const Clock& clock, Network& network,
                                         EpochStore& store) {
  return std::make_unique<MonitorImpl>(options, clock, network, store);
}

}  // namespace kaskade
