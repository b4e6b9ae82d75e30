#include "bench/s3_connection.h"

#include <sys/epoll.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "base/status.h"
#include "base/text.h"
#include "bench/payload.h"
#include "gateway/auth/signature.h"
#include "gateway/http/date.h"

namespace kaskade {
namespace {

namespace http = boost::beast::http;

constexpr size_t kMaxResponseHeaderSize = 16'384;
constexpr size_t kMaxTextSize = size_t{4} << 20;
constexpr size_t kMaxQuotedSize = 1000;  // In an error message.
constexpr const char* kValueHeader = "x-amz-meta-id";

}  // namespace

bool S3Response::HasErrorCode(std::string_view code) const {
  return text.find(fmt::format("<Code>{}</Code>", code)) != std::string::npos;
}

std::string S3Response::Describe() const {
  return fmt::format("HTTP status {}: {:?}", status, text.substr(0, kMaxQuotedSize));
}

std::string S3Session::FormatHeader(const S3Call& call) {
  const uint64_t unix_us = loop_.GetClock().unix_us;
  if (const uint64_t unix_s = unix_us / gateway::kMicrosecondsPerSecond;
      std::exchange(signing_unix_s_, unix_s) != unix_s) {
    timestamp_ = gateway::FormatCompactDate(unix_us);
    scope_ = fmt::format("{:.8}/{}/s3/aws4_request", timestamp_, endpoint_.region);
    signing_key_ = gateway::DeriveSigningKey(endpoint_.secret_key, scope_);
  }
  std::string names = "host;x-amz-content-sha256;x-amz-date";
  const bool has_metadata = call.value != kNoValue && !call.is_part;
  if (has_metadata) names += fmt::format(";{}", kValueHeader);
  const auto format_fields = [&](std::string_view end) {
    std::string fields = fmt::format("host:{1}{0}x-amz-content-sha256:{2}{0}x-amz-date:{3}{0}", end,
                                     endpoint_.host_and_port, gateway::kUnsignedPayload, timestamp_);
    if (has_metadata) fields += fmt::format("{}:{}{}", kValueHeader, call.value, end);
    return fields;
  };
  const std::string path = fmt::format("/{}{}{}", kBenchBucket, call.key.empty() ? "" : "/", call.key);
  gateway::SignatureChain chain(signing_key_, timestamp_, scope_);
  const std::string& signature = chain.SignRequest(fmt::format("{}\n{}\n{}\n{}\n{}\n{}", call.method, path, call.query,
                                                               format_fields("\n"), names, gateway::kUnsignedPayload));
  std::string fields = format_fields("\r\n");
  if (call.range)
    fields += fmt::format("Range: bytes={}-{}\r\n", call.range->offset, call.range->offset + call.range->length - 1);
  return fmt::format(
      "{} {}{}{} HTTP/1.1\r\n{}Content-Length: {}\r\n"
      "Authorization: AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}\r\n\r\n",
      call.method, path, call.query.empty() ? "" : "?", call.query, fields, call.size + call.document.size(),
      endpoint_.access_key, scope_, names, signature);
}

void S3Connection::Send(const S3Call& call, Callback done) {
  done_ = std::move(done);
  call_ = call;
  request_header_ = session_.FormatHeader(call) + call.document;
  sent_size_ = received_size_ = 0;
  response_header_.clear();
  response_.reset();
  // Advance meets an error again, and reports it.
  if (!writable_ || !WriteRequest().ok() || !IsRequestSent()) ScheduleAdvance();
}

void S3Connection::Abort(const std::string& cause) {
  Close();
  if (!done_) return;
  std::exchange(done_,
                nullptr)(Status(IsRequestSent() ? StatusCode::kOutcomeUnknown : StatusCode::kUnavailable, cause));
}

void S3Connection::Close() {
  if (socket_.is_open()) session_.loop_.UnwatchDescriptor(socket_.get());
  socket_ = {};
  readable_ = writable_ = hung_up_ = false;
}

void S3Connection::HandleEvents(uint32_t events) {
  hung_up_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  readable_ |= (events & EPOLLIN) != 0 || hung_up_;
  writable_ |= (events & EPOLLOUT) != 0;
  if (!done_ && hung_up_) Close();
  Advance();
}

void S3Connection::ScheduleAdvance() {
  if (std::exchange(advance_scheduled_, true)) return;
  session_.loop_.Post([this] {
    advance_scheduled_ = false;
    Advance();
  });
}

void S3Connection::Advance() {
  if (!done_) return;
  const auto can_write = [&] { return writable_ && !IsRequestSent(); };
  Status status = socket_.is_open() ? Status() : Connect();
  if (status.ok() && readable_) status = ReadResponse();
  if (status.ok() && response_ && received_size_ == body_size_) {
    // An error may be answered before the request is complete.
    if (!keep_alive_ || hung_up_ || !IsRequestSent()) Close();
    std::exchange(done_, nullptr)(*std::exchange(response_, std::nullopt));
    return;
  }
  if (status.ok() && can_write()) status = WriteRequest();
  if (!status.ok()) return Abort(status.message());
  if (readable_ || can_write()) ScheduleAdvance();
}

Status S3Connection::Connect() {
  Result<FileDescriptor> socket = ConnectTcp(session_.endpoint_.address, /*timestamps=*/false);
  if (!socket.ok()) return socket.status();
  KASKADE_RETURN_IF_ERROR(
      session_.loop_.WatchDescriptor(socket->get(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, *this));
  socket_ = std::move(*socket);
  RestoreTcpTimeouts(socket_);
  return {};
}

Status S3Connection::WriteRequest() {
  const std::span<char> buffer = session_.buffer_;
  const size_t header_offset = std::min<uint64_t>(sent_size_, request_header_.size());
  const size_t header_size = request_header_.copy(buffer.data(), buffer.size(), header_offset);
  const uint64_t offset = sent_size_ - header_offset;
  const size_t payload_size = std::min<uint64_t>(call_.size - offset, buffer.size() - header_size);
  FillPayload(call_.value, call_.offset + offset, buffer.subspan(header_size, payload_size));
  const ssize_t size = ::send(socket_.get(), buffer.data(), header_size + payload_size, MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) return MakeErrnoError("cannot send to {}", session_.endpoint_.host_and_port);
  writable_ = size >= 0;
  sent_size_ += std::max<ssize_t>(size, 0);
  return {};
}

Status S3Connection::ReadResponse() {
  const std::span<char> buffer = session_.buffer_;
  const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (size == 0)
    return MakeError(StatusCode::kUnavailable, "{} closed the connection", session_.endpoint_.host_and_port);
  if (size < 0 && errno != EAGAIN) return MakeErrnoError("cannot receive from {}", session_.endpoint_.host_and_port);
  readable_ = hung_up_ || size == std::ssize(buffer);
  std::string_view input(buffer.data(), std::max<ssize_t>(size, 0));
  if (!response_) KASKADE_RETURN_IF_ERROR(ParseHeader(input));
  if (!response_) return {};
  if (input.size() > body_size_ - received_size_) return {StatusCode::kCorrupted, "a body exceeds its Content-Length"};
  if (!HasPayload()) {
    response_->text += input.substr(0, kMaxTextSize - response_->text.size());
  } else if (!VerifyPayload(response_->value, call_.range.value_or(ByteRange{}).offset + received_size_, input)) {
    response_->value = kDamagedValue;
  }
  received_size_ += input.size();
  return {};
}

bool S3Connection::HasPayload() const {
  return call_.method == "GET" && call_.query.empty() && response_->status == (call_.range ? 206 : 200);
}

Status S3Connection::ParseHeader(std::string_view& input) {
  const size_t previous_size = response_header_.size();
  response_header_ += input.substr(0, kMaxResponseHeaderSize - previous_size);
  constexpr std::string_view kHeaderEnd = "\r\n\r\n";
  const size_t end = response_header_.find(kHeaderEnd);
  if (end == std::string::npos && response_header_.size() < kMaxResponseHeaderSize) return {};
  http::response_parser<http::empty_body> parser;
  parser.skip(true);
  parser.header_limit(kMaxResponseHeaderSize);
  parser.body_limit(UINT64_MAX);
  boost::beast::error_code error;
  parser.put(boost::asio::buffer(response_header_), error);
  if (error || parser.chunked())
    return MakeError(StatusCode::kCorrupted, "malformed response {:?}", response_header_.substr(0, kMaxQuotedSize));
  input.remove_prefix(end + kHeaderEnd.size() - previous_size);
  const auto& message = parser.get();
  response_ = {.status = message.result_int(),
               .size = ParseUnsigned(message[http::field::content_length]).value_or(0),
               .value = ParseUnsigned(message[kValueHeader]).value_or(kDamagedValue),
               .etag = std::string(message[http::field::etag])};
  body_size_ = call_.method == "HEAD" ? 0 : response_->size;
  if (call_.range && HasPayload()) {
    const std::string_view content_range = message[http::field::content_range];
    response_->size = ParseUnsigned(content_range.substr(content_range.find('/') + 1)).value_or(0);
    const uint64_t length = ClipRangeLength(*call_.range, response_->size);
    const std::string expected_range =
        fmt::format("bytes {}-{}/{}", call_.range->offset, call_.range->offset + length - 1, response_->size);
    if (content_range != expected_range || body_size_ != length) response_->value = kDamagedValue;
  }
  keep_alive_ = message.keep_alive();
  return {};
}

}  // namespace kaskade
