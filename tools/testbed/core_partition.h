#pragma once

// Separates hundreds of nodes on one machine from the clients and monitors, which would have machines of their own
// (journal/wake-ups.md). The cores of the nodes come first, then those of the monitors, then one for each client.
// A gateway gets half of the clients' cores, and may also use those of the nodes and monitors. Index
// servers run on the same cores as a gateway.

#include <sched.h>

#include "testbed/cluster_layout.h"

namespace kaskade {

// Returns whether the cluster has so many nodes for each core of this process that the cores are partitioned.
bool IsMachineOversubscribed(const ClusterLayout& layout);

// Returns how many clients get a core of their own if the cores are partitioned; at least 1.
uint32_t CountClientCores(const ClusterLayout& layout);

// While it exists, the calling thread and the threads and processes that it starts run only on the cores of their part
// of the cluster. Has no effect unless the machine is oversubscribed.
class ScopedCoreAffinity {
 public:
  static ScopedCoreAffinity CreateForClient(const ClusterLayout& layout, uint32_t client_index);
  static ScopedCoreAffinity CreateForComponent(const ClusterLayout& layout, Component component);
  // For the threads that observe the cluster and inject faults: all cores but the clients'.
  static ScopedCoreAffinity CreateForObserver(const ClusterLayout& layout);
  ScopedCoreAffinity(const ScopedCoreAffinity&) = delete;
  ScopedCoreAffinity& operator=(const ScopedCoreAffinity&) = delete;
  ~ScopedCoreAffinity();

 private:
  // Selects the process's cores with the indexes from `first` to before `end`.
  ScopedCoreAffinity(const ClusterLayout& layout, size_t first, size_t end);

  cpu_set_t original_cores_{};
};

}  // namespace kaskade
