#include "gateway/runtime/memory_budget.h"

#include <gmock/gmock.h>

#include <deque>

#include "gateway/http/request_watchdog.h"
#include "support/gateway/fake_client.h"

namespace kaskade::gateway {
namespace {

using testing::ElementsAre;

constexpr size_t kMib = size_t{1} << 20;
constexpr size_t kBulkShare = 8 * kMib;

class MemoryBudgetTest : public testing::Test {
 protected:
  // Starts a request that reserves `size`. Its entry of `outcomes_` stays empty while it waits.
  RequestScope& StartRequest(size_t size, uint64_t tenant_id = 0) {
    const auto reserve = [](Executor& executor, size_t size, std::string& outcome) -> Task<> {
      try {
        co_await ReserveMemory(executor, size);
        outcome = "granted";
      } catch (const S3Error& error) {
        outcome = error.code().name;
      }
    };
    RequestScope& scope = *scopes_.emplace_back(std::make_shared<RequestScope>(&budget_));
    scope.GetMemory().SetTenantId(tenant_id);
    Task<> task = reserve(executor_, size, outcomes_.emplace_back());
    task.SetScope(&scope);
    StartDetached(std::move(task));
    return scope;
  }

  const std::deque<std::string>& GetOutcomes() {
    executor_.RunSteps();
    return outcomes_;
  }

  FakeClient executor_;
  MemoryBudget budget_{2 * kBulkShare};
  std::vector<std::shared_ptr<RequestScope>> scopes_;
  std::deque<std::string> outcomes_;
};

TEST_F(MemoryBudgetTest, FreedMemoryGoesToTheTenantThatHoldsTheLeast) {
  RequestScope& first = StartRequest(4 * kMib);
  for (const uint64_t tenant_id : {0, 0, 1}) StartRequest(4 * kMib, tenant_id);
  first.GetMemory().Release();
  EXPECT_THAT(GetOutcomes(), ElementsAre("granted", "granted", "", "granted"));
  scopes_[1]->GetMemory().Release();
  EXPECT_EQ(GetOutcomes()[2], "granted");
}

TEST_F(MemoryBudgetTest, GrantsBulkRequestsInOrderAndSmallOnesAtOnce) {
  RequestScope& first = StartRequest(6 * kMib);
  StartRequest(4 * kMib);
  StartRequest(kMib);
  StartRequest(kMaxSmallReservation);
  EXPECT_THAT(GetOutcomes(), ElementsAre("granted", "", "", "granted"));
  first.GetMemory().Release();
  EXPECT_THAT(GetOutcomes(), testing::Each("granted"));
  EXPECT_EQ(budget_.GetUsage().reserved_size, 5 * kMib + kMaxSmallReservation);
  scopes_.clear();
  EXPECT_EQ(budget_.GetUsage().reserved_size, 0);
}

TEST_F(MemoryBudgetTest, CancelledWaiterGetsSlowDownAndUnblocksTheQueue) {
  StartRequest(6 * kMib);
  RequestScope& second = StartRequest(4 * kMib);
  RequestScope& third = StartRequest(kMib);
  second.Cancel("timeout");
  third.Cancel("its memory is granted already");
  EXPECT_THAT(GetOutcomes(), ElementsAre("granted", "SlowDown", "granted"));
  scopes_.clear();
  EXPECT_EQ(budget_.GetUsage().reserved_size, 0);
}

TEST_F(MemoryBudgetTest, AdmitsOneReservationOfAnySizeAndFollowsANewSize) {
  StartRequest(2 * kBulkShare);
  StartRequest(kMib);
  EXPECT_THAT(GetOutcomes(), ElementsAre("granted", ""));
  budget_.SetSize(8 * kBulkShare);
  EXPECT_THAT(GetOutcomes(), testing::Each("granted"));
}

TEST_F(MemoryBudgetTest, StuckRequestIsCancelledOnlyIfMemoryIsScarceAndALaterRequestHasSucceeded) {
  for (const size_t size : {kMib, 6 * kMib}) {
    MemoryBudget budget(2 * kBulkShare);
    const HttpServerOptions options;
    ConnectionCounts counts;
    const TimePoint start;
    RequestWatchdog stuck(options, counts, budget, start);
    ASSERT_TRUE(stuck.GetScope().GetMemory().TryReserve(MemoryClass::kBulk, size, start));
    const auto run_request = [&](Duration delay, bool succeeds, RequestQueue queue = {}) {
      MemoryReservation memory(&budget);
      memory.SetQueue(queue);
      ASSERT_TRUE(memory.TryReserve(MemoryClass::kBulk, kMib, start + delay));
      if (succeeds) memory.RecordSuccess();
    };
    run_request(RequestWatchdog::kOvertakeMargin / 2, true);
    run_request(RequestWatchdog::kOvertakeMargin * 2, false);
    run_request(RequestWatchdog::kOvertakeMargin * 2, true, {nullptr, "GetObject"});
    stuck.CheckRequest(start + 20s, false);
    EXPECT_FALSE(stuck.GetScope().IsCancelled());
    run_request(RequestWatchdog::kOvertakeMargin * 2, true);
    stuck.CheckRequest(start + 20s, false);
    EXPECT_EQ(stuck.GetScope().IsCancelled(), size > kBulkShare / 2);
  }
}

}  // namespace
}  // namespace kaskade::gateway
