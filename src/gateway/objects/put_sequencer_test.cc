#include "gateway/objects/put_sequencer.h"

#include <gtest/gtest.h>

#include "support/gateway/fake_client.h"

namespace kaskade::gateway {
namespace {

class PutSequencerTest : public testing::Test {
 protected:
  struct TestPut {
    std::optional<PutSequencer::Put> put;
    std::shared_ptr<RequestScope> scope = std::make_shared<RequestScope>();
    std::string state = "receiving";
  };

  TestPut& Register(const std::string& key = "key") {
    TestPut& test_put = puts_.emplace_back();
    test_put.put.emplace(sequencer_, client_, ObjectName{"bucket", key});
    return test_put;
  }

  static Task<> WaitForTurn(TestPut& test_put, TimePoint body_end_time, bool is_versioned) {
    test_put.state = "waiting";
    try {
      const bool has_turn = co_await test_put.put->WaitForTurn(body_end_time, is_versioned);
      test_put.state = has_turn ? "committing" : "superseded";
    } catch (const S3Error& error) {
      test_put.state = error.code() == kSlowDown ? "refused" : "cancelled";
    }
    if (test_put.state != "committing") test_put.put.reset();
  }

  void EndBody(TestPut& test_put, Duration time) {
    Task<> task = WaitForTurn(test_put, TimePoint(time), is_versioned_);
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
  TestPut& overtaken = Register();
  TestPut& first = Register();
  TestPut& third = Register();
  TestPut& second = Register();
  EndBody(first, 2s);
  EndBody(third, 4s);
  EndBody(second, 3s);
  for (TestPut* test_put : {&first, &second, &third}) EndCommit(*test_put, /*succeeds=*/true);
  EndBody(overtaken, 1s);
  EXPECT_EQ(overtaken.state, "refused");
}

TEST_F(PutSequencerTest, LatestWaitingPutSupersedesTheOthersOnlyIfItSucceeds) {
  TestPut& first = Register();
  TestPut& fourth = Register();
  TestPut& third = Register();
  TestPut& second = Register();
  TestPut& other = Register("other");
  EndBody(first, 1s);
  EndBody(third, 3s);
  EndBody(second, 2s);
  EndBody(fourth, 4s);
  EndBody(other, 1s);
  EndCommit(other, true);
  EndCommit(first, true);
  EndCommit(fourth, false);
  EXPECT_EQ(second.state, "waiting");
  EndCommit(third, true);
  EXPECT_EQ(second.state, "superseded");
}

TEST_F(PutSequencerTest, PutThatIsStillReadIsOrderedByTheEndOfItsBody) {
  TestPut& earlier = Register();
  TestPut& later = Register();
  TestPut& committed = Register();
  EndBody(committed, 2s);
  EndCommit(committed, true);
  EndBody(later, 3s);
  EndBody(earlier, 1s);
  EXPECT_EQ(earlier.state, "superseded");
  EXPECT_EQ(later.state, "committing");
}

// A reader may have seen the first put before the second began. A step of the clock must not lose the second.
TEST_F(PutSequencerTest, PutThatBeginsDuringACommitIsWrittenWhateverItsTime) {
  TestPut& first = Register();
  EndBody(first, 1h);
  TestPut& second = Register();
  EndBody(second, 1s);
  EndCommit(first, true);
  EXPECT_EQ(second.state, "committing");
}

TEST_F(PutSequencerTest, CancelledPutPassesItsTurnOn) {
  for (int round = 0; round < 100; ++round) {  // The client runs its steps in random order.
    TestPut& first = Register();
    TestPut& second = Register();
    TestPut& third = Register();
    EndBody(first, 1s);
    EndBody(second, 2s);
    EndBody(third, 3s);
    third.scope->Cancel("test");
    EndCommit(first, true);
    EXPECT_EQ(third.state, "cancelled");
    EndCommit(second, true);
  }
}

}  // namespace
}  // namespace kaskade::gateway
