#pragma once

#include <algorithm>
#include <boost/beast/http/status.hpp>
#include <cstring>
#include <memory>
#include <set>

#include "base/clock.h"
#include "gateway/http_parser.h"
#include "gateway/http_server.h"
#include "gateway/socket_stream.h"
#include "gateway/text.h"

namespace kaskade::gateway {

class HttpConnection;

// The connections of one loop.
struct HttpWorker {
  explicit HttpWorker(EventLoop& loop) : executor(loop) {}

  TimePoint GetTime() { return executor.GetLoop().GetClock().now; }

  LoopExecutor executor;
  std::unique_ptr<HttpHandler> handler;
  std::set<HttpConnection*> connections;
  std::string date_header;
  TimePoint stop_deadline = kNever;
};

class HttpConnection final : public ByteSource {
 public:
  HttpConnection(HttpWorker& worker, FileDescriptor socket, const TlsContext& tls_context, Duration stall_timeout)
      : worker_(worker), stream_(worker.executor, std::move(socket), tls_context), stall_timeout_(stall_timeout) {
    ResizeBuffer(kSmallBufferSize);
    worker_.connections.insert(this);
  }
  ~HttpConnection() override { worker_.connections.erase(this); }

  // Serves requests until the connection ends. With `overloaded`, refuses the first one.
  Task<> Serve(bool overloaded) {
    SetTimeout(stall_timeout_);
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

  void CheckTimeout() {
    if (IsOverdue() || (idle_ && worker_.stop_deadline != kNever)) timed_out_ |= stream_.Cancel();
  }

 private:
  static constexpr size_t kSmallBufferSize = 2 * kMaxHeaderSize;
  static constexpr size_t kLargeBufferSize = size_t{256} * 1024;
  static constexpr Duration kLingerTimeout = 5s;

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
    stream_.ShutDownOutput();
    SetTimeout(std::min(kLingerTimeout, stall_timeout_));
    for (bool received = true; received;) {
      input_ = {};
      received = co_await Receive();
    }
  }

  // Appends to `input_`, which moves. Returns false after an error or at the end of the stream.
  Task<bool> Receive() {
    timed_out_ = IsOverdue();
    if (timed_out_) co_return false;
    if (!input_.empty()) std::memmove(buffer_.get(), input_.data(), input_.size());
    const size_t size = co_await stream_.Read(std::span(buffer_.get(), buffer_size_).subspan(input_.size()));
    input_ = {buffer_.get(), input_.size() + size};
    co_return size != 0;
  }

  Task<bool> Send(std::string_view first, std::string_view second) {
    while (!first.empty() || !second.empty()) {
      SetTimeout(stall_timeout_);
      if (IsOverdue()) co_return false;
      const size_t size = co_await stream_.Write(first, second);
      if (size == 0) co_return false;
      second.remove_prefix(size - std::min(size, first.size()));
      first.remove_prefix(std::min(size, first.size()));
    }
    co_return true;
  }

  void SetTimeout(Duration timeout) { deadline_ = worker_.GetTime() + timeout; }
  bool IsOverdue() { return worker_.GetTime() >= std::min(deadline_, worker_.stop_deadline); }

  // Requires: `input_` fits.
  void ResizeBuffer(size_t size) {
    if (size == buffer_size_) return;
    auto buffer = std::make_unique_for_overwrite<char[]>(size);
    input_ = {buffer.get(), std::ranges::copy(input_, buffer.get()).out};
    buffer_ = std::move(buffer);
    buffer_size_ = size;
  }

  HttpWorker& worker_;
  SocketStream stream_;
  const Duration stall_timeout_;
  std::unique_ptr<char[]> buffer_;
  size_t buffer_size_ = 0;
  std::string_view input_;  // The bytes in `buffer_` that are not parsed yet.
  std::unique_ptr<HttpParser> parser_;
  TimePoint deadline_;
  bool idle_ = false;  // Between requests.
  bool timed_out_ = false;
  bool expects_continue_ = false;
};

}  // namespace kaskade::gateway
