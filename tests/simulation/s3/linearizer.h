#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <vector>

#include "simulation/s3/history.h"

namespace kaskade::simulation::s3 {

inline constexpr size_t kCellCount = 64;

// The state of a sequential model, which starts as all zeros.
using State = std::array<uint16_t, kCellCount>;

// An atomic transition of the model, which happened at one point of `interval`, or maybe never if that has no end.
struct Step {
  const Operation* operation = nullptr;
  Interval interval;
  // One bit for each cell that `apply` may read, and for each that it may change.
  uint64_t read_cells = 0;
  uint64_t written_cells = 0;
  // Returns false if the step is impossible in the state.
  std::function<bool(State&)> apply;
};

// Returns the step at whose end no order of `steps` remains that agrees with their intervals and with the model, or
// null if they are linearizable. Throws Failure if the search grows too large.
const Step* FindViolation(const std::vector<Step>& steps);

}  // namespace kaskade::simulation::s3
