#include "bench/fault_state.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

using enum FaultAction;

class FaultStateTest : public testing::Test {
 protected:
  void Apply(FaultAction action, std::vector<NodeId> nodes) {
    state_.Apply({.planned_ns = ++time_ns_, .fault = {action}, .nodes = std::move(nodes), .groups = {group_}});
  }
  bool IsExcused() const { return state_.IsExcused(0, group_.members); }

  AffectedGroup group_{.members = {0, 1, 2}, .voters = {0, 1, 2}, .primary = 0};
  FaultState state_;
  uint64_t time_ns_ = 0;
};

TEST_F(FaultStateTest, PowerCutExcusesUntilTheLastVoterReturns) {
  Apply(kPowerLoss, {0, 1, 2});
  Apply(kRestart, {0, 1});
  EXPECT_TRUE(IsExcused());
  Apply(kRestart, {2});
  EXPECT_FALSE(IsExcused());
  Apply(kKill, {0});
  EXPECT_FALSE(IsExcused());
}

TEST_F(FaultStateTest, VotersWithAProofAreNotExcused) {
  Apply(kKill, {0});
  Apply(kStop, {1});
  Apply(kPowerLoss, {2});
  Apply(kRestart, {0, 1});
  EXPECT_FALSE(IsExcused());
}

TEST_F(FaultStateTest, FailureBeforeTheCatchUpExcusesOnlyIfThePrimaryChanges) {
  Apply(kPowerLoss, {2});
  Apply(kKill, {1});
  Apply(kRestart, {2});
  EXPECT_FALSE(IsExcused());
  Apply(kRestart, {1});
  Apply(kPowerLoss, {2});
  Apply(kKill, {0});
  Apply(kRestart, {2});
  EXPECT_TRUE(IsExcused());
}

TEST_F(FaultStateTest, EvictedNodeIsNoReasonToWait) {
  Apply(kPowerLoss, {2});
  group_.voters = {0, 1};
  Apply(kKill, {0});
  Apply(kRestart, {2});
  EXPECT_FALSE(IsExcused());
}

}  // namespace
}  // namespace kaskade
