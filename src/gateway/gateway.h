#pragma once

#include <optional>
#include <string>
#include <vector>

#include "gateway/buckets/bucket_sweeper.h"
#include "gateway/http/http_server.h"
#include "gateway/lifecycle/delayed_cursors.h"

namespace kaskade::gateway {

struct GatewayOptions {
  std::string config_path;
  // If unset, these three follow the limits of the process.
  std::optional<size_t> thread_count;
  std::optional<size_t> memory_budget_size;
  std::optional<size_t> cache_size;  // 0 for no cache.
  // If the threads would need more connections to nodes than this, they share them. If unset, it follows the descriptor
  // limit.
  std::optional<size_t> max_node_connection_count;
  HttpServerOptions server;
  SweepOptions sweep;
  DelayedCursorOptions cursors;  // Its interval is that of `sweep`.
  std::string credentials_file;
  std::string access_log_file;       // Empty for no log.
  std::vector<std::string> domains;  // For virtual-host addressing.
  std::string metrics_address;       // "host:port", or empty for no endpoint.
};

// Serves S3 until SIGTERM or SIGINT, with one client for each thread. SIGHUP reloads its files. Call it before any
// other thread starts.
Status RunGateway(const GatewayOptions& options);

}  // namespace kaskade::gateway
