#pragma once

#include <string>
#include <vector>

#include "map/cluster_map.h"

namespace kaskade {

// A rack or a host that holds at least two voters of some groups, so that its loss alone would stop them.
struct DomainRisk {
  const char* kind = "";  // "rack" or "host".
  std::string name;
  size_t group_count = 0;
};

// Returns the hosts and then the racks, each by name. Hosts are compared by name alone, so this also finds one machine
// whose nodes were given different racks.
std::vector<DomainRisk> ListDomainRisks(const ClusterMap& map);

}  // namespace kaskade
