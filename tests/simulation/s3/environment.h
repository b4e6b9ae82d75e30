#pragma once

#include <string>

#include "gateway/runtime/task.h"
#include "simulation/event_queue.h"
#include "simulation/random.h"
#include "simulation/s3/scenario.h"

namespace kaskade::simulation::s3 {

using gateway::Task;

// The time, the event queue and the only source of randomness of one run.
class Environment : public EventQueue {
 public:
  // The low 32 bits of `seed` choose the scenario. Seeds that differ only above them are its schedules.
  Environment(uint64_t seed, bool trace)
      : EventQueue(trace), random(seed), scenario(DrawScenario(static_cast<uint32_t>(seed))) {}

  bool DrawFault(double probability) { return are_faults_active && random.DrawFlag(probability); }
  Duration DrawLongDelay() { return random.DrawDuration(scenario.network_delay * 4, scenario.max_delay); }
  Duration DrawMessageDelay() {
    return DrawFault(scenario.long_delay_probability) ? DrawLongDelay() : random.AddJitter(scenario.network_delay);
  }
  Duration DrawClockError() { return scenario.max_clock_error / 1000 * (int64_t{random.DrawInteger(0, 2000)} - 1000); }

  // Returns the time of a wall clock that is ahead by `error`.
  uint64_t GetUnixMicroseconds(Duration error) const {
    return ToMicroseconds(1'800'000'000s + GetTime().time_since_epoch() + error);
  }

  Task<> Sleep(Duration duration) {
    gateway::Suspension timer(
        [&](std::coroutine_handle<> coroutine) { Schedule(duration, [coroutine] { coroutine.resume(); }); });
    co_await timer;
  }

  // Runs `task` concurrently. An exception from it fails the run.
  void Spawn(Task<> task) { gateway::StartDetached(RecordFailure(std::move(task))); }

  Random random;
  const Scenario scenario;
  bool are_faults_active = false;
  size_t early_collection_count = 0;  // Of those that are running.
  // When the last one ended that a shortage of space entitled to ignore the reader grace period.
  TimePoint early_collection_end = TimePoint::min();
  std::string failure;  // The first one.

 private:
  Task<> RecordFailure(Task<> task) {
    try {
      co_await task;
    } catch (const std::exception& error) {
      KASKADE_TRACE(*this, "FAILURE {}", error.what());
      if (failure.empty()) failure = error.what();
    }
  }
};

}  // namespace kaskade::simulation::s3
