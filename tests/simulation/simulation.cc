#include "simulation/simulation.h"

#include <memory>

#include "base/check.h"
#include "simulation/ballot_coverage.h"
#include "simulation/client_process.h"
#include "simulation/convergence.h"
#include "simulation/describe.h"
#include "simulation/disk_store_replay.h"
#include "simulation/fault_injector.h"
#include "simulation/feed_consumer.h"
#include "simulation/index_process.h"
#include "simulation/read_prober.h"
#include "simulation/rolling_upgrade.h"

namespace kaskade::simulation {
namespace {

constexpr Duration kRecoveryTimeout = 60s;
constexpr int kMaxAttemptCount = 3;
constexpr uint64_t kDiskStoreSeedInterval = 500;  // A replay on the disk store costs many ordinary runs.

class Simulation {
 public:
  Simulation(uint64_t seed, bool trace)
      : environment_(seed, trace),
        cluster_(environment_),
        invariants_(cluster_),
        history_(cluster_),
        ballot_coverage_(cluster_),
        prober_(cluster_, invariants_, history_.GetKeys()),
        has_feed_consumer_(static_cast<uint32_t>(seed) % 3 == 2),
        replays_stores_(seed % kDiskStoreSeedInterval == 1) {}

  Environment& GetEnvironment() { return environment_; }

  void Run() {
    KASKADE_TRACE(environment_, "SCENARIO {}", Describe(environment_.scenario));
    StartCluster();
    RunFaults();
    KASKADE_TRACE(environment_, "FAULTS END");
    WaitUntil("stuck request", [this] {
      return std::ranges::all_of(clients_, &ClientProcess::IsIdle) ? Problem() : "it outlasts its timeout";
    });
    VerifyCluster();
    if (feed_consumer_) VerifyFeedConsumer();
    invariants_.CheckClaims();
    history_.Check(invariants_);
    for (const NodeProcess& node : cluster_.nodes) {
      for (const StoreRecording& recording : node.GetStoreRecordings())
        ReplayOnDiskStore(recording, environment_.random.DrawBits());
    }
  }

 private:
  using Problem = std::optional<std::string>;

  void StartCluster() {
    const Scenario& scenario = environment_.scenario;
    for (NodeId node = 0; node < scenario.node_count; ++node) {
      cluster_.nodes.emplace_back(environment_, cluster_.fabric, invariants_, node);
      if (replays_stores_) cluster_.nodes.back().RecordStores();
    }
    for (uint32_t index = 0; index < scenario.monitor.monitor_count; ++index) {
      cluster_.monitors.emplace_back(environment_, cluster_.fabric, cluster_.etcd, cluster_.history, index);
    }
    for (uint32_t index = 0; index < scenario.client.index_server_count; ++index)
      index_servers_.emplace_back(cluster_, index);
    if (scenario.upgrades_nodes) upgrade_.emplace(cluster_);
    for (Process* process : cluster_.fabric.GetProcesses()) {
      environment_.Schedule(environment_.random.DrawDuration(10us, 10ms), [process] { process->Start(); });
    }
    WaitUntil("no start", [this] { return cluster_.GetMap().groups.empty() ? "no groups" : Problem(); });
  }

  void RunFaults() {
    environment_.fault_end_time = environment_.GetTime() + environment_.scenario.fault_time;
    for (uint32_t index = 0; index < environment_.scenario.client_count; ++index) {
      clients_.emplace_back(cluster_, history_, index, false).Start();
    }
    if (has_feed_consumer_) feed_consumer_.emplace(cluster_, invariants_).Start();
    injector_.emplace(cluster_, invariants_);
    for (IndexProcess& server : index_servers_) server.ScheduleFault();
    if (upgrade_) upgrade_->ScheduleRestarts();
    environment_.RunUntil(environment_.fault_end_time);
  }

  void VerifyCluster() {
    ClientProcess& verifier = clients_.emplace_back(cluster_, history_, clients_.size(), true);
    const size_t lost_group_count = cluster_.lost_groups.size();
    if (lost_group_count != 0 || !cluster_.destroyed_payloads.empty() || !cluster_.damaged_sole_copies.empty())
      OverwriteLostKeys(verifier);
    // The cluster must become clean while it is idle, since requests could hide a lost wake-up.
    const auto find_unclean_state = [this] { return FindUncleanState(cluster_, invariants_); };
    // The operator may confirm the loss of a group only during this wait.
    const auto has_late_loss = [&] { return cluster_.lost_groups.size() > lost_group_count; };
    WaitUntil("not clean", [&] {
      const Problem problem = find_unclean_state();
      return problem && has_late_loss() && HasUnreadableLostKey() ? Problem() : problem;
    });
    if (has_late_loss()) {
      OverwriteLostKeys(verifier);
      WaitUntil("not clean", find_unclean_state);
    }
    // Operators wipe the index servers after a restore of the site.
    if (!index_servers_.empty() && !environment_.scenario.restores_site) {
      RunRequests(verifier, RequestKind::kList, [](uint32_t) { return true; });
      for (const IndexProcess& server : index_servers_) WaitUntil("index", [&] { return server.FindDifference(); });
    }
    for (const RequestKind kind : {RequestKind::kGet, RequestKind::kPut}) {
      RunRequests(verifier, kind, [](uint32_t) { return true; });
    }
  }

  void VerifyFeedConsumer() {
    feed_consumer_->Start();
    const uint64_t end_count = feed_consumer_->GetRoundCount() + 2;
    WaitUntil("stuck feed",
              [&] { return feed_consumer_->GetRoundCount() >= end_count ? Problem() : "it is not current"; });
    feed_consumer_->CheckFinalCopy();
  }

  // Whether the primary of a lost group has started its new lineage with a missing payload.
  bool HasUnreadableLostKey() const {
    return std::ranges::any_of(cluster_.lost_groups, [this](GroupId group) {
      const GroupRow& row = cluster_.GetMap().groups[group];
      const MemoryGroup* copy = cluster_.nodes[row.primary.node].GetImage().FindGroup(group);
      return copy != nullptr && row.lineage != 0 && copy->snapshot.applied.term >= row.lineage &&
             std::ranges::any_of(copy->objects, [](const auto& item) { return item.second.stored.missing; });
    });
  }

  // Payloads that are gone for good keep a group from being clean until they are overwritten.
  void OverwriteLostKeys(ClientProcess& client) {
    const std::vector<std::string>& keys = history_.GetKeys();
    history_.ForgetLostKeys();
    // A damaged sole copy may become unreadable only later, by an untrusted start.
    RunRequests(client, RequestKind::kPut, [&](uint32_t key) {
      return cluster_.MayLoseWrites(keys[key]) || cluster_.MayBeUnreadable(keys[key]) ||
             cluster_.damaged_sole_copies.contains(keys[key]);
    });
  }

  // Runs one request for each key that `is_selected`, all of which must succeed.
  void RunRequests(ClientProcess& client, RequestKind kind, const std::function<bool(uint32_t)>& is_selected) {
    client.Start();
    client.Run([&] {
      for (uint32_t key = 0; key < history_.GetKeys().size(); ++key) {
        if (is_selected(key)) StartRequest(client, kind, key, kMaxAttemptCount);
      }
    });
    WaitUntil("stuck request", [&] { return client.IsIdle() ? Problem() : "it outlasts its timeout"; });
  }

  // With tiny limits, a group may forget a write while a handoff or rule X delays it.
  void StartRequest(ClientProcess& client, RequestKind kind, uint32_t key, int attempt_count) {
    client.StartRequest(kind, key, [=, this, &client](const Status& status) {
      if (status.ok() || status.code() == StatusCode::kNotFound) return;
      if (status.code() != StatusCode::kOutcomeUnknown || attempt_count == 1) {
        throw Failure("not serving: {}", status.message());
      }
      StartRequest(client, kind, key, attempt_count - 1);
    });
  }

  void WaitUntil(std::string_view failure_kind, const std::function<Problem()>& find_problem) {
    const TimePoint deadline = environment_.GetTime() + kRecoveryTimeout;
    for (Duration step = 2ms; const Problem problem = find_problem(); step += step / 8) {
      if (environment_.GetTime() >= deadline) throw Failure("{}, {}", failure_kind, *problem);
      environment_.RunUntil(environment_.GetTime() + std::min<Duration>(step, 100ms));
      step = std::min<Duration>(step, 100ms);
    }
  }

  Environment environment_;
  Cluster cluster_;
  Invariants invariants_;
  ClientHistory history_;
  BallotCoverage ballot_coverage_;
  ReadProber prober_;
  const bool has_feed_consumer_;
  const bool replays_stores_;
  std::deque<IndexProcess> index_servers_;
  std::deque<ClientProcess> clients_;
  std::optional<FeedConsumer> feed_consumer_;
  std::optional<FaultInjector> injector_;
  std::optional<RollingUpgrade> upgrade_;
};

}  // namespace

RunResult RunSimulation(uint64_t seed, bool trace) {
  SetCheckFailureHandler([](const char* message) { throw Failure("{}", message); });
  Simulation simulation(seed, trace);
  RunResult result;
  try {
    simulation.Run();
  } catch (const std::exception& error) {
    result.failure = error.what();
  }
  Environment& environment = simulation.GetEnvironment();
  result.event_count = environment.GetEventCount();
  result.simulated_time = environment.GetTime().time_since_epoch();
  result.digest = environment.random.DrawBits() ^ result.event_count;
  return result;
}

}  // namespace kaskade::simulation
