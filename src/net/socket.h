#pragma once

// Non-blocking sockets.

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <optional>
#include <string>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "kaskade/status.h"

namespace kaskade {

union SocketAddress {
  sockaddr generic;
  sockaddr_in ipv4;
  sockaddr_in6 ipv6;

  socklen_t GetSize() const { return generic.sa_family == AF_INET ? sizeof(ipv4) : sizeof(ipv6); }
};

// Returns nothing unless `address` is "host:port" with a numeric host.
std::optional<SocketAddress> ParseNumericAddress(const std::string& address);

// Resolves "host:port", preferring IPv4. Blocks while it looks up a name.
Result<SocketAddress> ResolveAddress(const std::string& address);

// Returns the "host:port" of the other end of `socket`.
std::string DescribeRemoteAddress(int socket);
std::string FormatAddress(const SocketAddress& address);

// TCP sockets, accepted ones included, send without delay, and fail if their peer stops responding. With `timestamps`,
// the kernel records when data arrives; see GetArrivalTime.
Result<FileDescriptor> ListenTcp(const std::string& address, bool timestamps);
Result<FileDescriptor> ConnectTcp(const SocketAddress& address, bool timestamps);
Result<FileDescriptor> BindUdp(const std::string& address, bool timestamps);

inline constexpr int kTcpRtoMinOption = 45;  // TCP_RTO_MIN_US of Linux 6.15, which older headers lack.

// Lets the peer of `socket` stop reading for any time, and delay its acknowledgements. The timeouts of a new socket
// suit cluster peers, but not HTTP.
void RestoreTcpTimeouts(const FileDescriptor& socket);

// Whether TCP has retransmitted repeatedly without an answer, and so may stay silent for seconds after the path is
// back.
bool IsTcpBackingOff(int socket);

// The ancillary data of a recvmsg call on a socket with timestamps.
struct alignas(cmsghdr) TimestampBuffer {
  std::array<char, CMSG_SPACE(sizeof(timespec))> bytes;
};

// Returns when the data of `header` arrived, or the current time if the kernel did not record it. `clock` converts the
// kernel's wall-clock time.
TimePoint GetArrivalTime(const msghdr& header, const Clock& clock);

// Raises the soft limit of open files to the hard limit, and allocates the kernel's descriptor table for 16,384 of
// them. Each growth of that table blocks a process with several threads for an RCU grace period of 10 to 30 ms, so call
// this before starting threads if possible (journal/descriptor-table.md).
void RaiseDescriptorLimit();

}  // namespace kaskade
