#pragma once

#include <nlohmann/json_fwd.hpp>

#include "bench/run_record.h"
#include "bench/workload.h"
#include "history/checker.h"

namespace kaskade {

// Sets the group of each sample.
void AssignGroups(RunRecord& record);

// Returns the report that docs/testbed.md describes. Requires: AssignGroups, if there are faults.
nlohmann::ordered_json BuildReport(const Workload& workload, const RunRecord& record, const CheckReport& check);

// Returns the few fields of BuildReport that one of several generators can compute from its own record.
nlohmann::ordered_json BuildGeneratorReport(const Workload& workload, const RunRecord& record);

}  // namespace kaskade
