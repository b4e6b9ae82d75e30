#pragma once

#include <nlohmann/json_fwd.hpp>

#include "bench/run_record.h"
#include "bench/workload.h"

namespace kaskade {

// Returns the report's `faults` array. Requires: the samples have their groups.
nlohmann::ordered_json BuildFaultReports(const Workload& workload, const RunRecord& record);

// Counts the times that a node was marked down although no fault was on it.
uint64_t CountFalseDownMarks(const ClusterRecord& cluster);

}  // namespace kaskade
