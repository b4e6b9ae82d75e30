#pragma once

#include "monitor/epoch_builder.h"

namespace kaskade {

// Sets GroupRow::stand_in of each group with an evicted target if `may_assign`, and clears it once it is of no use.
void UpdateStandIns(EpochBuilder& builder, bool may_assign);

}  // namespace kaskade
