#include "simulation/campaign.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <memory>
#include <utility>

#include "base/check.h"
#include "base/instrumentation.h"
#include "simulation/simulation.h"

namespace kaskade::simulation {
namespace {

constexpr size_t kMaxJobCount = 256;
constexpr size_t kMaxFailureCount = 4096;
constexpr size_t kMaxCoverageNameCount = 1024;
constexpr unsigned kRunTimeoutSeconds = 120;
constexpr uint64_t kReplayInterval = 64;

// Memory that the parent and all workers share.
struct SharedState {
  struct SeedFailure {
    uint64_t seed = 0;
    std::array<char, 800> text{};
  };

  void AddFailure(uint64_t seed, std::string_view text) {
    const size_t index = failure_count++;
    if (index >= failures.size()) return;
    failures[index].seed = seed;
    text.copy(failures[index].text.data(), failures[index].text.size() - 1);
  }

  std::atomic<size_t> next_seed_index = 0;
  std::atomic<uint64_t> run_count = 0;
  std::atomic<uint64_t> event_count = 0;
  std::atomic<uint64_t> simulated_us = 0;
  std::atomic<size_t> failure_count = 0;
  std::array<uint64_t, kMaxJobCount> current_seeds{};
  std::array<std::atomic<uint64_t>, kMaxCoverageNameCount> coverage{};
  std::array<SeedFailure, kMaxFailureCount> failures;
};

void RunWorker(const CampaignOptions& options, SharedState& shared, size_t job) {
  while (shared.failure_count < options.max_failure_count) {
    const size_t index = shared.next_seed_index++;
    if (index >= options.seeds.size()) return;
    const uint64_t seed = shared.current_seeds.at(job) = options.seeds[index];
    alarm(kRunTimeoutSeconds);
    RunResult result = RunSimulation(seed, false);
    if (seed % kReplayInterval == 0 && RunSimulation(seed, false).digest != result.digest) {
      result.failure = "nondeterminism: a second run differs";
    }
    if (!result.failure.empty()) shared.AddFailure(seed, result.failure);
    ++shared.run_count;
    shared.event_count += result.event_count;
    shared.simulated_us += ToMicroseconds(result.simulated_time);
    size_t name_index = 0;
    for (auto& [name, count] : GetCoverageCounters())
      shared.coverage.at(name_index++) += std::exchange(count, 0) > 0 ? 1 : 0;
  }
}

pid_t StartWorker(const CampaignOptions& options, SharedState& shared, size_t job) {
  const pid_t pid = fork();
  KASKADE_CHECK(pid >= 0);
  if (pid != 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  RunWorker(options, shared, job);
  _exit(0);
}

}  // namespace

CampaignResult RunCampaign(const CampaignOptions& options) {
  void* memory = mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  KASKADE_CHECK(memory != MAP_FAILED);
  SharedState& shared = *std::construct_at(static_cast<SharedState*>(memory));

  std::map<pid_t, size_t> jobs;
  for (size_t job = 0; job < std::min<size_t>(options.job_count, kMaxJobCount); ++job) {
    jobs[StartWorker(options, shared, job)] = job;
  }
  while (!jobs.empty()) {
    int status = 0;
    const size_t job = jobs.extract(wait(&status)).mapped();
    if (status == 0) continue;
    shared.AddFailure(shared.current_seeds[job], fmt::format("crash: wait status {}", status));
    jobs[StartWorker(options, shared, job)] = job;
  }

  CampaignResult result{shared.run_count, shared.event_count, shared.simulated_us};
  for (size_t index = 0; index < std::min<size_t>(shared.failure_count, kMaxFailureCount); ++index) {
    result.failures[shared.failures[index].seed] = shared.failures[index].text.data();
  }
  size_t name_index = 0;
  for (const auto& [name, count] : GetCoverageCounters()) result.coverage[name] = shared.coverage[name_index++];
  munmap(memory, sizeof(SharedState));
  return result;
}

}  // namespace kaskade::simulation
