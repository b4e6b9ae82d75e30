#pragma once

// Failure detectors and one arbiter on a simulated network, for this module's tests.

#include <spdlog/spdlog.h>

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "liveness/failure_arbiter.h"
#include "liveness/failure_detector.h"

namespace kaskade {

// Time advances in steps of 1 ms, which is also the default network delay. The monitor commits each verdict at once.
class LivenessTestCluster {
 public:
  static constexpr PeerId kMonitor = {Role::kMonitor, 0};

  // One process, and its view of the network.
  class Process : public Network {
   public:
    Process(LivenessTestCluster& cluster, PeerId self) : cluster_(cluster), self_(self) {}

    void SetAddress(PeerId /*peer*/, const std::string& /*address*/) override {}
    void Connect(PeerId /*peer*/) override {}
    bool IsCongested(PeerId /*peer*/) const override { return false; }
    void Send(PeerId peer, Message message) override {
      ++cluster_.message_count;
      if (!cluster_.is_reachable(self_, peer)) return;
      if (cluster_.GetProcess(peer).crashed) return cluster_.ResetConnection(self_, peer);
      TimePoint& arrival_time = arrival_times_[peer];  // A connection keeps the order.
      arrival_time = std::max(arrival_time, cluster_.clock.now + cluster_.get_delay(self_, peer));
      cluster_.in_flight_.insert({arrival_time, {peer, {self_, std::move(message)}}});
    }
    void SendDatagram(PeerId peer, const Message& message) override {
      if (cluster_.is_reachable(self_, peer)) cluster_.GetProcess(peer).datagrams_.push_back({self_, message});
    }
    std::vector<Datagram> ReceiveDatagrams() override { return std::exchange(datagrams_, {}); }

    bool crashed = false;
    TimePoint suspended_until;
    Sequence durable_sequence = 0;
    std::unique_ptr<FailureDetector> detector;

   private:
    friend class LivenessTestCluster;
    struct Event {
      PeerId sender;
      std::optional<Message> message;  // Unset for a disconnect.
    };

    LivenessTestCluster& cluster_;
    const PeerId self_;
    std::vector<Event> inbox_;
    std::vector<Datagram> datagrams_;
    std::map<PeerId, TimePoint> arrival_times_;
    TimePoint deadline_;
  };

  // Node N is in rack N modulo `rack_count`. Returns after the first heartbeats.
  LivenessTestCluster(NodeId node_count, uint32_t rack_count) : monitor_(*this, kMonitor) {
    spdlog::set_level(spdlog::level::warn);
    map.epoch = 1;
    for (NodeId node = 0; node < node_count; ++node) {
      map.nodes.push_back({.address = "node",
                           .rack = std::to_string(node % rack_count),
                           .generation = 1,
                           .incarnation = 1,
                           .up = true});
      Process& process = *nodes_.emplace_back(std::make_unique<Process>(*this, MakeNodePeer(node)));
      StartDetector(node);
      process.suspended_until = clock.now + 1ms * (node * 37 % 200);  // Spreads the heartbeats.
    }
    arbiter = FailureArbiter::Create(options, clock, map, monitor_);
    RunFor(20s);
  }

  Process& GetProcess(PeerId peer) { return peer == kMonitor ? monitor_ : *nodes_[peer.id]; }
  Process& GetNode(NodeId node) { return *nodes_[node]; }

  void Crash(NodeId node) {
    GetNode(node).crashed = true;
    if (is_reachable(MakeNodePeer(node), kMonitor)) ResetConnection(kMonitor, MakeNodePeer(node));
    ResetPeerConnections(node);
  }

  // Tells every node that its connection to `node` was reset.
  void ResetPeerConnections(NodeId node) {
    for (NodeId owner = 0; owner < nodes_.size(); ++owner) ResetConnection(MakeNodePeer(owner), MakeNodePeer(node));
  }

  void ResetConnection(PeerId owner, PeerId peer) { in_flight_.insert({clock.now, {owner, {peer, std::nullopt}}}); }

  // Makes every node a voter of a group that rule T cannot restore.
  void AddTwoVoterGroups() {
    for (NodeId node = 1; node < map.nodes.size(); ++node) map.groups.AddRoot({.voters = {{node - 1, 1}, {node, 1}}});
    PublishMap();
  }

  // Replaces the process of `node`, and marks its new incarnation up.
  void Reboot(NodeId node) {
    map.nodes[node].incarnation = Incarnation(map.epoch + 1);
    map.nodes[node].up = true;
    nodes_[node] = std::make_unique<Process>(*this, MakeNodePeer(node));
    StartDetector(node);
    PublishMap();
  }

  // Delivers a client's hint about `suspect` to `receiver`.
  void SendHint(NodeId receiver, NodeId suspect) {
    GetNode(receiver).inbox_.push_back({{Role::kClient, 0}, SuspicionHint{suspect}});
  }

  void RunFor(Duration duration) {
    for (const TimePoint end = clock.now + duration; clock.now < end;) RunStep();
  }

  // Returns the time until `node` is marked as `up`, or `Duration::max()` if that takes over 20 s.
  Duration RunUntilMarked(NodeId node, bool up) {
    const TimePoint start = clock.now;
    while (map.nodes[node].up != up && clock.now < start + 20s) RunStep();
    return map.nodes[node].up == up ? clock.now - start : Duration::max();
  }

  void PublishMap() {
    ++map.epoch;
    arbiter->HandleMapChange();
    for (const auto& process : nodes_) {
      for (NodeId node = 0; node < map.nodes.size(); ++node) process->detector->HandleNodeChange(node);
    }
  }

  const LivenessOptions options;
  Clock clock = {.now = TimePoint(1h)};
  ClusterMap map;
  std::unique_ptr<FailureArbiter> arbiter;
  std::function<bool(PeerId from, PeerId to)> is_reachable = [](PeerId, PeerId) { return true; };
  // Of messages on connections. Datagrams arrive at once.
  std::function<Duration(PeerId from, PeerId to)> get_delay = [](PeerId, PeerId) { return 1ms; };
  std::function<void()> before_step = [] {};
  std::map<NodeId, int> down_mark_counts;
  size_t message_count = 0;
  bool can_commit = true;

 private:
  void StartDetector(NodeId node) {
    Process& process = GetNode(node);
    const FailureDetector::Identity identity{node, map.nodes[node].incarnation, {kMonitor}};
    process.detector = std::make_unique<FailureDetector>(options, identity, clock, map, process,
                                                         [&process] { return process.durable_sequence; });
  }

  void RunStep() {
    clock.now += 1ms;
    while (!in_flight_.empty() && in_flight_.begin()->first <= clock.now) {
      auto [receiver, event] = std::move(in_flight_.extract(in_flight_.begin()).mapped());
      GetProcess(receiver).inbox_.push_back(std::move(event));
    }
    before_step();
    for (const auto& process : nodes_) {
      if (IsRunnable(*process)) RunNode(*process);
    }
    if (IsRunnable(monitor_)) RunMonitor();
  }

  bool IsRunnable(const Process& process) const {
    return !process.crashed && clock.now >= process.suspended_until &&
           (!process.inbox_.empty() || clock.now >= process.deadline_);
  }

  static void RunNode(Process& process) {
    FailureDetector& detector = *process.detector;
    for (const auto& [sender, message] : std::exchange(process.inbox_, {})) {
      const auto node = static_cast<NodeId>(sender.id);
      if (!message) {
        detector.HandleDisconnect(node);
        continue;
      }
      std::visit(Overloaded{[&](const Probe& probe) { detector.HandleProbe(sender, probe); },
                            [&](const ProbeReply& reply) { detector.HandleProbeReply(node, reply); },
                            [&](const SuspicionHint& hint) { detector.SuspectNode(hint.node); }, [](const auto&) {}},
                 *message);
    }
    process.deadline_ = detector.Poll();
  }

  void RunMonitor() {
    for (const auto& [sender, message] : std::exchange(monitor_.inbox_, {})) {
      if (message) {
        arbiter->HandleMessage(sender, *message);
      } else {
        arbiter->HandleDisconnect(sender);
      }
    }
    monitor_.deadline_ = arbiter->Poll();
    if (!can_commit) return;
    bool changed = false;
    for (NodeId node = 0; node < map.nodes.size(); ++node) {
      bool& up = map.nodes[node].up;
      if (up ? !Contains(arbiter->GetFailedNodes(), node) : !arbiter->MayMarkUp(node)) continue;
      if (up) ++down_mark_counts[node];
      up = !up;
      changed = true;
    }
    if (changed) PublishMap();
  }

  Process monitor_;
  std::vector<std::unique_ptr<Process>> nodes_;
  std::multimap<TimePoint, std::pair<PeerId, Process::Event>> in_flight_;
};

}  // namespace kaskade
