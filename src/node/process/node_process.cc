#include "node/process/node_process.h"

#include <algorithm>
#include <atomic>
#include <csignal>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>

#include "base/environment.h"
#include "base/log.h"
#include "base/random.h"
#include "base/service_manager.h"
#include "base/status.h"
#include "net/address_check.h"
#include "net/injection.h"
#include "net/metrics/metrics_endpoint.h"
#include "net/socket.h"
#include "net/transport.h"
#include "node/node.h"
#include "node/process/address_space_holder.h"
#include "node/process/node_metrics.h"
#include "node/process/proof_file.h"
#include "node/process/self_restart.h"
#include "node/process/witness_file.h"
#include "node/starting_node.h"
#include "store/disk/disk_store.h"
#include "store/files/identity_file.h"
#include "store/files/modeled_device.h"
#include "wire/connection_failures.h"

namespace kaskade {
namespace {

[[noreturn]] void ExitAfterDiskError(const std::string& message) {
  spdlog::critical("witness file: {}", message);
  spdlog::default_logger()->flush();
  std::_Exit(1);
}

// Connects a Node to its event loop, store and transport.
class NodeProcess final : private Actor {
 public:
  NodeProcess(const Config& config, NodeProcessOptions options) : config_(config), options_(std::move(options)) {}

  Status Run() {
    KASKADE_RETURN_IF_ERROR(MoveValue(AddressSpaceHolder::Create(), address_space_holder_));
    RaiseDescriptorLimit();
    KASKADE_RETURN_IF_ERROR(MoveValue(EventLoop::Create(EventLoop::Mode::kWithBlockingTasks), loop_));
    for (const int signal : {SIGTERM, SIGINT}) loop_->WatchSignal(signal, [this] { RequestStop(); });
    loop_->WatchSignal(SIGHUP, [this] { transport_->ReloadKeys(); });
    KASKADE_RETURN_IF_ERROR(MoveValue(MapFaultFile(config_, options_.fault_file), fault_switches_));
    // The test bed, which injects the reboots and rollbacks, keeps the file in the node's directory on any file system.
    if (!options_.proof_file.empty() && !fault_switches_)
      KASKADE_RETURN_IF_ERROR(CheckProofFilePath(options_.proof_file, options_.data_directory));
    if (fault_switches_) fault_switches_->is_opening_store = true;
    if (fault_switches_ && fault_switches_->device_kind != DeviceKind::kNone) {
      device_.emplace(fault_switches_->device_kind, uint64_t{fault_switches_->page_cache_mb} << 20,
                      fault_switches_->device_counters);
    }
    KASKADE_RETURN_IF_ERROR(OpenWitnessFile());
    TransportOptions transport_options = {.self = MakeNodePeer(options_.node.id),
                                          .listen_address = options_.node.address,
                                          .fault_switches = fault_switches_,
                                          .client_memory_bytes = size_t{options_.client_memory_mb} << 20};
    if (!options_.metrics_address.empty()) {
      metrics_ = std::make_unique<NodeMetrics>(loop_->GetClock());
      transport_options.observe_reply = std::bind_front(&RequestTimer::HandleReply, &metrics_->request_timer());
    }
    KASKADE_RETURN_IF_ERROR(MoveValue(Transport::Create(*loop_, config_, transport_options), transport_));
    options_.node.group.starts_takeovers = config_.takeover;
    if (fault_switches_) {
      options_.node.group.ballot_increment =
          std::max(ReadEnvironmentNumber<uint32_t>("KASKADE_BALLOT_INCREMENT").value_or(1), 1U);
    }
    if (config_.tombstone_retention_entries != 0) {
      options_.node.group.tombstone_retention = config_.tombstone_retention_entries;
    }
    if (config_.rack_recovery_mb_per_s != 0) {
      options_.node.group.rack_recovery_bytes_per_s = uint64_t{config_.rack_recovery_mb_per_s} * 1'000'000;
    }
    options_.node.monitor_count = static_cast<uint32_t>(config_.monitors.size());
    options_.node.seed = GenerateRandomInteger();
    witness_.emplace(GenerateRandomInteger(), *witness_file_,
                     witness_proof_file_.emplace(GetProofFilePath(), options_.data_directory), *transport_);
    starting_node_.emplace(options_.node, loop_->GetClock(), *witness_, *transport_);
    transport_->Attach(*this);
    loop_->PostBlocking([this] { OpenStore(); });
    loop_->Run();
    KASKADE_RETURN_IF_ERROR(start_status_);
    const Status status = node_->GetExitStatus().value_or(Status());
    if (status.ok() && node_->GetDataService() != nullptr) FinishGracefulStop();
    return status;
  }

  bool NeedsRestart() const { return node_ && node_->NeedsRestart(); }

 private:
  // The proof file stays until the stop record is durable. Peers see the disconnect without waiting for that.
  void FinishGracefulStop() {
    metrics_endpoint_.reset();
    address_check_.reset();
    address_server_.reset();
    node_.reset();
    transport_.reset();
    if (store_->CloseJournal()) proof_file_->RemoveFile();
  }

  template <typename T>
  static Status MoveValue(Result<T> result, T& value) {
    if (!result.ok()) return result.status();
    value = *std::move(result);
    return {};
  }

  std::filesystem::path GetProofFilePath() const {
    if (!options_.proof_file.empty()) return options_.proof_file;
    std::string file_name = fmt::format("kaskade-{}-node-{}.proof", config_.cluster_id, options_.node.id);
    std::ranges::replace(file_name, '/', '_');
    return "/dev/shm/" + file_name;
  }

  Duration GetSyncDelay() const {
    return std::chrono::microseconds(config_.injection ? config_.injection->sync_delay_us : 0);
  }

  Status OpenWitnessFile() {
    // A directory of another node or cluster must stay unchanged.
    FileSystem file_system;
    KASKADE_RETURN_IF_ERROR(
        IdentityFile::Open(file_system, Layout{options_.data_directory}, config_.cluster_id, options_.node.id)
            .status());
    const auto handle_sync = [this](const Status& status) {
      if (!status.ok()) ExitAfterDiskError(status.message());
      loop_->Post([] {});
    };
    return MoveValue(
        WitnessFile::Open({.directory = options_.data_directory,
                           .cluster_id = config_.cluster_id,
                           .node_id = options_.node.id,
                           .delay_sync = [this] { SleepForSyncDelay(GetSyncDelay(), fault_switches_.get()); },
                           .handle_sync = handle_sync}),
        witness_file_);
  }

  // Runs beside the loop, which answers as a witness meanwhile. The store's start may itself wait for the monitors.
  void OpenStore() {
    DiskStoreOptions store_options = {.directory = options_.data_directory,
                                      .cluster_id = config_.cluster_id,
                                      .node_id = options_.node.id,
                                      .capacity_bytes = options_.capacity_bytes,
                                      .sync_delay = GetSyncDelay(),
                                      .fault_switches = fault_switches_};
    store_options.scrub_period = std::chrono::hours(options_.scrub_period_hours);
    if (config_.injection) {
      store_options.separation_records =
          ReadEnvironmentNumber<uint64_t>("KASKADE_SEPARATION_RECORDS").value_or(store_options.separation_records);
    }
    store_options.on_failure = RestartAfterIndexDamage;
    store_options.check_salvage = options_.check_salvage;
    store_options.post_blocking = [this](std::function<void()> task) { loop_->PostBlocking(std::move(task)); };
    const auto post = [this](std::function<void()> task) { PostStoreTask(std::move(task)); };
    const Status status = MoveValue(DiskStore::Open(std::move(store_options), post), store_);
    loop_->Post([this, status] {
      start_status_ = status.ok() ? StartNode() : status;
      if (!start_status_.ok()) loop_->Stop();
    });
  }

  // Called on any thread. No task of the store may run beside DiskStore::Open.
  void PostStoreTask(std::function<void()> task) {
    if (!is_store_open_) {
      const std::lock_guard lock(early_task_mutex_);
      if (!is_store_open_) return early_tasks_.push_back(std::move(task));
    }
    loop_->Post(std::move(task));
  }

  Status StartNode() {
    {
      const std::lock_guard lock(early_task_mutex_);
      for (std::function<void()>& task : std::exchange(early_tasks_, {})) loop_->Post(std::move(task));
      is_store_open_ = true;
    }
    proof_file_.emplace(GetProofFilePath(), *store_);
    KASKADE_RETURN_IF_ERROR(ServeMetrics());
    node_ = Node::Create(options_.node, loop_->GetClock(), *store_, *proof_file_, *witness_, *transport_);
    address_server_.emplace(*transport_, loop_->GetClock(), node_->GetMap());
    address_check_.emplace(*transport_, loop_->GetClock(), options_.node.id, options_.node.address,
                           options_.node.monitor_count);
    spdlog::info("listening on {}; registering with the monitors", EscapeText(options_.node.address));
    NotifyServiceReady();
    if (fault_switches_) fault_switches_->is_opening_store = false;
    if (is_stop_requested_) node_->RequestStop();
    return {};
  }

  Status ServeMetrics() {
    if (!metrics_) return {};
    const auto collect = [this](MetricsWriter& writer) {
      metrics_->WriteMetrics(options_.node.id, *node_, *store_, writer);
    };
    return MoveValue(MetricsEndpoint::Create(*loop_, options_.metrics_address, collect), metrics_endpoint_);
  }

  void RequestStop() {
    spdlog::info("stopping");
    is_stop_requested_ = true;
    if (node_) node_->RequestStop();
  }

  void HandleMessage(PeerId sender, Message&& message) override {
    if (fault_switches_ && sender.role == Role::kNode && fault_switches_->drop_peer_messages) return;
    if (transport_->AnswerClientQuery(sender, message)) return;
    if (metrics_ && sender.role == Role::kClient) metrics_->request_timer().HandleRequest(sender, message);
    if (!node_) return starting_node_->HandleMessage(sender, std::move(message));
    if (const auto* reply = std::get_if<AddressCheckReply>(&message))
      return address_check_->HandleReply(sender, *reply);
    if (!address_server_->HandleMessage(sender, message)) node_->HandleMessage(sender, std::move(message));
  }
  void PrefetchMessages(std::span<const ReceivedMessage> messages) const override {
    if (node_) node_->PrefetchMessages(messages);
  }
  void HandleDisconnect(PeerId peer, const Status& cause) override {
    connection_log_.LogFailure(peer, cause, loop_->GetClock().now);
    if (!node_) return;
    address_check_->HandleDisconnect(peer);
    node_->HandleDisconnect(peer, cause);
  }

  TimePoint Poll() override {
    if (!node_) return starting_node_->Poll();
    if (fault_switches_) SleepForStolenTime(*fault_switches_, options_.node.rack, options_.node.id);
    // The node registers in its first Poll.
    TimePoint node_deadline = address_check_->HasPassed() ? kNever : address_check_->Poll();
    if (address_check_->HasPassed()) {
      if (node_->GetDataService() == nullptr) store_->CountBoot();
      node_deadline = node_->Poll();
    } else {
      node_deadline = std::min(node_deadline, starting_node_->Poll());
    }
    const TimePoint store_deadline = store_->Flush(loop_->GetClock().now);
    if (metrics_) metrics_->ObserveSync(*store_);
    LogMapState();
    if (fault_switches_ && fault_switches_->accuse_peers) SendFalseFailureReport();
    if (node_->GetExitStatus()) loop_->Stop();
    return std::min(node_deadline, store_deadline);
  }

  // The fault `accuse-peers`: the worst report that a broken detector can send, as often as a detector may send one.
  void SendFalseFailureReport() {
    const TimePoint now = loop_->GetClock().now;
    if (node_->GetDataService() == nullptr || now < next_accusation_time_) return;
    if (next_accusation_time_ == TimePoint()) spdlog::info("injected fault: accusing all peers");
    next_accusation_time_ = now + options_.node.liveness.report_delay;
    FailureReport report;
    for (const NodeId peer : node_->GetDataService()->ListPeers()) {
      report.suspicions.push_back(
          {.node = peer, .incarnation = node_->GetMap().GetNode(peer).incarnation, .disconnected = true});
    }
    transport_->Multicast(MakeMonitorPeers(options_.node.monitor_count), report);
  }

  void LogMapState() {
    if (node_->GetDataService() == nullptr) return;
    const ClusterMap& map = node_->GetMap();
    const NodeRecord& record = map.GetNode(options_.node.id);
    if (std::exchange(logged_up_, record.up) == record.up) return;
    spdlog::info("marked {} by epoch {} (incarnation {}, store generation {})", record.up ? "up" : "down", map.epoch,
                 record.incarnation, record.generation);
  }

  const Config& config_;
  NodeProcessOptions options_;
  std::optional<bool> logged_up_;
  TimePoint next_accusation_time_;
  ConnectionFailureLog connection_log_;
  Status start_status_;
  bool is_stop_requested_ = false;

  std::mutex early_task_mutex_;
  std::vector<std::function<void()>> early_tasks_;  // Those that the store posts before `is_store_open_`.
  std::atomic<bool> is_store_open_ = false;

  std::unique_ptr<AddressSpaceHolder> address_space_holder_;
  // The transport is destroyed before the store, so that peers see the disconnect without waiting for the last sync.
  std::unique_ptr<EventLoop> loop_;
  std::shared_ptr<FaultSwitches> fault_switches_;
  std::optional<ModeledDevice> device_;
  std::optional<WitnessProofFile> witness_proof_file_;
  std::unique_ptr<WitnessFile> witness_file_;
  std::unique_ptr<DiskStore> store_;
  std::optional<ProofFile> proof_file_;
  std::unique_ptr<NodeMetrics> metrics_;  // Null without a metrics address.
  std::unique_ptr<Transport> transport_;
  std::optional<WitnessService> witness_;
  std::optional<StartingNode> starting_node_;
  std::unique_ptr<Node> node_;
  std::optional<AddressCheckServer> address_server_;
  std::optional<AddressCheck> address_check_;
  std::unique_ptr<MetricsEndpoint> metrics_endpoint_;
};

}  // namespace

Status RunNodeProcess(const Config& config, NodeProcessOptions options) {
  std::optional<NodeProcess> process(std::in_place, config, std::move(options));
  Status status = process->Run();
  if (!process->NeedsRestart()) return status;
  spdlog::warn("{}; restarting to register again", status.message());
  process.reset();
  RestartProcess();
  return status;
}

}  // namespace kaskade
