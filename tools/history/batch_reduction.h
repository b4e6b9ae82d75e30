#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "history/operation.h"

namespace kaskade {

// One atomic write of several keys, as indexes into a history. Its operations have one start and one end. If it may
// have taken effect, they all have the outcome kOk or all kUnknown.
struct BatchOperations {
  std::vector<size_t> writes;
  std::vector<size_t> blind_deletes;  // Those of `writes` that succeed even if their key is absent.
};

// Rewrites `operations` so that CheckHistory, which judges each key alone, also finds a batch that took effect in part,
// or at two times. A read that returns a value of a batch proves that all its writes have taken effect by the read's
// end. A history that is linearizable with atomic batches stays linearizable.
void ReduceBatches(std::vector<Operation>& operations, std::span<const BatchOperations> batches);

}  // namespace kaskade
