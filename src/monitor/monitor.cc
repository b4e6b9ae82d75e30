#include "monitor/monitor.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/instrumentation.h"
#include "base/log.h"
#include "liveness/failure_arbiter.h"
#include "monitor/admin/admin_service.h"
#include "monitor/boot_history.h"
#include "monitor/boot_registry.h"
#include "monitor/candidate_states.h"
#include "monitor/epochs/epoch_log.h"
#include "monitor/epochs/epoch_planner.h"
#include "monitor/epochs/leadership.h"
#include "monitor/epochs/map_history.h"
#include "monitor/epochs/map_publisher.h"
#include "monitor/era_policy.h"
#include "monitor/held_groups.h"
#include "monitor/map_rebuilder.h"
#include "monitor/release_gate.h"
#include "monitor/report_table.h"
#include "monitor/sequence_table.h"
#include "monitor/session_verifier.h"
#include "monitor/status_relay.h"
#include "monitor/store_probe.h"
#include "monitor/voter_recovery.h"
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
        store_(store),
        log_(
            options_, clock, network, store, [this](const EpochRecord& record) { HandleRecord(record); },
            [this] { HandleReplacement(); }),
        probe_(options_, clock, log_, store),
        arbiter_(FailureArbiter::Create(options_.liveness, clock, GetMap(), network)),
        leadership_(options_, clock, GetMap(), *arbiter_, network),
        publisher_(options_, clock, GetMap(), network),
        reports_(options_, clock, GetState()),
        status_relay_(options_, clock, GetMap(), reports_, *arbiter_, network),
        waiting_groups_(GetMap(), reports_),
        sequences_(options_, clock, GetMap(), *arbiter_, store),
        boot_history_(options_, clock, log_, *arbiter_, network),
        boots_(options_, clock, log_, boot_history_, sequences_, network),
        verifier_(options_, clock, GetState(), network),
        session_(options_, clock, log_, boot_history_, reports_, network),
        eras_(options_, clock, GetState(), reports_, network),
        planner_(options_, clock, GetState(), reports_, *arbiter_, sequences_, verifier_, session_, eras_, boots_),
        candidates_(options_, clock, log_, leadership_, network),
        rebuilder_(clock, log_, candidates_, verifier_, boot_history_, reports_, sequences_, network),
        admin_({options_, clock, log_, reports_, leadership_, planner_, verifier_, probe_, sequences_, waiting_groups_,
                eras_, *arbiter_},
               rebuilder_, network) {}

  void HandleMessage(PeerId sender, Message&& message) override {
    if (!AdmitMessage(sender, message, network_, clock_.now) || arbiter_->HandleMessage(sender, message)) return;
    if (sender.role == Role::kMonitor) {
      HandleMonitorMessage(sender.id, message);
    } else if (const auto* request = std::get_if<MapRequest>(&message)) {
      HandleMapRequest(sender, request->known_epoch);
    } else if (const auto* subscription = std::get_if<MapSubscription>(&message)) {
      if (sender.role == Role::kNode) {
        log_.HandleNodeClaim(static_cast<NodeId>(sender.id), subscription->known_epoch);
        // A snapshot would make the node delete the groups that it received in the lost epochs.
        if (IsLostEpochClaim(GetState(), static_cast<NodeId>(sender.id), subscription->known_epoch))
          return publisher_.HandleDisconnect(sender);
      }
      publisher_.HandleSubscription(sender, subscription->known_epoch);
    } else if (sender.role == Role::kNode) {
      status_relay_.HandleNodeMessage(static_cast<NodeId>(sender.id), message);
      HandleNodeMessage(static_cast<NodeId>(sender.id), std::move(message));
    } else if (const auto* command = std::get_if<AdminRequest>(&message); command && sender.role == Role::kAdmin) {
      admin_.HandleRequest(sender, *command, is_leader_);
    }
  }

  void HandleDisconnect(PeerId peer, const Status& cause) override {
    if (cause.code() == StatusCode::kIoError) arbiter_->HandleDisconnect(peer);
    publisher_.HandleDisconnect(peer);
    if (peer.role == Role::kMonitor) leadership_.HandleDisconnect(peer.id);
    connection_log_.LogFailure(peer, cause, clock_.now);
  }

  TimePoint Poll() override {
    arbiter_->SetDeferring(leadership_.MayOtherMonitorLead());
    TimePoint deadline = probe_.Poll();
    if (log_.IsLoaded()) {
      boot_history_.Poll();
      session_.Poll();
    }
    admin_.RunWaitingRequests();
    deadline = std::min({deadline, log_.Poll(), arbiter_->Poll()});
    if (log_.IsLoaded()) {
      if (!is_started_) Start();
      deadline = std::min(deadline, sequences_.Poll());
    }
    // A witness that claims a newer epoch confirms nothing, and the other monitors rely on this one's result.
    if (is_started_ && (HasNewestEpoch() || KASKADE_PLANTED_BUG("verify_map_despite_claim")))
      verifier_.CheckWitnesses();
    const bool is_ready = is_started_ && verifier_.IsVerified() && sequences_.IsLoaded() && planner_.IsWarm();
    // The beacon interval is also the tick of all policy timers.
    status_relay_.Poll();
    leadership_.UpdateYielding(arbiter_->CompareHeardNodes());
    // A monitor that has just started takes an offer to lead as proof that the map is verified.
    const bool is_session_verified = session_.IsVerified() && store_.IsSessionCurrent();
    const MonitorBeacon beacon = MakeBeacon(is_ready && !verifier_.HasUncommittedHolds() && is_session_verified);
    deadline = std::min(deadline, leadership_.SendBeacon(beacon, status_relay_.LacksDirectReports()));
    if (is_ready) planner_.EvaluateBoots(is_leader_ && log_.CanCommit());
    UpdateLeadership(is_ready);
    const bool is_acting = is_leader_ && is_ready && !log_.IsStoreBehind() && !leadership_.IsYielding();
    arbiter_->SetEchoing(is_acting && sequences_.IsSaving() && probe_.GetStatus().ok());
    if (is_acting && log_.CanCommit()) CommitNextEpoch();
    return std::min(deadline, publisher_.Poll());
  }

  const ClusterMap& GetMap() const override { return GetState().map; }
  const MonitorState& GetState() const override { return log_.GetState(); }
  bool IsLeader() const override { return is_leader_; }
  bool IsMapVerified() const override { return verifier_.IsVerified() && HasNewestEpoch(); }
  GroupCounts CountGroups() const override { return reports_.CountGroups(); }
  std::map<NodeId, std::vector<GroupId>> ListGroupsByAwaitedNode() const override {
    return waiting_groups_.ListGroupsByAwaitedNode();
  }
  ClusterHealth GetHealth() override { return SummarizeHealth(admin_.GetView()); }
  bool MayBeIsolated() const override { return kaskade::MayBeIsolated(admin_.GetView()); }
  MapStoreHealth GetMapStoreHealth() const override { return AssessMapStore(admin_.GetView()); }

  void SetBackup(const EpochRecord& snapshot) override {
    log_.HandleEpochClaim(snapshot.delta.epoch);
    candidates_.SetBackup(snapshot);
    if (snapshot.delta.epoch == 0) return;
    verifier_.HandleBackup();
    boot_history_.HandleBackup();
  }
  const std::set<NodeId>& GetForgottenNodes() const override { return boot_history_.GetForgottenNodes(); }
  void SetForgottenNodes(const std::set<NodeId>& nodes) override { boot_history_.SetForgottenNodes(nodes); }

 private:
  bool HasNewestEpoch() const { return !log_.IsStoreBehind() && log_.GetNewestEpoch() == GetMap().epoch; }

  void HandleMapRequest(PeerId sender, Epoch known_epoch) {
    // A client needs a map only to find the nodes, which correct it.
    const ClusterMap& backup = candidates_.GetBackup().map;
    if (known_epoch == 0 && GetMap().groups.empty() && !backup.groups.empty() && sender.role != Role::kNode &&
        (!probe_.GetStatus().ok() || log_.IsStoreBehind())) {
      if (!backup_update_) backup_update_ = MakeMapUpdate(backup.MakeSnapshot());
      return network_.Send(sender, *backup_update_);
    }
    if (!log_.IsLoaded()) return;
    const bool is_lost = sender.role != Role::kNode && IsMapVerified() && log_.CheckEpochIsAbsent(known_epoch);
    publisher_.HandleRequest(sender, is_lost ? 0 : known_epoch);
  }

  void HandleNodeMessage(NodeId node, Message&& message) {
    if (auto* status = std::get_if<NodeStatus>(&message)) {
      // A node of release 0244dab must not be marked up beside ballots.
      if (AllowsBallots(std::max(GetMap().epoch, status->map_epoch)) && !GetMap().GetNode(node).up &&
          !network_.IsConnected(MakeNodePeer(node)))
        return;
      for (const Epoch epoch : {status->map_epoch, status->newest_row_version}) log_.HandleNodeClaim(node, epoch);
      verifier_.HandleNodeClaim(node);
      boots_.HandleStatus(node);
      if (!status->stopping && status->incarnation == GetMap().GetNode(node).incarnation) arbiter_->HandleStatus(node);
      if (status->incarnation == GetMap().GetNode(node).incarnation) boot_history_.HandleStatus(node);
      sequences_.HandleStatus(node, *status);
      reports_.HandleStatus(node, std::move(*status));
      eras_.HandleStatus(node);
      planner_.HandleStatus(node);
    } else if (auto* boot = std::get_if<BootRequest>(&message); boot != nullptr && boot->node == node) {
      log_.HandleNodeClaim(node, FindNewestEpoch(*boot));
      verifier_.HandleBootRequest(*boot);
      rebuilder_.HandleBootRequest(*boot);
      boots_.HandleRequest(std::move(*boot));
    } else if (const auto* waits = std::get_if<WaitReport>(&message)) {
      waiting_groups_.HandleReport(node, *waits);
    } else if (const auto* lag = std::get_if<CopyLagReport>(&message)) {
      reports_.HandleCopyLag(node, *lag);
    } else if (const auto* batch = std::get_if<RowChangeBatch>(&message)) {
      for (const RowChangeRequest& request : batch->requests) planner_.HandleRowChangeRequest(node, request);
    } else if (const auto* terms = std::get_if<TermRequestBatch>(&message)) {
      for (const TermRequest& request : terms->requests) planner_.HandleTermRequest(node, request);
    } else if (const auto* update = std::get_if<MapUpdate>(&message)) {
      rebuilder_.HandleUpdate(node, *update);
    } else if (auto* known = std::get_if<KnownNodes>(&message)) {
      rebuilder_.HandleKnownNodes(node, std::move(*known));
    } else if (const auto* inspection = std::get_if<InspectReply>(&message)) {
      rebuilder_.HandleInspection(node, *inspection);
    } else if (const auto* beacon = std::get_if<RelayedBeacon>(&message)) {
      leadership_.HandleRelayedBeacon(node, *beacon);
    }
  }

  void HandleMonitorMessage(uint64_t index, const Message& message) {
    if (const auto* beacon = std::get_if<MonitorBeacon>(&message)) {
      leadership_.HandleBeacon(index, *beacon);
      log_.HandleEpochClaim(beacon->epoch);
      session_.HandleBeacon(index, *beacon);
      // A monitor on an older map may not have noticed yet that the store was replaced.
      if (beacon->can_lead && log_.IsLoaded() && beacon->epoch >= GetMap().epoch) verifier_.MarkVerified();
    } else if (std::holds_alternative<MapRequest>(message)) {
      candidates_.HandleRequest(index);
    } else if (const auto* states = std::get_if<KnownStates>(&message)) {
      if (rebuilder_.IsRebuildNeeded()) candidates_.HandleStates(index, *states);
    } else if (const auto* notice = std::get_if<EpochNotice>(&message); notice != nullptr && log_.IsLoaded()) {
      log_.HandleNotice(*notice);
    } else if (const auto* query = std::get_if<BootHistoryRequest>(&message)) {
      boot_history_.HandleRequest(index, *query);
    } else if (const auto* reply = std::get_if<BootHistoryReply>(&message)) {
      boot_history_.HandleReply(index, *reply);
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
    for (const auto& [node, changed] : record.delta.nodes) {
      if (!changed.address.empty()) network_.SetAddress(MakeNodePeer(node), changed.address);
    }
    session_.HandleRecord();
    arbiter_->HandleMapChange();
    reports_.HandleDelta(record.delta);
    planner_.HandleDelta(record.delta);
    // Such a node may have subscribed before `record` skipped its epoch.
    for (const auto& [node, epoch] : log_.GetLostEpochClaims()) {
      if (!KASKADE_PLANTED_BUG("publish_to_lost_subscriber")) publisher_.HandleDisconnect(MakeNodePeer(node));
    }
    publisher_.HandleDelta(record.delta);
    stalled_since_.reset();
    const bool was_own = std::exchange(has_committed_last_, record.leader_index == options_.index);
    if (was_own && !has_committed_last_ && is_leader_) {
      leadership_.HandleRivalCommit(record.leader_index, arbiter_->CompareHeardNodes());
    }
    if (log_.IsLoaded()) LogRecord(record);
  }

  void HandleReplacement() {
    verifier_.Reset();
    sequences_.Reload();
  }

  void Start() {
    is_started_ = true;
    spdlog::info("loaded the map at epoch {}", GetMap().epoch);
    planner_.Start();
    for (NodeId node = 0; node < GetMap().nodes.size(); ++node) {
      if (GetMap().nodes[node].up) network_.Send(MakeNodePeer(node), StatusRequest{GetMap().epoch});
    }
  }

  MonitorBeacon MakeBeacon(bool is_ready) const {
    return {candidates_.GetHighestOwnEpoch(),
            is_ready && log_.IsStoreAvailable() && !log_.IsStoreBehind() && !arbiter_->MayBeCutOff()};
  }

  void UpdateLeadership(bool is_ready) {
    // Only a leader commits the holds that verify a session, and one that leads without an offer may not reach etcd.
    const bool awaits_holds = !session_.IsVerified() && store_.IsSessionCurrent() && !leadership_.HasOtherCandidate();
    if (!is_ready || log_.IsStoreBehind() || leadership_.IsYielding() ||
        !(awaits_holds || planner_.HasRequestedWork() || arbiter_->HasReturningNode() || boots_.HasWithheldReply())) {
      stalled_since_.reset();
    } else if (!stalled_since_) {
      stalled_since_ = clock_.now;
    }
    // The leader sends beacons but does not act: it may be cut off from the nodes.
    const bool is_stalled = stalled_since_ && clock_.now >= *stalled_since_ + options_.stalled_leader_timeout;
    const bool should_lead = is_stalled || leadership_.ShouldLead(GetState().leader_index);
    if (should_lead == is_leader_) return;
    spdlog::info(should_lead ? "leading" : "standing by");
    is_leader_ = should_lead;
    publisher_.SetLeader(is_leader_);
    if (!is_leader_) admin_.DropRequests();
  }

  void CommitNextEpoch() {
    if (!session_.IsVerified()) {
      if (const auto holds = session_.PlanHolds()) {
        log_.Commit(holds->MakeRecord(), [this](const Status& status) {
          if (status.ok()) session_.MarkVerified();
        });
      }
      return;
    }
    Epoch epoch =
        log_.GetNextEpoch(!AllowsBallots(GetMap().epoch) && MayEnableBallots(options_, GetMap(), boots_, network_));
    if (eras_.SkipsIntoNextEra(epoch)) {
      EpochBuilder holds(GetState(), epoch);
      HoldGroups(holds, [](NodeId) { return true; }, [](const GroupRow&) { return true; });
      return log_.Commit(holds.MakeRecord(), [](const Status&) {});
    }
    if (eras_.CheckNextEraIsDue(epoch)) epoch = log_.SkipLostEpochs(GetEraStart(GetMap().epoch) + kEraLength);
    std::optional<EpochBuilder> builder = planner_.PlanEpoch(epoch);
    EpochStore::DoneCallback done = [this](const Status& status) {
      if (status.ok()) verifier_.MarkVerified();
    };
    if (!builder && admin_.HasChange() && !verifier_.HasUncommittedHolds()) {
      builder.emplace(GetState(), epoch);
      done = admin_.ApplyNextChange(*builder);
      if (!done) return;
      planner_.FinishEpoch(*builder);
    }
    if (builder) log_.Commit(builder->MakeRecord(), std::move(done));
  }

  const MonitorOptions options_;
  const Clock& clock_;
  Network& network_;
  const EpochStore& store_;
  EpochLog log_;
  StoreProbe probe_;
  const std::unique_ptr<FailureArbiter> arbiter_;
  Leadership leadership_;
  MapPublisher publisher_;
  ReportTable reports_;
  StatusRelay status_relay_;
  WaitingGroupTable waiting_groups_;
  SequenceTable sequences_;
  BootHistory boot_history_;
  BootRegistry boots_;
  MapVerifier verifier_;
  SessionVerifier session_;
  EraPolicy eras_;
  EpochPlanner planner_;
  CandidateStates candidates_;
  MapRebuilder rebuilder_;
  AdminService admin_;

  bool is_started_ = false;
  bool is_leader_ = false;
  bool has_committed_last_ = false;
  std::optional<MapUpdate> backup_update_;
  ConnectionFailureLog connection_log_;
  std::optional<TimePoint> stalled_since_;  // Since when requested work has waited without any new epoch.
};

}  // namespace

std::unique_ptr<Monitor> Monitor::Create(const MonitorOptions& options, const Clock& clock, Network& network,
                                         EpochStore& store) {
  return std::make_unique<MonitorImpl>(options, clock, network, store);
}

}  // namespace kaskade
