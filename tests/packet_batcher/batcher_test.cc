#include "batcher.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <netinet/ip.h>
#include <poll.h>

#include <cstring>

#include "net/socket.h"
#include "support/net/test_address.h"

namespace kaskade {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr size_t kMaxDatagramSize = 1000;

// A UDP socket on a loopback address, and a socket pair in the role of the TUN device.
struct Machine {
  explicit Machine(uint32_t index) : address(*ParseNumericAddress(GetTestAddress(0))) {
    address.ipv4.sin_addr.s_addr ^= htonl(index << 22);  // Bits 22 and 23 are not part of the process ID.
    EXPECT_EQ(::bind(socket.get(), &address.generic, address.GetSize()), 0);
    std::array<int, 2> descriptors{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    device = FileDescriptor(descriptors[0]);
    kernel = FileDescriptor(descriptors[1]);
  }

  // Waits for `datagram_count` datagrams, and returns the packets that reached the device.
  std::vector<std::string> ReceivePackets(uint64_t datagram_count) {
    for (pollfd event{.fd = socket.get(), .events = POLLIN};
         counters.datagram_count < datagram_count && ::poll(&event, 1, 30'000) > 0;) {
      BatchReceiver(socket.get(), device.get(), address.ipv4.sin_addr.s_addr, counters).DeliverPackets();
    }
    std::vector<std::string> packets;
    std::string buffer(IP_MAXPACKET, 0);
    for (ssize_t size = 0; (size = ::read(kernel.get(), buffer.data(), buffer.size())) > 0;) {
      packets.push_back(buffer.substr(0, size));
    }
    return packets;
  }

  FileDescriptor socket{::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0)};
  SocketAddress address;
  FileDescriptor device;
  FileDescriptor kernel;
  TrafficCounters counters;
};

// `fill` is also both bytes of the destination port.
std::string MakePacket(const Machine& source, const Machine& destination, size_t size, char fill) {
  iphdr header{};
  header.version = IPVERSION;
  header.ihl = sizeof(header) / 4;
  header.tot_len = htons(size);
  header.saddr = source.address.ipv4.sin_addr.s_addr;
  header.daddr = destination.address.ipv4.sin_addr.s_addr;
  std::string packet(size, fill);
  std::memcpy(packet.data(), &header, sizeof(header));
  return packet;
}

class BatcherTest : public ::testing::Test {
 protected:
  void ForwardPackets(const std::vector<std::string>& packets) {
    for (const std::string& packet : packets) ASSERT_GT(::write(sender_.kernel.get(), packet.data(), packet.size()), 0);
    BatchSender(sender_.device.get(), sender_.socket.get(), ntohs(sender_.address.ipv4.sin_port), kMaxDatagramSize,
                sender_.counters)
        .ForwardPackets();
  }

  void SendDatagram(const std::string& bytes) const {
    ASSERT_GT(::sendto(sender_.socket.get(), bytes.data(), bytes.size(), 0, &first_.address.generic,
                       first_.address.GetSize()),
              0);
  }

  Machine sender_{1};
  Machine first_{2};
  Machine second_{3};
};

TEST_F(BatcherTest, SendsOneDatagramForEachDestination) {
  const std::vector packets{MakePacket(sender_, first_, 40, 'a'), MakePacket(sender_, second_, 300, 'b'),
                            MakePacket(sender_, first_, 24, 'c')};
  ForwardPackets(packets);
  EXPECT_EQ(sender_.counters.datagram_count, 2);
  EXPECT_THAT(first_.ReceivePackets(1), ElementsAre(packets[0], packets[2]));
  EXPECT_THAT(second_.ReceivePackets(1), ElementsAre(packets[1]));
}

TEST_F(BatcherTest, SplitsAtTheDatagramSizeInOrder) {
  const std::vector packets{MakePacket(sender_, first_, 600, 'a'), MakePacket(sender_, first_, 400, 'b'),
                            MakePacket(sender_, first_, 24, 'c'), MakePacket(sender_, first_, 3000, 'd')};
  ForwardPackets(packets);
  EXPECT_EQ(sender_.counters.datagram_count, 3);
  EXPECT_EQ(first_.ReceivePackets(3), packets);
}

TEST_F(BatcherTest, GroupsByPortAndKeepsTheOrderOfEach) {
  const std::vector packets{MakePacket(sender_, first_, 50, 'b'), MakePacket(sender_, first_, 60, 'a'),
                            MakePacket(sender_, first_, 40, 'b'), MakePacket(sender_, first_, 30, 'a')};
  ForwardPackets(packets);
  EXPECT_THAT(first_.ReceivePackets(1), ElementsAre(packets[1], packets[3], packets[0], packets[2]));
}

TEST_F(BatcherTest, IgnoresOtherProtocols) {
  ForwardPackets({std::string(48, '\x60'), "short"});
  EXPECT_EQ(sender_.counters.datagram_count, 0);
}

TEST_F(BatcherTest, DropsTruncatedPacketsAndForeignAddresses) {
  const std::string valid = MakePacket(sender_, first_, 40, 'a');
  SendDatagram(valid + valid.substr(0, 39));
  EXPECT_THAT(first_.ReceivePackets(1), ElementsAre(valid));
  SendDatagram(MakePacket(second_, first_, 40, 'b'));
  SendDatagram(MakePacket(sender_, second_, 40, 'c'));
  SendDatagram(std::string(valid).replace(2, 2, 2, '\0'));  // A total length of 0.
  EXPECT_THAT(first_.ReceivePackets(4), IsEmpty());
  EXPECT_EQ(first_.counters.error_count, 4);
}

}  // namespace
}  // namespace kaskade
