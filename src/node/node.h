#pragma once

#include <memory>
#include <optional>
#include <string>

#include "data/data_service.h"
#include "group/options.h"
#include "liveness/options.h"
#include "store/store.h"
#include "wire/network.h"

namespace kaskade {

struct NodeOptions {
  NodeId id = 0;
  std::string address;
  std::string rack;
  uint32_t weight = 100;
  uint32_t monitor_count = 0;
  uint64_t seed = 0;  // Must differ for each process: it is the boot nonce.

  GroupOptions group;
  LivenessOptions liveness;

  Duration monitor_retry_interval = 250ms;  // Repeats boot requests, subscriptions, and requests to go up or down.
  Duration status_check_interval = 200ms;   // How often it looks for a change of its status.
  Duration status_interval = 5s;            // An unchanged status is repeated after this time.
  size_t max_retained_delta_rows = 8192;    // Bounds the deltas that it keeps for clients.

  // The disk is slow once a sync takes `slow_sync_time` and `slow_sync_factor` times as long as usual, and until no
  // sync has for `slow_disk_hold_time`.
  Duration slow_sync_time = 200ms;
  int slow_sync_factor = 4;
  Duration slow_disk_hold_time = 10s;

  Duration stop_redirect_time = 200ms;  // A stopping node redirects clients for this time after it is marked down.
  Duration stop_timeout = 3s;           // It exits after this time even if no monitor answers.
};

// A storage node: boots (rules B and O), follows the map, reports its status, detects failures of its peers, and
// passes all else to its DataService. Does no I/O; not thread-safe.
class Node : public Actor {
 public:
  // All references must outlive the result. It starts to boot on the first Poll.
  static std::unique_ptr<Node> Create(const NodeOptions& options, const Clock& clock, Store& store, Network& network);

  // Starts a graceful stop, which ends with an ok exit status. Poll must follow.
  virtual void RequestStop() = 0;

  // Set once the process must exit: it has stopped, its boot was refused, or another process took its ID.
  virtual const std::optional<Status>& GetExitStatus() const = 0;

  virtual const ClusterMap& GetMap() const = 0;
  // Returns null until the boot is complete.
  virtual DataService* GetDataService() = 0;
};

}  // namespace kaskade
