#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "map/cluster_map.h"

namespace kaskade {

// A probe writes these keys of its group in turn, and reads the one that it wrote longest ago. So its reads check
// recent writes, but in normal operation do not wait for one in flight.
using ProbeKeys = std::array<uint32_t, 8>;

// Names the keys of a run by number: preloaded keys from 0, then created keys, and probe keys from 2^31.
class KeySpace {
 public:
  explicit KeySpace(uint32_t run_id);

  const std::string& GetPrefix() const { return prefix_; }
  std::string GetName(uint32_t key) const;

  // Returns the probe keys of each group of `map`.
  std::vector<ProbeKeys> FindProbeKeys(const ClusterMap& map) const;

 private:
  std::string prefix_;
};

}  // namespace kaskade
