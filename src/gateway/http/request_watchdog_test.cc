#include "gateway/http/request_watchdog.h"

#include <gtest/gtest.h>

namespace kaskade::gateway {
namespace {

struct ServedWork final : Cancellable {
  void Cancel(const Status& /*cause*/) override {}
  bool IsBeingServed() const override { return true; }
};

TEST(RequestWatchdogTest, OvertakenRequestYieldsOnlyAfterTheMarginWithoutService) {
  constexpr size_t kBudgetSize = size_t{8} << 20;
  const HttpServerOptions options;
  ConnectionCounts counts;
  MemoryBudget budget(kBudgetSize);
  const TimePoint start;
  RequestWatchdog watchdog(options, counts, budget, start);
  RequestScope& scope = watchdog.GetScope();
  ASSERT_TRUE(scope.GetMemory().TryReserve(MemoryClass::kBulk, kBudgetSize * 3 / 8, start));
  MemoryReservation later(&budget);
  ASSERT_TRUE(later.TryReserve(MemoryClass::kBulk, 1, start + 5s));
  later.RecordSuccess();
  later.Release();

  ServedWork transfer;
  scope.Add(transfer);
  watchdog.CheckRequest(start + 10s, false);
  transfer.LeaveScope();
  watchdog.CheckRequest(start + 11s, false);
  EXPECT_FALSE(scope.IsCancelled());
  watchdog.CheckRequest(start + 10s + RequestWatchdog::kOvertakeMargin, false);
  EXPECT_TRUE(scope.IsCancelled());
}

}  // namespace
}  // namespace kaskade::gateway
