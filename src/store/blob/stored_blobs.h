#pragma once

// Access to a complete blob, whether it is in a pack or has a file of its own. Thread-safe.

#include <span>

#include "store/blob/blob_file.h"
#include "store/disk/store_context.h"
#include "store/files/read_plan.h"

namespace kaskade {

// Yields kNotFound if the blob is absent.
Result<uint64_t> FindBlobSize(const StoreContext& context, BlobKey key);

// With an `expected_size`, an absent blob or another size yields kCorrupted. Without, an absent one yields kNotFound.
Result<std::shared_ptr<BlobFileReader>> OpenBlob(const StoreContext& context, BlobKey key,
                                                 std::optional<uint64_t> expected_size);

// Yields damage unless the blob has `size` bytes, and the range is intact.
Status VerifyBlobRange(const StoreContext& context, BlobKey key, uint64_t size, uint64_t offset, uint32_t length);

// Deletes those of `keys` that exist, durably.
void RemoveBlobs(StoreContext& context, std::span<const BlobKey> keys);

// Adds the blob's range to `plan`, with its checksums if it reaches them. Returns the bytes that it has added.
uint64_t PlanBlobRead(const StoreContext& context, BlobKey key, uint64_t offset, uint64_t size, ReadPlan& plan);

}  // namespace kaskade
