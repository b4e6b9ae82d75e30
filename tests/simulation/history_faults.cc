#include "simulation/history_faults.h"

#include "simulation/describe.h"

namespace kaskade::simulation {

HistoryFaults::HistoryFaults(Cluster& cluster)
    : cluster_(cluster), environment_(cluster.environment), random_(environment_.random) {
  cluster.fabric.AddObserver(std::bind_front(&HistoryFaults::HandleMessage, this));
  cluster.history.AddObserver([this](const ClusterMap& /*previous*/, const MapDelta& /*delta*/) { HandleEpoch(); });
  RestoreEtcdPeriodically();
}

void HistoryFaults::RestoreEtcdPeriodically() {
  ScheduleFault(1, random_.DrawDuration(20ms, environment_.scenario.fault_time), [this] {
    RestoreEtcdPeriodically();
    // Until the second epoch, the first may be in etcd alone.
    if (cluster_.history.GetBaseWitnesses().nodes.empty()) return;
    cluster_.etcd.RestoreSnapshot();
    if (random_.DrawFlag(0.5)) return;
    for (MonitorProcess& monitor : cluster_.monitors) RestartMonitor(monitor);
    if (random_.DrawFlag(0.5)) return;
    for (NodeProcess& node : cluster_.nodes) RestartProcess(node);
  });
}

void HistoryFaults::HandleEpoch() {
  if (split_ && environment_.GetTime() < split_->end_time)
    ScheduleFault(1, {}, [this, split = *std::exchange(split_, std::nullopt)] { MoveForgetfulWitness(split); });
  environment_.Schedule({}, [withheld = std::exchange(withheld_, {})] {
    for (const auto& [sender, reply] : withheld.replies) {
      if (withheld.proposer->GetInstance() == withheld.instance) withheld.proposer->DeliverMessage(sender, reply);
    }
  });
}

void HistoryFaults::HandleMessage(PeerId sender, PeerId receiver, const Message& message) {
  if (environment_.GetTime() < withheld_.end_time && receiver == withheld_.proposer->GetId() &&
      sender.role == Role::kNode && std::holds_alternative<WitnessReply>(message)) {
    withheld_.replies.push_back({sender, message});
  }
  const auto* request = std::get_if<WitnessRequest>(&message);
  if (request == nullptr || request->kind < WitnessRequest::Kind::kPrepare) return;
  if (environment_.GetTime() < next_interruption_time_ || cluster_.history.GetBaseWitnesses().nodes.empty()) return;
  const double probability = environment_.scenario.ballot_interruption_probability;
  if (!random_.DrawFlag(request->proposal ? probability : probability / 4)) return;
  if (request->proposal && environment_.scenario.forgetful_witness != kNoNode && random_.DrawFlag(0.5)) {
    next_interruption_time_ = environment_.GetFaultEnd(random_.DrawDuration(500ms, 2s));
    return ScheduleFault(1, {}, [this, &proposer = cluster_.monitors[sender.id]] {
      random_.DrawFlag(0.6) ? SplitBallot(proposer) : WithholdReplies(proposer);
    });
  }
  next_interruption_time_ = environment_.GetTime() + random_.DrawDuration(1ms, 1s);
  ScheduleFault(1, {}, [this, sender] { InterruptBallot(cluster_.monitors[sender.id]); });
}

void HistoryFaults::InterruptBallot(Process& proposer) {
  KASKADE_TRACE(environment_, "FAULT the ballot of {} is interrupted", Describe(proposer.GetId()));
  const Scenario& scenario = environment_.scenario;
  const Duration exchange_time = 2 * scenario.network_delay + scenario.sync_delay;
  const auto draw_delay = [&] {
    return random_.DrawOneOf({Duration(), random_.AddJitter(scenario.network_delay), random_.AddJitter(exchange_time),
                              2 * exchange_time, 2 * exchange_time, 4 * exchange_time});
  };
  const auto schedule_isolation = [&](const Process& process, double probability, bool is_one_way) {
    const TimePoint end_time = environment_.GetFaultEnd(random_.DrawDuration(200ms, 2s));
    ScheduleFault(probability, draw_delay(), [=, this, &process] { IsolateProcess(process, is_one_way, end_time); });
  };
  const double restart_probability = random_.DrawOneOf({0.0, 0.3, 0.8});
  for (NodeProcess& node : cluster_.nodes) {
    if (random_.DrawFlag(0.35)) {
      Fabric::Link& link = cluster_.fabric.GetLink(proposer, node);
      ++link.connection;
      link.holding_until = environment_.GetFaultEnd(random_.DrawDuration(10ms, 2s));
    } else {
      schedule_isolation(node, 0.4, /*is_one_way=*/false);
    }
    ScheduleFault(restart_probability, draw_delay(), [this, &node] { RestartProcess(node); });
    ScheduleFault(0.6, draw_delay(), [this, &node] { RollBackWitnessFile(node); });
  }
  for (MonitorProcess& monitor : cluster_.monitors) {
    schedule_isolation(monitor, &monitor == &proposer ? 0.7 : 0.2, /*is_one_way=*/random_.DrawFlag(0.8));
    const double probability = cluster_.monitors.size() == 1 ? 0.8 : 0.3;
    ScheduleFault(probability, 2 * exchange_time + draw_delay(), [this, &monitor] { RestartMonitor(monitor); });
  }
  ScheduleFault(0.9, draw_delay(), [this] { cluster_.etcd.RestoreSnapshot(); });
}

void HistoryFaults::SplitBallot(Process& proposer) {
  KASKADE_TRACE(environment_, "FAULT the ballot of {} is split off", Describe(proposer.GetId()));
  const NodeProcess& forgetful_node = cluster_.nodes[environment_.scenario.forgetful_witness];
  Split& split = split_.emplace(Split{{&proposer}, forgetful_node.GetWitnessImage(), next_interruption_time_});
  const std::vector<Witness>& witnesses = cluster_.history.GetState().witnesses.nodes;
  for (size_t count = (witnesses.size() - 1) / 2; count > 0; --count) {
    const NodeProcess& node = cluster_.nodes[random_.DrawElement(witnesses).node];
    if (&node != &forgetful_node) split.proposer_side.push_back(&node);
  }
  for (const MonitorProcess& monitor : cluster_.monitors) {
    if (random_.DrawFlag(0.2)) split.proposer_side.push_back(&monitor);
  }
  const Duration round_trip_time = 3 * environment_.scenario.network_delay;
  for (const Process* outside : cluster_.fabric.GetProcesses()) {
    if (Contains(split.proposer_side, outside)) continue;
    const bool is_monitor = outside->GetId().role == Role::kMonitor;
    // A monitor may answer the request that is in flight, and then forget it.
    const bool restarts = is_monitor && random_.DrawFlag(0.3);
    if (!restarts) ++cluster_.fabric.GetLink(proposer, *outside).connection;
    ScheduleFault(1, restarts ? round_trip_time : Duration(), [this, outside, restarts, split] {
      if (restarts) RestartMonitor(cluster_.monitors[outside->GetId().id]);
      for (const Process* inside : split.proposer_side) {
        cluster_.fabric.CutLink(*inside, *outside, /*holds_messages=*/false, split.end_time);
        cluster_.fabric.CutLink(*outside, *inside, /*holds_messages=*/false, split.end_time);
      }
    });
  }
  cluster_.etcd.RestoreSnapshot();
}

void HistoryFaults::MoveForgetfulWitness(const Split& split) {
  NodeProcess& node = cluster_.nodes[environment_.scenario.forgetful_witness];
  KASKADE_TRACE(environment_, "FAULT n{} is rolled back and changes sides", node.GetNodeId());
  RestartProcess(node);
  node.ReplaceWitnessFile(split.forgetful_witness_image);
  cluster_.etcd.unavailable_until = split.end_time;
  for (const Process* other : cluster_.fabric.GetProcesses()) {
    for (Fabric::Link* link : {&cluster_.fabric.GetLink(node, *other), &cluster_.fabric.GetLink(*other, node)}) {
      ++link->connection;
      link->dropping_until = Contains(split.proposer_side, other) ? TimePoint() : split.end_time;
    }
  }
}

void HistoryFaults::WithholdReplies(Process& proposer) {
  KASKADE_TRACE(environment_, "FAULT the replies to {} are withheld", Describe(proposer.GetId()));
  const Scenario& scenario = environment_.scenario;
  const TimePoint end_time = next_interruption_time_;
  withheld_ = {&proposer, proposer.GetInstance(), end_time};
  const Duration delay = 2 * (scenario.network_delay + scenario.sync_delay);
  for (NodeProcess& node : cluster_.nodes) {
    cluster_.fabric.CutLink(proposer, node, /*holds_messages=*/false, end_time);
    cluster_.fabric.CutLink(node, proposer, /*holds_messages=*/false, end_time);
    if (node.GetNodeId() == scenario.forgetful_witness) {
      ScheduleFault(1, delay, [this, &node, image = node.GetWitnessImage()] {
        RestartProcess(node);
        node.ReplaceWitnessFile(image);
      });
    } else if (random_.DrawFlag(0.5)) {
      ++cluster_.fabric.GetLink(proposer, node).connection;
    } else {
      ScheduleFault(1, delay, [this, &node, end_time] { IsolateProcess(node, /*is_one_way=*/false, end_time); });
    }
  }
  cluster_.etcd.RestoreSnapshot();
}

void HistoryFaults::ScheduleFault(double probability, Duration delay, Task fault) {
  if (!random_.DrawFlag(probability) || environment_.GetTime() + delay >= environment_.fault_end_time) return;
  environment_.Schedule(delay, std::move(fault));
}

// With `is_one_way`, the process still receives messages.
void HistoryFaults::IsolateProcess(const Process& process, bool is_one_way, TimePoint end_time) {
  const bool holds_messages = random_.DrawFlag(0.5);
  for (const Process* other : cluster_.fabric.GetProcesses()) {
    cluster_.fabric.CutLink(process, *other, holds_messages, end_time);
    if (!is_one_way) cluster_.fabric.CutLink(*other, process, holds_messages, end_time);
  }
}

void HistoryFaults::RestartMonitor(MonitorProcess& monitor) {
  RestartProcess(monitor);
  if (random_.DrawFlag(0.7)) monitor.DeleteBackup();
}

// Damage to the file has this effect without a rollback of the store.
void HistoryFaults::RollBackWitnessFile(NodeProcess& node) {
  const std::vector<WitnessImage>& images = node.GetPastWitnessImages();
  if (node.GetNodeId() != environment_.scenario.forgetful_witness || images.empty()) return;
  KASKADE_TRACE(environment_, "FAULT the witness file of n{} is rolled back", node.GetNodeId());
  RestartProcess(node);
  const size_t age = random_.DrawIndex(std::min(images.size(), random_.DrawOneOf<size_t>({1, 3, SIZE_MAX})));
  node.ReplaceWitnessFile(random_.DrawFlag(0.2) ? WitnessImage() : images[images.size() - 1 - age]);
}

void HistoryFaults::RestartProcess(Process& process) {
  if (!process.IsRunning()) return;
  process.Kill(/*is_power_loss=*/random_.DrawFlag(0.5));
  process.StartAt(environment_.GetFaultEnd(random_.DrawDuration(100us, 200ms)));
}

}  // namespace kaskade::simulation
