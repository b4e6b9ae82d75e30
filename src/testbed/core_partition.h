#pragma once

// Separates hundreds of nodes on one machine from the clients and monitors, which would have machines of their own
// (journal/wake-ups.md).

#include <sched.h>

#include "testbed/cluster_layout.h"

namespace kaskade {

// Returns whether the cluster has so many nodes for each core of this process that the cores are partitioned.
bool IsMachineOversubscribed(const ClusterLayout& layout);

// While it exists, the calling thread and the threads and processes that it starts run only on the cores of their part
// of the cluster. Has no effect unless the machine is oversubscribed.
class ScopedCoreAffinity {
 public:
  static ScopedCoreAffinity CreateForClients(const ClusterLayout& layout);
  static ScopedCoreAffinity CreateForComponent(const ClusterLayout& layout, Component component);
  ScopedCoreAffinity(const ScopedCoreAffinity&) = delete;
  ScopedCoreAffinity& operator=(const ScopedCoreAffinity&) = delete;
  ~ScopedCoreAffinity();

 private:
  // Selects the allowed cores with the indexes from `first` to before `end`.
  ScopedCoreAffinity(size_t first, size_t end);

  cpu_set_t original_cores_{};
};

}  // namespace kaskade
