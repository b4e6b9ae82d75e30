#include "gateway/http_server.h"

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/http/status.hpp>
#include <set>
#include <thread>

#include "base/clock.h"
#include "base/log.h"
#include "base/status.h"
#include "config/address.h"
#include "gateway/http_parser.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
// Naming the executor type spares each operation a type-erased copy of it.
using Socket = asio::basic_stream_socket<asio::ip::tcp, asio::io_context::executor_type>;

constexpr size_t kSmallBufferSize = 2 * kMaxHeaderSize;
constexpr size_t kLargeBufferSize = size_t{256} * 1024;
constexpr Duration kTimeoutCheckInterval = 250ms;
constexpr Duration kLingerTimeout = 5s;

class Connection;

// One thread and its connections.
struct Worker final : Executor {
  void Post(std::coroutine_handle<> coroutine) override {
    // Keeps the worker alive until asio::post returns, though the coroutine may end the last request before that.
    const auto work = asio::make_work_guard(io);
    asio::post(io, [coroutine] { coroutine.resume(); });
  }

  asio::io_context io{1};
  asio::steady_timer timer{io};
  std::unique_ptr<HttpHandler> handler;
  std::set<Connection*> connections;
  TimePoint stop_deadline = kNever;
  std::string date_header;
  std::thread thread;
};

class Connection final : public ByteSource {
 public:
  Connection(Worker& worker, Socket socket, asio::ssl::context* tls_context, Duration stall_timeout)
      : worker_(worker), socket_(std::move(socket)), stall_timeout_(stall_timeout) {
    if (tls_context != nullptr) tls_.emplace(socket_, *tls_context);
    ResizeBuffer(kSmallBufferSize);
    worker_.connections.insert(this);
  }
  ~Connection() override { worker_.connections.erase(this); }

  // Serves requests until the connection ends. With `overloaded`, refuses the first one.
  Task<> Serve(bool overloaded) {
    SetTimeout(stall_timeout_);
    if (tls_) {
      const auto start_handshake = [&](auto done) {
        tls_->async_handshake(asio::ssl::stream_base::server, [done](error_code error) { done(error, 1); });
      };
      const size_t succeeded = co_await RunOperation(start_handshake);
      if (succeeded == 0) co_return;
    }
    for (bool keep_alive = true; keep_alive;) keep_alive = co_await ServeRequest(overloaded);
  }

  // Yields the body of the current request.
  Task<std::string_view> Read() override {
    // Also for an empty body: after a final response in its place, botocore misreads the next response.
    if (std::exchange(expects_continue_, false)) co_await Send("HTTP/1.1 100 Continue\r\n\r\n", "");
    while (!parser_->IsDone()) {
      const std::string_view data = parser_->ParseBody(input_);
      if (!data.empty() || parser_->IsDone()) co_return data;
      if (parser_->GetRequest().content_length.value_or(kLargeBufferSize) >= kLargeBufferSize) {
        ResizeBuffer(kLargeBufferSize);
      }
      SetTimeout(stall_timeout_);
      const bool received = co_await Receive();
      if (!received && timed_out_) throw S3Error(kRequestTimeout, "The request's body stalled.");
      if (!received) throw S3Error(kIncompleteBody, "The connection ended before the request's body.");
    }
    co_return std::string_view();
  }

  void CheckTimeout(TimePoint now) {
    error_code ignored;
    if (now >= worker_.stop_deadline || (idle_ && worker_.stop_deadline != kNever)) {
      std::ignore = socket_.close(ignored);
    } else if (waiting_ && now >= deadline_) {
      timed_out_ = true;
      std::ignore = socket_.cancel(ignored);
    }
  }

 private:
  // Returns whether the connection can take another request.
  Task<bool> ServeRequest(bool overloaded) {
    parser_ = std::make_unique<HttpParser>();
    HttpResponse response;
    bool keep_alive = false;
    try {
      const bool received = co_await ReceiveHeader();
      if (!received) co_return false;
      if (overloaded) throw S3Error(kSlowDown, "The gateway has reached its limit of connections.");
      const HttpRequest& request = parser_->GetRequest();
      expects_continue_ = ConvertToLowercase(FindField(request.headers, "expect").value_or("")) == "100-continue";
      response = co_await worker_.handler->HandleRequest(request, *this);
      keep_alive = parser_->IsDone() && !expects_continue_ && parser_->IsKeepAlive() && worker_.stop_deadline == kNever;
    } catch (const S3Error& error) {
      response = worker_.handler->MakeErrorResponse(error);
    }
    const bool sent = co_await SendResponse(response, keep_alive);
    if (!sent) co_return false;
    if (!keep_alive) co_await Linger();
    ResizeBuffer(input_.size() < kSmallBufferSize ? kSmallBufferSize : buffer_size_);
    SetTimeout(3 * stall_timeout_);
    co_return keep_alive;
  }

  // Returns false if the connection ended, or stayed idle for too long.
  Task<bool> ReceiveHeader() {
    bool received = true;
    idle_ = true;
    if (input_.empty()) received = co_await Receive();
    idle_ = false;
    if (!received) co_return false;
    SetTimeout(stall_timeout_);
    while (received && !parser_->ParseHeader(input_)) received = co_await Receive();
    if (!received && timed_out_) throw S3Error(kRequestTimeout, "The request's header did not arrive in time.");
    co_return received;
  }

  Task<bool> SendResponse(HttpResponse& response, bool keep_alive) {
    const std::string_view reason = obsolete_reason(boost::beast::http::int_to_status(response.status));
    if (response.status != 204 && response.status != 304) {
      response.AddHeader("Content-Length", std::to_string(response.stream_size.value_or(response.body.size())));
    }
    const std::string header =
        fmt::format("HTTP/1.1 {} {}\r\n{}{}Connection: {}\r\n\r\n", response.status, reason, worker_.date_header,
                    response.header_lines, keep_alive ? "keep-alive" : "close");
    std::string_view data = response.body;
    if (parser_->GetRequest().method == "HEAD") data = {};
    if (response.stream) data = co_await response.stream->Read();
    bool sent = co_await Send(header, data);
    while (sent && response.stream) {
      data = co_await response.stream->Read();
      if (data.empty()) break;
      sent = co_await Send("", data);
    }
    co_return sent;
  }

  // Closing a socket with unread input sends a reset, which can destroy the response before the client reads it.
  Task<> Linger() {
    error_code ignored;
    std::ignore = socket_.shutdown(Socket::shutdown_send, ignored);
    SetTimeout(std::min(kLingerTimeout, stall_timeout_));
    for (bool received = true; received && std::chrono::steady_clock::now() < deadline_;) {
      input_ = {};
      received = co_await Receive();
    }
  }

  // Appends to `input_`, which moves. Returns false after an error or at the end of the stream.
  Task<bool> Receive() {
    std::ranges::copy(input_, buffer_.get());
    const asio::mutable_buffer space(buffer_.get() + input_.size(), buffer_size_ - input_.size());
    const auto start_read = [&](auto done) {
      tls_ ? tls_->async_read_some(space, done) : socket_.async_read_some(space, done);
    };
    const size_t size = co_await RunOperation(start_read);
    input_ = {buffer_.get(), input_.size() + size};
    co_return size != 0;
  }

  Task<bool> Send(std::string_view first, std::string_view second) {
    std::array<asio::const_buffer, 2> buffers = {asio::buffer(first), asio::buffer(second)};
    const auto start_write = [&](auto done) {
      if (!tls_) return socket_.async_write_some(buffers, done);
      buffers[0].size() != 0 ? tls_->async_write_some(buffers, done) : tls_->async_write_some(buffers[1], done);
    };
    while (asio::buffer_size(buffers) != 0) {
      SetTimeout(stall_timeout_);
      const size_t size = co_await RunOperation(start_write);
      if (size == 0) co_return false;
      buffers[1] += size - std::min(size, buffers[0].size());
      buffers[0] += size;
    }
    co_return true;
  }

  // Calls `start` with a completion handler. Yields the number of bytes transferred, or 0 after an error.
  template <typename Start>
  Task<size_t> RunOperation(const Start& start) {
    size_t result = 0;
    Suspension operation([&](std::coroutine_handle<> coroutine) {
      start([&result, coroutine](error_code error, size_t size) {
        result = error ? 0 : size;
        coroutine.resume();
      });
    });
    waiting_ = true;
    co_await operation;
    waiting_ = false;
    co_return result;
  }

  void SetTimeout(Duration timeout) {
    deadline_ = std::chrono::steady_clock::now() + timeout;
    timed_out_ = false;
  }

  // Requires: `input_` fits.
  void ResizeBuffer(size_t size) {
    if (size == buffer_size_) return;
    auto buffer = std::make_unique_for_overwrite<char[]>(size);
    input_ = {buffer.get(), std::ranges::copy(input_, buffer.get()).out};
    buffer_ = std::move(buffer);
    buffer_size_ = size;
  }

  Worker& worker_;
  Socket socket_;
  std::optional<asio::ssl::stream<Socket&>> tls_;
  const Duration stall_timeout_;
  std::unique_ptr<char[]> buffer_;
  size_t buffer_size_ = 0;
  std::string_view input_;  // The bytes in `buffer_` that are not parsed yet.
  std::unique_ptr<HttpParser> parser_;
  TimePoint deadline_;
  bool waiting_ = false;  // For the socket, rather than for the cluster.
  bool idle_ = false;     // Between requests.
  bool timed_out_ = false;
  bool expects_continue_ = false;
};

class AsioHttpServer final : public HttpServer {
 public:
  // Throws boost::system::system_error.
  AsioHttpServer(const HttpServerOptions& options, const HostAndPort& address, const HandlerFactory& factory)
      : options_(options) {
    if (!options.certificate_file.empty()) {
      tls_context_ = std::make_unique<asio::ssl::context>(asio::ssl::context::tls_server);
      SSL_CTX_set_min_proto_version(tls_context_->native_handle(), TLS1_2_VERSION);
      tls_context_->use_certificate_chain_file(options.certificate_file);
      tls_context_->use_private_key_file(options.private_key_file, asio::ssl::context::pem);
    }
    for (size_t index = 0; index < options.thread_count; ++index) {
      Worker& worker = *workers_.emplace_back(std::make_unique<Worker>());
      worker.handler = factory(index, worker);
      CheckTimeouts(worker);
    }
    asio::ip::tcp::resolver resolver(accept_io_);
    acceptor_ = {accept_io_, *resolver.resolve(address.host, std::to_string(address.port)).begin()};
    Accept();
    for (const auto& worker : workers_) worker->thread = std::thread([&io = worker->io] { io.run(); });
    accept_thread_ = std::thread([this] { accept_io_.run(); });
  }

  ~AsioHttpServer() override {
    accept_io_.stop();
    accept_thread_.join();
    error_code ignored;
    std::ignore = acceptor_.close(ignored);
    const TimePoint deadline = std::chrono::steady_clock::now() + options_.stall_timeout;
    for (const auto& worker : workers_) {
      asio::post(worker->io, [&worker, deadline] { worker->stop_deadline = deadline; });
    }
    for (const auto& worker : workers_) worker->thread.join();
  }

  size_t GetConnectionCount() const override { return connection_count_; }

 private:
  void Accept() {
    Worker& worker = *workers_[accepted_count_++ % workers_.size()];
    acceptor_.async_accept(worker.io, [this, &worker](error_code error, Socket socket) {
      if (error) {
        spdlog::warn("cannot accept a connection: {}", error.message());
        std::this_thread::sleep_for(100ms);
      } else if (connection_count_ < 2 * options_.max_connections) {
        const bool overloaded = ++connection_count_ > options_.max_connections;
        asio::post(worker.io, [this, &worker, overloaded, socket = std::move(socket)]() mutable {
          StartDetached(ServeConnection(worker, std::move(socket), overloaded));
        });
      }
      Accept();
    });
  }

  Task<> ServeConnection(Worker& worker, Socket socket, bool overloaded) {
    try {
      socket.set_option(asio::ip::tcp::no_delay(true));
      Connection connection(worker, std::move(socket), tls_context_.get(), options_.stall_timeout);
      co_await connection.Serve(overloaded);
    } catch (const std::exception& error) {
      // The client sees fewer bytes than Content-Length.
      spdlog::warn("closed a connection during a response: {}", EscapeText(error.what()));
    }
    --connection_count_;
  }

  // The timer also keeps the worker's thread running.
  static void CheckTimeouts(Worker& worker) {
    const Clock clock = ReadSystemClock();
    worker.date_header = fmt::format("Date: {}\r\n", FormatHttpDate(clock.unix_us));
    for (Connection* connection : worker.connections) connection->CheckTimeout(clock.now);
    if (worker.stop_deadline != kNever && worker.connections.empty()) return;
    worker.timer.expires_after(kTimeoutCheckInterval);
    worker.timer.async_wait([&worker](error_code /*error*/) { CheckTimeouts(worker); });
  }

  const HttpServerOptions options_;
  std::unique_ptr<asio::ssl::context> tls_context_;
  std::vector<std::unique_ptr<Worker>> workers_;
  asio::io_context accept_io_{1};
  asio::ip::tcp::acceptor acceptor_{accept_io_};
  std::thread accept_thread_;
  size_t accepted_count_ = 0;
  std::atomic<size_t> connection_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::Start(const HttpServerOptions& options, const HandlerFactory& factory) {
  const Result<HostAndPort> address = ParseAddress(options.address);
  if (!address.ok()) return address.status();
  try {
    return std::unique_ptr<HttpServer>(std::make_unique<AsioHttpServer>(options, *address, factory));
  } catch (const boost::system::system_error& error) {
    const std::string_view message = error.what();
    return MakeError(StatusCode::kIoError, "cannot serve on {}: {}", options.address,
                     message.substr(0, message.find(" [")));  // Boost appends its source location.
  }
}

}  // namespace kaskade::gateway
