#pragma once

#include "net/metrics/metrics.h"
#include "node/node.h"
#include "node/process/request_timer.h"
#include "store/disk/disk_store.h"

namespace kaskade {

// The metrics of a node's process and its store.
class NodeMetrics {
 public:
  explicit NodeMetrics(const Clock& clock) : request_timer_(clock) {}

  RequestTimer& request_timer() { return request_timer_; }

  // Call it after each batch of events.
  void ObserveSync(const Store& store);
  void WriteMetrics(NodeId id, Node& node, const DiskStore& store, MetricsWriter& writer) const;

 private:
  RequestTimer request_timer_;
  MetricHistogram sync_seconds_ = MakeLatencyHistogram();
  Duration last_sync_time_{};
  uint64_t durable_sequence_ = 0;
};

}  // namespace kaskade
