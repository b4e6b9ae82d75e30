#include "gateway/http_server.h"

#include <atomic>
#include <future>

#include "base/clock.h"
#include "base/log.h"
#include "gateway/date.h"
#include "gateway/http_connection.h"
#include "gateway/socket_stream.h"
#include "net/listener.h"
#include "net/socket.h"

namespace kaskade::gateway {
namespace {

constexpr Duration kTimeoutCheckInterval = 250ms;

class LoopHttpServer final : public HttpServer {
 public:
  LoopHttpServer(HttpServerOptions options, TlsContext tls_context)
      : options_(std::move(options)), tls_context_(std::move(tls_context)) {}

  ~LoopHttpServer() override {
    listener_.reset();
    for (const auto& worker : workers_) {
      worker->executor.GetLoop().Post(
          [this, &worker] { worker->stop_deadline = worker->GetTime() + options_.stall_timeout; });
    }
    for (const std::future<void>& stopped : stopped_workers_) stopped.wait();
  }

  void Start(EventLoop& accept_loop, FileDescriptor socket, const std::vector<EventLoop*>& loops,
             const HandlerFactory& factory) {
    for (EventLoop* loop : loops) {
      HttpWorker& worker = *workers_.emplace_back(std::make_unique<HttpWorker>(*loop));
      worker.handler = factory(workers_.size() - 1, worker.executor);
      const auto stopped = std::make_shared<std::promise<void>>();
      stopped_workers_.push_back(stopped->get_future());
      loop->Post([&worker, stopped] { CheckTimeouts(worker, stopped); });
    }
    listener_.emplace(accept_loop, std::move(socket), [this](FileDescriptor accepted) { Accept(std::move(accepted)); });
  }

  size_t GetConnectionCount() const override { return connection_count_; }

 private:
  void Accept(FileDescriptor socket) {
    if (connection_count_ >= 2 * options_.max_connections) return;
    const bool overloaded = ++connection_count_ > options_.max_connections;
    HttpWorker& worker = *workers_[accepted_count_++ % workers_.size()];
    StartDetached(ServeConnection(worker, std::move(socket), overloaded));
  }

  Task<> ServeConnection(HttpWorker& worker, FileDescriptor socket, bool overloaded) {
    Suspension switch_thread([&worker](std::coroutine_handle<> coroutine) { worker.executor.Post(coroutine); });
    co_await switch_thread;
    try {
      HttpConnection connection(worker, std::move(socket), tls_context_, options_.stall_timeout);
      co_await connection.Serve(overloaded);
    } catch (const std::exception& error) {
      // During a response, the client sees fewer bytes than Content-Length.
      spdlog::warn("closed a connection: {}", EscapeText(error.what()));
    }
    --connection_count_;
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
  const TlsContext tls_context_;
  std::vector<std::unique_ptr<HttpWorker>> workers_;
  std::vector<std::future<void>> stopped_workers_;
  std::optional<Listener> listener_;
  size_t accepted_count_ = 0;
  std::atomic<size_t> connection_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::Start(const HttpServerOptions& options, EventLoop& accept_loop,
                                                      const std::vector<EventLoop*>& loops,
                                                      const HandlerFactory& factory) {
  Result<TlsContext> tls_context = TlsContext();
  if (!options.certificate_file.empty())
    tls_context = CreateTlsContext(options.certificate_file, options.private_key_file);
  if (!tls_context.ok()) return tls_context.status();
  Result<FileDescriptor> socket = ListenTcp(options.address, false);
  if (!socket.ok()) return socket.status();
  auto server = std::make_unique<LoopHttpServer>(options, *tls_context);
  server->Start(accept_loop, *std::move(socket), loops, factory);
  return std::unique_ptr<HttpServer>(std::move(server));
}

}  // namespace kaskade::gateway
