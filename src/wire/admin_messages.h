#pragma once

// Messages between an operator's tools and a monitor. They need the admin key.

#include <string>

#include "base/types.h"
#include "kaskade/status.h"

namespace kaskade {

// The leading monitor's summary of the cluster; the result of the command "health".
struct ClusterHealth {
  uint32_t leader_index = 0;
  Epoch epoch = 0;
  size_t node_count = 0;
  size_t up_node_count = 0;
  size_t group_count = 0;  // 0 until the groups are placed.
  size_t serving_group_count = 0;
  size_t clean_group_count = 0;
  uint64_t missing_count = 0;         // Payloads that live members lack.
  size_t handoff_count = 0;           // Groups that are not led by their preferred primary.
  bool is_balanced = false;           // The monitor plans no more changes of targets.
  bool is_map_store_ok = false;       // etcd answers and holds the newest epoch.
  uint64_t oldest_status_age_us = 0;  // Of the newest NodeStatus of each node that is up, plus its CopyLagReport.

  bool IsServing() const { return group_count > 0 && serving_group_count == group_count; }
  bool IsClean() const { return group_count > 0 && clean_group_count == group_count && is_balanced; }
};

// Sent to every monitor, and repeated until the leader replies.
struct AdminRequest {
  uint64_t tag = 0;
  std::string json;  // {"command": NAME, ...}
};

struct AdminReply {
  uint64_t tag = 0;
  StatusCode code = StatusCode::kOk;
  std::string json;  // The result, or the error message as plain text.
};

}  // namespace kaskade
