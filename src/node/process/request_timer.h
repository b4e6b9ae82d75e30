#pragma once

#include <array>
#include <vector>

#include "net/metrics/metrics.h"
#include "wire/network.h"

namespace kaskade {

// Returns an empty histogram whose buckets suit the requests and syncs of a node.
MetricHistogram MakeLatencyHistogram();

// Measures the time from a client's request to its reply. It keeps a fixed table, and skips a request whose slot is in
// use. Whether a request is measured therefore does not depend on its own duration.
class RequestTimer {
 public:
  explicit RequestTimer(const Clock& clock);

  // Both ignore other messages.
  void HandleRequest(PeerId client, const Message& message);
  void HandleReply(PeerId client, const Message& message);

  void WriteMetrics(MetricsWriter& writer) const;

 private:
  struct Slot {
    uint64_t request_hash = 0;
    TimePoint start_time = TimePoint::min();
    uint8_t kind = 0;
  };

  const Clock& clock_;
  std::array<Slot, 1024> slots_;
  std::vector<MetricHistogram> histograms_;  // By kind.
};

}  // namespace kaskade
