// Back pressure, and the limits on memory, time and descriptors.

#include "base/checksum.h"
#include "support/base/scoped_descriptor_limit.h"
#include "support/net/transport_fixture.h"

namespace kaskade {
namespace {

using testing::HasSubstr;

TEST_F(TransportTest, RequestsOfOneReadWaitWhileTheirRepliesFillTheOutput) {
  constexpr size_t kRequestCount = 400;  // Their replies together exceed what a connection may queue.
  const auto node = Start(kNode0);
  const auto client = Start(kClient);
  node->reply = MapUpdate{1, {MakePayload(size_t{1} << 20)}};
  for (size_t count = 0; count < kRequestCount; ++count) client->transport->Send(kNode0, MapRequest{count});
  size_t reply_count = 0;
  ASSERT_TRUE(RunUntil([&] {
    reply_count += std::exchange(client->messages, {}).size();
    return reply_count == kRequestCount || !node->disconnects.empty();
  }));
  ASSERT_EQ(reply_count, kRequestCount);
  for (size_t count = 0; count < kRequestCount; ++count) {
    EXPECT_EQ(std::get<MapRequest>(node->messages[count].message).known_epoch, count);
  }
}

TEST_F(TransportTest, StopsReadingFromClientThatDoesNotRead) {
  const auto node = Start(kNode0);
  const Bytes payload = MakePayload(kMaxChunkSize);
  node->reply = ReadReply{.chunk = Chunk{payload, ComputeCrc32c(payload.view())}};
  const auto client = Start(kClient);
  Deliver(*client, kNode0, *node);
  client->switches->drop_incoming = true;
  for (int count = 1; count < 100; ++count) {
    client->transport->Send(kNode0, ReadRequest{});
    RunFor(0s);
  }
  RunFor(50ms);
  EXPECT_LT(node->messages.size(), 60);
  const PeerId client_id = node->messages[0].sender;
  EXPECT_FALSE(node->transport->IsCongested(client_id));  // Back pressure alone causes no refusal.
  for (int count = 0; count < 7; ++count) node->transport->Send(client_id, *node->reply);
  EXPECT_TRUE(node->transport->IsCongested(client_id));
  client->switches->drop_incoming = false;
  EXPECT_TRUE(RunUntil([&] { return client->messages.size() == 107; }));
  for (const auto& [sender, message] : client->messages) EXPECT_TRUE(std::get<ReadReply>(message).chunk);
}

TEST_F(TransportTest, ClientsThatDoNotReadShareTheBudgetAndLeaveRoomForAnother) {
  client_memory_bytes_ = size_t{16} << 20;
  const auto node = Start(kNode0);
  std::vector<std::unique_ptr<Endpoint>> clients(7);
  for (auto& client : clients) Deliver(*(client = Start(kClient)), kNode0, *node);
  node->messages.clear();
  node->switches->drop_outgoing = true;  // The kernel's buffers take no reply.
  node->reply = MapUpdate{1, {MakePayload(size_t{8} << 10)}};
  for (const auto& client : std::span(clients).subspan(1)) {
    for (int count = 0; count < 600; ++count) client->transport->Send(kNode0, MapRequest{});
  }
  ASSERT_TRUE(RunUntil([&] { return node->messages.size() >= 700; }));
  RunFor(100ms);
  EXPECT_LT(node->messages.size() * (size_t{8} << 10), client_memory_bytes_ * 3 / 4);
  clients[0]->transport->Send(kNode0, ReadRequest{});
  ASSERT_TRUE(RunUntil([&] { return std::holds_alternative<ReadRequest>(node->messages.back().message); }));

  node->switches->drop_outgoing = false;
  EXPECT_TRUE(RunUntil([&] { return node->messages.size() == (6 * 600) + 1; }));
  EXPECT_TRUE(node->disconnects.empty());
}

TEST_F(TransportTest, LateRepliesBeyondTheBudgetBecomeRefusals) {
  constexpr size_t kReplyCount = 40;
  client_memory_bytes_ = size_t{16} << 20;
  const auto node = Start(kNode0);
  const auto client = Start(kClient);
  Deliver(*client, kNode0, *node);
  const Bytes payload = MakePayload(kMaxChunkSize);
  // The second round shows that sent replies have returned their share.
  for (int round = 0; round < 2; ++round) {
    for (uint64_t tag = 0; tag < kReplyCount; ++tag) {
      node->transport->Send(node->messages[0].sender,
                            ReadReply{.header = {.tag = tag}, .chunk = Chunk{payload, ComputeCrc32c(payload.view())}});
    }
    ASSERT_TRUE(RunUntil([&] { return client->messages.size() == kReplyCount; }));
    for (uint64_t tag = 0; tag < kReplyCount; ++tag) {
      const auto& reply = std::get<ReadReply>(client->messages[tag].message);
      EXPECT_EQ(reply.header.tag, tag);
      EXPECT_EQ(reply.header.code, tag < 6 ? ReplyCode::kOk : ReplyCode::kOverloaded);
      EXPECT_EQ(reply.chunk.has_value(), tag < 6);
    }
    client->messages.clear();
  }
}

TEST_F(TransportTest, IncompleteFramesExhaustTheBudgetOfClientsOnlyUntilTheyAreClosed) {
  client_memory_bytes_ = size_t{4} << 20;
  const auto node = Start(kNode0);
  const auto peer = Start(kNode1);
  const auto client = Start(kClient);
  Deliver(*client, kNode0, *node);
  std::vector<FileDescriptor> sockets(4);
  for (FileDescriptor& socket : sockets) socket = AuthenticateRaw();
  for (const FileDescriptor& socket : sockets) WriteRaw(socket, MakeAttachmentHeader(kMaxChunkSize));
  Deliver(*peer, kNode0, *node);
  Deliver(*client, kNode0, *node);
  // Two of them free a quarter of the budget.
  ASSERT_EQ(node->disconnects.size(), 2);
  EXPECT_THAT(node->disconnects[0].message(), HasSubstr("stalled"));
  EXPECT_TRUE(client->disconnects.empty());
}

TEST_F(TransportTest, PeerDoesNotWaitForTheExpensiveRequestsOfAllClients) {
  const auto node = Start(kNode0);
  const auto peer = Start(kNode1);
  Deliver(*peer, kNode0, *node);
  std::vector<FileDescriptor> sockets(12);
  for (FileDescriptor& socket : sockets) socket = AuthenticateRaw();
  RunFor(10ms);
  node->messages.clear();
  node->handler_time = 300us;  // A batch of requests takes longer than the time slice.
  std::string batch;
  for (size_t count = 0; count < kMaxMessageBatchSize; ++count) batch += MakeMessageFrame(MapRequest{});
  for (const FileDescriptor& socket : sockets) WriteRaw(socket, batch);
  peer->transport->Send(kNode0, MapRequest{});
  ASSERT_TRUE(RunUntil([&] { return node->messages.size() == (sockets.size() * kMaxMessageBatchSize) + 1; }));
  const auto from_peer = std::ranges::find(node->messages, kNode1, &Datagram::sender);
  EXPECT_LE(from_peer - node->messages.begin(), 6 * kMaxMessageBatchSize);
}

TEST_F(TransportTest, ReservesHalfOfTheDescriptorsForOtherRoles) {
  const auto node = Start(kNode0);
  const auto peer = Start(kNode1);
  const auto client = Start(kClient);
  const ScopedDescriptorLimit limit(256);
  std::vector<FileDescriptor> descriptors;
  while (descriptors.empty() || descriptors.back().get() < 128) descriptors.emplace_back(::dup(STDERR_FILENO));
  client->transport->Send(kNode0, MapRequest{});
  const Status refusal = WaitForDisconnect(*client);
  EXPECT_EQ(refusal.code(), StatusCode::kUnavailable);
  EXPECT_THAT(refusal.message(), HasSubstr("descriptor limit of 256"));
  Deliver(*peer, kNode0, *node);
  descriptors.clear();
  Deliver(*client, kNode0, *node);
}

TEST_F(TransportTest, BoundsTheQueueOfAnUnresponsivePeer) {
  const auto client = Start(kClient);
  const Bytes payload = MakePayload(kMaxChunkSize);
  for (int count = 0; count < 257; ++count)
    client->transport->Send(kNode0, StageRequest{.chunk = {payload, ComputeCrc32c(payload.view())}});
  EXPECT_FALSE(client->transport->IsCongested(kNode0));
  EXPECT_THAT(WaitForDisconnect(*client).message(), HasSubstr("bytes are queued"));
}

}  // namespace
}  // namespace kaskade
