#include "simulation/planted_bugs.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <sstream>

#include "base/instrumentation.h"

namespace kaskade::simulation {
namespace {

constexpr const char* kRegressions =
#include "regressions.inc"
    ;
constexpr uint64_t kScheduleCount = 1000;

// Returns the scenario seed of each bug in regressions.txt, or nothing for a bug that has a unit test.
std::map<std::string, std::optional<uint32_t>> ParseRegressions() {
  std::map<std::string, std::optional<uint32_t>> regressions;
  std::istringstream lines(kRegressions);
  for (std::string line; std::getline(lines, line);) {
    std::string name;
    std::string kind;
    uint32_t seed = 0;
    std::istringstream(line) >> name >> kind >> seed;
    if (!name.empty() && name != "#") regressions[name] = kind == "scenario" ? std::optional(seed) : std::nullopt;
  }
  return regressions;
}

std::vector<uint64_t> ListSchedules(uint32_t scenario_seed) {
  std::vector<uint64_t> seeds(kScheduleCount);
  for (uint64_t index = 0; index < kScheduleCount; ++index) seeds[index] = index << 32 | scenario_seed;
  return seeds;
}

CampaignResult RunWithBug(const CampaignOptions& options, const std::string& name) {
  GetPlantedBugSwitches().at(name) = true;
  CampaignResult result = RunCampaign(options);
  GetPlantedBugSwitches().at(name) = false;
  return result;
}

bool PassesWithoutBug(uint64_t seed) { return RunCampaign({.seeds = {seed}}).failures.empty(); }

}  // namespace

bool CatchPlantedBugs(CampaignOptions options, const std::vector<std::string>& names) {
  options.max_failure_count = 1;
  const auto regressions = ParseRegressions();
  bool are_all_caught = true;
  for (const auto& [name, is_on] : GetPlantedBugSwitches()) {
    const auto regression = regressions.find(name);
    const bool has_unit_test = regression != regressions.end() && !regression->second;
    if (names.empty() ? has_unit_test : std::ranges::count(names, name) == 0) continue;
    CampaignOptions bug_options = options;
    if (const std::optional<uint32_t> seed = regression != regressions.end() ? regression->second : std::nullopt) {
      const std::vector<uint64_t> schedules = ListSchedules(*seed);
      bug_options.seeds.insert(bug_options.seeds.begin(), schedules.begin(), schedules.end());
    }
    const CampaignResult result = RunWithBug(bug_options, name);
    const auto caught =
        std::ranges::find_if(result.failures, [](const auto& failure) { return PassesWithoutBug(failure.first); });
    if (caught == result.failures.end()) {
      fmt::print("NOT CAUGHT in {} seeds: {}\n", result.run_count, name);
      are_all_caught = false;
    } else {
      fmt::print("{:<42} seed {:<14} {:.60}\n", name, caught->first, caught->second);
    }
  }
  return are_all_caught;
}

bool PinPlantedBug(const CampaignOptions& options, const std::string& name) {
  const CampaignResult search = RunWithBug(options, name);
  size_t best_count = 0;
  uint32_t best_seed = 0;
  for (const auto& [seed, text] : search.failures) {
    if (!PassesWithoutBug(seed)) continue;
    const auto scenario_seed = static_cast<uint32_t>(seed);
    const CampaignOptions schedules{ListSchedules(scenario_seed), options.job_count, kScheduleCount};
    const size_t count = RunWithBug(schedules, name).failures.size();
    if (count <= best_count) continue;
    best_count = count;
    best_seed = scenario_seed;
  }
  fmt::print("# {} of {} seeds catch it, and {} of {} schedules of this scenario\n", search.failures.size(),
             search.run_count, best_count, kScheduleCount);
  if (best_count > 0) fmt::print("{} scenario {}\n", name, best_seed);
  return best_count > 0;
}

}  // namespace kaskade::simulation
