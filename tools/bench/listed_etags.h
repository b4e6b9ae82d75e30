#pragma once

// An S3 listing has no metadata, so it identifies a put only by the object's ETag and size.

#include <span>
#include <string_view>

#include "bench/run_record.h"
#include "bench/workload.h"

namespace kaskade {

// `etag` has no quotes. The result is never kNoValue.
ValueId MakeFingerprint(std::string_view etag, uint64_t size);

// Replaces the fingerprint in each listing of `history` by the value of the put in `samples` that has it: kDamagedValue
// if no put of that key does, and kNoValue if several do, as empty objects can.
void ResolveFingerprints(const Load& load, std::span<const Sample> samples, std::span<Operation> history);

}  // namespace kaskade
