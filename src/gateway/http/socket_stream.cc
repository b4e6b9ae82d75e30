#include "gateway/http/socket_stream.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/check.h"
#include "base/status.h"
#include "net/socket.h"

namespace kaskade::gateway {
namespace {

std::optional<Duration> FindReceiveTimestamp(const msghdr& message) {
  const cmsghdr* control = CMSG_FIRSTHDR(&message);
  if (control == nullptr || control->cmsg_type != SCM_TIMESTAMPNS) return std::nullopt;
  timespec timestamp{};
  std::memcpy(&timestamp, CMSG_DATA(control), sizeof(timestamp));
  return (timestamp.tv_sec * 1s) + (timestamp.tv_nsec * 1ns);
}

}  // namespace

Result<TlsContext> CreateTlsContext(const std::string& certificate_file, const std::string& private_key_file) {
  TlsContext context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  // OpenSSL would otherwise wait for the passphrase of an encrypted key on the terminal or standard input.
  if (context) SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return -1; });
  if (!context || SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION) != 1 ||
      SSL_CTX_use_certificate_chain_file(context.get(), certificate_file.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context.get(), private_key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return MakeError(StatusCode::kInvalidArgument,
                     "cannot use the TLS certificate {} with the key {} (PEM, without a passphrase): {}",
                     certificate_file, private_key_file, ERR_error_string(ERR_get_error(), nullptr));
  }
  SSL_CTX_set_mode(context.get(), SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_RELEASE_BUFFERS);
  // AES-128 is a fifth faster than AES-256. A client that puts ChaCha20 first lacks instructions for AES.
  KASKADE_CHECK(SSL_CTX_set_ciphersuites(
                    context.get(), "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256") == 1);
  SSL_CTX_set_options(context.get(), SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA);
  SSL_CTX_set_read_ahead(context.get(), 1);
  // A client that uploads and closes without reading, as ffmpeg does, resets the connection if TLS 1.3 session tickets
  // are unread, and its kernel then discards the end of the body.
  SSL_CTX_set_num_tickets(context.get(), 0);
  return context;
}

SocketStream::SocketStream(LoopExecutor& executor, FileDescriptor socket, const TlsContext& tls_context)
    : executor_(executor), socket_(std::move(socket)), tls_(nullptr, SSL_free) {
  RestoreTcpTimeouts(socket_);
  // The kernel would otherwise queue 4 MiB for each slow reader, outside the memory budget.
  constexpr int kMaxUnsentSize = 1 << 20;
  ::setsockopt(socket_.get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentSize, sizeof(kMaxUnsentSize));
  if (tls_context) {
    tls_.reset(SSL_new(tls_context.get()));
    if (!tls_) throw std::runtime_error("cannot create a TLS session");
    BIO* const transport = CreateTlsTransport();
    SSL_set_bio(tls_.get(), transport, transport);
    SSL_set_accept_state(tls_.get());  // The first read performs the handshake.
  }
  const Status status =
      executor_.GetLoop().WatchDescriptor(socket_.get(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, *this);
  if (!status.ok()) throw std::runtime_error(status.message());
}

SocketStream::~SocketStream() { executor_.GetLoop().UnwatchDescriptor(socket_.get()); }

void SocketStream::HandleEvents(uint32_t events) {
  if ((events & (EPOLLERR | EPOLLHUP)) != 0) events |= EPOLLIN | EPOLLOUT | EPOLLRDHUP;
  may_have_input_ |= (events & EPOLLIN) != 0;
  peer_closed_ |= (events & EPOLLRDHUP) != 0;
  if (waiter_ && (events & awaited_event_) != 0) std::exchange(waiter_, nullptr).resume();
}

Task<bool> SocketStream::WaitForEvent(uint32_t event) {
  awaited_event_ = event;
  Suspension wait([this](std::coroutine_handle<> coroutine) { waiter_ = coroutine; });
  co_await wait;
  co_return !std::exchange(cancelled_, false);
}

bool SocketStream::Cancel() {
  if (!waiter_) return false;
  cancelled_ = true;
  executor_.Post(std::exchange(waiter_, nullptr));
  return true;
}

Task<size_t> SocketStream::Read(std::span<char> buffer) {
  Progress progress{0, EPOLLIN};
  if (may_have_input_ || peer_closed_) {
    co_await SwitchExecutor(executor_);
    progress = TryRead(buffer);
  }
  while (progress.size == 0 && progress.awaited_event != 0) {
    const bool ready = co_await WaitForEvent(progress.awaited_event);
    if (!ready) break;
    progress = TryRead(buffer);
  }
  co_return progress.size;
}

Task<size_t> SocketStream::Write(std::string_view first, std::string_view second, PageSender* page_sender) {
  Progress progress = TryWrite(first, second, page_sender);
  while (progress.size == 0 && progress.awaited_event != 0) {
    const bool ready = co_await WaitForEvent(progress.awaited_event);
    if (!ready) break;
    progress = TryWrite(first, second, page_sender);
  }
  co_return progress.size;
}

ssize_t SocketStream::Receive(std::span<char> buffer) {
  iovec piece{buffer.data(), buffer.size()};
  TimestampBuffer timestamp;
  msghdr message{.msg_iov = &piece, .msg_iovlen = 1, .msg_control = &timestamp, .msg_controllen = sizeof(timestamp)};
  const ssize_t size = ::recvmsg(socket_.get(), &message, 0);
  if (size > 0) receive_timestamp_ = FindReceiveTimestamp(message);
  return size;
}

BIO* SocketStream::CreateTlsTransport() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "socket with timestamps");
    KASKADE_CHECK(method != nullptr);
    BIO_meth_set_ctrl(method, [](BIO*, int command, auto, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    BIO_meth_set_write(method, [](BIO* output, const char* data, int size) {
      const auto& stream = *static_cast<SocketStream*>(BIO_get_data(output));
      const ssize_t sent_size = ::send(stream.socket_.get(), data, size, MSG_NOSIGNAL | stream.tls_send_flags_);
      BIO_clear_retry_flags(output);
      if (sent_size < 0 && errno == EAGAIN) BIO_set_retry_write(output);
      return static_cast<int>(sent_size);
    });
    BIO_meth_set_read(method, [](BIO* input, char* data, int capacity) {
      const ssize_t size = static_cast<SocketStream*>(BIO_get_data(input))->Receive(std::span(data, capacity));
      BIO_clear_retry_flags(input);
      if (size < 0 && errno == EAGAIN) BIO_set_retry_read(input);
      return static_cast<int>(size);
    });
    return method;
  }();
  BIO* transport = BIO_new(kMethod);
  if (transport == nullptr) throw std::runtime_error("cannot create the transport of a TLS session");
  BIO_set_data(transport, this);
  return transport;
}

SocketStream::Progress SocketStream::TryRead(std::span<char> buffer) {
  if (!tls_) {
    const ssize_t size = Receive(buffer);
    may_have_input_ = size == std::ssize(buffer);
    if (size >= 0) return {static_cast<size_t>(size)};
    return {0, errno == EAGAIN ? uint32_t{EPOLLIN} : 0};
  }
  // Each call returns one record at most.
  size_t total_size = 0;
  Progress progress;
  do {
    size_t size = 0;
    const int result = SSL_read_ex(tls_.get(), buffer.data() + total_size, buffer.size() - total_size, &size);
    progress = GetTlsProgress(result, size);
    total_size += progress.size;
  } while (progress.size != 0 && total_size < buffer.size());
  may_have_input_ = progress.awaited_event != EPOLLIN;
  return {total_size, progress.awaited_event};
}

SocketStream::Progress SocketStream::TryWrite(std::string_view first, std::string_view second,
                                              PageSender* page_sender) {
  if (tls_) return TryWriteTls(first, second);
  std::array<iovec, 2> pieces = {
      {{const_cast<char*>(first.data()), first.size()}, {const_cast<char*>(second.data()), second.size()}}};
  const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  ssize_t size = 0;
  if (page_sender == nullptr) {
    size = ::sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
  } else if (first.empty()) {
    size = page_sender->Send(socket_.get(), second);
  } else {
    size = ::send(socket_.get(), first.data(), first.size(), MSG_NOSIGNAL | MSG_MORE);
  }
  if (size >= 0) return {static_cast<size_t>(size)};
  return {0, errno == EAGAIN ? uint32_t{EPOLLOUT} : 0};
}

// Writes one record. With MSG_MORE the kernel joins records into full segments, which needs no buffer here
// (journal/s3-peak.md).
SocketStream::Progress SocketStream::TryWriteTls(std::string_view first, std::string_view second) {
  const std::string_view data = (first.empty() ? second : first).substr(0, SSL3_RT_MAX_PLAIN_LENGTH);
  tls_send_flags_ = data.size() < first.size() + second.size() ? MSG_MORE : 0;
  size_t size = 0;
  const int result = SSL_write_ex(tls_.get(), data.data(), data.size(), &size);
  tls_send_flags_ = 0;
  return GetTlsProgress(result, size);
}

SocketStream::Progress SocketStream::GetTlsProgress(int result, size_t size) {
  if (result == 1) return {size};
  const int error = SSL_get_error(tls_.get(), result);
  ERR_clear_error();  // The thread's next connection would otherwise see this one's error.
  if (error == SSL_ERROR_WANT_READ) return {0, EPOLLIN};
  return {0, error == SSL_ERROR_WANT_WRITE ? uint32_t{EPOLLOUT} : 0};
}

uint64_t SocketStream::GetAcknowledgedSize() const {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_bytes_acked;
}

void SocketStream::ShutDownOutput() {
  if (tls_) {
    SSL_shutdown(tls_.get());
    ERR_clear_error();
  }
  ::shutdown(socket_.get(), SHUT_WR);
}

}  // namespace kaskade::gateway
