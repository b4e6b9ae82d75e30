#pragma once

#include "net/metrics/metrics.h"
#include "node/node.h"

namespace kaskade {

// Adds the current metrics of the node `id` and its store to `writer`.
void WriteNodeMetrics(NodeId id, Node& node, const Store& store, MetricsWriter& writer);

}  // namespace kaskade
