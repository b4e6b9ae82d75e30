#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"
#include "gateway/http/page_sender.h"
#include "gateway/runtime/loop_executor.h"
#include "gateway/runtime/task.h"
#include "net/event_loop.h"

namespace kaskade::gateway {

using TlsContext = std::shared_ptr<SSL_CTX>;

// Loads a server's PEM certificate chain and private key, for TLS 1.2 and later.
Result<TlsContext> CreateTlsContext(const std::string& certificate_file, const std::string& private_key_file);

// An accepted TCP connection, with TLS if there is a context. Make one call at a time, on the loop's thread.
class SocketStream final : private DescriptorHandler {
 public:
  // Throws std::runtime_error.
  SocketStream(LoopExecutor& executor, FileDescriptor socket, const TlsContext& tls_context);
  ~SocketStream() override;

  // Both yield the number of bytes transferred, or 0 at the end of the stream, after an error, or after Cancel. A read
  // always lets the loop run first, so that a fast sender cannot starve other connections.
  Task<size_t> Read(std::span<char> buffer);
  // With `page_sender`, `second` must be sealed memory.
  Task<size_t> Write(std::string_view first, std::string_view second, PageSender* page_sender);

  // Returns the wall-clock time at which the kernel received the last bytes that were read, if it has recorded that.
  std::optional<Duration> GetReceiveTimestamp() const { return receive_timestamp_; }
  bool IsWaitingForPeer() const { return static_cast<bool>(waiter_); }
  // Whether the peer has reset the connection or closed its side of it. Input may remain.
  bool HasPeerClosed() const { return peer_closed_; }

  // Ends the call that is waiting for the peer. Returns false if there is none.
  bool Cancel();
  void ShutDownOutput();
  // Returns how many bytes the peer's TCP has acknowledged.
  uint64_t GetAcknowledgedSize() const;

 private:
  // The result of one system call or TLS call.
  struct Progress {
    size_t size = 0;
    uint32_t awaited_event = 0;  // With size 0: the epoll event after which to try again, or 0 after a failure.
  };

  void HandleEvents(uint32_t events) override;
  // As recv, but sets `receive_timestamp_`.
  ssize_t Receive(std::span<char> buffer);
  // Returns a BIO for the socket, which reads with Receive and sends with `tls_send_flags_`.
  BIO* CreateTlsTransport();
  Progress TryRead(std::span<char> buffer);
  Progress TryWrite(std::string_view first, std::string_view second, PageSender* page_sender);
  Progress TryWriteTls(std::string_view first, std::string_view second);
  Progress GetTlsProgress(int result, size_t size);
  // Returns false after Cancel.
  Task<bool> WaitForEvent(uint32_t event);

  LoopExecutor& executor_;
  FileDescriptor socket_;
  std::unique_ptr<SSL, void (*)(SSL*)> tls_;
  std::coroutine_handle<> waiter_;
  std::optional<Duration> receive_timestamp_;
  uint32_t awaited_event_ = 0;
  int tls_send_flags_ = 0;
  bool may_have_input_ = true;
  bool peer_closed_ = false;
  bool cancelled_ = false;
};

}  // namespace kaskade::gateway
