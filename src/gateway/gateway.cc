#include "gateway/gateway.h"

#include <csignal>
#include <future>

#include "base/descriptor_budget.h"
#include "base/log.h"
#include "base/service_manager.h"
#include "base/status.h"
#include "client/flow_control/client_memory.h"
#include "client/library/client_loop.h"
#include "gateway/lifecycle/background_service.h"
#include "gateway/runtime/resource_limits.h"
#include "gateway/s3_service.h"
#include "net/connection_pool.h"
#include "net/event_loop.h"
#include "net/metrics/metrics_endpoint.h"
#include "net/socket.h"
#include "wire/key_access.h"

namespace kaskade::gateway {
namespace {

constexpr Duration kBudgetUpdateInterval = 1s;
// The downloads may read ahead by this fraction of the budget, in addition to it.
constexpr size_t kReadAheadDivisor = 4;
// So may the cache use by default, up to a size that leaves the memory of a large machine to its page cache.
constexpr size_t kCacheDivisor = 4;
constexpr size_t kMaxDefaultCacheSize = size_t{1} << 30;

// Returns once each of `services`, which runs on the loop with the same index, uses the keys in `path`. A file without
// keys revokes them all.
Status ReloadCredentials(const std::string& path, const std::vector<S3Service*>& services,
                         const std::vector<EventLoop*>& loops) {
  Result<S3Credentials> loaded = LoadS3Credentials(path);
  if (!loaded.ok()) return loaded.status();
  const auto credentials = std::make_shared<const S3Credentials>(*std::move(loaded));
  for (size_t index = 0; index < services.size(); ++index) {
    const auto task =
        std::make_shared<std::packaged_task<void()>>([&] { services[index]->SetCredentials(credentials); });
    const std::future<void> done = task->get_future();
    loops[index]->Post([task] { (*task)(); });
    done.wait();
  }
  spdlog::info("loaded {} S3 keys from {}", credentials->size(), path);
  return {};
}

ConnectionPoolOptions MakePoolOptions(const GatewayOptions& options, size_t thread_count) {
  constexpr size_t kThreadsPerPoolThread = 2;
  // Sharing costs CPU time, so by default it waits for a lack of descriptors (journal/shared-connections.md).
  // Half of the descriptors are for HTTP. Each thread, and the background client, has two connections to a node.
  const size_t connection_count = options.max_node_connection_count.value_or(GetDescriptorLimit() / 2);
  return {.identity = kAnyGateway,
          .thread_count = (thread_count + kThreadsPerPoolThread - 1) / kThreadsPerPoolThread,
          .max_unshared_node_count = connection_count / (2 * (thread_count + 1))};
}

}  // namespace

Status RunGateway(const GatewayOptions& options) {
  Result<S3Credentials> loaded = LoadS3Credentials(options.credentials_file);
  if (!loaded.ok()) return loaded.status();
  const auto credentials = std::make_shared<const S3Credentials>(*std::move(loaded));
  if (credentials->empty()) {
    return MakeError(StatusCode::kInvalidArgument, "{}: no S3 key; `kaskade gateway-key` adds one",
                     options.credentials_file);
  }
  const Result<std::vector<std::string>> domains = ParseDomains(options.domains, options.server.address);
  if (!domains.ok()) return domains.status();
  SharedState shared{*domains};
  RaiseDescriptorLimit();
  const Result<std::unique_ptr<EventLoop>> created_loop = EventLoop::Create();
  if (!created_loop.ok()) return created_loop.status();
  EventLoop& loop = **created_loop;
  std::unique_ptr<BackgroundService> background;
  for (const int signal : {SIGTERM, SIGINT}) loop.WatchSignal(signal, [&loop] { loop.Stop(); });
  std::function<void()> reload_files;  // Set before the loop runs.
  loop.WatchSignal(SIGHUP, [&reload_files] { reload_files(); });

  if (!options.access_log_file.empty()) {
    Result<std::unique_ptr<AccessLog>> access_log = AccessLog::Open(options.access_log_file);
    if (!access_log.ok()) return access_log.status();
    shared.access_log = *std::move(access_log);
  }

  std::vector<std::unique_ptr<Client>> clients;
  std::vector<EventLoop*> client_loops;
  const size_t thread_count = options.thread_count.value_or(GetDefaultThreadCount());
  const Result<Config> config = LoadConfig(options.config_path);
  if (!config.ok()) return config.status();
  const auto pool = std::make_shared<ConnectionPool>(*config, MakePoolOptions(options, thread_count));
  while (clients.size() < thread_count) {
    Result<std::unique_ptr<Client>> client = OpenClientAs(
        kAnyGateway, options.config_path, {.timeout = options.server.request_timeout, .connect_eagerly = true}, pool);
    if (!client.ok()) return client.status();
    client_loops.push_back(&GetClientLoop(**client));
    clients.push_back(*std::move(client));
  }
  Result<std::unique_ptr<Client>> background_client =
      OpenClientAs(kAnyGateway, options.config_path, {.timeout = options.server.request_timeout}, pool);
  if (!background_client.ok()) return background_client.status();
  clients.push_back(*std::move(background_client));
  background =
      std::make_unique<BackgroundService>(*clients.back(), options.sweep, options.cursors, shared.space_refusal_count);

  LimitStackSizeOfNewThreads();
  const BudgetSizer sizer(options.memory_budget_size);
  MemoryBudget budget(sizer.ComputeSize());
  const auto compute_cache_size = [&options](size_t budget_size) {
    return options.cache_size.value_or(std::min(budget_size / kCacheDivisor, kMaxDefaultCacheSize));
  };
  if (options.cache_size != 0) shared.cache = std::make_unique<ObjectCache>(compute_cache_size(sizer.ComputeSize()));
  // Each new connection causes a batch of this loop.
  loop.AddPoller([&] {
    const size_t size = sizer.ComputeSize();
    budget.SetSize(size);
    if (shared.cache) shared.cache->payloads.SetCapacity(compute_cache_size(size));
    ClientMemory::GetForProcess()->read_ahead->SetMaxSize(size / kReadAheadDivisor);
    return loop.GetClock().now + kBudgetUpdateInterval;
  });

  std::vector<S3Service*> services;
  const auto server =
      HttpServer::Start(options.server, budget, loop, client_loops, [&](size_t index, Executor& executor) {
        auto service = std::make_unique<S3Service>(*clients[index], executor, S3Credentials(), shared);
        service->SetCredentials(credentials);
        services.push_back(service.get());
        return service;
      });
  if (!server.ok()) return server.status();
  reload_files = [&] {
    for (const Status& status :
         {shared.access_log ? shared.access_log->Reopen() : Status(), (*server)->LoadCertificate(),
          ReloadCredentials(options.credentials_file, services, client_loops)}) {
      if (!status.ok()) spdlog::error("SIGHUP: {}; the previous file stays in use", status.message());
    }
  };

  std::unique_ptr<MetricsEndpoint> metrics_endpoint;
  if (!options.metrics_address.empty()) {
    auto endpoint = MetricsEndpoint::Create(loop, options.metrics_address, [&](MetricsWriter& writer) {
      shared.metrics.Write(writer);
      const ConnectionCounts& counts = (*server)->GetConnectionCounts();
      writer.AddGauge("kaskade_s3_connections", "Open S3 connections", static_cast<double>(counts.open_count));
      writer.AddGauge("kaskade_s3_waiting_requests", "S3 requests that have waited for the cluster for half a second",
                      static_cast<double>(counts.waiting_count));
      const MemoryBudget::Usage usage = budget.GetUsage();
      writer.AddGauge("kaskade_s3_memory_budget_bytes", "The memory for S3 connections and requests",
                      static_cast<double>(usage.budget_size));
      writer.AddGauge("kaskade_s3_memory_reserved_bytes", "The part of the memory budget that is in use",
                      static_cast<double>(usage.reserved_size));
      writer.AddGauge("kaskade_s3_memory_waiting_requests", "S3 requests that wait for room in the memory budget",
                      static_cast<double>(usage.waiter_count));
      writer.AddCounter("kaskade_s3_dropped_connections_total", "S3 connections closed at once, without a response",
                        static_cast<double>(counts.dropped_count));
      if (shared.cache) shared.cache->WriteMetrics(writer);
      background->WriteMetrics(writer);
    });
    if (!endpoint.ok()) return endpoint.status();
    metrics_endpoint = *std::move(endpoint);
  }

  background->Start();
  NotifyServiceReady();
  spdlog::info("serving S3 on {}://{} with {} threads and a memory budget of {} MiB",
               options.server.certificate_file.empty() ? "http" : "https", options.server.address, thread_count,
               budget.GetUsage().budget_size >> 20);
  loop.Run();
  spdlog::info("stopping");
  // The handlers' background tasks run on the clients' threads, so those end before the handlers are destroyed.
  (*server)->Stop();
  background->Stop();
  clients.clear();
  return {};
}

}  // namespace kaskade::gateway
