#pragma once

// The random distance between the epochs of two leading monitors, which keeps the numbers of two histories apart.

#include <cstdint>

#include "base/types.h"

namespace kaskade {

enum class SkipKind : uint8_t {
  kHandover,      // The leader has seen its predecessor commit the epoch, so no other history is expected.
  kPossibleFork,  // It may continue a restored state, and must come near no epoch of the abandoned history.
};

// Returns an epoch that is at least 256 epochs above `epoch`, chosen by the uniform random number `draw`.
Epoch SkipEpochs(Epoch epoch, SkipKind kind, uint64_t draw);

}  // namespace kaskade
