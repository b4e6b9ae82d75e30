// Each node is in its own rack. Node 0 is the successor of every primary.

#include "node/primary_prober.h"

#include <gmock/gmock.h>

namespace kaskade {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PrimaryProberTest : public testing::Test, public Network, public TakeoverStarter {
 protected:
  PrimaryProberTest() {
    for (int index = 0; index < 20; ++index) map_.nodes.push_back({.rack = std::to_string(index), .up = true});
  }

  void SetAddress(PeerId /*peer*/, const std::string& /*address*/) override {}
  void Connect(PeerId /*peer*/) override {}
  void Send(PeerId /*peer*/, Message message) override { nonce_ = std::get<Probe>(message).nonce; }
  bool IsCongested(PeerId /*peer*/) const override { return false; }
  void SendDatagram(PeerId /*peer*/, const Message& /*message*/) override {}
  std::vector<Datagram> ReceiveDatagrams() override { return {}; }
  std::vector<NodeId> ListSuccessors(NodeId /*primary*/) const override { return {0}; }
  void ReplacePrimary(NodeId primary, NodeId /*successor*/) override { replaced_.push_back(primary); }

  void AdvanceTime(Duration duration) {
    clock_.now += duration;
    prober_.Poll();
  }

  void ProbePrimary(NodeId primary, Duration successor_delay, Duration primary_delay) {
    prober_.HandleHint(primary);
    AdvanceTime(successor_delay);
    prober_.HandleProbeReply(0, {.nonce = nonce_});
    AdvanceTime(primary_delay - successor_delay);
    prober_.HandleProbeReply(primary, {.nonce = nonce_});
  }

  Clock clock_{TimePoint(1h), 0};
  ClusterMap map_;
  uint64_t nonce_ = 0;
  std::vector<NodeId> replaced_;
  PrimaryProber prober_{{}, clock_, map_, *this, *this, [](NodeId /*node*/) {}};
};

TEST_F(PrimaryProberTest, ReplacesOnlyAPrimaryThatIsMuchLaterThanItsSuccessor) {
  ProbePrimary(1, 2ms, 2900us);
  ProbePrimary(2, 2ms, 7ms);
  ProbePrimary(3, 50ms, 60ms);
  EXPECT_THAT(replaced_, ElementsAre(2));
}

TEST_F(PrimaryProberTest, ReplacesNobodyWhileTheSuccessorIsSilentToo) {
  prober_.HandleHint(1);
  AdvanceTime(1s);
  EXPECT_THAT(replaced_, IsEmpty());
}

TEST_F(PrimaryProberTest, ResetNeedsNoProbe) {
  prober_.HandleDisconnect(1);
  prober_.HandleHint(1);
  prober_.Poll();
  EXPECT_THAT(replaced_, ElementsAre(1));
}

TEST_F(PrimaryProberTest, DelaysInTwoRacksRaiseTheTimeoutForAWhile) {
  for (const NodeId primary : {1, 2, 3, 4}) ProbePrimary(primary, 1ms, 9ms);
  EXPECT_THAT(replaced_, ElementsAre(1, 2));
  AdvanceTime(20s);
  ProbePrimary(5, 1ms, 5ms);
  EXPECT_THAT(replaced_, ElementsAre(1, 2, 5));
}

TEST_F(PrimaryProberTest, DampingPostponesATakeoverOnlyBriefly) {
  for (const NodeId primary : {1, 2}) ProbePrimary(primary, 1ms, 150ms);
  ProbePrimary(3, 1ms, 12ms);
  EXPECT_THAT(replaced_, ElementsAre(1, 2, 3));
}

TEST_F(PrimaryProberTest, LateAnswerFromTheSuccessorsRackRaisesNoTimeout) {
  map_.nodes[1].rack = map_.nodes[0].rack;
  ProbePrimary(1, 1ms, 2s);
  ProbePrimary(2, 1ms, 5ms);
  EXPECT_THAT(replaced_, ElementsAre(1, 2));
}

TEST_F(PrimaryProberTest, SlowRackLosesPrimariesUpToTheBurst) {
  for (NodeId primary = 1; primary < 20; ++primary) {
    map_.nodes[primary].rack = "slow";
    ProbePrimary(primary, 1ms, 50ms);
  }
  EXPECT_EQ(replaced_.size(), TakeoverTriggerOptions().suspect_burst);
}

}  // namespace
}  // namespace kaskade
