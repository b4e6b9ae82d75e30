#pragma once

#include <functional>
#include <memory>
#include <string>

#include "net/event_loop.h"
#include "net/metrics/metrics.h"

namespace kaskade {

// Serves GET /metrics over HTTP on an EventLoop. It has no thread, and costs nothing between scrapes.
class MetricsEndpoint {
 public:
  using Collector = std::function<void(MetricsWriter&)>;

  // Listens on `address` ("host:port"), and calls `collector` on the loop's thread for each scrape. `loop` must outlive
  // the result.
  static Result<std::unique_ptr<MetricsEndpoint>> Create(EventLoop& loop, const std::string& address,
                                                         Collector collector);
  virtual ~MetricsEndpoint() = default;
};

}  // namespace kaskade
