#pragma once

// Monitors with an in-memory store and scripted nodes, on simulated time, for this module's tests.

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "map/ballot.h"
#include "monitor/monitor.h"
#include "support/store/memory_witness_storage.h"
#include "wire/admin_json.h"
#include "wire/message_codec.h"
#include "witness/acceptor.h"

namespace kaskade {

// The committed epochs, as etcd would hold them.
struct TestStoreContents {
  Epoch head = 0;
  std::map<Epoch, std::string> records;  // The first may be a snapshot.
  std::map<uint32_t, std::string> sequences;
  size_t written_sequence_bytes = 0;
};

// A node without a data path. It boots, follows the map, and reports each group that it leads as clean.
struct ScriptedNode {
  BootRequest boot;
  NodeStatus status;
  StorageReport storage;  // Without its nonce and groups.
  bool is_running = false;
  bool reports_status = true;
  bool reports_other_epochs = false;  // Otherwise it reports only on the newest map.
  bool sends_heartbeats = true;
  std::optional<BootReply> last_reply;
  Epoch map_epoch = 0;
  std::function<void(GroupHealth&)> edit_health = [](GroupHealth&) {};
  bool has_acceptor = true;    // A node of release 34df209 has none.
  WitnessImage witness_image;  // What its next process starts with, unless `witness_file` is set.
  std::shared_ptr<MemoryWitnessStorage> witness_file;
  std::shared_ptr<Acceptor> acceptor;
  size_t received_witness_bytes = 0;

  // The next process starts with `image`.
  void ReplaceWitnessFile(WitnessImage image) {
    witness_image = std::move(image);
    acceptor.reset();
    witness_file.reset();
    is_running = false;
  }
};

// Messages take 1 ms, and store calls 10 ms.
class MonitorTestCluster {
 public:
  static constexpr PeerId kAdmin = {Role::kAdmin, 1};
  static constexpr Duration kStoreDelay = 10ms;

  // Node N is in rack N modulo `rack_count`. Nothing runs until StartAll.
  MonitorTestCluster(NodeId node_count, uint32_t rack_count, uint32_t group_count) {
    options = {.monitor_count = 3, .group_count = group_count, .initial_node_count = node_count};
    for (NodeId node = 0; node < node_count; ++node) AddNode(std::to_string(node % rack_count));
    ScheduleTick();
  }

  NodeId AddNode(const std::string& rack) {
    const auto node = static_cast<NodeId>(nodes.size());
    nodes.push_back(
        {.boot = {node, "host:" + std::to_string(node), rack, 100, ++last_random_}, .witness_image = {++last_random_}});
    return node;
  }

  void StartAll() {
    for (uint32_t index = 0; index < options.monitor_count; ++index) StartMonitor(index);
    for (NodeId node = 0; node < nodes.size(); ++node) StartNode(node);
    RunFor(3s);
  }

  void StartMonitor(uint32_t index) {
    options.index = index;
    options.seed = 100 * ++last_random_;
    monitors_[index] = std::make_shared<MonitorProcess>(*this);
  }
  void StopMonitor(uint32_t index) { monitors_.erase(index); }
  Monitor& GetMonitor(uint32_t index) { return *monitors_.at(index)->monitor; }

  void StartNode(NodeId node) {
    ScriptedNode& scripted = nodes[node];
    ++scripted.boot.boot_count;
    scripted.boot.boot_nonce = ++last_random_;
    scripted.status = {.store_id = scripted.boot.store_id, .boot_count = scripted.boot.boot_count};
    scripted.map_epoch = 0;
    scripted.is_running = true;
    if (scripted.witness_file) scripted.witness_image = scripted.witness_file->GetDurableImage();
    scripted.witness_file = std::make_shared<MemoryWitnessStorage>(scripted.witness_image);
    scripted.acceptor = std::make_shared<Acceptor>(scripted.boot.boot_nonce, scripted.witness_file.get());
  }

  void KillNode(NodeId node) {
    nodes[node].is_running = false;
    for (const auto& [index, process] : monitors_) process->Send(MakeNodePeer(node), Probe{});
    ReportFailures();
  }

  void SendToMonitor(PeerId sender, uint32_t index, const Message& message) {
    if (!monitors_.contains(index) || !is_reachable(sender, MakeMonitorPeer(index))) return;
    monitors_[index]->Schedule(
        1ms, [sender, message](Monitor& monitor) { monitor.HandleMessage(sender, Message(message)); });
  }
  void SendToMonitors(PeerId sender, const Message& message) {
    for (const auto& [index, process] : monitors_) SendToMonitor(sender, index, message);
  }

  // Repeats `request` for up to 10 s, as an AdminClient does.
  AdminReply CallMonitor(const nlohmann::json& request) {
    admin_reply_ = {.tag = admin_reply_.tag + 1, .code = StatusCode::kUnavailable};
    for (int attempt = 0; attempt < 50 && admin_reply_.code == StatusCode::kUnavailable; ++attempt) {
      SendToMonitors(kAdmin, AdminRequest{admin_reply_.tag, request.dump()});
      RunFor(200ms);
    }
    return admin_reply_;
  }

  // Returns the last reply within `duration`, or kCancelled without one.
  AdminReply CallMonitorOnce(const nlohmann::json& request, Duration duration) {
    admin_reply_ = {.tag = admin_reply_.tag + 1, .code = StatusCode::kCancelled};
    SendToMonitors(kAdmin, AdminRequest{admin_reply_.tag, request.dump()});
    RunFor(duration);
    return admin_reply_;
  }

  // Runs `kaskade rebuild-map --yes`.
  StatusCode OverrideQuorum() {
    const AdminReply plan = CallMonitor({{"command", "rebuild-map"}, {"dry_run", true}});
    if (plan.code != StatusCode::kOk) return plan.code;
    const nlohmann::json nodes = nlohmann::json::parse(plan.json).value("missing_witnesses", nlohmann::json::array());
    return CallMonitorOnce({{"command", "rebuild-map"}, {"missing_witnesses", nodes}}, 5s).code;
  }

  void RunFor(Duration duration) {
    const TimePoint end = clock.now + duration;
    while (events_.begin()->first <= end) {
      auto event = events_.extract(events_.begin());
      clock.now = event.key();
      event.mapped()();
    }
    clock.now = end;
  }

  MonitorOptions options;
  Clock clock = {.now = TimePoint(1h)};
  TestStoreContents store;
  Duration append_delay = kStoreDelay;
  Duration probe_delay = kStoreDelay;
  bool loses_append_replies = false;
  bool fails_reads = false;
  bool is_store_hung = false;  // Reads and probes never finish.
  Status probe_status;
  std::map<GroupId, Term> ballots;  // Terms that their owners report as won.
  std::vector<ScriptedNode> nodes;
  std::function<std::optional<GroupUsage>(GroupId)> count_group = [](GroupId group) { return GroupUsage{group}; };
  std::function<bool(PeerId from, PeerId to)> is_reachable = [](PeerId, PeerId) { return true; };
  ClusterMap map;  // The newest that any monitor has published.
  std::map<NodeId, TimePoint> update_times;
  std::vector<NodeId> relays;           // Of each RelayedMapUpdate.
  size_t map_message_count = 0;         // From monitors to nodes.
  std::vector<MapDelta> client_deltas;  // Of the latest update to any client.
  Epoch denied_epoch = 0;
  std::vector<PeerId> peers_without_version_4;  // They run release 0.3.0, or are not connected.

 private:
  class MonitorProcess final : public Network, public EpochStore, public std::enable_shared_from_this<MonitorProcess> {
   public:
    explicit MonitorProcess(MonitorTestCluster& cluster)
        : monitor(Monitor::Create(cluster.options, cluster.clock, *this, *this)),
          cluster_(cluster),
          self_(MakeMonitorPeer(cluster.options.index)) {}

    // Runs `task` and then Poll, unless the monitor has stopped by then.
    void Schedule(Duration delay, std::function<void(Monitor&)> task) {
      cluster_.events_.emplace(cluster_.clock.now + delay, [weak = weak_from_this(), task = std::move(task)] {
        if (const auto process = weak.lock()) {
          task(*process->monitor);
          process->Poll();
        }
      });
    }

    void Poll() {
      const TimePoint now = cluster_.clock.now;
      const TimePoint deadline = std::max(monitor->Poll(), now + 100us);
      if (poll_time_ > now && poll_time_ <= deadline) return;
      poll_time_ = deadline;
      Schedule(deadline - now, [](Monitor&) {});
    }

    void SetAddress(PeerId /*peer*/, const std::string& /*address*/) override {}
    void Connect(PeerId /*peer*/) override {}
    ClusterVersion GetSupportedVersion(PeerId peer) const override {
      return Contains(cluster_.peers_without_version_4, peer) ? ClusterVersion::kUpgradedClients
                                                              : ClusterVersion::kServersAfter030;
    }
    bool IsCongested(PeerId /*peer*/) const override { return false; }
    void SendDatagram(PeerId /*peer*/, const Message& /*message*/) override {}
    std::vector<Datagram> ReceiveDatagrams() override { return {}; }

    void Send(PeerId peer, Message message) override {
      if (!cluster_.is_reachable(self_, peer)) return;
      if (const auto* denial = std::get_if<EpochDenial>(&message)) {
        cluster_.denied_epoch = denial->epoch;
      } else if (peer.role == Role::kClient) {
        cluster_.client_deltas = DecodeDeltas(std::get<MapUpdate>(message));
      } else if (peer.role == Role::kAdmin) {
        const auto& reply = std::get<AdminReply>(message);
        if (reply.tag == cluster_.admin_reply_.tag) cluster_.admin_reply_ = reply;
      } else if (peer.role == Role::kMonitor) {
        cluster_.SendToMonitor(self_, peer.id, message);
      } else if (cluster_.nodes[peer.id].is_running) {
        if (std::holds_alternative<MapUpdate>(message) || std::holds_alternative<RelayedMapUpdate>(message))
          ++cluster_.map_message_count;
        Schedule(1ms, [this, peer, message](Monitor&) { cluster_.HandleNodeMessage(self_, peer.id, message); });
      } else {
        Schedule(1ms, [peer](Monitor& own) { own.HandleDisconnect(peer, {StatusCode::kIoError, "refused"}); });
      }
    }

    void Append(Epoch expected_head, StoredEpoch record, DoneCallback done) override {
      Schedule(cluster_.append_delay, [this, expected_head, record, done](Monitor&) {
        if (cluster_.store.head != expected_head) return done({StatusCode::kConditionFailed, "conflict"});
        cluster_.store.head = record.epoch;
        cluster_.store.records[record.epoch] = record.value;
        done(cluster_.loses_append_replies ? Status(StatusCode::kUnavailable, "timeout") : Status());
      });
    }

    void Read(Epoch known_epoch, ReadCallback done) override {
      if (cluster_.is_store_hung) return;
      if (cluster_.fails_reads)
        return Schedule(kStoreDelay, [done](Monitor&) { done(Status(StatusCode::kUnavailable, "timeout")); });
      Schedule(kStoreDelay, [&store = cluster_.store, known_epoch, done](Monitor&) {
        EpochRange range{.head = store.head};
        for (auto record = store.records.upper_bound(known_epoch); record != store.records.end(); ++record) {
          range.records.push_back({record->first, record->second});
        }
        done(range);
      });
    }

    void WriteProbe(DoneCallback done) override {
      if (cluster_.is_store_hung) return;
      Schedule(cluster_.probe_delay, [this, done](Monitor&) { done(cluster_.probe_status); });
    }

    void Compact(StoredEpoch snapshot, DoneCallback done) override {
      Schedule(kStoreDelay, [&records = cluster_.store.records, snapshot, done](Monitor&) {
        if (records.contains(snapshot.epoch)) {
          records.erase(records.begin(), records.find(snapshot.epoch));
          records[snapshot.epoch] = snapshot.value;
        }
        done({});
      });
    }

    void ExchangeSequences(uint32_t monitor_index, std::string value, SequencesCallback done) override {
      Schedule(kStoreDelay, [&store = cluster_.store, monitor_index, value, done](Monitor&) {
        store.written_sequence_bytes += value.size();
        if (!value.empty()) store.sequences[monitor_index] = value;
        std::vector<std::string> values;
        for (const auto& [index, stored] : store.sequences) values.push_back(stored);
        done(values);
      });
    }

    std::unique_ptr<Monitor> monitor;

   private:
    MonitorTestCluster& cluster_;
    const PeerId self_;
    TimePoint poll_time_;
  };

  void ScheduleTick() {
    events_.emplace(clock.now + 250ms, [this] {
      for (const auto& [index, process] : monitors_) process->Poll();
      for (NodeId node = 0; node < nodes.size(); ++node) {
        if (nodes[node].is_running) TickNode(node);
      }
      ReportFailures();
      ScheduleTick();
    });
  }

  void TickNode(NodeId node) {
    ScriptedNode& scripted = nodes[node];
    const PeerId peer = MakeNodePeer(node);
    if (scripted.status.incarnation == 0) {
      if (scripted.has_acceptor) SendToMonitors(peer, scripted.acceptor->GetStatus());
      SendToMonitors(peer, MakeStorageReport(node, {}));
      return SendToMonitors(peer, scripted.boot);
    }
    SendToMonitors(peer, MapSubscription{scripted.map_epoch});
    if (scripted.sends_heartbeats) SendToMonitors(peer, MakeHeartbeat(scripted));
    if (scripted.reports_status && (scripted.map_epoch == map.epoch || scripted.reports_other_epochs)) {
      const NodeStatus status = MakeStatus(node);
      SendToMonitors(peer, MakeStorageReport(node, status.groups));
      SendToMonitors(peer, status);
    }
  }

  StorageReport MakeStorageReport(NodeId node, const std::vector<GroupHealth>& led_groups) const {
    StorageReport report = nodes[node].storage;
    report.boot_nonce = nodes[node].boot.boot_nonce;
    for (const GroupHealth& health : led_groups) {
      if (const std::optional<GroupUsage> usage = count_group(health.group)) report.groups.push_back(*usage);
    }
    return report;
  }

  static Heartbeat MakeHeartbeat(const ScriptedNode& scripted) {
    return {scripted.status.incarnation, scripted.map_epoch, scripted.boot.durable_sequence};
  }

  NodeStatus MakeStatus(NodeId node) const {
    NodeStatus status = nodes[node].status;
    status.map_epoch = nodes[node].map_epoch;
    status.newest_row_version = std::max(status.newest_row_version, nodes[node].map_epoch);
    for (const GroupId group : map.groups.GetIds()) {
      const GroupRow& row = map.groups[group];
      const auto ballot = ballots.find(group);
      const bool has_ballot = ballot != ballots.end() && ballot->second > row.term;
      const GroupRow acting_row = has_ballot ? MakeBallotRow(row, ballot->second) : row;
      if (acting_row.primary.node != node) continue;
      GroupHealth& health = status.groups.emplace_back(GroupHealth{group, acting_row.version, GroupState::kClean});
      for (const Member voter : row.voters) {
        if (map.IsLive(voter)) health.current_voters.push_back(voter.node);
      }
      health.complete_members = health.current_voters;
      nodes[node].edit_health(health);
    }
    return status;
  }

  // The last few running nodes report all that are dead.
  void ReportFailures() {
    FailureReport report;
    for (NodeId node = 0; node < std::min(nodes.size(), map.nodes.size()); ++node) {
      if (nodes[node].is_running || !map.nodes[node].up) continue;
      report.suspicions.push_back({node, map.nodes[node].incarnation, 0, true});
    }
    size_t reporter_count = 0;
    for (NodeId node = nodes.size(); node-- > 0 && reporter_count < 3;) {
      if (!nodes[node].is_running) continue;
      SendToMonitors(MakeNodePeer(node), report);
      ++reporter_count;
    }
  }

  void HandleNodeMessage(PeerId sender, NodeId node, const Message& message) {
    ScriptedNode& scripted = nodes[node];
    const PeerId peer = MakeNodePeer(node);
    if (const auto* probe = std::get_if<Probe>(&message)) {
      SendToMonitors(peer, ProbeReply{probe->nonce, MakeHeartbeat(scripted), /*may_rejoin=*/true});
    } else if (const auto* update = std::get_if<MapUpdate>(&message)) {
      for (const MapDelta& delta : DecodeDeltas(*update)) {
        if (delta.epoch <= scripted.map_epoch || delta.base_epoch > scripted.map_epoch) continue;
        map.ApplyDelta(delta);
        scripted.map_epoch = delta.epoch;
        update_times[node] = clock.now;
      }
    } else if (const auto* relayed = std::get_if<RelayedMapUpdate>(&message)) {
      relays.push_back(node);
      for (const auto& [receiver, incarnation] : relayed->receivers) {
        if (nodes[receiver].is_running && nodes[receiver].status.incarnation == incarnation)
          HandleNodeMessage(sender, receiver, relayed->update);
      }
    } else if (const auto* request = std::get_if<WitnessRequest>(&message)) {
      if (!scripted.is_running || !scripted.has_acceptor) return;
      scripted.received_witness_bytes += MeasureMessage(message);
      const WitnessReply reply = scripted.acceptor->HandleRequest(*request);
      SendToMonitor(peer, sender.id,
                    request->kind == WitnessRequest::Kind::kQuery ? Message(reply.status) : Message(reply));
    } else if (const auto* reply = std::get_if<BootReply>(&message)) {
      scripted.last_reply = *reply;
      if (reply->boot_nonce == scripted.boot.boot_nonce && scripted.status.incarnation == 0)
        HandleBootReply(scripted, *reply);
    }
  }

  void HandleBootReply(ScriptedNode& scripted, const BootReply& reply) {
    using enum BootReply::Outcome;
    if (reply.outcome == kRegistered) scripted.status.incarnation = reply.incarnation;
    if (reply.outcome == kConfirm) scripted.boot.confirmed_incarnation = reply.incarnation;
    if (reply.outcome == kRolledBack) scripted.status.store_id = scripted.boot.store_id = ++last_random_;
    if (reply.outcome == kRefused) scripted.is_running = false;
  }

  std::map<uint32_t, std::shared_ptr<MonitorProcess>> monitors_;
  std::multimap<TimePoint, std::function<void()>> events_;
  AdminReply admin_reply_;
  uint64_t last_random_ = 1000;
};

}  // namespace kaskade
