#include "gateway/http/http_server.h"

#include <future>

#include "base/clock.h"
#include "base/descriptor_budget.h"
#include "base/log.h"
#include "base/status.h"
#include "gateway/http/date.h"
#include "gateway/http/http_connection.h"
#include "gateway/http/socket_stream.h"
#include "gateway/objects/hash_pool.h"
#include "net/listener.h"
#include "net/socket.h"

namespace kaskade::gateway {
namespace {

constexpr Duration kTimeoutCheckInterval = 250ms;

class LoopHttpServer final : public HttpServer {
 public:
  LoopHttpServer(HttpServerOptions options, MemoryBudget& budget, size_t loop_count)
      : options_(std::move(options)), budget_(budget), hash_pool_(loop_count) {}

  ~LoopHttpServer() override { Stop(); }

  void Stop() override {
    if (!listener_) return;
    listener_.reset();
    for (const auto& worker : workers_) {
      worker->executor.GetLoop().Post(
          [this, &worker] { worker->stop_deadline = worker->GetTime() + options_.stall_timeout; });
    }
    for (const std::future<void>& stopped : stopped_workers_) stopped.wait();
    hash_pool_.Stop();
  }

  void Start(EventLoop& accept_loop, FileDescriptor socket, const std::vector<EventLoop*>& loops,
             const HandlerFactory& factory) {
    for (EventLoop* loop : loops) {
      HttpWorker& worker =
          *workers_.emplace_back(std::make_unique<HttpWorker>(*loop, hash_pool_, options_, counts_, budget_, workers_));
      worker.handler = factory(workers_.size() - 1, worker.executor);
      const auto stopped = std::make_shared<std::promise<void>>();
      stopped_workers_.push_back(stopped->get_future());
      loop->Post([&worker, stopped] { CheckTimeouts(worker, stopped); });
    }
    listener_.emplace(accept_loop, std::move(socket), [this](FileDescriptor accepted) { Accept(std::move(accepted)); });
  }

  Status LoadCertificate() override {
    if (options_.certificate_file.empty()) return {};
    const Result<TlsContext> context = CreateTlsContext(options_.certificate_file, options_.private_key_file);
    if (context.ok()) tls_context_ = *context;
    return context.status();
  }

  const ConnectionCounts& GetConnectionCounts() const override { return counts_; }

 private:
  void Accept(FileDescriptor socket) {
    const size_t active_count = counts_.GetActiveCount();
    auto memory = std::make_unique<MemoryReservation>(&budget_);
    const size_t memory_size = HttpConnection::GetMemorySize(tls_context_ != nullptr);
    const size_t max_count = GetDescriptorLimit() / 2;  // The other descriptors are for the connections to the nodes.
    counts_.capacity =
        std::min(max_count, counts_.open_count + (budget_.GetFreeSize(MemoryClass::kConnection) / memory_size));
    if (active_count >= 2 * options_.max_connections || counts_.open_count >= max_count ||
        !memory->TryReserve(MemoryClass::kConnection, memory_size, {})) {
      ++counts_.dropped_count;
      return;
    }
    // The last sixteenth of the capacity lets connections show that their access key has less than its share.
    const bool overloaded =
        ++counts_.open_count > counts_.capacity - (counts_.capacity / 16) || active_count >= options_.max_connections;
    const auto get_connection_count = [](const auto& worker) { return worker->connection_count.load(); };
    HttpWorker& worker = **std::ranges::min_element(workers_, {}, get_connection_count);
    ++worker.connection_count;
    StartDetached(ServeConnection(worker, std::move(socket), tls_context_, std::move(memory), overloaded));
  }

  Task<> ServeConnection(HttpWorker& worker, FileDescriptor socket, TlsContext tls_context,
                         std::unique_ptr<MemoryReservation> memory, bool overloaded) {
    const ArrivalClock arrival_clock;  // On the accepting thread, so that its times have the order of the connections.
    co_await SwitchExecutor(worker.executor);
    try {
      HttpConnection connection(worker, std::move(socket), tls_context, *memory, arrival_clock, overloaded);
      co_await connection.Serve();
    } catch (const std::exception& error) {
      // During a response, the client sees fewer bytes than Content-Length.
      spdlog::warn("closed a connection: {}", EscapeText(error.what()));
    }
    memory.reset();
    --worker.connection_count;
    --counts_.open_count;
  }

  // Runs periodically, until the worker has stopped.
  static void CheckTimeouts(HttpWorker& worker, const std::shared_ptr<std::promise<void>>& stopped) {
    EventLoop& loop = worker.executor.GetLoop();
    worker.date_header = fmt::format("Date: {}\r\n", FormatHttpDate(loop.GetClock().unix_us));
    for (HttpConnection* connection : worker.connections) connection->CheckTimeout();
    if (worker.stop_deadline != kNever && worker.connections.empty()) return stopped->set_value();
    loop.Schedule(worker.GetTime() + kTimeoutCheckInterval, [&worker, stopped] { CheckTimeouts(worker, stopped); });
  }

  const HttpServerOptions options_;
  TlsContext tls_context_;  // Only for the accepting thread.
  MemoryBudget& budget_;
  HashPool hash_pool_;
  std::vector<std::unique_ptr<HttpWorker>> workers_;
  std::vector<std::future<void>> stopped_workers_;
  std::optional<Listener> listener_;
  ConnectionCounts counts_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::Start(const HttpServerOptions& options, MemoryBudget& budget,
                                                      EventLoop& accept_loop, const std::vector<EventLoop*>& loops,
                                                      const HandlerFactory& factory) {
  auto server = std::make_unique<LoopHttpServer>(options, budget, loops.size());
  KASKADE_RETURN_IF_ERROR(server->LoadCertificate());
  Result<FileDescriptor> socket = ListenTcp(options.address, /*timestamps=*/true);
  if (!socket.ok()) return socket.status();
  server->Start(accept_loop, *std::move(socket), loops, factory);
  return std::unique_ptr<HttpServer>(std::move(server));
}

}  // namespace kaskade::gateway
