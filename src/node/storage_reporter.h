#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "node/data/data_service.h"
#include "node/options.h"

namespace kaskade {

// Counts the objects and bytes of the groups that a node leads, and sends its StorageReport. A count is a paced scan of
// the group's keys, so it needs nothing stored and follows any split or salvage (journal/balancing-bytes.md).
class StorageReporter {
 public:
  // `report` has no groups. All references must outlive the reporter.
  StorageReporter(const NodeOptions& options, StorageReport report, const Clock& clock, const ClusterMap& map,
                  Store& store, const DataService& data_service, Network& network);

  // Returns a deadline only while it counts. Otherwise the heartbeats wake the node often enough.
  TimePoint Poll();
  void SendReport(const std::vector<PeerId>& monitors) const;

 private:
  struct Count {
    GroupUsage usage;
    LogIndex applied_index = 0;  // When the scan began.
    TimePoint time;
    uint64_t group_local_bytes = 0;
  };

  struct Scan {
    Count count;
    std::string cursor;
    uint64_t run_hash = 0;  // Keys with one routing prefix are adjacent.
    uint64_t run_length = 0;
    std::optional<LogIndex> tombstone_cursor;  // Set after the last key, since a scan of keys may skip tombstones.
  };

  void QueueDueGroups();
  bool IsDue(const Count& count, LogIndex applied_index) const;
  // Visits at most `key_limit` keys of `scan_`, which it resets at its end. Returns the number of visited keys.
  size_t ContinueScan(size_t key_limit, bool may_wait);
  size_t CountTombstones(size_t record_limit);
  void FinishScan();

  const NodeOptions& options_;
  const StorageReport report_;
  const Clock& clock_;
  const ClusterMap& map_;
  Store& store_;
  const DataService& data_service_;
  Network& network_;

  std::map<GroupId, Count> counts_;
  std::vector<GroupId> due_groups_;
  std::optional<Scan> scan_;
  bool is_prefetching_ = false;
  bool has_new_count_ = false;  // `counts_` has one that is not reported yet.
  TimePoint next_step_time_;
  TimePoint next_recount_time_;
  TimePoint next_report_time_;
};

}  // namespace kaskade
