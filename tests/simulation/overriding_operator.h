#pragma once

#include "simulation/cluster.h"

namespace kaskade::simulation {

// Runs `kaskade rebuild-map` (rule E5), but only once more witnesses have lost their files than a quorum tolerates,
// or the map has forked. The override must lose nothing.
class OverridingOperator {
 public:
  explicit OverridingOperator(Cluster& cluster);

 private:
  static constexpr uint64_t kTag = 1;  // Of its AdminRequests.

  void OverridePeriodically();

  Cluster& cluster_;
  bool is_needed_ = false;  // It stays set, since an override may leave too few witnesses for a restart quorum.
};

}  // namespace kaskade::simulation
