// Delivery of messages, and reconnection.

#include <sys/mman.h>

#include "base/checksum.h"
#include "support/net/transport_fixture.h"

namespace kaskade {
namespace {

using testing::HasSubstr;

// The parameter is the injected delay in microseconds, which selects the receive path.
class TransportPathTest : public TransportTest, public testing::WithParamInterface<uint32_t> {
 protected:
  TransportPathTest() { config_.injection->network_delay_us = GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(Delays, TransportPathTest, testing::Values(0, 1000));

TEST_P(TransportPathTest, DeliversMessagesOfAllSizesInOrder) {
  const auto node = Start(kNode0);
  const auto client = Start(kClient);
  std::vector<Bytes> payloads;
  for (size_t size = 0; size < 3'000'000; size += 1 + (size / 4)) payloads.push_back(MakePayload(size));
  std::ranges::shuffle(payloads, std::minstd_rand(1));
  for (const Bytes& payload : payloads) client->transport->Send(kNode0, WriteRequest{.payload = payload});
  ASSERT_TRUE(RunUntil([&] { return node->messages.size() == payloads.size(); }));
  for (size_t index = 0; index < payloads.size(); ++index) {
    EXPECT_TRUE(std::get<WriteRequest>(node->messages[index].message).payload == payloads[index]) << index;
  }
}

TEST_P(TransportPathTest, DeliversAttachmentsFromMemoryAndFilesWithoutVerifyingThem) {
  const auto sender = Start(kNode1);
  const auto receiver = Start(kNode0);
  Deliver(*sender, kNode0, *receiver, PayloadReply{});
  const Bytes payload = MakePayload(kMaxChunkSize + 100);
  const FileDescriptor file(::memfd_create("payload", 0));
  ASSERT_EQ(::write(file.get(), payload.data(), payload.size()), payload.size());
  const std::vector<size_t> sizes = {kMaxChunkSize, Chunk::kMinAttachmentSize, 300'001, kMaxChunkSize, 70'000};
  for (const size_t size : sizes) {
    const auto extent = std::make_shared<FileExtent>(FileExtent{file.get(), 100, size});
    sender->transport->Send(kNode0, PayloadReply{.chunk = {.crc32c = 7, .extent = extent}});
    sender->transport->Send(kNode0, PayloadReply{.chunk = {payload.Slice(100, size), 7}});
  }
  sender->transport->Send(kNode0, PayloadReply{});
  ASSERT_TRUE(RunUntil([&] { return receiver->messages.size() == 2 + 2 * sizes.size(); }));
  for (size_t index = 0; index < 2 * sizes.size(); ++index) {
    const Chunk& chunk = std::get<PayloadReply>(receiver->messages[index + 1].message).chunk;
    EXPECT_TRUE(chunk.data == payload.Slice(100, sizes[index / 2])) << index;
    EXPECT_EQ(chunk.crc32c, 7);
    EXPECT_EQ(reinterpret_cast<uintptr_t>(chunk.data.data()) % 4096, 0);
  }

  const auto past_end = std::make_shared<FileExtent>(FileExtent{file.get(), kMaxChunkSize, kMaxChunkSize});
  sender->transport->Send(kNode0, PayloadReply{.chunk = {.extent = past_end}});
  EXPECT_THAT(WaitForDisconnect(*receiver).message(), HasSubstr("truncated frame"));
}

TEST_P(TransportPathTest, SmallMessageOvertakesBulkMessages) {
  const auto node = Start(kNode0);
  const auto client = Start(kClient);
  Deliver(*client, kNode0, *node);
  Deliver(*client, kNode0, *node, StageRequest{});
  EXPECT_EQ(node->messages[0].sender, node->messages[1].sender);
  const Bytes payload = MakePayload(kMaxChunkSize);
  for (int count = 0; count < 40; ++count)
    client->transport->Send(kNode0, StageRequest{.chunk = {payload, ComputeCrc32c(payload.view())}});
  EXPECT_TRUE(client->transport->IsCongested(kNode0));
  client->transport->Send(kNode0, MapRequest{});
  client->transport->Send(kNode0, PayloadRequest{});
  ASSERT_TRUE(RunUntil([&] { return node->messages.size() == 44; }));
  EXPECT_TRUE(std::holds_alternative<MapRequest>(node->messages[2].message));
  EXPECT_TRUE(std::holds_alternative<PayloadRequest>(node->messages[3].message));
  EXPECT_FALSE(client->transport->IsCongested(kNode0));
}

TEST_P(TransportPathTest, SimultaneousDialsLoseNothingAndLeaveOneConnectionPerChannel) {
  constexpr size_t kNodeCount = 12;
  std::minstd_rand random(1);
  for (int round = 0; round < 10; ++round) {
    std::vector<std::unique_ptr<Endpoint>> nodes;
    for (NodeId node = 0; node < kNodeCount; ++node) nodes.push_back(Start(MakeNodePeer(node)));
    const ptrdiff_t expected_count = CountDescriptors() + (2 * kNodeCount * (kNodeCount - 1));
    for (const auto& node : nodes) {
      for (NodeId peer = 0; peer < kNodeCount; ++peer) {
        loop_->Schedule(GetNow() + (random() % 4000 * 1us),
                        [&node, peer] { node->transport->Send(MakeNodePeer(peer), Probe{}); });
      }
    }
    for (const auto& node : nodes) ASSERT_TRUE(RunUntil([&] { return node->messages.size() == kNodeCount; }));
    EXPECT_TRUE(RunUntil([&] { return CountDescriptors() == expected_count; }));
    for (const auto& node : nodes) EXPECT_TRUE(node->disconnects.empty());
  }
}

TEST_P(TransportPathTest, ReportsResetAndRefusalAndReachesRestartedPeer) {
  const auto sender = Start(kNode0);
  auto receiver = Start(kNode1);
  Deliver(*sender, kNode1, *receiver);
  Deliver(*sender, kNode1, *receiver, PayloadRequest{});
  receiver->transport->Send(kNode0, Probe{});
  receiver.reset();
  ASSERT_TRUE(RunUntil([&] { return sender->disconnects.size() == 2; }));  // One for each channel.
  EXPECT_EQ(WaitForDisconnect(*sender).code(), StatusCode::kIoError);
  EXPECT_EQ(sender->messages.size(), 1);
  sender->transport->Send(kNode1, Probe{});
  EXPECT_THAT(WaitForDisconnect(*sender).message(), HasSubstr(GetTestAddress(1) + ": Connection refused"));
  receiver = Start(kNode1);
  Deliver(*sender, kNode1, *receiver);
}

TEST_F(TransportTest, NewConnectionSupersedesStaleOne) {
  const auto node = Start(kNode0);
  const auto silent = Start(kNode1);
  Deliver(*node, kNode1, *silent);
  silent->switches->drop_incoming = silent->switches->drop_outgoing = true;
  const auto restarted = Start(kNode1, GetTestAddress(50));
  Deliver(*restarted, kNode0, *node);
  EXPECT_THAT(WaitForDisconnect(*node).message(), HasSubstr("superseded"));
  Deliver(*node, kNode1, *restarted);
}

TEST_F(TransportTest, BusyPollsOnlyAfterMessage) {
  config_.busy_poll_us = 60'000'000;
  loop_ = *EventLoop::Create();  // Without the fixture's periodic wake-up.
  const auto node = Start(kNode0);
  const auto client = Start(kClient);
  constexpr int kMaxBatchCount = 1000;
  int batch_count = 0;
  loop_->AddPoller([&] {
    if (++batch_count == kMaxBatchCount) loop_->Stop();
    return kNever;
  });
  loop_->Schedule(GetNow() + 100ms, [&] { loop_->Stop(); });
  loop_->Run();
  ASSERT_LT(batch_count, 10);

  client->transport->Send(kNode0, MapRequest{});
  loop_->Schedule(GetNow() + 20s, [&] { loop_->Stop(); });
  loop_->Run();
  EXPECT_EQ(batch_count, kMaxBatchCount);
}

TEST_F(TransportTest, MulticastKeepsTheOrderOfEachPeer) {
  const auto monitor = Start(MakeMonitorPeer(0), config_.monitors[0]);
  const std::array nodes{Start(kNode0), Start(kNode1)};
  Deliver(*nodes[0], MakeMonitorPeer(0), *monitor);
  for (const PeerId node : {kNode0, kNode1}) monitor->transport->Send(node, Probe{.nonce = 0});
  monitor->transport->Multicast({kNode0, kNode1}, Probe{.nonce = 1});
  for (const PeerId node : {kNode0, kNode1}) monitor->transport->Send(node, Probe{.nonce = 2});
  for (const auto& node : nodes) {
    ASSERT_TRUE(RunUntil([&] { return node->messages.size() == 3; }));
    for (size_t index = 0; index < 3; ++index) EXPECT_EQ(std::get<Probe>(node->messages[index].message).nonce, index);
  }
}

TEST_F(TransportTest, ChangedAddressReconnects) {
  const auto client = Start(kClient);
  const auto old_node = Start(kNode0);
  const auto new_node = Start(kNode0, GetTestAddress(50));
  Deliver(*client, kNode0, *old_node);
  client->transport->SetAddress(kNode0, GetTestAddress(50));
  Deliver(*client, kNode0, *new_node);
}

TEST_F(TransportTest, ResolvesHostNames) {
  // The kernel picks a free port on the address that all test processes share.
  SocketAddress address = *ResolveAddress("127.0.0.1:1");
  address.ipv4.sin_port = 0;
  FileDescriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
  socklen_t size = address.GetSize();
  ASSERT_EQ(::bind(socket.get(), &address.generic, size), 0);
  ASSERT_EQ(::getsockname(socket.get(), &address.generic, &size), 0);
  socket = {};
  const std::string name = fmt::format("localhost:{}", ntohs(address.ipv4.sin_port));
  const auto node = Start(kNode0, name);
  const auto client = Start(kClient);
  client->transport->SetAddress(kNode0, name);
  Deliver(*client, kNode0, *node);
}

}  // namespace
}  // namespace kaskade
