#pragma once

// For tests: transports on real sockets, and raw connections to them.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <filesystem>
#include <random>
#include <thread>

#include "net/authenticator.h"
#include "net/frame.h"
#include "net/socket.h"
#include "net/transport.h"
#include "support/net/test_address.h"

namespace kaskade {

inline TimePoint GetNow() { return std::chrono::steady_clock::now(); }

struct Endpoint : Actor {
  void HandleMessage(PeerId sender, Message&& message) override {
    if (handler_time > 0s) std::this_thread::sleep_for(handler_time);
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
  Duration handler_time{};
  std::vector<Datagram> messages;
  std::vector<Datagram> datagrams;
  std::vector<Status> disconnects;
  TimePoint last_event_time;
};

inline Bytes MakePayload(size_t size) {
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
                  .gateway_key_file = directory_ / (name + ".gateway"),
                  .injection = Config::Injection{}};
    EXPECT_TRUE(SaveConfig(config, directory_ / name).ok());
    return config;
  }

  std::unique_ptr<Endpoint> Start(PeerId self, std::string address = "") {
    if (address.empty() && self.role == Role::kNode) address = GetTestAddress(self.id);
    auto endpoint = std::make_unique<Endpoint>();
    endpoint->transport =
        *Transport::Create(*loop_, config_, {self, address, endpoint->switches, client_memory_bytes_});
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
  size_t client_memory_bytes_ = TransportOptions().client_memory_bytes;
  std::unique_ptr<EventLoop> loop_ = *EventLoop::Create();
  std::function<bool()> is_done_;
};

}  // namespace kaskade
