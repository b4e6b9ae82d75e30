#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/checksum.h"
#include "map/ballot.h"
#include "map/quorum.h"
#include "memory_store/memory_store.h"
#include "node/data/data_service.h"
#include "support/replication/volatile_proof_memory.h"
#include "wire/key_access.h"

namespace kaskade {

// For tests: the data services of one group on a few nodes. The test plays the monitor and the client. Every message
// takes kNetworkDelay and every sync kSyncDelay, so elapsed time counts the serial steps.
class ScriptedCluster {
 public:
  static constexpr Duration kNetworkDelay = 1ms;
  static constexpr Duration kSyncDelay = 8ms;

  using MessageFilter = std::function<bool(NodeId sender, NodeId receiver, const Message& message)>;

  // Nodes 0 to 2 are the voters, and node 0 is the primary. A `first_epoch` below kFirstBallotEpoch stands for a
  // cluster without takeovers.
  explicit ScriptedCluster(const GroupOptions& options = {}, uint8_t serial_steps = 0,
                           Epoch first_epoch = kFirstWideEpoch)
      : options_(options) {
    map_.epoch = first_epoch;
    map_.settings.serial_steps = serial_steps;
    map_.nodes.assign(kNodeCount, {.generation = 1, .incarnation = Incarnation(first_epoch), .up = true, .in = true});
    map_.groups = {{.version = RowVersion(first_epoch),
                    .term = Term(first_epoch),
                    .primary = {0, 1},
                    .voters = {{0, 1}, {1, 1}, {2, 1}},
                    .targets = {0, 1, 2}}};
    for (NodeId node = 0; node < kNodeCount; ++node) hosts_[node] = std::make_unique<Host>(*this, node, MemoryImage{});
    RunFor(1s);
  }

  // After a split, that of the first leaf.
  const GroupRow& row() const { return map_.groups[map_.GetGroupOfHash(0)]; }
  const ClusterMap& map() const { return map_; }
  InspectReply Inspect(NodeId node, const InspectRequest& request) {
    return hosts_.at(node)->service->Inspect(request);
  }
  MemoryStore& GetStore(NodeId node) { return hosts_.at(node)->store; }
  GroupHealth GetHealth() const { return hosts_.at(row().primary.node)->service->CollectHealth().at(0); }
  GroupState GetState() const { return GetHealth().state; }
  TargetSet ListAwaitedNodes() const {
    const std::vector<AwaitedNodes> groups = hosts_.at(row().primary.node)->service->ListAwaitedNodes();
    return groups.empty() ? TargetSet() : groups[0].nodes;
  }
  bool IsTrusted(NodeId node, GroupId group = 0) const { return hosts_.at(node)->disk_trust.IsTrusted(group); }
  uint64_t GetCounter(NodeId node, const std::string& name) {
    const std::vector<Counter> counters = hosts_.at(node)->service->Inspect({}).counters;
    return std::find_if(counters.begin(), counters.end(), [&](const Counter& item) { return item.name == name; })
        ->value;
  }

  // Commits one epoch with the changes that `change` makes to the map, and delivers it to all nodes at once.
  template <typename Change>
  void CommitEpoch(Change change) {
    const ClusterMap previous = map_;
    map_.epoch += GetEpochStride(map_.epoch) * (1 + std::exchange(skipped_epoch_count_, 0));
    change(map_);
    if (map_.groups.Contains(0) && row() != previous.groups[0]) map_.groups[0].version = RowVersion(map_.epoch);
    MapDelta delta = map_.MakeSnapshot();
    delta.base_epoch = previous.epoch;
    std::erase_if(delta.nodes,
                  [&](const NodeChange& changed) { return changed.record == previous.nodes[changed.node]; });
    deltas_.push_back(std::move(delta));
    DeliverMaps();
  }

  void SplitGroup(GroupId group) {
    CommitEpoch([&](ClusterMap& map) {
      map.settings.SetVersion(std::max(map.settings.GetVersion(), ClusterVersion::kUpgradedClients));
      map.SplitGroup(group);
    });
  }

  // The next epoch skips `epoch_count` epochs, as the first one of a new leading monitor does.
  void SkipEpochs(Epoch epoch_count) { skipped_epoch_count_ = epoch_count; }

  // Returns the monitor to `snapshot`. A node that has applied a later epoch gets no other map (rule E).
  void RestoreMap(const ClusterMap& snapshot) {
    map_ = snapshot;
    std::erase_if(deltas_, [&](const MapDelta& delta) { return delta.epoch > snapshot.epoch; });
  }

  // Keeps later epochs from `node`, until ReleaseMaps.
  void HoldMaps(NodeId node) { hosts_.at(node)->receives_maps = false; }
  void ReleaseMaps(NodeId node) {
    hosts_.at(node)->receives_maps = true;
    DeliverMaps();
  }

  // Gives only `node` an epoch above all later ones, which etcd then loses (rule E). It gets no other map.
  void DeliverLostEpoch(NodeId node) {
    Host& host = *hosts_.at(node);
    const MapDelta delta{.base_epoch = host.map.epoch, .epoch = map_.epoch + 1000 * GetEpochStride(map_.epoch)};
    ASSERT_TRUE(host.map.ApplyDelta(delta));
    host.service->HandleMapDelta(delta);
  }

  // Has `voter` offer a ballot to `successor`, if it is the third voter under `primary`.
  void StartTakeover(NodeId voter, NodeId primary, NodeId successor) {
    hosts_.at(voter)->service->ReplacePrimary(primary, successor);
    PollHosts();
  }
  // The monitor answers none of them.
  const std::vector<TermRequest>& GetTermRequests() const { return term_requests_; }

  void Appoint(NodeId node) {
    CommitEpoch([&](ClusterMap& map) {
      map.groups[0].primary = map.GetMember(node);
      map.groups[0].term = Term(map.epoch);
    });
  }

  // Drops the node's unsynced writes and marks it down.
  void Crash(NodeId node) {
    disks_[node] = GetStore(node).GetDurableImage();
    hosts_.erase(node);
    CommitEpoch([&](ClusterMap& map) { map.nodes[node].up = false; });
  }

  // Like Crash, but the machine also loses its memory.
  void CutPower(NodeId node) {
    Crash(node);
    memories_[node].Reboot();
  }

  // Stops the node, and reboots its machine.
  void StopGracefully(NodeId node) {
    hosts_.at(node)->disk_trust.WriteStopRecord();
    GetStore(node).CompleteSync(GetStore(node).RequestSync());
    CutPower(node);
  }

  // Replaces the disk of a crashed node, without the monitor noticing.
  void RollBack(NodeId node, MemoryImage image) { disks_[node] = std::move(image); }

  // Damages the payload of the last unapplied put on the disk of a crashed node.
  void DamageTail(NodeId node) {
    std::deque<LogEntry>& tail = disks_.at(node).groups.at(0).tail;
    const auto put = std::find_if(tail.rbegin(), tail.rend(), [](const LogEntry& entry) { return entry.payload; });
    ASSERT_NE(put, tail.rend());
    put->payload.reset();
  }

  // What `declare-lost` does for a crashed node.
  void GiveUpStore(NodeId node) {
    CommitEpoch([&](ClusterMap& map) {
      std::ranges::replace(map.groups[0].voters, map.GetMember(node), Member{node, kLostGeneration});
      if (row().primary.node == node) {
        map.groups[0].primary.generation = kLostGeneration;
        map.groups[0].term = Term(map.epoch);
      }
      ++map.nodes[node].generation;
    });
  }

  void Restart(NodeId node) {
    CommitEpoch([&](ClusterMap& map) {
      map.nodes[node] = {.generation = 1, .incarnation = Incarnation(map.epoch), .up = true, .in = true};
      hosts_[node] = std::make_unique<Host>(*this, node, disks_.at(node));
    });
  }

  // Drops all messages between `node` and other nodes.
  void Isolate(NodeId node) { isolated_.insert(node); }
  void SetMonitored(bool is_monitored) { is_monitored_ = is_monitored; }
  // Every node then sees bytes of an incomplete bulk message arrive from each peer.
  void SaturateLinks() { has_saturated_links_ = true; }
  // `is_dropped` sees each later message between two nodes when it arrives.
  void SetFilter(MessageFilter is_dropped) { filter_ = std::move(is_dropped); }
  // Adds the result of `get_delay` to the network delay of each later message that a node sends.
  void SetExtraDelay(std::function<Duration(const Message&)> get_delay) { get_extra_delay_ = std::move(get_delay); }
  // No sync of `node` completes for `duration`.
  void PauseSyncs(NodeId node, Duration duration) { hosts_.at(node)->resume_time = clock_.now + duration; }
  // `edit` may change each later message that a node sends.
  void SetEditor(std::function<void(Message&)> edit) { edit_ = std::move(edit); }
  void Heal() { isolated_.clear(); }

  WriteRequest MakePut(const std::string& key, const std::string& value) {
    WriteRequest request = MakeDelete(key);
    request.kind = EntryKind::kPut;
    request.digest = {value.size(), ComputeCrc32c(value)};
    request.payload = Bytes::Copy(value);
    return request;
  }

  WriteRequest MakeDelete(const std::string& key) {
    return {.header = {++last_tag_, map_.GetGroupOfKey(key), row().version},
            .request = {1, last_tag_},
            .issued_unix_us = clock_.unix_us,
            .kind = EntryKind::kDelete,
            .key = key};
  }

  void SendRequest(NodeId node, Message request, PeerId sender = kClient) {
    in_flight_.emplace(clock_.now + kNetworkDelay, Envelope{sender, MakeNodePeer(node), std::move(request)});
  }

  void DisconnectNode(NodeId node, NodeId peer) {
    hosts_.at(node)->service->HandleDisconnect(MakeNodePeer(peer), {StatusCode::kUnavailable, {}});
  }
  void DisconnectClient(NodeId node, StatusCode cause) {
    hosts_.at(node)->service->HandleDisconnect(kClient, {cause, {}});
  }

  // Runs until the client receives a `Reply` or `timeout` passes.
  template <typename Reply>
  std::optional<Reply> AwaitReply(Duration timeout = 500ms) {
    for (const TimePoint end = clock_.now + timeout; clock_.now < end;) {
      replies_.clear();
      Step();
      for (const Message& message : replies_) {
        if (const auto* reply = std::get_if<Reply>(&message)) return *reply;
      }
    }
    return std::nullopt;
  }

  WriteReply Write(NodeId node, WriteRequest request, PeerId sender = kClient) {
    SendRequest(node, std::move(request), sender);
    return AwaitReply<WriteReply>().value_or(WriteReply{{.code = ReplyCode::kInterrupted}});
  }

  // Returns the value by a primary read, "absent", or "unavailable".
  std::string Read(NodeId node, const std::string& key) {
    SendRequest(node,
                ReadRequest{{++last_tag_, map_.GetGroupOfKey(key), 0}, ReadPath::kPrimary, key, 0, kMaxChunkSize});
    const std::optional<ReadReply> reply = AwaitReply<ReadReply>(2s);
    if (!reply || reply->header.code != ReplyCode::kOk) return "unavailable";
    if (reply->record.kind == EntryKind::kDelete) return "absent";
    return reply->chunk ? std::string(reply->chunk->data.view()) : "unavailable";
  }

  void RunFor(Duration duration) {
    for (const TimePoint end = clock_.now + duration; clock_.now < end;) Step();
  }

  TimePoint now() const { return clock_.now; }

 private:
  static constexpr NodeId kNodeCount = 4;
  static constexpr PeerId kClient = {Role::kClient, 0};
  static constexpr PeerId kMonitor = {Role::kMonitor, 0};

  struct Envelope {
    PeerId sender;
    PeerId receiver;
    Message message;
  };

  struct Host final : Network, ControlPlane {
    Host(ScriptedCluster& owner, NodeId id, MemoryImage image)
        : cluster(owner),
          node(id),
          map(owner.map_),
          store(std::move(image)),
          disk_trust(store, owner.memories_[id]),
          service(DataService::Create(owner.options_, owner.map_.GetMember(id), owner.map_.nodes[id].incarnation,
                                      owner.clock_, map, store, disk_trust, store.TakeRecoveredGroups(), *this,
                                      *this)) {}

    void SetAddress(PeerId /*peer*/, const std::string& /*address*/) override {}
    void Connect(PeerId /*peer*/) override {}
    void Send(PeerId peer, Message message) override {
      // A map commit costs a sync and a round trip among the monitors.
      Duration delay = peer == kMonitor ? 4 * kNetworkDelay + kSyncDelay : kNetworkDelay;
      if (cluster.edit_) cluster.edit_(message);
      if (cluster.get_extra_delay_) delay += cluster.get_extra_delay_(message);
      cluster.in_flight_.emplace(cluster.clock_.now + delay, Envelope{MakeNodePeer(node), peer, std::move(message)});
    }
    bool IsCongested(PeerId /*peer*/) const override { return false; }
    BulkProgress GetBulkProgress(PeerId /*peer*/) const override {
      return {.receive_time = cluster.has_saturated_links_ ? cluster.now() : TimePoint::min()};
    }
    void SendDatagram(PeerId /*peer*/, const Message& /*message*/) override {}
    std::vector<Datagram> ReceiveDatagrams() override { return {}; }
    void SuspectNode(NodeId /*node*/) override {}
    void SuspectPrimary(NodeId /*node*/) override {}
    void RecordEpoch(Epoch /*epoch*/) override {}
    // Stands for the write of the epoch mark.
    void RecordRow(const GroupRow& /*row*/) override { store.PurgeTombstones(kEpochMarkGroup, 0); }
    bool IsMonitored() const override { return cluster.is_monitored_; }
    void SendToMonitors(Message message) override { Send(kMonitor, std::move(message)); }

    ScriptedCluster& cluster;
    NodeId node;
    ClusterMap map;
    bool receives_maps = true;
    MemoryStore store;
    DiskTrust disk_trust;
    std::unique_ptr<DataService> service;
    TimePoint sync_end = kNever;
    TimePoint resume_time;
    Sequence syncing_sequence = 0;
  };

  void DeliverMaps() {
    for (auto& [node, host] : hosts_) {
      for (const MapDelta& delta : deltas_) {
        if (host->receives_maps && host->map.ApplyDelta(delta)) host->service->HandleMapDelta(delta);
      }
    }
    PollHosts();
  }

  void Step() {
    clock_.now += kNetworkDelay;
    clock_.unix_us += ToMicroseconds(kNetworkDelay);
    for (auto& [node, host] : hosts_) {
      if (std::max(host->sync_end, host->resume_time) > clock_.now) continue;
      host->store.CompleteSync(host->syncing_sequence);
      host->sync_end = kNever;
    }
    while (!in_flight_.empty() && in_flight_.begin()->first <= clock_.now) {
      Deliver(std::move(in_flight_.extract(in_flight_.begin()).mapped()));
    }
    PollHosts();
  }

  void PollHosts() {
    for (auto& [node, host] : hosts_) {
      host->service->Poll();
      if (host->sync_end != kNever || host->store.GetRequestedSequence() <= host->store.GetDurableSequence()) continue;
      host->syncing_sequence = host->store.GetRequestedSequence();
      host->sync_end = clock_.now + kSyncDelay;
    }
  }

  void Deliver(Envelope envelope) {
    if (envelope.receiver == kClient || envelope.receiver == kAnyGateway)
      return replies_.push_back(std::move(envelope.message));
    if (const auto* batch = std::get_if<TermRequestBatch>(&envelope.message)) {
      return term_requests_.push_back(batch->requests.at(0));
    }
    if (envelope.receiver == kMonitor) return ChangeRow(std::get<RowChangeBatch>(envelope.message).requests.at(0));
    const auto host = hosts_.find(static_cast<NodeId>(envelope.receiver.id));
    const bool is_dropped = envelope.sender != kClient && envelope.sender != kAnyGateway &&
                            (isolated_.contains(envelope.sender.id) || isolated_.contains(envelope.receiver.id) ||
                             (filter_ && filter_(envelope.sender.id, envelope.receiver.id, envelope.message)));
    if (host != hosts_.end() && !is_dropped) {
      host->second->service->HandleMessage(envelope.sender, std::move(envelope.message));
    }
  }

  void ChangeRow(const RowChangeRequest& request) {
    if (request.row_version != row().version) return;
    CommitEpoch([&](ClusterMap& map) {
      GroupRow& changed = map.groups[0];
      changed.version = RowVersion(map.epoch);
      if (request.clear_past_members) changed.past_members.clear();
      if (request.voters.empty()) return;
      for (const Member voter : changed.voters) {
        if (!Contains(request.voters, voter)) changed.past_members.push_back(voter);
      }
      changed.voters = request.voters;
    });
  }

  const GroupOptions options_;
  Clock clock_{TimePoint(1h), uint64_t{1} << 50};
  ClusterMap map_;
  std::vector<MapDelta> deltas_;
  std::vector<TermRequest> term_requests_;
  std::multimap<TimePoint, Envelope> in_flight_;
  std::map<NodeId, VolatileProofMemory> memories_;
  std::map<NodeId, std::unique_ptr<Host>> hosts_;
  std::map<NodeId, MemoryImage> disks_;
  std::set<uint64_t> isolated_;
  MessageFilter filter_;
  std::function<void(Message&)> edit_;
  std::function<Duration(const Message&)> get_extra_delay_;
  std::vector<Message> replies_;
  uint64_t last_tag_ = 0;
  Epoch skipped_epoch_count_ = 0;
  bool is_monitored_ = true;
  bool has_saturated_links_ = false;
};

inline void Put(ScriptedCluster& cluster, const std::string& key, const std::string& value) {
  const WriteReply reply = cluster.Write(cluster.row().primary.node, cluster.MakePut(key, value));
  ASSERT_EQ(reply.header.code, ReplyCode::kOk);
  ASSERT_EQ(reply.result, StatusCode::kOk);
}

}  // namespace kaskade
