#pragma once

#include "monitor/monitor.h"
#include "monitor/process/etcd_epoch_store.h"
#include "net/metrics/metrics.h"

namespace kaskade {

void WriteMonitorMetrics(Monitor& monitor, const EtcdEpochStore& store, MetricsWriter& writer);

}  // namespace kaskade
