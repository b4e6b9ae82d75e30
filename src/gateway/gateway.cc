#include "gateway/gateway.h"

#include <csignal>

#include "base/log.h"
#include "base/service_manager.h"
#include "gateway/s3_service.h"
#include "gateway/sweep_scheduler.h"
#include "library/client_loop.h"
#include "metrics/metrics_endpoint.h"
#include "net/event_loop.h"
#include "net/socket.h"

namespace kaskade::gateway {
namespace {

// Below the 60 s after which AWS SDKs stop waiting, so that they receive the error.
constexpr std::chrono::seconds kClusterTimeout{50};

}  // namespace

Status RunGateway(const GatewayOptions& options) {
  const Result<S3Credentials> credentials = LoadS3Credentials(options.credentials_file);
  if (!credentials.ok()) return credentials.status();
  RaiseDescriptorLimit();
  const Result<std::unique_ptr<EventLoop>> created_loop = EventLoop::Create();
  if (!created_loop.ok()) return created_loop.status();
  EventLoop& loop = **created_loop;
  std::unique_ptr<SweepScheduler> sweeps;
  for (const int signal : {SIGTERM, SIGINT}) loop.WatchSignal(signal, [&] { sweeps->StopLoop(); });

  std::vector<std::unique_ptr<Client>> clients;
  std::vector<EventLoop*> client_loops;
  while (clients.size() < options.thread_count) {
    Result<std::unique_ptr<Client>> client =
        Client::Open(options.config_path, {.timeout = kClusterTimeout, .connect_eagerly = true});
    if (!client.ok()) return client.status();
    client_loops.push_back(&GetClientLoop(**client));
    clients.push_back(*std::move(client));
  }
  sweeps = std::make_unique<SweepScheduler>(loop, *clients.front(), options.sweep);

  std::vector<std::string> domains;
  for (const std::string& domain : options.domains) domains.push_back(ConvertToLowercase(domain));
  RequestMetrics metrics;
  const auto server = HttpServer::Start(options.server, loop, client_loops, [&](size_t index, Executor& executor) {
    return std::make_unique<S3Service>(*clients[index], executor, *credentials, domains, metrics);
  });
  if (!server.ok()) return server.status();

  std::unique_ptr<MetricsEndpoint> metrics_endpoint;
  if (!options.metrics_address.empty()) {
    auto endpoint = MetricsEndpoint::Create(loop, options.metrics_address, [&](MetricsWriter& writer) {
      metrics.Write(writer);
      writer.AddGauge("kaskade_s3_connections", "Open S3 connections",
                      static_cast<double>((*server)->GetConnectionCount()));
      writer.AddCounter("kaskade_s3_swept_keys_total", "Native objects that this gateway's sweeper deleted",
                        static_cast<double>(sweeps->GetSweeper().GetDeletedKeyCount()));
    });
    if (!endpoint.ok()) return endpoint.status();
    metrics_endpoint = *std::move(endpoint);
  }

  NotifyServiceReady();
  spdlog::info("serving S3 on {}://{} with {} threads", options.server.certificate_file.empty() ? "http" : "https",
               options.server.address, options.thread_count);
  loop.Run();
  spdlog::info("stopping");
  return {};
}

}  // namespace kaskade::gateway
