#include "support/monitor/fuzzed_monitors.h"

#include <gtest/gtest.h>

#include "base/log.h"
#include "map/map_limits.h"

namespace kaskade {
namespace {

TEST(FuzzedMonitorsTest, MonitorsKeepAValidMapUnderGeneratedAndChangedMessages) {
  const spdlog::level::level_enum level = spdlog::get_level();
  spdlog::set_level(spdlog::level::off);
  for (size_t seed = 0; seed < 100; ++seed) {
    const std::string input = MakeRandomInput(seed, 1000);
    FuzzedMonitors monitors(input);
    monitors.RunInput();
    EXPECT_TRUE(IsValidDelta({}, monitors.GetMap().MakeSnapshot())) << "seed " << seed;
  }
  spdlog::set_level(level);
}

}  // namespace
}  // namespace kaskade
