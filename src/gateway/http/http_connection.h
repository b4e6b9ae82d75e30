#pragma once

#include <fmt/compile.h>

#include <algorithm>
#include <boost/beast/http/status.hpp>
#include <cstring>
#include <memory>
#include <set>

#include "base/clock.h"
#include "gateway/http/arrival_clock.h"
#include "gateway/http/http_parser.h"
#include "gateway/http/http_server.h"
#include "gateway/http/request_watchdog.h"
#include "gateway/http/socket_stream.h"
#include "net/socket.h"

namespace kaskade::gateway {

class HttpConnection;

// The connections of one loop.
struct HttpWorker {
  HttpWorker(EventLoop& loop, HashPool& hash_pool, const HttpServerOptions& server_options,
             ConnectionCounts& server_counts, MemoryBudget& server_budget,
             const std::vector<std::unique_ptr<HttpWorker>>& server_workers)
      : executor(loop, &hash_pool),
        options(server_options),
        counts(server_counts),
        budget(server_budget),
        all_workers(server_workers) {}

  TimePoint GetTime() { return executor.GetLoop().GetClock().now; }

  // Waits until every worker has passed the requests that had arrived before this call to its handler.
  Task<> WaitForArrivedRequests() {
    // One turn of a loop adopts a new connection or polls, and each read of a header takes another.
    static constexpr int kTurnCount = 3;
    const auto visit_worker = [this](size_t index) -> Task<> {
      for (int turn = 0; turn < kTurnCount; ++turn) co_await SwitchExecutor(all_workers[index]->executor);
      co_await SwitchExecutor(executor);
    };
    co_await RunConcurrently(executor, all_workers.size(), visit_worker);
  }

  LoopExecutor executor;
  const HttpServerOptions& options;
  ConnectionCounts& counts;
  MemoryBudget& budget;
  const std::vector<std::unique_ptr<HttpWorker>>& all_workers;
  std::atomic<size_t> connection_count = 0;  // Includes those that are on their way to the loop.
  std::unique_ptr<HttpHandler> handler;
  std::set<HttpConnection*> connections;
  PageSender page_sender;
  std::string date_header;
  TimePoint stop_deadline = kNever;
};

class HttpConnection final : public ByteSource {
 public:
  // The small input buffer, a header that fits it, the coroutines of a request, and the records of TLS.
  static size_t GetMemorySize(bool has_tls) { return size_t{has_tls ? 88U : 24U} * 1024; }

  // `memory` holds GetMemorySize. With `overloaded` the connection has no slot; see ConnectionSlot::TryAssign.
  HttpConnection(HttpWorker& worker, FileDescriptor socket, const TlsContext& tls_context, MemoryReservation& memory,
                 ArrivalClock arrival_clock, bool overloaded)
      : worker_(worker),
        memory_(memory),
        slot_(worker.counts.slots, !overloaded),
        has_tls_(tls_context != nullptr),
        client_address_(DescribeRemoteAddress(socket.get())),
        stream_(worker.executor, std::move(socket), tls_context),
        stall_timeout_(worker.options.stall_timeout),
        arrival_clock_(arrival_clock) {
    ResizeBuffer(kSmallBufferSize);
    worker_.connections.insert(this);
  }
  ~HttpConnection() override { worker_.connections.erase(this); }

  // Serves requests until the connection ends.
  Task<> Serve() {
    SetTimeout(stall_timeout_);
    for (bool keep_alive = true; keep_alive;) {
      watchdog_.emplace(worker_.options, worker_.counts, worker_.budget, worker_.GetTime(), &slot_);
      Task<bool> request = ServeRequest();
      request.SetScope(&watchdog_->GetScope());
      try {
        keep_alive = co_await request;
      } catch (const S3Error&) {
        if (!watchdog_->GetScope().IsDisconnected()) throw;
        keep_alive = false;  // A viewer that leaves during a download is no failure.
      }
    }
  }

  // These three yield the body of the current request.
  Task<std::string_view> Read() override { return ReadBody(/*is_preamble=*/false); }
  Task<std::string_view> ReadInto(std::span<char> output) override { return ReadBody(/*is_preamble=*/false, output); }
  Task<std::string_view> ReadPreamble() override { return ReadBody(/*is_preamble=*/true); }
  TimePoint GetArrivalTime() const override { return arrival_time_; }
  bool IsOrderedByConnection() const override { return is_overtaking_possible_; }

  void CheckTimeout() {
    if (watchdog_ && !stream_.IsWaitingForPeer()) {
      if (worker_.GetTime() >= worker_.stop_deadline) watchdog_->GetScope().Cancel("the gateway is stopping");
      watchdog_->CheckRequest(worker_.GetTime(), needs_client_ && stream_.HasPeerClosed(),
                              worker_.handler->GetReadLatency());
    }
    if (is_sending_) ExtendSendTimeout();
    if (stream_.IsWaitingForPeer() && !has_yielded_) has_yielded_ = TryYield();
    if (IsOverdue() || (idle_ && worker_.stop_deadline != kNever)) timed_out_ |= stream_.Cancel();
  }

 private:
  static constexpr size_t kSmallBufferSize = size_t{8} * 1024;
  static constexpr size_t kHeaderBufferSize = 2 * kMaxHeaderSize;
  // Without the copy, a local receiver of such a body loses more time than the gateway gains (journal/s3-peak.md).
  static constexpr uint64_t kMaxCopiedBodySize = uint64_t{1} << 20;
  static constexpr Duration kLingerTimeout = 5s;
  static constexpr int64_t kMaxSendTimeoutFactor = 6;
  // Replaces every longer timeout of a connection without a slot, whose access key is unknown until it sends a header.
  static constexpr Duration kTimeoutWithoutSlot = 2s;
  // Lets every thread offer its idle connections before a transfer is ended.
  static constexpr Duration kBusyYieldDelay = 600ms;

  // Returns whether the connection must close, since another access key needs its slot or its request's memory.
  bool TryYield() {
    const TimePoint now = worker_.GetTime();
    if (slot_.TryYield(idle_ ? now : now - kBusyYieldDelay)) return true;
    return watchdog_ &&
           (watchdog_->GetScope().GetMemory().TryYield(now) || watchdog_->GetScope().GetPrefixMemory().TryYield(now));
  }

  // Returns whether the connection can take another request.
  Task<bool> ServeRequest() {
    parser_ = std::make_unique<HttpParser>(HttpPeer{client_address_, has_tls_});
    HttpResponse response;
    bool keep_alive = false;
    try {
      const bool received = co_await ReceiveHeader();
      if (!received) co_return false;
      parser_->ValidateHost();
      const HttpRequest& request = parser_->GetRequest();
      expects_continue_ = request.expects_continue;
      needs_client_ = !request.chunked || expects_continue_;
      // Such a client may have sent its previous request on another connection, without waiting for the response.
      is_overtaking_possible_ = std::exchange(is_first_request_, false) && !needs_client_;
      if (request.method == "PUT" || request.method == "POST") arrival_time_ = ComputeArrivalTime();
      received_body_size_ = 0;
      response = co_await worker_.handler->HandleRequest(request, *this);
      keep_alive = parser_->IsDone() && !expects_continue_ && parser_->IsKeepAlive() &&
                   worker_.stop_deadline == kNever && watchdog_->HasConnectionSlot() && slot_.IsHeld() &&
                   !(needs_client_ && slot_.TryYield(kNever));
    } catch (const S3Error& error) {
      response = worker_.handler->RefuseRequest(parser_->GetRequest(), error);
    }
    if (std::exchange(has_yielded_, false)) {  // The error must still reach the client.
      keep_alive = false;
      watchdog_->GetScope().GetMemory().Release();
      watchdog_->GetScope().GetPrefixMemory().Release();
    }
    if (!has_send_failed_) {
      const bool sent = co_await SendResponse(response, keep_alive);
      has_send_failed_ = !sent;
    }
    // A client that reads no responses may have sent further requests before it closed.
    if (has_send_failed_ && (needs_client_ || !keep_alive)) co_return false;
    if (response.status < 300) watchdog_->GetScope().GetMemory().RecordSuccess();
    if (!keep_alive) co_await Linger();
    ResizeBuffer(input_.size() < kSmallBufferSize ? kSmallBufferSize : buffer_size_);
    SetTimeout(3 * stall_timeout_);
    co_return keep_alive;
  }

  // The kernel gives unread bytes the timestamp of the latest one that has joined them. A client that does not wait for
  // responses can still be sending one body while it begins the next request, but it opens its connections in order.
  TimePoint ComputeArrivalTime() {
    if (is_overtaking_possible_) return arrival_clock_.GetCreationTime();
    return request_timestamp_ ? arrival_clock_.ConvertTimestamp(*request_timestamp_) : std::chrono::steady_clock::now();
  }

  // Returns false if the connection ended, or stayed idle for too long.
  Task<bool> ReceiveHeader() {
    bool received = true;
    idle_ = true;
    while (received) {
      // RFC 9112, section 2.2: some clients send a line break after a body.
      input_.remove_prefix(std::min(input_.find_first_not_of("\r\n"), input_.size()));
      if (!input_.empty()) break;
      received = co_await Receive();
    }
    idle_ = false;
    if (!received) co_return false;
    request_timestamp_ = stream_.GetReceiveTimestamp();
    SetTimeout(stall_timeout_);
    while (received && !parser_->ParseHeader(input_)) {
      if (input_.size() == buffer_size_) GrowHeaderBuffer();
      received = co_await Receive();
    }
    if (!received && timed_out_) throw S3Error(kRequestTimeout, "The request's header did not arrive in time.");
    co_return received;
  }

  Task<std::string_view> ReadBody(bool is_preamble, std::span<char> output = {}) {
    if (is_preamble && !parser_->IsDone()) ReserveOnce(has_preamble_memory_, kPreambleMemorySize, "a form's fields");
    // Also for an empty body: after a final response in its place, botocore misreads the next response.
    if (std::exchange(expects_continue_, false)) co_await Send("HTTP/1.1 100 Continue\r\n\r\n", "");
    while (!parser_->IsDone()) {
      const std::string_view data = parser_->ParseBody(input_);
      received_body_size_ += data.size();
      if (!data.empty()) co_return data;
      if (parser_->IsDone()) break;
      // The parser takes all of `output` at once, so `input_` does not refer to it after this call.
      const size_t max_size = GetBodyBufferSize(parser_->GetRequest().content_length);
      output = output.first(std::min({output.size(), max_size, parser_->GetRemainingBodySize()}));
      if (!is_preamble) {
        const bool is_prefix = parser_->GetRequest().chunked && received_body_size_ <= kMaxBodyPrefixSize;
        if (output.empty() && !is_prefix) ResizeBuffer(std::max(buffer_size_, max_size));
        SetTimeout(stall_timeout_);
      }
      const bool received = co_await Receive(output);
      if (!received && has_yielded_) throw S3Error(kSlowDown, "The access key exceeds its share of the gateway.");
      if (!received && timed_out_) throw S3Error(kRequestTimeout, "The request's body stalled.");
      if (!received) throw S3Error(kIncompleteBody, "The connection ended before the request's body.");
    }
    if (!is_preamble && std::exchange(is_overtaking_possible_, false)) co_await worker_.WaitForArrivedRequests();
    co_return std::string_view();
  }

  void GrowHeaderBuffer() {
    ReserveOnce(has_header_memory_, 2 * kHeaderBufferSize, "a header of over 8 KiB");
    ResizeBuffer(kHeaderBufferSize);
  }

  // Adds `size` to the connection's memory unless `is_reserved`. After a failure the connection must close.
  void ReserveOnce(bool& is_reserved, size_t size, std::string_view purpose) {
    if (!is_reserved) is_reserved = memory_.TryReserve(MemoryClass::kConnection, memory_.GetSize() + size, {});
    if (!is_reserved) throw S3Error(kSlowDown, "The gateway's memory budget has no room for {}.", purpose);
  }

  Task<bool> SendResponse(HttpResponse& response, bool keep_alive) {
    const std::string_view reason = obsolete_reason(boost::beast::http::int_to_status(response.status));
    if (response.status != 204 && response.status != 304) {
      response.AddHeader("Content-Length", std::to_string(response.stream_size.value_or(response.body.size())));
    }
    const std::string header =
        fmt::format(FMT_COMPILE("HTTP/1.1 {} {}\r\n{}{}Connection: {}\r\n\r\n"), response.status, reason,
                    worker_.date_header, response.header_lines, keep_alive ? "keep-alive" : "close");
    std::string_view data = response.body;
    if (parser_->GetRequest().method == "HEAD") data = {};
    if (response.stream) data = co_await response.stream->Read();
    const ByteSource* const source = response.stream_size > kMaxCopiedBodySize ? response.stream.get() : nullptr;
    bool sent = co_await Send(header, data, source);
    while (sent && response.stream) {
      data = co_await response.stream->Read();
      if (data.empty()) break;
      sent = co_await Send("", data, source);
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

  // Appends to `input_`, which moves to `output`, or to `buffer_` if that is empty. Returns false after an error or at
  // the end of the stream.
  Task<bool> Receive(std::span<char> output = {}) {
    if (output.empty()) output = {buffer_.get(), buffer_size_};
    timed_out_ = IsOverdue();
    if (timed_out_) co_return false;
    if (!input_.empty()) std::memmove(output.data(), input_.data(), input_.size());
    watchdog_->RecordTransfer(worker_.GetTime());
    const size_t size = co_await stream_.Read(output.subspan(input_.size()));
    watchdog_->RecordTransfer(worker_.GetTime());
    input_ = {output.data(), input_.size() + size};
    co_return size != 0;
  }

  // `source` has just yielded `second`, if it is set.
  Task<bool> Send(std::string_view first, std::string_view second, const ByteSource* source = nullptr) {
    const bool is_sealed = source != nullptr && source->IsSealed() && second.size() >= kMinSealedSize;
    while (!first.empty() || !second.empty()) {
      SetTimeout(stall_timeout_);
      if (IsOverdue()) co_return false;
      watchdog_->RecordTransfer(worker_.GetTime());
      is_sending_ = true;
      const size_t size = co_await stream_.Write(first, second, is_sealed ? &worker_.page_sender : nullptr);
      is_sending_ = false;
      watchdog_->RecordTransfer(worker_.GetTime());
      if (size == 0) co_return false;
      second.remove_prefix(size - std::min(size, first.size()));
      first.remove_prefix(std::min(size, first.size()));
    }
    co_return true;
  }

  // A socket becomes writable only when a third of its buffer is free, so progress is measured in acknowledged bytes.
  // Those also come in steps: a receiver reopens its window only when a sixteenth of its own buffer is free, and that
  // buffer grows with the bytes received.
  void ExtendSendTimeout() {
    const uint64_t size = stream_.GetAcknowledgedSize();
    if (std::exchange(acknowledged_size_, size) == size) return;
    SetTimeout(stall_timeout_ * std::clamp<int64_t>(static_cast<int64_t>(size >> 20), 1, kMaxSendTimeoutFactor));
  }

  void SetTimeout(Duration timeout) {
    deadline_ = worker_.GetTime() + (slot_.IsHeld() ? timeout : std::min(timeout, kTimeoutWithoutSlot));
  }
  bool IsOverdue() { return has_yielded_ || worker_.GetTime() >= std::min(deadline_, worker_.stop_deadline); }

  // Requires: `input_` fits.
  void ResizeBuffer(size_t size) {
    if (size == buffer_size_) return;
    auto buffer = std::make_unique_for_overwrite<char[]>(size);
    input_ = {buffer.get(), std::ranges::copy(input_, buffer.get()).out};
    buffer_ = std::move(buffer);
    buffer_size_ = size;
  }

  HttpWorker& worker_;
  MemoryReservation& memory_;
  ConnectionSlot slot_;
  const bool has_tls_;
  const std::string client_address_;
  SocketStream stream_;
  const Duration stall_timeout_;
  ArrivalClock arrival_clock_;
  std::optional<Duration> request_timestamp_;  // Of the first bytes of the current request.
  TimePoint arrival_time_;
  uint64_t received_body_size_ = 0;
  std::unique_ptr<char[]> buffer_;
  size_t buffer_size_ = 0;
  std::string_view input_;  // The bytes in `buffer_` that are not parsed yet.
  std::unique_ptr<HttpParser> parser_;
  std::optional<RequestWatchdog> watchdog_;  // Of the current or the awaited request.
  TimePoint deadline_;
  uint64_t acknowledged_size_ = 0;
  bool has_header_memory_ = false;
  bool has_preamble_memory_ = false;
  bool is_sending_ = false;
  bool idle_ = false;  // Between requests.
  bool timed_out_ = false;
  bool has_yielded_ = false;
  bool has_send_failed_ = false;
  bool expects_continue_ = false;
  bool is_first_request_ = true;
  bool is_overtaking_possible_ = false;
  // If false, a disconnect does not cancel the request: encoders such as ffmpeg close after the last chunk of a body.
  bool needs_client_ = true;
};

}  // namespace kaskade::gateway
