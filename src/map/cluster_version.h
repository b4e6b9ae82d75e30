#pragma once

// The one mechanism of upgrades (journal/cluster-version.md). A new message, map content or stored format names the
// version from which it exists, and no other code asks what release a peer runs.

#include <cstdint>

namespace kaskade {

enum class ClusterVersion : uint32_t {
  // Any process may run release 0.2.0, so all speak and store what that release does.
  kMixedServers = 1,
  // Monitors and nodes of 0.2.0 are refused. Its clients must still decode the map and all that they are sent.
  kUpgradedServers = 2,
  // All programs of 0.2.0 are refused.
  kUpgradedClients = 3,
  // Monitors and nodes of 0.3.0 are refused. Its clients, gateways and index servers must still decode the map and all
  // that they are sent. New clusters start here.
  kServersAfter030 = 4,
};

}  // namespace kaskade
