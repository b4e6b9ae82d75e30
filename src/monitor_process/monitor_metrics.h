#pragma once

#include "metrics/metrics.h"
#include "monitor/monitor.h"
#include "monitor_process/etcd_epoch_store.h"

namespace kaskade {

void WriteMonitorMetrics(Monitor& monitor, const EtcdEpochStore& store, MetricsWriter& writer);

}  // namespace kaskade
