#pragma once

#include "base/types.h"

namespace kaskade {

// Whether `stored` is what a salvage gives the payload of `position` if it has lost the record, and so the term.
inline bool IsSalvagedPosition(LogPosition stored, LogPosition position) {
  return stored == LogPosition{0, position.index};
}

}  // namespace kaskade
