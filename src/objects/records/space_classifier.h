#pragma once

#include "base/space_use.h"
#include "objects/records/write_evaluator.h"

namespace kaskade {

// Rule K: returns the credit that `request` needs. For a delete it reads the records that the request names.
SpaceUse ClassifySpaceUse(const WriteRequest& request, const WriteEvaluator& evaluator);

}  // namespace kaskade
