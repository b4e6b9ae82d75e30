#pragma once

#include <optional>
#include <vector>

#include "bench/run_record.h"
#include "testbed/cluster_layout.h"

namespace kaskade {

// Measures the CPU time of this process, and of a local cluster's processes across their restarts.
class ResourceMeter {
 public:
  // Starts the measurement. `layout` is null if the cluster is not local, and otherwise must outlive this object.
  explicit ResourceMeter(const ClusterLayout* layout);

  // Call about once a second: what a process uses between the last call and its exit is not counted.
  void Update();
  ResourceUsage Finish();

 private:
  struct Entry {
    Component component;
    std::optional<Process> process;
    Duration cpu_time{0};  // Of `process`, at the last update.
  };

  const ClusterLayout* layout_;
  std::vector<Entry> entries_;
  ResourceUsage usage_;
  std::vector<DeviceUsage> start_devices_;
  uint64_t own_start_cpu_us_;
};

}  // namespace kaskade
