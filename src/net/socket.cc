#include "net/socket.h"

#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "base/config/address.h"
#include "base/log.h"
#include "base/status.h"

namespace kaskade {
namespace {

constexpr int kUnacknowledgedTimeoutMs = 5000;
constexpr int kMinRetransmissionTimeoutUs = 8000;  // The kernel needs two timer ticks, of 4 ms in Debian's build.
constexpr int kDefaultRetransmissionTimeoutUs = 200'000;
constexpr uint32_t kBackoffTimeoutUs = 800'000;
constexpr int kKeepaliveIdleSeconds = 60;
constexpr int kKeepaliveIntervalSeconds = 5;
constexpr rlim_t kReservedDescriptorCount = 16384;
constexpr int kListenBacklog = 65535;            // The kernel caps it at net.core.somaxconn.
constexpr int kUdpReceiveBufferSize = 16 << 20;  // The kernel caps it at net.core.rmem_max.

Result<SocketAddress> LookUpAddress(const std::string& address, int flags) {
  const Result<HostAndPort> parsed = ParseAddress(address);
  KASKADE_RETURN_IF_ERROR(parsed.status());
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  if (const int error = ::getaddrinfo(parsed->host.c_str(), std::to_string(parsed->port).c_str(), &hints, &list)) {
    return MakeError(StatusCode::kUnavailable, "cannot resolve host '{}': {}", EscapeText(parsed->host),
                     ::gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> owner(list, ::freeaddrinfo);
  const addrinfo* chosen = list;
  while (chosen != nullptr && chosen->ai_family != AF_INET) chosen = chosen->ai_next;
  if (chosen == nullptr) chosen = list;
  SocketAddress result{};
  std::memcpy(&result, chosen->ai_addr, chosen->ai_addrlen);
  return result;
}

bool SetOption(const FileDescriptor& socket, int level, int name, int value) {
  return ::setsockopt(socket.get(), level, name, &value, sizeof(value)) == 0;
}

// Returns no descriptor and sets errno on failure.
FileDescriptor OpenSocket(const SocketAddress& address, int type, bool timestamps) {
  FileDescriptor socket(::socket(address.generic.sa_family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open() || (timestamps && !SetOption(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1))) return {};
  if (type == SOCK_DGRAM) {
    return SetOption(socket, SOL_SOCKET, SO_RCVBUF, kUdpReceiveBufferSize) ? std::move(socket) : FileDescriptor();
  }
  // Otherwise a lost packet stops its connection for 200 ms. An older kernel refuses it (docs/operations.md).
  SetOption(socket, IPPROTO_TCP, kTcpRtoMinOption, kMinRetransmissionTimeoutUs);
  // SO_REUSEADDR on outgoing connections too: otherwise their ephemeral ports block a process that starts to listen.
  const bool ok = SetOption(socket, SOL_SOCKET, SO_REUSEADDR, 1) && SetOption(socket, IPPROTO_TCP, TCP_NODELAY, 1) &&
                  SetOption(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedTimeoutMs) &&
                  SetOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds) &&
                  SetOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds) &&
                  SetOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  return ok ? std::move(socket) : FileDescriptor();
}

Result<FileDescriptor> BindSocket(const std::string& address, int type, bool timestamps) {
  const Result<SocketAddress> resolved = ResolveAddress(address);
  KASKADE_RETURN_IF_ERROR(resolved.status());
  FileDescriptor socket = OpenSocket(*resolved, type, timestamps);
  if (!socket.is_open() || ::bind(socket.get(), &resolved->generic, resolved->GetSize()) != 0 ||
      (type == SOCK_STREAM && ::listen(socket.get(), kListenBacklog) != 0)) {
    return MakeErrnoError("cannot listen on {} address {}", type == SOCK_STREAM ? "TCP" : "UDP", address);
  }
  return socket;
}

}  // namespace

std::optional<SocketAddress> ParseNumericAddress(const std::string& address) {
  const Result<SocketAddress> result = LookUpAddress(address, AI_NUMERICHOST);
  return result.ok() ? std::optional(*result) : std::nullopt;
}

Result<SocketAddress> ResolveAddress(const std::string& address) { return LookUpAddress(address, 0); }

std::string FormatAddress(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host;
  std::array<char, NI_MAXSERV> port;
  if (::getnameinfo(&address.generic, address.GetSize(), host.data(), host.size(), port.data(), port.size(),
                    NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return "an unknown address";
  }
  return fmt::format("{}:{}", host.data(), port.data());
}

std::string DescribeRemoteAddress(int socket) {
  SocketAddress address{};
  socklen_t size = sizeof(address);
  return ::getpeername(socket, &address.generic, &size) == 0 ? FormatAddress(address) : "an unknown address";
}

Result<FileDescriptor> ListenTcp(const std::string& address, bool timestamps) {
  return BindSocket(address, SOCK_STREAM, timestamps);
}

Result<FileDescriptor> BindUdp(const std::string& address, bool timestamps) {
  return BindSocket(address, SOCK_DGRAM, timestamps);
}

Result<FileDescriptor> ConnectTcp(const SocketAddress& address, bool timestamps) {
  FileDescriptor socket = OpenSocket(address, SOCK_STREAM, timestamps);
  if (!socket.is_open() ||
      (::connect(socket.get(), &address.generic, address.GetSize()) != 0 && errno != EINPROGRESS)) {
    return MakeErrnoError("cannot connect");
  }
  return socket;
}

TimePoint GetArrivalTime(const msghdr& header, const Clock& clock) {
  constexpr Duration kMaxClockStep = 1s;
  const cmsghdr* control = CMSG_FIRSTHDR(&header);
  if (control == nullptr || control->cmsg_type != SCM_TIMESTAMPNS) return std::chrono::steady_clock::now();
  timespec arrival;
  std::memcpy(&arrival, CMSG_DATA(control), sizeof(arrival));
  const Duration age = std::chrono::microseconds(clock.unix_us) - (arrival.tv_sec * 1s) - (arrival.tv_nsec * 1ns);
  return clock.now - std::max(age, -kMaxClockStep);
}

void RestoreTcpTimeouts(const FileDescriptor& socket) {
  SetOption(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 0);
  SetOption(socket, IPPROTO_TCP, kTcpRtoMinOption, kDefaultRetransmissionTimeoutUs);
}

bool IsTcpBackingOff(int socket) {
  tcp_info information{};
  socklen_t size = sizeof(information);
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &information, &size);
  return information.tcpi_retransmits > 0 && information.tcpi_rto >= kBackoffTimeoutUs;
}

void RaiseDescriptorLimit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  // The table never shrinks, so it suffices to open one high descriptor for a moment.
  const FileDescriptor original(::eventfd(0, EFD_CLOEXEC));
  const auto highest = static_cast<int>(std::min(limit.rlim_max, kReservedDescriptorCount) - 1);
  const FileDescriptor duplicate(::fcntl(original.get(), F_DUPFD_CLOEXEC, highest));
}

}  // namespace kaskade
