#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "history/operation.h"

namespace kaskade {

struct Violation {
  uint32_t key = 0;
  // The search gave up, so the key is neither proven linearizable nor proven not to be. Treat it as a failure.
  bool undecided = false;
  std::string description;  // Names the operations involved.
};

struct CheckReport {
  uint64_t key_count = 0;
  std::vector<Violation> violations;  // At most one for each key, in key order.
};

// Checks that the operations of each key are linearizable. `operations` may be in any order. Operation A precedes B
// only if `A.end_ns < B.start_ns`. With `thread_count` 1 it starts no thread.
CheckReport CheckHistory(std::span<const Operation> operations, unsigned thread_count);

}  // namespace kaskade
