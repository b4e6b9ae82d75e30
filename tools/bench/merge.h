#pragma once

#include <vector>

#include "bench/run_record.h"

namespace kaskade {

// A whole run, on the clock of generator 0.
struct MergedRun {
  // The samples of other generators are shifted by the estimated offset of their clocks, which keeps their durations.
  RunRecord record;
  // Their operations are widened to the nearest times that certainly precede and follow them. So the check never
  // reports a false violation, whatever the clocks' offsets and rates.
  std::vector<Operation> history;
};

// `records` holds the record of each generator of one run, in any order.
Result<MergedRun> MergeRecords(std::vector<RunRecord> records);

}  // namespace kaskade
