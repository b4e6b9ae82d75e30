#pragma once

#include <nlohmann/json_fwd.hpp>

#include "bench/run_record.h"
#include "bench/workload.h"

namespace kaskade {

// Returns the field "growth" of the report (docs/testbed.md), which is null unless the run has added nodes. Sizes are
// those of the run's own payloads, from its history and not from the cluster's counts.
nlohmann::ordered_json BuildGrowthReport(const Load& load, const RunRecord& record);

}  // namespace kaskade
