#include "net/socket.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <algorithm>
#include <fstream>
#include <thread>
#include <vector>

#include "support/net/test_address.h"

namespace kaskade {
namespace {

TEST(SocketTest, UnansweredSynCountsAsBackoff) {
  const std::string address = GetTestAddress(0);
  const Result<FileDescriptor> listener = ListenTcp(address, false);
  ASSERT_TRUE(listener.ok());
  ASSERT_EQ(::listen(listener->get(), 0), 0);  // The kernel drops SYNs once one connection waits to be accepted.
  const Result<SocketAddress> resolved = ResolveAddress(address);
  const Result<FileDescriptor> established = ConnectTcp(*resolved, false);
  std::this_thread::sleep_for(100ms);
  const Result<FileDescriptor> unanswered = ConnectTcp(*resolved, false);
  for (int count = 0; count < 300 && !IsTcpBackingOff(unanswered->get()); ++count) std::this_thread::sleep_for(100ms);
  EXPECT_TRUE(IsTcpBackingOff(unanswered->get()));
  EXPECT_FALSE(IsTcpBackingOff(established->get()));
}

TEST(SocketTest, OnlyClusterConnectionsRetransmitEarly) {
  const std::string address = GetTestAddress(0);
  const Result<FileDescriptor> listener = ListenTcp(address, false);
  const Result<FileDescriptor> dialed = ConnectTcp(*ResolveAddress(address), false);
  pollfd event{.fd = listener->get(), .events = POLLIN};
  ASSERT_EQ(::poll(&event, 1, 60'000), 1);
  const FileDescriptor accepted(::accept(listener->get(), nullptr, nullptr));
  const auto get_timeout_us = [](const FileDescriptor& socket) {
    int value = -1;
    socklen_t size = sizeof(value);
    ::getsockopt(socket.get(), IPPROTO_TCP, kTcpRtoMinOption, &value, &size);
    return value;
  };
  if (get_timeout_us(*dialed) == -1) GTEST_SKIP() << "TCP_RTO_MIN_US needs Linux 6.15";
  EXPECT_LE(get_timeout_us(*dialed), 20'000);
  EXPECT_LE(get_timeout_us(accepted), 20'000);
  RestoreTcpTimeouts(accepted);
  EXPECT_GE(get_timeout_us(accepted), 200'000);
}

TEST(SocketTest, DescriptorTableIsAllocatedInAdvance) {
  RaiseDescriptorLimit();
  std::ifstream status("/proc/self/status");
  std::string field;
  while (status >> field && field != "FDSize:") continue;
  int64_t table_size = 0;
  status >> table_size;
  EXPECT_GE(table_size, std::min<int64_t>(::sysconf(_SC_OPEN_MAX), 16384));
}

}  // namespace
}  // namespace kaskade
