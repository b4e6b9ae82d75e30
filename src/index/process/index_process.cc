#include "index/process/index_process.h"

#include <csignal>

#include "base/log.h"
#include "base/random.h"
#include "base/service_manager.h"
#include "base/status.h"
#include "base/worker_pool.h"
#include "index/index_server.h"
#include "index/process/rocks_row_store.h"
#include "map/index_slices.h"
#include "net/injection.h"
#include "net/metrics/metrics_endpoint.h"
#include "net/transport.h"
#include "wire/connection_failures.h"

namespace kaskade {
namespace {

class ThreadRunner final : public TaskRunner {
 public:
  ThreadRunner(EventLoop& loop, size_t scan_thread_count) : loop_(loop), scanners_("index-scan", scan_thread_count) {}

  void RunWrite(std::function<void()> work, std::function<void()> done) override {
    Submit(writer_, std::move(work), std::move(done));
  }
  void RunScan(std::function<void()> work, std::function<void()> done) override {
    Submit(scanners_, std::move(work), std::move(done));
  }
  void Stop() {
    writer_.Stop();
    scanners_.Stop();
  }

 private:
  void Submit(WorkerPool& pool, std::function<void()> work, std::function<void()> done) {
    pool.Submit([this, work = std::move(work), done = std::move(done)]() mutable {
      work();
      loop_.Post(std::move(done));
    });
  }

  EventLoop& loop_;
  WorkerPool writer_{"index-write", 1};
  WorkerPool scanners_;
};

// Logs what an operator needs to know, and stops the loop when the server has failed.
class IndexActor final : public Actor {
 public:
  IndexActor(IndexServer& server, EventLoop& loop) : server_(server), loop_(loop) {}

  void HandleMessage(PeerId sender, Message&& message) override { server_.HandleMessage(sender, std::move(message)); }

  void HandleDisconnect(PeerId peer, const Status& cause) override {
    if (cause.code() == StatusCode::kPermissionDenied || server_.GetFollower() == nullptr) {
      failure_log_.LogFailure(peer, cause, loop_.GetClock().now);
    }
    server_.HandleDisconnect(peer, cause);
  }

  TimePoint Poll() override {
    const TimePoint next_time = server_.Poll();
    if (!server_.GetExitStatus().ok()) loop_.Stop();
    const SliceFollower* follower = server_.GetFollower();
    if (follower == nullptr || follower->GetConfirmedRound() == 0) return next_time;
    const size_t count = follower->GetOmittedCount();
    if (count != logged_count_ && log_limiter_.TryAdmit(loop_.GetClock().now, count == 0 ? 0s : 10s)) {
      spdlog::info("{} of the slice's {} groups are current", follower->GetGroupCount() - count,
                   follower->GetGroupCount());
      logged_count_ = count;
    }
    return next_time;
  }

 private:
  IndexServer& server_;
  EventLoop& loop_;
  ConnectionFailureLog failure_log_;
  RateLimiter log_limiter_{0s};
  size_t logged_count_ = SIZE_MAX;
};

void WriteIndexMetrics(const IndexServer& server, const RocksRowStore& store, MetricsWriter& writer) {
  const auto add_counter = [&](const char* name, const char* help, auto value) {
    writer.AddCounter(fmt::format("kaskade_index_{}_total", name), help, static_cast<double>(value));
  };
  const auto add_gauge = [&](const char* name, const char* help, auto value) {
    writer.AddGauge(fmt::format("kaskade_index_{}", name), help, static_cast<double>(value));
  };
  const IndexServer::Counters& counters = server.GetCounters();
  add_counter("pages", "Requests of listings that were confirmed", counters.page_count);
  add_counter("refusals", "Requests that were refused for overload", counters.refusal_count);
  add_counter("tail_keys", "Keys that pages left to their clients' reads", counters.tail_key_count);
  add_counter("confirmation_seconds", "Time that pages waited for polls", ToSeconds(counters.confirmation_time));
  add_counter("scan_seconds", "Time that pages waited for the store", ToSeconds(counters.scan_time));
  add_counter("records", "Changes taken from the feed", server.GetWriter().GetRecordCount());
  add_gauge("backlog_bytes", "Changes that wait for the store", server.GetWriter().GetBacklogBytes());
  add_gauge("file_bytes", "Size of the store's sorted files", store.GetFileBytes());
  const SliceFollower* follower = server.GetFollower();
  add_gauge("groups", "Groups of the slice; 0 until the server has a map", follower ? follower->GetGroupCount() : 0);
  if (follower == nullptr) return;
  add_gauge("omitted_groups", "Groups that are being copied or cannot be confirmed", follower->GetOmittedCount());
  add_counter("polls", "Polls of nodes", follower->GetCounters().poll_count);
  add_counter("page_queries", "Requests for one group's changes", follower->GetCounters().page_query_count);
  add_counter("resets", "Groups that had to be copied again", follower->GetCounters().reset_count);
}

struct OpenedStore {
  std::unique_ptr<RocksRowStore> store;
  StoredIndex index;
};

Result<OpenedStore> OpenStore(const Config& config, const IndexProcessOptions& options) {
  auto store = RocksRowStore::Open(options.data_directory, size_t{options.memory_mb} << 20);
  KASKADE_RETURN_IF_ERROR(store.status());
  Result<StoredIndex> index = LoadIndex(**store, config.cluster_id);
  KASKADE_RETURN_IF_ERROR(index.status());
  return OpenedStore{*std::move(store), *std::move(index)};
}

// Returns ok after a signal.
Status Serve(const Config& config, const IndexProcessOptions& options) {
  const Result<std::unique_ptr<EventLoop>> created_loop = EventLoop::Create();
  KASKADE_RETURN_IF_ERROR(created_loop.status());
  EventLoop& loop = **created_loop;
  for (const int signal : {SIGTERM, SIGINT}) loop.WatchSignal(signal, [&loop] { loop.Stop(); });
  const Result<std::shared_ptr<FaultSwitches>> fault_switches = MapFaultFile(config, options.fault_file);
  KASKADE_RETURN_IF_ERROR(fault_switches.status());
  const std::string& address = config.index_servers[options.index];
  const auto transport = Transport::Create(loop, config, {MakeIndexPeer(options.index), address, *fault_switches});
  KASKADE_RETURN_IF_ERROR(transport.status());
  loop.WatchSignal(SIGHUP, [&transport] { (*transport)->ReloadKeys(); });
  Result<OpenedStore> opened = OpenStore(config, options);
  KASKADE_RETURN_IF_ERROR(opened.status().AddContext("--data"));

  const uint32_t slice_count = GetSliceCount(config.index_servers.size());
  const IndexOptions server_options{.slice = options.index % slice_count,
                                    .slice_count = slice_count,
                                    .monitor_count = static_cast<uint32_t>(config.monitors.size()),
                                    .seed = GenerateRandomInteger(),
                                    .measure_usage = options.measure_usage};
  ThreadRunner runner(loop, options.scan_thread_count);
  IndexServer server(loop.GetClock(), **transport, server_options, *opened->store, runner, std::move(opened->index));
  IndexActor actor(server, loop);
  (*transport)->Attach(actor);
  Result<std::unique_ptr<MetricsEndpoint>> metrics = std::unique_ptr<MetricsEndpoint>();
  if (!options.metrics_address.empty()) {
    metrics = MetricsEndpoint::Create(loop, options.metrics_address, [&](MetricsWriter& writer) {
      WriteIndexMetrics(server, *opened->store, writer);
    });
  }
  KASKADE_RETURN_IF_ERROR(metrics.status());
  spdlog::info("listening on {}, for slice {} of {}", EscapeText(address), server_options.slice, slice_count);
  NotifyServiceReady();
  loop.Run();
  runner.Stop();
  return server.GetExitStatus();
}

}  // namespace

Status RunIndexProcess(const Config& config, const IndexProcessOptions& options) {
  if (options.index >= config.index_servers.size()) {
    return MakeError(StatusCode::kInvalidArgument, "--index is {}, but the setting index_servers has {} addresses",
                     options.index, config.index_servers.size());
  }
  // Damage that returns at once is the disk's, and ends the process.
  constexpr Duration kMinLifetime = 60s;
  for (TimePoint erase_time = TimePoint::min();; erase_time = ReadSystemClock().now) {
    const Status status = Serve(config, options);
    if (status.code() != StatusCode::kCorrupted || ReadSystemClock().now < erase_time + kMinLifetime) return status;
    spdlog::error("erasing the index, and copying the slice again: {}", EscapeText(status.message()));
    KASKADE_RETURN_IF_ERROR(RocksRowStore::Destroy(options.data_directory));
  }
}

}  // namespace kaskade
