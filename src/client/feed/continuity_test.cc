#include "client/feed/continuity.h"

#include <gtest/gtest.h>

#include "client/feed/change_operation.h"
#include "support/client/client_fixture.h"

namespace kaskade {
namespace {

// A stream whose cursor is at index 9 of `lineage`, in a cluster whose voters have index 20 of the map's lineage.
class ContinuityTest : public ClientFixture {
 protected:
  ContinuityTest() {
    map_.groups = {};
    map_.groups.AddRoot(MakeRow(kEpoch, 0));
    map_.settings.SetVersion(ClusterVersion::kUpgradedClients);
  }

  void StartRead(Epoch lineage) {
    const FeedCursor feed{.lineage = lineage, .position = 9, .source = {1, 9}};
    const ChangeStreamState state{.cursor = {.groups = {{feed}}}, .page_size = 10};
    client_->ReadChanges(std::make_shared<ChangeStreamState>(state), StoreIn(page_));
  }

  void AnswerPolls(int count) {
    const GroupRow& row = map_.groups[0];
    for (; count > 0; --count) {
      for (const auto& [node, poll] : TakeRequests<FeedPollRequest>()) {
        if (node >= row.voters.size()) continue;
        const FeedStatus status{.is_eligible = true, .applied_index = 20, .last_index = 20, .applied_term = 1};
        Deliver(node, FeedPollReply{MakeHeader(poll.tag), row.voters[node], {1, 1}, true, {status}});
      }
      AdvanceTime(50ms);
    }
  }

  bool HasLoss() const { return page_ && page_->ok() && (*page_)->changes.at(0).kind == Change::Kind::kLoss; }

  std::optional<Result<ChangePage>> page_;
};

TEST_F(ContinuityTest, LineageThatALaterMapLacksIsALoss) {
  StartRead(map_.epoch);
  AnswerPolls(20);
  EXPECT_TRUE(HasLoss());
}

TEST_F(ContinuityTest, LineageAfterTheMapIsALossOnlyOnceAMonitorHasDeniedIt) {
  StartRead(map_.epoch + 1);
  AnswerPolls(40);
  EXPECT_FALSE(page_);
  client_->HandleMessage(MakeMonitorPeer(0), EpochDenial{map_.epoch + 1});
  AnswerPolls(20);
  EXPECT_TRUE(HasLoss());
}

}  // namespace
}  // namespace kaskade
