#pragma once

// For tests and fuzzers: nodes on memory stores, with a scripted monitor and client, on simulated time.

#include <deque>
#include <memory>
#include <utility>
#include <vector>

#include "memory_store/memory_store.h"
#include "node/node.h"
#include "store/chunk.h"
#include "support/replication/volatile_proof_memory.h"
#include "support/store/memory_witness_storage.h"
#include "support/wire/message_generator.h"
#include "support/witness/volatile_witness_proof.h"

namespace kaskade {

// The input selects ordinary requests and faults, generated messages, and changed copies of the recent real messages.
// The copies reach states that need matching terms, tags and positions. A failed check or a sanitizer is the failure.
class FuzzedCluster {
 public:
  explicit FuzzedCluster(std::string_view input) : generator_(input) {
    map_.nodes.assign(kNodeCount, {.address = "node", .generation = 1, .up = true, .in = true});
    map_.groups = {
        {.version = 1, .term = 1, .primary = {0, 1}, .voters = {{0, 1}, {1, 1}, {2, 1}}, .targets = {0, 1, 2}}};
    map_.epoch = 1;
    for (NodeId node = 0; node < kNodeCount; ++node) StartNode(node, {});
    AppointPrimary(0);
    RunSteps(12);
  }

  void RunInput() {
    while (generator_.HasInput()) {
      RunAction(static_cast<NodeId>(generator_.DrawBelow(kNodeCount)));
      RunSteps(generator_.DrawBelow(3));
    }
    RunSteps(10);
  }

  size_t committed_write_count() const { return committed_write_count_; }

 private:
  static constexpr NodeId kNodeCount = 4;
  static constexpr PeerId kClient = {Role::kClient, 1};
  static constexpr PeerId kMonitor = {Role::kMonitor, 0};
  static constexpr size_t kMaxRecentCount = 32;

  struct Envelope {
    PeerId sender;
    PeerId receiver;
    Message message;
  };

  struct Host final : Network {
    Host(FuzzedCluster& owner, NodeId id, MemoryImage image)
        : cluster(owner),
          self(MakeNodePeer(id)),
          store(std::move(image), {.late_callback_probability = 0.3, .cache_miss_probability = 0.3}),
          node(
              Node::Create({.id = id,
                            .monitor_count = 1,
                            .seed = owner.map_.epoch,
                            .group = {.max_retained_bytes = 300, .catch_up_page_records = 2, .tombstone_retention = 2}},
                           owner.clock_, store, owner.proof_memories_[id], witness, *this)) {}

    void SetAddress(PeerId /*peer*/, const std::string& /*address*/) override {}
    void Connect(PeerId /*peer*/) override {}
    void Send(PeerId peer, Message message) override { cluster.in_flight_.push_back({self, peer, std::move(message)}); }
    bool IsCongested(PeerId /*peer*/) const override { return false; }
    void SendDatagram(PeerId /*peer*/, const Message& /*message*/) override {}
    std::vector<Datagram> ReceiveDatagrams() override { return std::exchange(datagrams, {}); }

    FuzzedCluster& cluster;
    PeerId self;
    MemoryStore store;
    MemoryWitnessStorage witness_storage;
    VolatileWitnessProof witness_proof;
    WitnessService witness{/*process_nonce=*/1, witness_storage, witness_proof, *this};
    std::vector<Datagram> datagrams;
    std::unique_ptr<Node> node;
  };

  void RunAction(NodeId node) {
    if (hosts_[node]->node->GetExitStatus()) return StartNode(node, hosts_[node]->store.GetImage());
    switch (generator_.DrawBelow(16)) {
      case 0:
      case 1:
      case 2:
        return SendWrite(node);
      case 3:
        return in_flight_.push_back({kClient, MakeNodePeer(node), ReadRequest{.key = DrawKey(), .length = 9}});
      case 4:
        return RunFault(node);
      case 5:
        return hosts_[node]->datagrams.push_back({DrawSender(), generator_.Generate<Message>()});
      case 6:
      case 7:
        return Deliver({DrawSender(), MakeNodePeer(node), generator_.Generate<Message>()});
      case 8:
      case 9:
      case 10:
        return SendChangedCopy(in_flight_);
      default:
        return SendChangedCopy(recent_);
    }
  }

  void RunFault(NodeId node) {
    switch (generator_.DrawBelow(6)) {
      case 0:
        return StartNode(node, hosts_[node]->store.MakeCrashImage());
      case 1:
        return AppointPrimary(node % kReplicaCount);
      case 2:
        isolated_node_ = node;
        return;
      case 3:
        map_.groups[0].targets = {0, 1, 2 + (node % 2)};
        map_.groups[0].version = RowVersion(++map_.epoch);
        return PublishMap();
      case 4:
        return hosts_[node]->store.RunBackgroundWork();
      default:
        clock_.now += 1s;
    }
  }

  PeerId DrawSender() {
    const auto role = generator_.Generate<Role>();
    return {role <= Role::kAdmin ? role : Role::kNode, generator_.DrawNumber()};
  }

  std::string DrawKey() { return std::to_string(generator_.DrawBelow(6)); }

  void SendWrite(NodeId node) {
    const Chunk chunk = MakeChunk(Bytes::Copy("value"));
    WriteRequest write{.request = {1, ++last_sequence_}, .issued_unix_us = clock_.unix_us, .key = DrawKey()};
    write.digest = {chunk.size(), chunk.crc32c};
    const size_t choice = generator_.DrawBelow(4);
    if (choice == 0) write.kind = EntryKind::kDelete;
    if (choice == 1)
      in_flight_.push_back({kClient, MakeNodePeer(node), StageRequest{{}, write.request, 0, chunk, write.digest}});
    if (choice > 1) write.payload = chunk.data;
    in_flight_.push_back({kClient, MakeNodePeer(map_.groups[0].primary.node), std::move(write)});
  }

  void SendChangedCopy(const std::deque<Envelope>& originals) {
    if (originals.empty()) return;
    Envelope copy = originals[generator_.DrawBelow(std::min(originals.size(), kMaxRecentCount))];
    for (size_t count = generator_.DrawBelow(2); count < 2; ++count) generator_.Mutate(copy.message);
    if (IsRunningNode(copy.receiver)) Deliver(std::move(copy));
  }

  void StartNode(NodeId node, MemoryImage image) {
    map_.nodes[node].incarnation = Incarnation(++map_.epoch);
    hosts_[node] = std::make_unique<Host>(*this, node, std::move(image));
  }

  void AppointPrimary(NodeId node) {
    GroupRow& row = map_.groups[0];
    row.version = RowVersion(++map_.epoch);
    row.term = Term(map_.epoch);
    row.primary = {node, 1};
    PublishMap();
  }

  void PublishMap() {
    for (NodeId node = 0; node < kNodeCount; ++node) {
      in_flight_.push_back({kMonitor, MakeNodePeer(node), MakeMapUpdate(map_.MakeSnapshot())});
    }
  }

  void RunSteps(size_t count) {
    for (; count > 0; --count) {
      clock_.now += 5ms;
      clock_.unix_us += 5000;
      for (Envelope& envelope : std::exchange(in_flight_, {})) RouteMessage(std::move(envelope));
      for (const std::unique_ptr<Host>& host : hosts_) {
        while (host->store.RunNextCallback()) {
        }
        host->store.CompleteSync(host->store.GetRequestedSequence());
        host->node->Poll();
      }
    }
  }

  static bool IsRunningNode(PeerId peer) { return peer.role == Role::kNode && peer.id < kNodeCount; }

  void RouteMessage(Envelope envelope) {
    const Message& message = envelope.message;
    if (IsRunningNode(envelope.receiver)) {
      if (envelope.sender.role == Role::kNode && envelope.receiver.id == isolated_node_) return;
      if (recent_.size() == kMaxRecentCount) recent_.pop_front();
      if (!std::holds_alternative<MapUpdate>(message) || envelope.receiver.id == 3) recent_.push_back(envelope);
      Deliver(std::move(envelope));
    } else if (const auto* boot = std::get_if<BootRequest>(&message)) {
      const BootReply reply{.boot_nonce = boot->boot_nonce, .incarnation = map_.nodes[boot->node].incarnation};
      in_flight_.push_back({kMonitor, envelope.sender, reply});
      PublishMap();
    } else if (const auto* write = std::get_if<WriteReply>(&message)) {
      committed_write_count_ += write->header.code == ReplyCode::kOk ? 1 : 0;
    }
  }

  void Deliver(Envelope envelope) {
    Node& node = *hosts_[envelope.receiver.id]->node;
    ReceivedMessage received{envelope.sender, std::move(envelope.message)};
    node.PrefetchMessages({&received, 1});
    node.HandleMessage(received.sender, std::move(received.message));
  }

  MessageGenerator generator_;
  Clock clock_{TimePoint(1h), uint64_t{1} << 50};
  ClusterMap map_;
  std::deque<Envelope> in_flight_;
  std::deque<Envelope> recent_;
  std::array<VolatileProofMemory, kNodeCount> proof_memories_;
  std::array<std::unique_ptr<Host>, kNodeCount> hosts_;
  NodeId isolated_node_ = kNoNode;  // It receives nothing from other nodes.
  uint64_t last_sequence_ = 0;
  size_t committed_write_count_ = 0;
};

}  // namespace kaskade
