#pragma once

#include <nlohmann/json_fwd.hpp>

#include "bench/run_record.h"
#include "bench/workload.h"

namespace kaskade {

// Returns the report's `faults` array. Requires: the samples have their groups.
nlohmann::ordered_json BuildFaultReports(const Workload& workload, const RunRecord& record);

struct CounterSums {
  uint64_t recovery_bytes = 0;
  uint64_t takeovers = 0;
  uint64_t false_takeovers = 0;  // Depositions of nodes without a fault.
};

// Sums the growth of the nodes' counters that was read from `start_ns` until before `end_ns`.
CounterSums SumCounters(const ClusterRecord& cluster, uint64_t start_ns, uint64_t end_ns);

// Counts the times that a node was marked down although no fault was on it.
uint64_t CountFalseDownMarks(const ClusterRecord& cluster);

}  // namespace kaskade
