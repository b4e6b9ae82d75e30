#pragma once

// What operators learn from the index servers.

#include <map>
#include <string>
#include <vector>

#include "admin/admin_client.h"

namespace kaskade {

struct IndexServerHealth {
  uint32_t slice = 0;
  std::string address;
  std::string error;  // Why it serves no listing. If empty, the counts are valid.
  uint32_t group_count = 0;
  uint32_t omitted_group_count = 0;
};

// Returns one element for each of `config.index_servers`.
std::vector<IndexServerHealth> FetchIndexHealth(AdminClient& client, const Config& config, const ClusterMap& map);

struct UsageReport {
  void AddUsage(const BucketUsage& usage);

  std::map<std::string, BucketUsage> buckets;
  std::vector<uint32_t> inexact_slices;  // Their best server was copying groups, or could not confirm some.
  Status status;  // kUnavailable if no server of a slice has answered. That slice is inexact, and adds nothing.
};

// Sums the totals of one server of each slice.
UsageReport FetchUsage(AdminClient& client, const Config& config, const ClusterMap& map);

}  // namespace kaskade
