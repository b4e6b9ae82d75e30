#pragma once

#include <mutex>
#include <vector>

#include "bench/load_generator.h"

namespace kaskade {

// Decides which groups are probed, and when. Thread-safe.
class Prober {
 public:
  // `generator` must outlive this object.
  Prober(LoadGenerator& generator, const ProbeSettings& settings, const ClusterMap& map, uint64_t seed);

  // Probes all or a sample of `groups` from now until some time after `fault_ns`, and marks those that it probes.
  void ProbeFault(std::vector<AffectedGroup>& groups, uint64_t fault_ns);

  // Call when `group` has a new primary. Outside the probes of a fault, such as when a primary is handed back after a
  // probation, it sends a few probes. Returns whether a probe measures when the new primary serves.
  bool ProbeNewPrimary(GroupId group);

 private:
  struct GroupProbes {
    uint64_t affected_until_ns = 0;
    uint64_t probed_until_ns = 0;
  };

  LoadGenerator& generator_;
  const ProbeSettings settings_;
  const std::vector<ProbeKeys> keys_;
  std::mutex mutex_;
  RandomEngine random_;
  std::vector<GroupProbes> groups_;
};

}  // namespace kaskade
