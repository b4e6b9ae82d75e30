#pragma once

#include "simulation/event_queue.h"
#include "simulation/random.h"
#include "simulation/scenario.h"

namespace kaskade::simulation {

// The time, the event queue and the only source of randomness of one run.
class Environment : public EventQueue {
 public:
  // The low 32 bits of `seed` choose the scenario. Seeds that differ only above them are its schedules.
  Environment(uint64_t seed, bool trace)
      : EventQueue(trace), random(seed), scenario(DrawScenario(static_cast<uint32_t>(seed))) {}

  bool AreFaultsActive() const { return GetTime() < fault_end_time; }
  // Returns when a fault of `duration` that starts now ends.
  TimePoint GetFaultEnd(Duration duration) const { return std::min(GetTime() + duration, fault_end_time); }

  Random random;
  const Scenario scenario;
  TimePoint fault_end_time;
};

}  // namespace kaskade::simulation
