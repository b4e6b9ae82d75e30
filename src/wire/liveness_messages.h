#pragma once

// Messages of the failure detector.

#include "base/types.h"

namespace kaskade {

struct Heartbeat {
  Epoch incarnation = 0;
  Sequence durable_sequence = 0;
};

}  // namespace kaskade
