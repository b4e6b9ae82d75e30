#include "net/socket.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>
#include <thread>
#include <vector>

#include "net/test_address.h"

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
