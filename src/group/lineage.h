#pragma once

#include "group/replica.h"

namespace kaskade {

// Rule X: all that `replica` holds becomes the committed start of the lineage that its row names.
void AdoptLineage(Replica& replica);

}  // namespace kaskade
