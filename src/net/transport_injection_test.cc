// Injected delays, link limits and isolation.

#include "base/checksum.h"
#include "support/net/transport_fixture.h"

namespace kaskade {
namespace {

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
  EXPECT_EQ(std::get<Heartbeat>(receiver->datagrams[0].message).incarnation.value(), 7);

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

TEST_P(TransportDelayTest, SwitchedDelayAppliesToOpenConnectionsAndKeepsTheOrder) {
  const auto node = Start(kNode0);
  const auto peer = Start(GetParam());
  node->reply = MapUpdate{};
  Deliver(*peer, kNode0, *node);
  ASSERT_TRUE(RunUntil([&] { return peer->messages.size() == 1; }));
  node->switches->network_delay_us = 40'000;
  const TimePoint start = GetNow();
  Deliver(*peer, kNode0, *node);
  ASSERT_TRUE(RunUntil([&] { return peer->messages.size() == 2; }));
  EXPECT_GE(node->last_event_time - start, 40ms);
  EXPECT_GE(peer->last_event_time - node->last_event_time, 40ms);

  // The delay starts and ends inside large frames.
  node->messages.clear();
  node->reply.reset();
  const Bytes payload = MakePayload(kMaxChunkSize);
  constexpr uint64_t kCount = 30;
  for (uint64_t index = 0; index < kCount; ++index) {
    peer->transport->Send(kNode0, GetParam().role == Role::kClient
                                      ? Message(StageRequest{.chunk = {payload, ComputeCrc32c(payload.view())}})
                                      : Message(MapRequest{}));
  }
  ASSERT_TRUE(RunUntil([&] {
    node->switches->network_delay_us = node->switches->network_delay_us == 0 ? 3000 : 0;
    return node->messages.size() == kCount;
  }));
  EXPECT_TRUE(node->disconnects.empty());
}

TEST_F(TransportTest, SwitchedDelayAppliesToDatagramsInBothDirections) {
  const auto sender = Start(kNode0);
  const auto receiver = Start(kNode1);
  for (const auto& switches : {sender->switches, receiver->switches}) {
    switches->network_delay_us = 40'000;
    RunFor(1ms);
    const TimePoint start = loop_->GetClock().now;
    sender->transport->SendDatagram(kNode1, Heartbeat{});
    ASSERT_TRUE(RunUntil([&] { return !receiver->datagrams.empty(); }));
    EXPECT_GE(receiver->last_event_time - start, 39ms);
    receiver->datagrams.clear();
    switches->network_delay_us = 0;
  }
}

TEST_F(TransportTest, ConnectionsShareALimitedLinkInEachDirection) {
  const auto first = Start(kNode0);
  const auto second = Start(kNode1);
  const auto limited = Start(MakeNodePeer(2));
  const Bytes payload = MakePayload(500'000);
  const Message message = PayloadReply{.chunk = {payload, ComputeCrc32c(payload.view())}};
  limited->switches->link_kbit_per_s = 80'000;  // 100 ms for two messages.
  TimePoint start = GetNow();
  first->transport->Send(MakeNodePeer(2), message);
  second->transport->Send(MakeNodePeer(2), message);
  ASSERT_TRUE(RunUntil([&] { return limited->messages.size() == 2; }));
  EXPECT_GE(GetNow() - start, 95ms);

  start = GetNow();
  limited->transport->Send(kNode0, message);
  limited->transport->Send(kNode1, message);
  ASSERT_TRUE(RunUntil([&] { return first->messages.size() + second->messages.size() == 2; }));
  EXPECT_GE(GetNow() - start, 95ms);

  // The backlog stays at its sender, and does not block the other connections.
  limited->switches->link_kbit_per_s = 1000;
  constexpr size_t kBacklogCount = 150;
  for (size_t count = 0; count < kBacklogCount; ++count) first->transport->Send(MakeNodePeer(2), message);
  RunFor(50ms);
  Deliver(*second, MakeNodePeer(2), *limited);
  EXPECT_EQ(limited->messages.back().sender, kNode1);
  EXPECT_TRUE(first->transport->IsCongested(MakeNodePeer(2)));
  limited->switches->link_kbit_per_s = 0;
  EXPECT_TRUE(RunUntil([&] { return limited->messages.size() == kBacklogCount + 3; }));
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
