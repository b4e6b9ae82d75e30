#include "net/transport.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/mman.h>

#include <filesystem>
#include <random>

#include "base/checksum.h"
#include "net/authenticator.h"
#include "net/frame.h"
#include "net/socket.h"
#include "net/test_address.h"

namespace kaskade {
namespace {

using testing::HasSubstr;

TimePoint GetNow() { return std::chrono::steady_clock::now(); }

struct Endpoint : Actor {
  void HandleMessage(PeerId sender, Message&& message) override {
    if (reply) transport->Send(sender, *reply);
    messages.push_back({sender, std::move(message)});
    last_event_time = GetNow();
  }
  void HandleDisconnect(PeerId /*peer*/, const Status& cause) override {
    disconnects.push_back(cause);
    last_event_time = GetNow();
  }
  TimePoint Poll() override {
    for (Datagram& datagram : transport->ReceiveDatagrams()) {
      datagrams.push_back(std::move(datagram));
      last_event_time = GetNow();
    }
    return kNever;
  }

  std::shared_ptr<FaultSwitches> switches = std::make_shared<FaultSwitches>();
  std::unique_ptr<Transport> transport;
  std::optional<Message> reply;
  std::vector<Datagram> messages;
  std::vector<Datagram> datagrams;
  std::vector<Status> disconnects;
  TimePoint last_event_time;
};

Bytes MakePayload(size_t size) {
  std::string payload(size, '\0');
  std::ranges::generate(payload, std::minstd_rand(size + 1));
  return Bytes::FromString(std::move(payload));
}

// Runs all processes of a test on one loop.
class TransportTest : public testing::Test {
 protected:
  static constexpr PeerId kNode0{Role::kNode, 0};
  static constexpr PeerId kNode1{Role::kNode, 1};
  static constexpr PeerId kClient{Role::kClient, 0};

  TransportTest() {
    std::filesystem::create_directories(directory_);
    config_ = MakeConfig("keys");
    loop_->AddPoller([this] {
      if (is_done_()) loop_->Stop();
      return GetNow() + 1ms;
    });
  }
  ~TransportTest() override { std::filesystem::remove_all(directory_); }

  Config MakeConfig(const std::string& name) const {
    Config config{.cluster_id = "test",
                  .monitors = {GetTestAddress(999)},
                  .client_key_file = directory_ / (name + ".client"),
                  .admin_key_file = directory_ / (name + ".admin"),
                  .cluster_key_file = directory_ / (name + ".cluster"),
                  .injection = Config::Injection{}};
    EXPECT_TRUE(SaveConfig(config, directory_ / name).ok());
    return config;
  }

  std::unique_ptr<Endpoint> Start(PeerId self, std::string address = "") {
    if (address.empty() && self.role == Role::kNode) address = GetTestAddress(self.id);
    auto endpoint = std::make_unique<Endpoint>();
    endpoint->transport = *Transport::Create(*loop_, config_, {self, address, endpoint->switches});
    for (NodeId node = 0; node < 20; ++node) endpoint->transport->SetAddress(MakeNodePeer(node), GetTestAddress(node));
    endpoint->transport->Attach(*endpoint);
    return endpoint;
  }

  [[nodiscard]] bool RunUntil(const std::function<bool()>& condition, Duration timeout = 20s) {
    const TimePoint deadline = GetNow() + timeout;
    is_done_ = [&] { return condition() || GetNow() > deadline; };
    loop_->Run();
    return condition();
  }

  void RunFor(Duration duration) {
    std::ignore = RunUntil([] { return false; }, duration);
  }

  void Deliver(Endpoint& sender, PeerId receiver_id, const Endpoint& receiver, const Message& message = MapRequest{}) {
    const size_t expected_count = receiver.messages.size() + 1;
    sender.transport->Send(receiver_id, message);
    ASSERT_TRUE(RunUntil([&] { return receiver.messages.size() == expected_count; }));
  }

  Status WaitForDisconnect(Endpoint& endpoint) {
    if (!RunUntil([&] { return !endpoint.disconnects.empty(); })) return {};
    return std::exchange(endpoint.disconnects, {}).front();
  }

  static FileDescriptor ConnectRaw() {
    FileDescriptor socket = *ConnectTcp(*ResolveAddress(GetTestAddress(0)), false);
    pollfd request{.fd = socket.get(), .events = POLLOUT};
    EXPECT_EQ(::poll(&request, 1, 20'000), 1);
    return socket;
  }

  static void WriteRaw(const FileDescriptor& socket, std::string_view bytes) {
    ASSERT_EQ(::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), bytes.size());
  }

  static std::string MakeFrame(std::string_view body) { return std::string(kaskade::MakeFrame(body).view()); }

  // Returns what one read yields, which is nothing once the socket is closed.
  std::string ReadRaw(const FileDescriptor& socket) {
    pollfd request{.fd = socket.get(), .events = POLLIN};
    EXPECT_TRUE(RunUntil([&] { return ::poll(&request, 1, 0) == 1; }));
    std::string bytes(4096, '\0');
    bytes.resize(std::max<ssize_t>(::recv(socket.get(), bytes.data(), bytes.size(), 0), 0));
    return bytes;
  }

  // Connects to node 0 as a client. `sent_bytes` receives the client's part of the handshake.
  FileDescriptor AuthenticateRaw(std::vector<std::string>* sent_bytes = nullptr) {
    Authenticator authenticator = *Authenticator::Create(config_, kClient);
    Handshake handshake{.peer = kNode0};
    FileDescriptor socket = ConnectRaw();
    const std::string hello = MakeFrame(authenticator.MakeHello(handshake));
    WriteRaw(socket, hello);
    EXPECT_TRUE(authenticator.VerifyChallenge(ReadRaw(socket).substr(kFrameHeaderSize), handshake).ok());
    const std::string proof = MakeFrame(authenticator.MakeProof(handshake));
    WriteRaw(socket, proof);
    if (sent_bytes != nullptr) *sent_bytes = {hello, proof};
    return socket;
  }

  static std::string MakeMessageFrame(const Message& message) {
    return std::string(kaskade::MakeMessageFrame(message).view());
  }

  // Returns the frame of a MapRequest that announces an attachment of `size` bytes.
  static std::string MakeAttachmentHeader(uint32_t size) {
    std::string frame = MakeFrame(MakeMessageFrame(MapRequest{}).substr(kFrameHeaderSize) +
                                  std::string(reinterpret_cast<const char*>(&size), sizeof(size)));
    frame[3] = '\x80';
    return frame;
  }

  static ptrdiff_t CountDescriptors() {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  }

  const std::filesystem::path directory_ = fmt::format("{}/transport_test.{}", testing::TempDir(), ::getpid());
  Config config_;
  std::unique_ptr<EventLoop> loop_ = *EventLoop::Create();
  std::function<bool()> is_done_;
};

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
  ASSERT_TRUE(sender->transport->AcceptsAttachments(kNode0));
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
  ASSERT_TRUE(RunUntil([&] { return node->messages.size() == 43; }));
  EXPECT_TRUE(std::holds_alternative<MapRequest>(node->messages[2].message));
  EXPECT_FALSE(client->transport->IsCongested(kNode0));
}

TEST_P(TransportPathTest, SimultaneousDialsLoseNothingAndLeaveOneConnectionPerPair) {
  constexpr size_t kNodeCount = 12;
  std::minstd_rand random(1);
  for (int round = 0; round < 10; ++round) {
    std::vector<std::unique_ptr<Endpoint>> nodes;
    for (NodeId node = 0; node < kNodeCount; ++node) nodes.push_back(Start(MakeNodePeer(node)));
    const ptrdiff_t expected_count = CountDescriptors() + (kNodeCount * (kNodeCount - 1));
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
  receiver->transport->Send(kNode0, Probe{});
  receiver.reset();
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

TEST_F(TransportTest, RefusesWrongKeyOtherClusterAndWrongIdentity) {
  const auto node = Start(kNode0);
  const auto get_error = [&](PeerId target) {
    const auto client = Start(kClient);
    client->transport->SetAddress(target, GetTestAddress(0));
    client->transport->Send(target, MapRequest{});
    return WaitForDisconnect(*client);
  };
  EXPECT_THAT(get_error(kNode1).message(), HasSubstr("belongs to node 0, not to node 1"));
  config_ = MakeConfig("other");
  EXPECT_EQ(get_error(kNode0).code(), StatusCode::kPermissionDenied);
  EXPECT_THAT(get_error(kNode0).message(), HasSubstr("different client keys"));
  config_.cluster_id = "other";
  EXPECT_THAT(get_error(kNode0).message(), HasSubstr("another cluster"));
  EXPECT_TRUE(node->messages.empty());
}

TEST_F(TransportTest, ClientKeyDoesNotAuthenticateNodeOrAdmin) {
  const auto node = Start(kNode0);
  config_.cluster_key_file = config_.admin_key_file = config_.client_key_file;
  for (const PeerId self : {kNode1, PeerId{Role::kAdmin, 0}}) {
    const auto sender = Start(self);
    sender->transport->SendDatagram(kNode0, Heartbeat{});
    sender->transport->Send(kNode0, MapRequest{});
    EXPECT_EQ(WaitForDisconnect(*sender).code(), StatusCode::kPermissionDenied);
  }
  EXPECT_TRUE(node->messages.empty());
  EXPECT_TRUE(node->datagrams.empty());
}

TEST_F(TransportTest, RoleLimitsMessageTypes) {
  const auto node = Start(kNode0);
  const auto client = Start(kClient);
  for (const Message& message : {Message(Append{}), Message(InspectRequest{}), Message(MapUpdate{})}) {
    client->transport->Send(kNode0, message);
    EXPECT_THAT(WaitForDisconnect(*node).message(), HasSubstr("role client may not send"));
    EXPECT_FALSE(WaitForDisconnect(*client).ok());
  }
  EXPECT_TRUE(node->messages.empty());
  const auto admin = Start({Role::kAdmin, 0});
  Deliver(*admin, kNode0, *node, InspectRequest{});
  Deliver(*admin, kNode0, *node, ReadRequest{});
}

TEST_F(TransportTest, NamesMalformedTruncatedAndOversizedFrames) {
  const auto node = Start(kNode0);
  std::string damaged = MakeMessageFrame(MapRequest{});
  damaged.back() ^= 1;
  const std::vector<std::pair<std::string, std::string>> cases = {
      {damaged, "CRC32C"},
      {MakeMessageFrame(ReadRequest{}).substr(0, 10), "truncated frame"},
      {std::string(8, '\xff'), "frame size 2147483647"},
      {std::string(8, '\0'), "frame size 0"},
      {MakeAttachmentHeader(kMaxChunkSize + 1), "attachment size 1048577"},
      {MakeAttachmentHeader(0), "attachment size 0"},
      {MakeAttachmentHeader(100'000) + "bytes", "truncated frame"},
      {MakeAttachmentHeader(65'536) + std::string(65'536, 'x'), "malformed kaskade::MapRequest"},
      {MakeFrame("\x7f"), "unknown message type 127"},
      {MakeFrame(std::string(2, '\0')), "malformed kaskade::ReadRequest"}};
  for (const auto& [bytes, expected] : cases) {
    WriteRaw(AuthenticateRaw(), bytes);
    EXPECT_THAT(WaitForDisconnect(*node).message(), HasSubstr(expected));
  }
  EXPECT_TRUE(node->messages.empty());
}

TEST_F(TransportTest, ClosesUnauthenticatedConnections) {
  const auto node = Start(kNode0);
  const FileDescriptor silent = ConnectRaw();
  const FileDescriptor oversized = ConnectRaw();
  WriteRaw(oversized, MakeFrame(std::string(kMaxHandshakeFrameSize + 1, 'x')));
  EXPECT_EQ(ReadRaw(oversized), "");
  const FileDescriptor foreign = ConnectRaw();
  WriteRaw(foreign, MakeMessageFrame(MapRequest{}));
  EXPECT_THAT(ReadRaw(foreign), HasSubstr("not a Kaskade handshake"));
  EXPECT_EQ(ReadRaw(silent), "");
  EXPECT_TRUE(node->messages.empty());
  EXPECT_TRUE(node->disconnects.empty());
}

TEST_F(TransportTest, RefusesRepeatedHandshake) {
  const auto node = Start(kNode0);
  std::vector<std::string> recorded;
  const FileDescriptor original = AuthenticateRaw(&recorded);
  const FileDescriptor repeated = ConnectRaw();
  WriteRaw(repeated, recorded[0]);
  EXPECT_NE(ReadRaw(repeated), "");
  WriteRaw(repeated, recorded[1] + MakeMessageFrame(MapRequest{}));
  EXPECT_EQ(ReadRaw(repeated), "");
  EXPECT_TRUE(node->messages.empty());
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
  EXPECT_TRUE(node->transport->IsCongested(node->messages[0].sender));
  client->switches->drop_incoming = false;
  EXPECT_TRUE(RunUntil([&] { return client->messages.size() == 100; }));
}

TEST_F(TransportTest, BoundsTheQueueOfAnUnresponsivePeer) {
  const auto client = Start(kClient);
  const Bytes payload = MakePayload(kMaxChunkSize);
  for (int count = 0; count < 257; ++count)
    client->transport->Send(kNode0, StageRequest{.chunk = {payload, ComputeCrc32c(payload.view())}});
  EXPECT_FALSE(client->transport->IsCongested(kNode0));
  EXPECT_THAT(WaitForDisconnect(*client).message(), HasSubstr("bytes are queued"));
}

TEST_F(TransportTest, DelaysMessagesDatagramsAndResets) {
  config_.injection->network_delay_us = 30'000;
  auto sender = Start(kNode0);
  const auto receiver = Start(kNode1);
  Deliver(*sender, kNode1, *receiver);
  TimePoint start = GetNow();
  Deliver(*sender, kNode1, *receiver);
  EXPECT_GE(receiver->last_event_time - start, 30ms);

  start = GetNow();
  sender->transport->SendDatagram(kNode1, Heartbeat{.incarnation = 7});
  ASSERT_TRUE(RunUntil([&] { return !receiver->datagrams.empty(); }));
  EXPECT_GE(receiver->last_event_time - start, 30ms);
  EXPECT_EQ(receiver->datagrams[0].sender, kNode0);
  EXPECT_EQ(std::get<Heartbeat>(receiver->datagrams[0].message).incarnation, 7);

  start = GetNow();
  sender.reset();
  EXPECT_FALSE(WaitForDisconnect(*receiver).ok());
  EXPECT_GE(receiver->last_event_time - start, 30ms);
}

// The parameter is the node's peer.
class TransportDelayTest : public TransportTest, public testing::WithParamInterface<PeerId> {};

INSTANTIATE_TEST_SUITE_P(Peers, TransportDelayTest,
                         testing::Values(PeerId{Role::kClient, 0}, MakeNodePeer(1), MakeMonitorPeer(0)));

TEST_P(TransportDelayTest, DelaysEachDirectionOnce) {
  constexpr Duration kDelay = 100ms;
  config_.injection->network_delay_us = ToMicroseconds(kDelay);
  const auto node = Start(kNode0);
  const auto client = Start(GetParam());
  node->reply = MapUpdate{};
  // A loaded machine only lengthens a delay, so the shortest of several shows whether it applies twice.
  Duration shortest_request = Duration::max();
  Duration shortest_reply = Duration::max();
  for (size_t count = 1; count <= 50 && std::max(shortest_request, shortest_reply) >= 2 * kDelay; ++count) {
    const TimePoint start = GetNow();
    Deliver(*client, kNode0, *node);
    ASSERT_TRUE(RunUntil([&] { return client->messages.size() == count; }));
    shortest_request = std::min(shortest_request, node->last_event_time - start);
    shortest_reply = std::min(shortest_reply, client->last_event_time - node->last_event_time);
  }
  EXPECT_EQ(shortest_request / kDelay, 1);
  EXPECT_EQ(shortest_reply / kDelay, 1);
}

TEST_F(TransportTest, FaultSwitchesStopOneDirectionWithoutResets) {
  const auto first = Start(kNode0);
  const auto second = Start(kNode1);
  // The first round holds back the handshake too.
  for (std::atomic<bool>* drop :
       {&second->switches->drop_incoming, &first->switches->drop_outgoing, &second->switches->drop_incoming}) {
    *drop = true;
    if (!second->messages.empty()) Deliver(*second, kNode0, *first);
    second->messages.clear();
    first->transport->Send(kNode1, Probe{});
    first->transport->SendDatagram(kNode1, Heartbeat{});
    RunFor(50ms);
    EXPECT_TRUE(second->messages.empty());
    *drop = false;
    EXPECT_TRUE(RunUntil([&] { return second->messages.size() == 1; }));
  }
  EXPECT_TRUE(second->datagrams.empty());
  EXPECT_TRUE(first->disconnects.empty());
  EXPECT_TRUE(second->disconnects.empty());
}

TEST_F(TransportTest, IgnoresFaultSwitchesWithoutInjection) {
  config_.injection.reset();
  const auto node = Start(kNode0);
  node->switches->drop_incoming = true;
  Deliver(*Start(kClient), kNode0, *node);
  EXPECT_EQ(node->messages[0].sender.role, Role::kClient);
}

}  // namespace
}  // namespace kaskade
