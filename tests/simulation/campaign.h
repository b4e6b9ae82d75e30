#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace kaskade::simulation {

struct CampaignOptions {
  std::vector<uint64_t> seeds;
  unsigned job_count = 1;
  size_t max_failure_count = 1;  // The campaign stops once it has at least this many.
};

struct CampaignResult {
  uint64_t run_count = 0;
  uint64_t event_count = 0;
  uint64_t simulated_us = 0;
  std::map<uint64_t, std::string> failures;  // By seed.
  std::map<std::string, uint64_t> coverage;  // For each KASKADE_COVER name, the number of runs that reached it.
};

// Runs the seeds in child processes, so that a crash or a hang is reported as a failure of its seed. Every 64th seed
// runs twice, and fails unless both runs are the same.
CampaignResult RunCampaign(const CampaignOptions& options);

}  // namespace kaskade::simulation
