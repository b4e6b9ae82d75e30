#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <numeric>
#include <optional>
#include <thread>

#include "base/instrumentation.h"
#include "simulation/campaign.h"
#include "simulation/planted_bugs.h"
#include "simulation/simulation.h"

namespace kaskade::simulation {
namespace {

// Prints the number of failures of each kind, and the first few of them.
void PrintFailures(const std::map<uint64_t, std::string>& failures) {
  constexpr size_t kExampleCount = 3;
  std::map<std::string, std::vector<uint64_t>> seeds_by_kind;
  for (const auto& [seed, text] : failures) seeds_by_kind[text.substr(0, text.find(": "))].push_back(seed);
  for (const auto& [kind, seeds] : seeds_by_kind) {
    fmt::print("FAILED {} times: {}\n", seeds.size(), kind);
    for (size_t index = 0; index < std::min(seeds.size(), kExampleCount); ++index) {
      fmt::print("  seed {}: {}\n", seeds[index], failures.at(seeds[index]));
    }
  }
}

bool CheckSeeds(const CampaignOptions& options, bool requires_coverage) {
  const CampaignResult result = RunCampaign(options);
  bool is_covered = true;
  for (const auto& [name, run_count] : result.coverage) {
    if (!requires_coverage) break;
    fmt::print("{:>13} {}\n", run_count == 0 ? "NEVER REACHED" : std::to_string(run_count), name);
    is_covered = is_covered && run_count > 0;
  }
  PrintFailures(result.failures);
  fmt::print("{} seeds, {} failed, {} events, {} simulated seconds\n", result.run_count, result.failures.size(),
             result.event_count, result.simulated_us / 1'000'000);
  return result.failures.empty() && is_covered;
}

bool TraceSeed(uint64_t seed) {
  spdlog::set_level(spdlog::level::info);
  spdlog::set_pattern("           log: %v");
  const RunResult result = RunSimulation(seed, true);
  fmt::print("{}\n", result.failure.empty() ? "passed" : "FAILED: " + result.failure);
  return result.failure.empty();
}

int RunCommandLine(int argc, char** argv) {
  CLI::App app("Runs Kaskade's own code under simulated time and faults, reproducibly from seeds");
  CampaignOptions options{.job_count = std::thread::hardware_concurrency(), .max_failure_count = 20};
  uint64_t first_seed = 1;
  uint64_t seed_count = 1000;
  std::optional<uint64_t> traced_seed;
  std::string planted_bug;
  std::string pinned_bug;
  bool requires_coverage = false;
  std::vector<std::string> bugs_to_catch;
  app.add_option("--first-seed", first_seed)->capture_default_str();
  app.add_option("--seed-count", seed_count)->capture_default_str();
  app.add_option("--seeds", options.seeds, "Run these seeds instead of a range");
  app.add_option("--jobs", options.job_count)->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many")->check(CLI::PositiveNumber);
  app.add_option("--trace", traced_seed, "Replay one seed and print all that happens");
  app.add_option("--plant", planted_bug, "Turn one planted bug on")->check(CLI::IsMember(GetPlantedBugSwitches()));
  app.add_option("--pin", pinned_bug, "Print the line of regressions.txt for a planted bug")
      ->check(CLI::IsMember(GetPlantedBugSwitches()));
  app.add_flag("--require-coverage", requires_coverage, "Fail unless every KASKADE_COVER name is reached");
  const CLI::Option* catch_option =
      app.add_option("--catch-planted-bugs", bugs_to_catch, "Fail unless each of these, or of all, makes a seed fail")
          ->expected(0, -1);
  CLI11_PARSE(app, argc, argv);

  spdlog::set_level(spdlog::level::off);
  if (!planted_bug.empty()) GetPlantedBugSwitches()[planted_bug] = true;
  std::erase(bugs_to_catch, "");
  if (traced_seed) return TraceSeed(*traced_seed) ? 0 : 1;
  if (options.seeds.empty()) {
    options.seeds.resize(seed_count);
    std::iota(options.seeds.begin(), options.seeds.end(), first_seed);
  }
  if (!pinned_bug.empty()) return PinPlantedBug(options, pinned_bug) ? 0 : 1;
  return (*catch_option ? CatchPlantedBugs(options, bugs_to_catch) : CheckSeeds(options, requires_coverage)) ? 0 : 1;
}

}  // namespace
}  // namespace kaskade::simulation

int main(int argc, char** argv) { return kaskade::simulation::RunCommandLine(argc, argv); }
