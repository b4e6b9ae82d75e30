#include "client/timer_wheel.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace kaskade {
namespace {

TEST(TimerWheelTest, FiresEachTimerOnceAndWithinTheResolution) {
  constexpr Duration kResolution = 1ms;
  std::mt19937 random(1);
  TimePoint now = TimePoint() + 1h;
  TimerWheel wheel(kResolution, now);
  std::vector<Timer> timers(50);
  int fired_count = 0;
  for (int step = 0; step < 20000; ++step) {
    Timer& chosen = timers[random() % timers.size()];
    if (!chosen.is_linked()) {
      wheel.SetTimer(chosen, now + 1us * (random() % (step % 7 == 0 ? 3'000'000 : 20'000)));
    } else if (step % 5 == 0) {
      chosen.unlink();
    }
    now = std::min<TimePoint>(now + 1us * (random() % (step % 100 == 0 ? 2'000'000 : 3000)), wheel.GetNextTime());
    wheel.FireTimers(now, [&](const Timer& timer) {
      EXPECT_GE(now, timer.expiry_time);
      EXPECT_LE(now, timer.expiry_time + kResolution);
      ++fired_count;
    });
    for (const Timer& timer : timers) ASSERT_TRUE(!timer.is_linked() || timer.expiry_time + kResolution > now);
  }
  EXPECT_GT(fired_count, 1000);
}

}  // namespace
}  // namespace kaskade
