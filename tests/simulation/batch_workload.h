#pragma once

#include "kaskade/client.h"
#include "simulation/client_history.h"

namespace kaskade::simulation {

// Rule G. Returns a random batch for `write`, whose other writes it appends to `side_operations`, and gives a put's
// `metadata` a tag and maybe a garbage key. CommittedLog checks all that the batch does; the history gets what it does
// to the keys that clients read.
Batch DrawBatch(Random& random, ClientHistory& history, const Operation& write, Metadata& metadata,
                std::vector<Operation>& side_operations);

}  // namespace kaskade::simulation
