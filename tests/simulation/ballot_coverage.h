#pragma once

#include "simulation/cluster.h"

namespace kaskade::simulation {

// Counts, for --require-coverage, the runs in which the term of a ballot meets the rules that spec/ leaves out.
class BallotCoverage {
 public:
  explicit BallotCoverage(Cluster& cluster);

 private:
  void HandleAppend(PeerId sender, const Append& append);
  void HandleEpoch(const ClusterMap& previous, const MapDelta& delta) const;

  const Cluster& cluster_;
  std::map<GroupId, Term> ballot_terms_;  // The newest with an append.
};

}  // namespace kaskade::simulation
