#pragma once

#include "store/disk/store_state.h"
#include "store/journal/payload_cache.h"
#include "store/store.h"

namespace kaskade {

// Reads inline payloads from the cheapest source: an unwritten batch, the payload cache, the page cache, or the disk
// through the read pool. For the node's thread only.
class PayloadReader {
 public:
  explicit PayloadReader(StoreState& state) : state_(state), cache_(state.context.options.payload_cache_bytes) {}

  // The contract is that of Store::ReadPayload.
  void Read(GroupId group, const StoredObject& object, uint64_t offset, uint32_t length, Store::ReadCallback done);
  const PayloadCache& cache() const { return cache_; }

 private:
  Result<Chunk> FinishRead(GroupId group, const StoredObject& object, Result<Bytes> payload, uint64_t offset,
                           uint32_t length);

  StoreState& state_;
  PayloadCache cache_;
};

}  // namespace kaskade
