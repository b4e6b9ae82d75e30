#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "bench/load_generator.h"

namespace kaskade {

// Decides which groups are probed, and when. Thread-safe.
class Prober {
 public:
  using Forwarder = std::function<void(std::vector<ProbeOrder>)>;

  // `generator` must outlive this object. `forward` gets the probes that are for other generators.
  Prober(LoadGenerator& generator, Forwarder forward, const ProbeSettings& settings, const ClusterMap& map,
         uint64_t seed);

  // Probes all or a sample of the groups of `fault` from now until some time after it, and marks those that it probes.
  // `map` must have those groups.
  void ProbeFault(FaultRecord& fault, const ClusterMap& map);

  // Call when `group` has a new primary. Outside the probes of a fault, such as when a primary is handed back after a
  // probation, it sends a few probes. Returns whether a probe measures when the new primary serves.
  bool ProbeNewPrimary(GroupId group);

 private:
  struct GroupProbes {
    uint64_t affected_until_ns = 0;
    uint64_t probed_until_ns = 0;
  };

  LoadGenerator& generator_;
  const Forwarder forward_;
  const ProbeSettings settings_;
  std::map<GroupId, ProbeKeys> keys_;
  std::mutex mutex_;
  RandomEngine random_;
  std::map<GroupId, GroupProbes> groups_;
};

}  // namespace kaskade
