#include "bench/workload_run.h"

#include <algorithm>
#include <cmath>
#include <csignal>
#include <random>

#include "base/status.h"
#include "bench/fault_driver.h"
#include "bench/periodic_thread.h"
#include "bench/rendezvous.h"
#include "bench/resource_meter.h"
#include "testbed/core_partition.h"
#include "testbed/fault_injector.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kMinClientCount = 2;
// Between the preload and the load, so that the first does not disturb the second.
constexpr uint64_t kSettleTimeNs = 300'000'000;
// Requests that each client keeps in flight during the preload and the final read, unless the cluster is local.
constexpr uint32_t kRemoteBatchWindow = 128;
// The standard probes alone would saturate a gateway (journal/probes.md).
constexpr double kS3ProbeIntervalFactor = 4;

void PrintProgress(const std::string& message) { fmt::print(stderr, "bench: {}\n", message); }

uint32_t ChooseClientCount(const Workload& workload, uint32_t generator_count) {
  constexpr double kRatePerClient = 5000;
  constexpr double kMaxRatePerClient = 100'000;
  constexpr double kPeakProbeRate = 20'000;
  const Load& load = workload.load;
  const uint32_t core_count = std::thread::hardware_concurrency();
  // One of several generators has its machine to itself; a single one usually shares it with the cluster.
  const uint32_t limit = std::max(kMinClientCount, generator_count > 1 ? core_count : core_count / 3);
  if (load.concurrency != 0) return std::min(limit, load.concurrency / 16 + 1);
  const double rate = (load.GetPeakRate() + (workload.faults.empty() ? 0 : kPeakProbeRate)) / generator_count;
  const double count = std::max(std::min(rate / kRatePerClient, 8.0), rate / kMaxRatePerClient);
  return static_cast<uint32_t>(std::clamp<double>(std::ceil(count), kMinClientCount, limit));
}

// One generator's run. Generator 0 also observes the cluster, and runs the faults and their probes.
class WorkloadRun {
 public:
  WorkloadRun(const Workload& workload, const RunOptions& options) : workload_(workload), options_(options) {}

  Status Run(RunRecord& record);
  void HandleSignal(int signal);
  // Kills the cluster if this run started it. Thread-safe.
  void StopOwnCluster();

 private:
  // Returns the layout with the nodes that the workload will add, or an empty one if the cluster is not local.
  ClusterLayout GetFinalLayout() const;
  Status OpenCluster();
  Status OpenBucket(RunRecord& record);
  Status RunStages(RunRecord& record, LoadGenerator& generator);
  Status ObserveCluster(LoadGenerator& generator);
  Result<uint64_t> ChooseLoadStart();
  void RunLoad(RunRecord& record, LoadGenerator& generator, uint64_t start_ns);
  Status SettleCluster();
  Status WaitForOtherGenerators(Rendezvous::Stage stage);

  const Workload& workload_;
  const RunOptions& options_;
  std::string config_path_;
  std::optional<ClusterLayout> layout_;
  std::optional<S3Endpoint> s3_endpoint_;
  std::atomic<bool> owns_cluster_ = false;
  std::atomic<bool> load_running_ = false;

  std::optional<Rendezvous> rendezvous_;
  std::optional<Prober> prober_;
  std::optional<ClusterObserver> observer_;
  std::optional<FaultDriver> faults_;
};

void WorkloadRun::HandleSignal(int signal) {
  if (signal == SIGINT && load_running_.exchange(false)) return;
  PrintProgress("interrupted");
  StopOwnCluster();
  std::_Exit(128 + signal);
}

void WorkloadRun::StopOwnCluster() {
  const Result<ClusterLayout> layout = ClusterLayout::Load(options_.directory);
  if (!owns_cluster_ || !layout.ok()) return;
  if (const Status status = StopCluster(*layout, /*graceful=*/false); !status.ok()) PrintProgress(status.message());
}

ClusterLayout WorkloadRun::GetFinalLayout() const {
  if (!layout_) return {};
  ClusterLayout layout = *layout_;
  layout.node_count = std::min<uint64_t>(layout.node_count + workload_.CountAddedNodes(), kMaxLocalNodeCount);
  return layout;
}

Status WorkloadRun::OpenCluster() {
  if (!options_.config_path.empty()) {
    config_path_ = options_.config_path;
    const Result<ClusterLayout> layout = ClusterLayout::Load(fs::absolute(config_path_).parent_path());
    if (layout.ok()) layout_ = *layout;
    if (layout.ok() || workload_.faults.empty() || options_.fault_source != FaultSource::kInject) return {};
    return layout.status().AddContext("cannot inject the workload's faults; use --faults external");
  }
  const Result<ClusterLayout> existing = ClusterLayout::Load(options_.directory);
  if (existing.ok() && !FindProcesses(*existing, existing->ListComponents()).empty()) {
    return MakeError(StatusCode::kInvalidArgument, "the cluster in {0} is running; stop it, or use -c {0}/kaskade.toml",
                     options_.directory);
  }
  ClusterOptions cluster = workload_.cluster;
  cluster.serial_steps = options_.serial_steps.value_or(0);
  cluster.stand_in_voters = options_.stand_in_voters.value_or(cluster.stand_in_voters);
  cluster.disposable = true;
  cluster.with_gateway = options_.interface == Interface::kS3;
  for (uint32_t node_count = cluster.node_count.value_or(kMaxLocalNodeCount);
       const ScheduledFault& scheduled : workload_.faults) {
    node_count += GetAddedNodeCount(scheduled.fault);
    cluster.with_gateway |= scheduled.fault.target.kind == FaultTarget::Kind::kGateway;
    if (const FaultTarget target = scheduled.fault.target; target.kind == FaultTarget::Kind::kIndex) {
      const uint32_t pair_count = (std::min(target.index, kMaxLocalIndexServerCount) / 2) + 1;
      cluster.min_index_server_count = std::max(cluster.min_index_server_count, 2 * pair_count);
    }
    KASKADE_RETURN_IF_ERROR(
        ValidateTarget(scheduled.fault.target, node_count, cluster.rack_count.value_or(kMaxLocalNodeCount)));
  }
  owns_cluster_ = true;
  const uint64_t start_ns = ReadClockNs();
  const Result<ClusterLayout> layout = StartCluster(options_.directory, cluster);
  if (!layout.ok()) return layout.status();
  layout_ = *layout;
  config_path_ = layout->GetConfigPath();
  PrintProgress(fmt::format("{} nodes serve after {} ms", layout->node_count, (ReadClockNs() - start_ns) / 1'000'000));
  return {};
}

Status WorkloadRun::OpenBucket(RunRecord& record) {
  Result<S3Endpoint> endpoint = LoadS3Endpoint(config_path_);
  if (!endpoint.ok()) return endpoint.status();
  Result<std::string> prefix = CreateBenchBucket(*endpoint, config_path_, options_.client.timeout);
  if (!prefix.ok()) return prefix.status();
  s3_endpoint_ = std::move(*endpoint);
  record.native_key_prefix = std::move(*prefix);
  return {};
}

Status WorkloadRun::ObserveCluster(LoadGenerator& generator) {
  const Result<Config> config = LoadConfig(config_path_);
  if (!config.ok()) return config.status();
  KASKADE_RETURN_IF_ERROR(observer_.emplace().Connect(*config, /*shared_clock=*/layout_.has_value()));
  const ClusterMap map = observer_->CopyMap();
  if (options_.serial_steps.value_or(map.settings.serial_steps) != map.settings.serial_steps) {
    return MakeError(StatusCode::kInvalidArgument, "the existing cluster has another peering mode; start a new one");
  }
  if (options_.stand_in_voters.value_or(config->stand_in_voters) != config->stand_in_voters) {
    return MakeError(StatusCode::kInvalidArgument, "the existing cluster has another stand_in_voters; start a new one");
  }
  const auto forward = [this](std::vector<ProbeOrder> orders) { rendezvous_->ForwardProbes(std::move(orders)); };
  ProbeSettings probes = workload_.probes;
  if (s3_endpoint_) probes.interval_factor = kS3ProbeIntervalFactor;
  prober_.emplace(generator, forward, probes, map, workload_.load.seed);
  // A running cluster's processes are left alone unless the workload has faults.
  const bool inject = options_.fault_source == FaultSource::kInject && (owns_cluster_ || !workload_.faults.empty());
  return faults_.emplace(workload_, inject ? &*layout_ : nullptr, *observer_, *prober_).Validate();
}

Result<uint64_t> WorkloadRun::ChooseLoadStart() {
  uint64_t start_ns = ReadClockNs() + kSettleTimeNs;
  if (options_.start_unix_s) {
    const double delay_s = *options_.start_unix_s - static_cast<double>(ReadSystemClock().unix_us) / 1e6;
    start_ns = ReadClockNs() + ToNanoseconds(std::max(delay_s, 0.0));
    if (delay_s < 0 && options_.generator_index == 0) {
      return MakeError(StatusCode::kInvalidArgument, "the preload ended {:.1f} s after --start-at", -delay_s);
    }
  }
  if (!rendezvous_) return start_ns;
  Result<uint64_t> agreed_ns = rendezvous_->AgreeOnStart(start_ns);
  if (agreed_ns.ok() && options_.start_unix_s && options_.generator_index == 0 && *agreed_ns > start_ns) {
    PrintProgress(fmt::format("WARNING: the load starts {} ms after --start-at", (*agreed_ns - start_ns) / 1'000'000));
  }
  return agreed_ns;
}

void WorkloadRun::RunLoad(RunRecord& record, LoadGenerator& generator, uint64_t start_ns) {
  generator.StartLoad(start_ns);
  if (rendezvous_) {
    rendezvous_->SetProbeHandler([&generator](const ProbeOrder& order) {
      if (generator.IsOwnProbe(order.group)) generator.ProbeGroup(order);
    });
  }
  if (observer_) {
    observer_->StartRecording(*prober_, options_.fault_source == FaultSource::kMap);
    faults_->Start(start_ns);
  }
  std::this_thread::sleep_until(ToTimePoint(start_ns));
  const ClusterLayout final_layout = GetFinalLayout();
  ResourceMeter meter(layout_ && observer_ ? &final_layout : nullptr);
  load_running_ = true;
  const uint64_t start_unix_us = ReadSystemClock().unix_us - (ReadClockNs() - start_ns) / 1000;
  PrintProgress(fmt::format("load started at Unix time {:.3f}", static_cast<double>(start_unix_us) / 1e6));
  for (int step = 1; ReadClockNs() < generator.GetLoadEndNs(); ++step) {
    std::this_thread::sleep_until(
        std::min(ToTimePoint(generator.GetLoadEndNs()), std::chrono::steady_clock::now() + 50ms));
    if (step % 20 == 0) meter.Update();
    if (!load_running_ || (faults_ && !faults_->GetStatus().ok())) generator.EndLoadEarly();
  }
  record.usage = meter.Finish();
  if (faults_) faults_->Finish(generator.GetLoadEndNs());
  if (rendezvous_) rendezvous_->SetProbeHandler(nullptr);
  generator.WaitForLoad();
  load_running_ = false;
}

Status WorkloadRun::SettleCluster() {
  KASKADE_RETURN_IF_ERROR(faults_->GetStatus());
  faults_->CheckAllProcesses();
  KASKADE_RETURN_IF_ERROR(faults_->RestoreQuorums());
  if (!workload_.faults.empty() && faults_->CanBecomeClean() && !observer_->WaitUntilClean(options_.clean_timeout)) {
    PrintProgress(fmt::format("WARNING: the cluster is not clean {} s after the load", options_.clean_timeout / 1s));
  }
  return {};
}

Status WorkloadRun::WaitForOtherGenerators(Rendezvous::Stage stage) {
  return rendezvous_ ? rendezvous_->WaitForAll(stage) : Status();
}

Status WorkloadRun::RunStages(RunRecord& record, LoadGenerator& generator) {
  if (options_.generator_count > 1) KASKADE_RETURN_IF_ERROR(rendezvous_.emplace().Join(config_path_, record));
  if (workload_.cold_start && (!layout_ || rendezvous_)) {
    return {StatusCode::kInvalidArgument, "cold_start needs a local cluster and one generator"};
  }
  if (options_.generator_index == 0 && !workload_.cold_start) KASKADE_RETURN_IF_ERROR(ObserveCluster(generator));
  ClientOptions client_options = options_.client;
  client_options.connect_eagerly &= !s3_endpoint_;
  KASKADE_RETURN_IF_ERROR(
      generator.OpenClients(config_path_, client_options, layout_.value_or(ClusterLayout()), s3_endpoint_));
  const uint32_t batch_concurrency =
      layout_ ? std::max(256U, 2 * layout_->node_count) : kRemoteBatchWindow * record.client_count;
  KASKADE_RETURN_IF_ERROR(generator.Preload(batch_concurrency));
  if (workload_.cold_start) {
    KASKADE_RETURN_IF_ERROR(RestartWithColdCaches(*layout_, *workload_.cold_start));
    KASKADE_RETURN_IF_ERROR(ObserveCluster(generator));
  }

  const Result<uint64_t> start_ns = ChooseLoadStart();
  if (!start_ns.ok()) return start_ns.status();
  RunLoad(record, generator, *start_ns);
  KASKADE_RETURN_IF_ERROR(WaitForOtherGenerators(Rendezvous::Stage::kLoadEnded));
  if (observer_) KASKADE_RETURN_IF_ERROR(SettleCluster());
  KASKADE_RETURN_IF_ERROR(WaitForOtherGenerators(Rendezvous::Stage::kClusterSettled));

  // On a modeled hard disk, each key would take a seek.
  if (workload_.cold_start) KASKADE_RETURN_IF_ERROR(SuspendDeviceModel(*layout_));
  PrintProgress("reading every key");
  generator.ReadEveryKey(batch_concurrency);
  KASKADE_RETURN_IF_ERROR(WaitForOtherGenerators(Rendezvous::Stage::kKeysRead));
  if (rendezvous_) record.clock_observations = rendezvous_->CopyObservations();
  if (observer_) {
    faults_->CheckAllProcesses();
    record.cluster = observer_->FinishRecording();
  }
  return {};
}

Status WorkloadRun::Run(RunRecord& record) {
  KASKADE_RETURN_IF_ERROR(OpenCluster());
  if (options_.interface == Interface::kS3) KASKADE_RETURN_IF_ERROR(OpenBucket(record));
  // A new cluster gets the same keys for the same seed. An existing one may hold those of earlier runs.
  const bool is_new = owns_cluster_ && layout_->disposable;
  record.run_id = options_.run_id.value_or(is_new ? workload_.load.seed : std::random_device()());
  const ScopedCoreAffinity affinity = ScopedCoreAffinity::CreateForObserver(layout_.value_or(ClusterLayout()));
  if (!options_.client_count && layout_ && IsMachineOversubscribed(*layout_)) {
    record.client_count = std::min(record.client_count, std::max(kMinClientCount, CountClientCores(*layout_)));
  }
  const auto generator = std::make_unique<LoadGenerator>(workload_.load, record);
  Status status = RunStages(record, *generator);
  // These call the generator from their threads.
  faults_.reset();
  observer_.reset();
  return status;
}

}  // namespace

Result<RunRecord> RunWorkload(const Workload& workload, const RunOptions& options) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals, signal);
  sigset_t previous_signals;
  pthread_sigmask(SIG_BLOCK, &signals, &previous_signals);

  RunRecord record{.generator_index = options.generator_index,
                   .generator_count = options.generator_count,
                   .client_count = options.client_count.value_or(ChooseClientCount(workload, options.generator_count)),
                   .primary_reads = options.client.read_policy == ReadPolicy::kPrimary};
  Status status;
  {
    WorkloadRun run(workload, options);
    const std::jthread signal_thread = StartPeriodicThread(50ms, [&] {
      const timespec no_wait{};
      if (const int signal = sigtimedwait(&signals, nullptr, &no_wait); signal > 0) run.HandleSignal(signal);
    });
    status = run.Run(record);
    run.StopOwnCluster();
  }
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (!status.ok()) return status;
  return record;
}

}  // namespace kaskade
