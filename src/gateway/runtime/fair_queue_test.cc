#include "gateway/runtime/fair_queue.h"

#include <gtest/gtest.h>

#include <deque>

#include "gateway/runtime/request_scope.h"

namespace kaskade::gateway {
namespace {

constexpr int kRoundRequestCount = FairQueue::kRoundCost / FairQueue::kRequestCost;

// An executor whose batches the test runs.
class FairQueueTest : public testing::Test, public Executor {
 protected:
  ~FairQueueTest() override {
    while (!posted_.empty()) RunBatch();
  }

  void Post(std::coroutine_handle<> coroutine) override { posted_.push_back(coroutine); }
  Clock ReadClock() override { return clock_; }
  std::string GenerateRandomHex(size_t /*byte_count*/) override { return {}; }

  void RunBatch() {
    for (const std::coroutine_handle<> coroutine : std::exchange(posted_, {})) coroutine.resume();
  }

  Task<> RunWork(std::string access_key, FlowKind kind, int64_t cost) {
    co_await FairTurn(kind, cost);
    ++admitted_counts_[access_key];
  }

  void StartWork(const std::string& access_key, int count, FlowKind kind = FlowKind::kRequest,
                 int64_t cost = FairQueue::kRequestCost) {
    for (; count > 0; --count) {
      RequestScope& scope = *scopes_.emplace_back(std::make_shared<RequestScope>());
      scope.SetTenant(queue_.RecordRequest(access_key, clock_.now));
      Task<> task = RunWork(access_key, kind, cost);
      task.SetScope(&scope);
      StartDetached(std::move(task));
    }
  }

  Clock clock_{TimePoint(1h)};
  std::vector<std::coroutine_handle<>> posted_;
  FairQueue queue_{*this};
  std::deque<std::shared_ptr<RequestScope>> scopes_;
  std::map<std::string, int> admitted_counts_;
};

TEST_F(FairQueueTest, RequestsOfTheOnlyRecentAccessKeyNeverWait) {
  StartWork("other", 1);
  clock_.now += 2 * FairQueue::kContentionTime;
  StartWork("heavy", 1000);
  EXPECT_EQ(admitted_counts_["heavy"], 1000);
}

TEST_F(FairQueueTest, LightAccessKeyPassesTheQueueOfAHeavyOne) {
  StartWork("light", 1);
  StartWork("heavy", 1000);
  for (int round = 1; round < 10; ++round) {
    EXPECT_EQ(admitted_counts_["heavy"], round * kRoundRequestCount);
    StartWork("light", 1);
    EXPECT_EQ(admitted_counts_["light"], round + 1);
    RunBatch();
  }
}

TEST_F(FairQueueTest, BusyFlowsGetEqualWorkWhateverTheirQueues) {
  StartWork("large", 100, FlowKind::kPayload, 16 * FairQueue::kRequestCost);
  StartWork("small", 2000);
  for (int round = 0; round < 100; ++round) RunBatch();
  EXPECT_NEAR(admitted_counts_["small"], 50 * kRoundRequestCount, 2 * kRoundRequestCount);
  EXPECT_NEAR(admitted_counts_["large"], 50, 2);
}

}  // namespace
}  // namespace kaskade::gateway
