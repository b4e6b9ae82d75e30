#include "gateway/objects/put_sequencer.h"

#include <gtest/gtest.h>

#include "support/gateway/fake_client.h"

namespace kaskade::gateway {
namespace {

class PutSequencerTest : public testing::Test {
 protected:
  struct TestPut {
    std::shared_ptr<RequestScope> scope = std::make_shared<RequestScope>();
    std::optional<PutSequencer::Put> put;
    std::string state = "receiving";
  };

  TestPut& Register(Duration arrival_time, const std::string& key = "key") {
    TestPut& test_put = puts_.emplace_back();
    test_put.put.emplace(sequencer_, client_, ObjectName{"bucket", key}, TimePoint(arrival_time), test_put.scope.get());
    return test_put;
  }

  static Task<> WaitForTurn(TestPut& test_put, bool is_versioned) {
    test_put.state = "waiting";
    try {
      const bool has_turn = co_await test_put.put->WaitForTurn(is_versioned);
      test_put.state = has_turn ? "committing" : "superseded";
    } catch (const S3Error& error) {
      test_put.state = error.code() == kSlowDown ? "refused" : "cancelled";
    }
    if (test_put.state != "committing") test_put.put.reset();
  }

  void EndBody(TestPut& test_put) {
    Task<> task = WaitForTurn(test_put, is_versioned_);
    task.SetScope(test_put.scope.get());
    StartDetached(std::move(task));
    client_.RunSteps();
  }

  void EndCommit(TestPut& test_put, bool succeeds) {
    ASSERT_EQ(test_put.state, "committing");
    if (succeeds) test_put.put->RecordCommit(is_versioned_);
    test_put.put.reset();
    client_.RunSteps();
  }

  FakeClient client_;
  PutSequencer sequencer_;
  std::list<TestPut> puts_;
  bool is_versioned_ = false;
};

TEST_F(PutSequencerTest, VersionedPutsCommitInOrderAndAnOvertakenOneIsRefused) {
  is_versioned_ = true;
  TestPut& overtaken = Register(1s);
  TestPut& first = Register(2s);
  TestPut& third = Register(4s);
  TestPut& second = Register(3s);
  EndBody(first);
  EndBody(third);
  EndBody(second);
  for (TestPut* test_put : {&first, &second, &third}) EndCommit(*test_put, /*succeeds=*/true);
  EndBody(overtaken);
  EXPECT_EQ(overtaken.state, "refused");
}

TEST_F(PutSequencerTest, LatestWaitingPutSupersedesTheOthersOnlyIfItSucceeds) {
  TestPut& first = Register(1s);
  TestPut& fourth = Register(4s);
  TestPut& third = Register(3s);
  TestPut& second = Register(2s);
  TestPut& other = Register(1s, "other");
  EndBody(first);
  EndBody(third);
  EndBody(second);
  EndBody(fourth);
  EndBody(other);
  EndCommit(other, true);
  EndCommit(first, true);
  EndCommit(fourth, false);
  EXPECT_EQ(second.state, "waiting");
  EndCommit(third, true);
  EXPECT_EQ(second.state, "superseded");
}

TEST_F(PutSequencerTest, PutThatIsStillReadIsOrderedByItsArrival) {
  TestPut& earlier = Register(1s);
  TestPut& later = Register(3s);
  TestPut& committed = Register(2s);
  EndBody(committed);
  EndCommit(committed, true);
  EndBody(later);
  EndBody(earlier);
  EXPECT_EQ(earlier.state, "superseded");
  EXPECT_EQ(later.state, "committing");
}

// A reader may have seen the first put before the second began. A step of the clock must not lose the second.
TEST_F(PutSequencerTest, PutThatBeginsDuringACommitIsWrittenWhateverItsTime) {
  TestPut& first = Register(1h);
  EndBody(first);
  TestPut& second = Register(1s);
  EndBody(second);
  EndCommit(first, true);
  EXPECT_EQ(second.state, "committing");
}

TEST_F(PutSequencerTest, CancelledPutPassesItsTurnOn) {
  for (int round = 0; round < 100; ++round) {  // The client runs its steps in random order.
    TestPut& first = Register(1s);
    TestPut& second = Register(2s);
    TestPut& third = Register(3s);
    EndBody(first);
    EndBody(second);
    EndBody(third);
    third.scope->Cancel("test");
    EndCommit(first, true);
    EXPECT_EQ(third.state, "cancelled");
    EndCommit(second, true);
  }
}

TEST_F(PutSequencerTest, NewestPutHasPriorityAndGetsTheProgressOfEarlierOnes) {
  is_versioned_ = true;
  TestPut& first = Register(1s);
  EXPECT_FALSE(first.scope->HasPriority());
  TestPut& third = Register(3s);
  TestPut& second = Register(2s);
  EXPECT_FALSE(second.scope->HasPriority());
  EXPECT_TRUE(third.scope->HasPriority());
  EndBody(first);
  EndBody(second);
  EndCommit(first, true);
  EXPECT_FALSE(second.scope->TakeProgress());
  EXPECT_TRUE(third.scope->TakeProgress());
  EndCommit(second, false);
  EXPECT_FALSE(third.scope->TakeProgress());
  EXPECT_FALSE(third.scope->HasPriority());
}

TEST_F(PutSequencerTest, ScarcityDropsTheEarliestVersionedPuts) {
  is_versioned_ = true;
  std::vector<TestPut*> puts;
  for (size_t index = 0; index < PutSequencer::kMaxQueueLengthIfScarce + 3; ++index) {
    EndBody(*puts.emplace_back(&Register(index * 1s)));
  }
  EXPECT_EQ(puts[1]->state, "waiting");
  puts.push_back(&Register(1h));
  puts.back()->scope->SetConnectionsScarce();
  EndBody(*puts.back());
  EXPECT_EQ(puts[1]->state, "refused");
  EXPECT_EQ(puts[2]->state, "refused");
  puts.erase(puts.begin() + 1, puts.begin() + 3);
  for (TestPut* test_put : puts) EndCommit(*test_put, true);
}

}  // namespace
}  // namespace kaskade::gateway
