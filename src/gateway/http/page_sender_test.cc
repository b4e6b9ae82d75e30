#include "gateway/http/page_sender.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

namespace kaskade::gateway {
namespace {

Bytes MakeSealedBytes(size_t size, char value) {
  char* memory = nullptr;
  Bytes bytes = AllocateSealedBytes(size, &memory);
  std::memset(memory, value, size);
  return bytes;
}

struct SocketPair {
  SocketPair() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    sender = FileDescriptor(descriptors[0]);
    receiver = FileDescriptor(descriptors[1]);
  }

  std::string ReceiveAll() const {
    std::string bytes(size_t{8} << 20, '\0');
    bytes.resize(std::max<ssize_t>(::recv(receiver.get(), bytes.data(), bytes.size(), 0), 0));
    return bytes;
  }

  FileDescriptor sender;
  FileDescriptor receiver;
};

TEST(PageSenderTest, ReuseOfReleasedMemoryLeavesQueuedBytesUnchanged) {
  PageSender page_sender;
  for (const size_t size : {kMinSealedSize, kMinSealedSize + 1, size_t{100'000}}) {
    const SocketPair sockets;
    for (int round = 0; round < 20; ++round) {
      const ssize_t sent_size = page_sender.Send(sockets.sender.get(), MakeSealedBytes(size, 'a').view());
      ASSERT_GT(sent_size, 0);
      const Bytes successor = MakeSealedBytes(size, 'b');
      ASSERT_TRUE(sockets.ReceiveAll() == std::string(sent_size, 'a')) << size;
    }
  }
}

TEST(PageSenderTest, BytesThatOneSocketRefusesDoNotReachAnother) {
  PageSender page_sender;
  const SocketPair full_sockets;
  const Bytes refused = MakeSealedBytes(kMinSealedSize, 'a');
  while (page_sender.Send(full_sockets.sender.get(), refused.view()) > 0) {
  }
  EXPECT_EQ(errno, EAGAIN);
  const SocketPair sockets;
  const ssize_t sent_size = page_sender.Send(sockets.sender.get(), MakeSealedBytes(kMinSealedSize, 'b').view());
  ASSERT_GT(sent_size, 0);
  EXPECT_TRUE(sockets.ReceiveAll() == std::string(sent_size, 'b'));
}

}  // namespace
}  // namespace kaskade::gateway
