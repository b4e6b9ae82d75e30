// A node on probation may win a ballot, but the monitors appoint another voter if one is fit.

#include <gtest/gtest.h>

#include "support/monitor/test_cluster.h"

namespace kaskade {
namespace {

class ProbationTest : public testing::Test {
 protected:
  ProbationTest() { cluster_.StartAll(); }

  void RestartNode(Member member) {
    cluster_.KillNode(member.node);
    cluster_.RunFor(2s);
    cluster_.StartNode(member.node);
    cluster_.RunFor(2s);
  }

  // Has `winner` report a ballot in group 0, and returns the primary that the monitors then appoint.
  Member RatifyBallot(Member winner) {
    const GroupRow before = cluster_.map.groups[0];
    Term term = AddToBallot(before.term, 1);
    while (GetBallotOwner(before, term) != winner) term = AddToBallot(term, 1);
    cluster_.ballots[0] = term;
    cluster_.RunFor(3 * cluster_.options.ratification_delay);
    EXPECT_GT(cluster_.map.groups[0].term, term);
    return cluster_.map.groups[0].primary;
  }

  MonitorTestCluster cluster_{12, 4, 120};
};

TEST_F(ProbationTest, ThirdVoterIsAppointedInsteadOfAWinnerOnProbation) {
  const GroupRow row = cluster_.map.groups[0];
  RestartNode(GetSuccessor(row));
  EXPECT_EQ(RatifyBallot(GetSuccessor(row)), GetThirdVoter(row));
}

TEST_F(ProbationTest, WinnerIsAppointedIfTheThirdVoterIsOnProbationToo) {
  const GroupRow row = cluster_.map.groups[0];
  RestartNode(GetSuccessor(row));
  RestartNode(GetThirdVoter(row));
  EXPECT_EQ(RatifyBallot(GetSuccessor(row)), GetSuccessor(row));
}

}  // namespace
}  // namespace kaskade
