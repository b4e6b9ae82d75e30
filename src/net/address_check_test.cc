#include "net/address_check.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

class AddressCheckTest : public testing::Test, private Transport {
 protected:
  AddressCheckTest() { check_.Poll(); }

  void Reply(uint32_t monitor, bool is_reached, uint32_t witness_count = 0, bool is_from_witness = false) {
    check_.HandleReply(MakeMonitorPeer(monitor),
                       {request_, witness_count, is_from_witness, is_reached ? "" : "refused"});
    check_.Poll();
  }

  void RunFor(Duration duration) {
    clock_.now += duration;
    check_.Poll();
  }

  Clock clock_{TimePoint(1h)};
  AddressCheckRequest request_;
  AddressCheck check_{*this, clock_, 7, "host:1", 3};

 private:
  void SetAddress(PeerId /*peer*/, const std::string& /*address*/) override {}
  void Connect(PeerId /*peer*/) override {}
  void Send(PeerId /*peer*/, Message message) override { request_ = std::get<AddressCheckRequest>(message); }
  bool IsCongested(PeerId /*peer*/) const override { return false; }
  void SendDatagram(PeerId /*peer*/, const Message& /*message*/) override {}
  std::vector<Datagram> ReceiveDatagrams() override { return {}; }
  void Attach(Actor& /*actor*/) override {}
  PeerId GetSelf() const override { return MakeNodePeer(7); }
  uint64_t GetInstance() const override { return 1; }
  std::string DescribeAddress(PeerId /*peer*/) const override { return ""; }
  void ReloadKeys() override {}
  std::string FindDifferentKey(PeerId /*peer*/) const override { return ""; }
  std::vector<OutdatedClient> ListOutdatedClients() const override { return {}; }
  void IdentifyProcess(PeerId /*peer*/, const std::string& /*address*/,
                       std::function<void(const Result<uint64_t>&)> /*done*/) override {}
};

TEST_F(AddressCheckTest, PassesWithoutWaitingForASilentMinority) {
  Reply(0, true);
  EXPECT_FALSE(check_.HasPassed());
  Reply(1, true);
  EXPECT_TRUE(check_.HasPassed());
}

TEST_F(AddressCheckTest, PassesWithTheOnlyMonitorThatRuns) {
  for (const uint32_t monitor : {1, 2}) check_.HandleDisconnect(MakeMonitorPeer(monitor));
  Reply(0, true);
  EXPECT_TRUE(check_.HasPassed());
}

TEST_F(AddressCheckTest, WitnessesOutvoteAMonitorOnTheSameMachineUntilTheFaultEnds) {
  for (const bool is_reached : {false, true}) {
    EXPECT_FALSE(check_.HasPassed());
    for (const uint32_t monitor : {1, 2}) check_.HandleDisconnect(MakeMonitorPeer(monitor));
    Reply(0, true, 2);
    for (int witness = 0; witness < 2; ++witness) Reply(0, is_reached, 0, true);
    EXPECT_EQ(check_.HasPassed(), is_reached);
    if (!is_reached) RunFor(1s);
  }
}

TEST_F(AddressCheckTest, AsksAgainSoonIfWitnessesHaveFailed) {
  for (const uint32_t monitor : {0, 1, 2}) Reply(monitor, true, 2);
  EXPECT_FALSE(check_.HasPassed());
  RunFor(500ms);
  for (const uint32_t monitor : {0, 1}) Reply(monitor, true);
  EXPECT_TRUE(check_.HasPassed());
}

TEST_F(AddressCheckTest, SilentWitnessesDoNotPassAnAddressThatDropsPackets) {
  for (int round = 0; round < 5; ++round) {
    for (const uint32_t monitor : {1, 2}) check_.HandleDisconnect(MakeMonitorPeer(monitor));
    Reply(0, true, 2);
    RunFor(500ms);
  }
  const uint32_t last_round = request_.round;
  RunFor(4500ms);
  EXPECT_EQ(request_.round, last_round);
  for (int witness = 0; witness < 2; ++witness) Reply(0, false, 0, true);
  EXPECT_FALSE(check_.HasPassed());
}

TEST_F(AddressCheckTest, WaitsForDialsThatTimeOut) {
  Reply(0, true);
  RunFor(5s);
  EXPECT_FALSE(check_.HasPassed());
}

}  // namespace
}  // namespace kaskade
