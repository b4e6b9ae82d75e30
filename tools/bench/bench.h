#pragma once

// The benchmark commands, from input files to output files.

#include <string>
#include <vector>

#include "bench/workload_run.h"

namespace kaskade {

// Paths of the files to write; an empty one is skipped.
struct OutputPaths {
  std::string json;
  std::string history;
  std::string html;
  std::string record;
};

// Runs a workload, checks its history, prints the report and writes `outputs`. Fails on a violation or an unexpected
// exit of a process. One of several generators only writes its record.
Status RunBench(const std::string& workload_path, const RunOptions& options, const OutputPaths& outputs);

// Does for the records of a run's generators what RunBench does after the run.
Status MergeBench(const std::vector<std::string>& record_paths, const OutputPaths& outputs);

// Writes the plots of JSON reports side by side.
Status PlotBench(const std::vector<std::string>& report_paths, const std::string& svg_path);

}  // namespace kaskade
