#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

#include "client/core_options.h"
#include "map/cluster_map.h"

namespace kaskade {

// Finds the groups whose payloads a client should also read from replicas (journal/hot-keys.md).
class HotGroupTracker {
 public:
  HotGroupTracker(const ClientCoreOptions& options, const ClusterMap& map) : options_(options), map_(map) {}

  uint64_t GetReadCount() const { return read_count_; }

  // Counts a read of `group`, and returns whether the group has so large a share that its primary needs relief.
  bool RecordRead(GroupId group);
  // Whether a recent RecordReplicaMiss still applies to `group`.
  bool NeedsPrimary(GroupId group) const {
    const auto counter = read_counters_.find(group);
    return counter != read_counters_.end() && counter->second.primary_read_count > 0;
  }
  // Records that a replica could not serve a read of the hot `group`, as happens while its key is being written. The
  // next reads of the group then go to the primary.
  void RecordReplicaMiss(GroupId group);

 private:
  struct ReadCounter {
    uint32_t window = 0;
    uint16_t count = 0;
    uint16_t previous_count = 0;
    uint16_t primary_read_count = 0;  // Reads that must still go to the primary after a miss.
  };

  const ClientCoreOptions& options_;
  const ClusterMap& map_;
  uint64_t read_count_ = 0;
  boost::unordered_flat_map<GroupId, ReadCounter> read_counters_;
};

}  // namespace kaskade
