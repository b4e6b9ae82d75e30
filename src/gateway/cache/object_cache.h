#pragma once

#include "gateway/cache/head_coalescer.h"
#include "gateway/cache/payload_cache.h"
#include "net/metrics/metrics.h"

namespace kaskade::gateway {

// What a gateway's threads share to serve popular objects. A read asks `heads` for the current version of a native key,
// and then `payloads` for the bytes of that version. Thread-safe.
struct ObjectCache {
  explicit ObjectCache(size_t capacity, uint32_t block_size = PayloadCache::kDefaultBlockSize)
      : payloads(capacity, block_size) {}

  void WriteMetrics(MetricsWriter& writer) const;

  HeadCoalescer heads;
  PayloadCache payloads;
};

}  // namespace kaskade::gateway
