#include "gateway/cache/object_cache.h"

namespace kaskade::gateway {

void ObjectCache::WriteMetrics(MetricsWriter& writer) const {
  const PayloadCache::Statistics statistics = payloads.GetStatistics();
  writer.AddGauge("kaskade_s3_cache_capacity_bytes", "The memory for the cache of popular objects",
                  static_cast<double>(statistics.capacity));
  writer.AddGauge("kaskade_s3_cache_used_bytes", "The part of the cache that is in use",
                  static_cast<double>(statistics.used_size));
  writer.AddGauge("kaskade_s3_cache_pinned_bytes", "The part of the cache that running requests keep from eviction",
                  static_cast<double>(statistics.pinned_size));
  writer.AddCounter("kaskade_s3_cache_served_bytes_total", "Bytes that requests have selected from the cache",
                    static_cast<double>(statistics.served_size));
  writer.AddCounter("kaskade_s3_cache_loaded_bytes_total", "Bytes that the cache has read from the nodes",
                    static_cast<double>(statistics.loaded_size));
  writer.AddCounter("kaskade_s3_cache_evicted_bytes_total", "Bytes that the cache has dropped for lack of room",
                    static_cast<double>(statistics.evicted_size));
  writer.AddCounter("kaskade_s3_cache_shared_checks_total", "Reads that used the version check of another request",
                    static_cast<double>(heads.GetSharedCount()));
}

}  // namespace kaskade::gateway
