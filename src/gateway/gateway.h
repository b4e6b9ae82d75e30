#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "gateway/http_server.h"
#include "gateway/sweeper.h"
#include "kaskade/client.h"

namespace kaskade::gateway {

struct GatewayOptions {
  HttpServerOptions server;
  SweepOptions sweep;
  std::string credentials_file;
  std::vector<std::string> domains;  // For virtual-host addressing.
  std::string metrics_address;       // "host:port", or empty for no endpoint.
};

using ClientFactory = std::function<Result<std::unique_ptr<Client>>()>;

// Serves S3 until SIGTERM or SIGINT, with one client for each thread. Call it before any other thread starts.
Status RunGateway(const GatewayOptions& options, const ClientFactory& open_client);

}  // namespace kaskade::gateway
