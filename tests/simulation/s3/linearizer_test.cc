#include "simulation/s3/linearizer.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/random.h"

namespace kaskade::simulation::s3 {
namespace {

// Tries every order.
bool IsLinearizable(const std::vector<const Step*>& remaining, const State& state) {
  if (std::ranges::all_of(remaining, [](const Step* step) { return step->interval.end == Interval::kUnbounded; })) {
    return true;
  }
  return std::ranges::any_of(remaining, [&](const Step* step) {
    const auto precedes_step = [&](const Step* other) { return other->interval.Precedes(step->interval); };
    State next = state;
    if (std::ranges::any_of(remaining, precedes_step) || !step->apply(next)) return false;
    std::vector<const Step*> rest = remaining;
    std::erase(rest, step);
    return IsLinearizable(rest, next);
  });
}

// Draws a read, a write, or a write of one cell that is conditional on another.
Step DrawStep(Random& random, uint32_t index) {
  const size_t read_cell = random.DrawIndex(3);
  const size_t written_cell = random.DrawIndex(3);
  const uint16_t expected = random.DrawIndex(2);
  const uint16_t value = random.DrawIndex(3);
  const bool writes = random.DrawFlag(0.7);
  const bool reads = !writes || random.DrawFlag(0.4);
  const uint32_t start = random.DrawIndex(10) * 16 + index;
  const uint32_t end = writes && random.DrawFlag(0.3) ? Interval::kUnbounded : start + 8 + random.DrawIndex(5) * 16;
  return {nullptr, {start, end}, uint64_t{reads} << read_cell, uint64_t{writes} << written_cell, [=](State& state) {
            if (reads && state[read_cell] != expected) return false;
            if (writes) state[written_cell] = value;
            return true;
          }};
}

TEST(LinearizerTest, AgreesWithAnExhaustiveSearch) {
  constexpr size_t kHistoryCount = 20'000;
  size_t linearizable_count = 0;
  for (uint64_t seed = 0; seed < kHistoryCount; ++seed) {
    Random random(seed);
    std::vector<Step> steps(8);
    std::vector<const Step*> pointers;
    for (uint32_t index = 0; index < steps.size(); ++index)
      pointers.push_back(&(steps[index] = DrawStep(random, index)));
    const bool is_linearizable = IsLinearizable(pointers, State());
    ASSERT_EQ(FindViolation(steps) == nullptr, is_linearizable) << "seed " << seed;
    linearizable_count += static_cast<size_t>(is_linearizable);
  }
  EXPECT_GT(linearizable_count, kHistoryCount / 10);
  EXPECT_LT(linearizable_count, kHistoryCount * 9 / 10);
}

}  // namespace
}  // namespace kaskade::simulation::s3
