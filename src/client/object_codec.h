#pragma once

// Limits of objects, and conversions between the public types and the records that nodes store.

#include <string>
#include <string_view>

#include "base/records.h"
#include "kaskade/client.h"

namespace kaskade {

Status ValidateKey(std::string_view key);
Status ValidateObjectSize(uint64_t size);

// Returns the stored form: for each pair the length and bytes of its name and of its value. No pairs yield no bytes.
Result<std::string> EncodeMetadata(const Metadata& metadata);

// Fails with kCorrupted if `record.metadata` is malformed.
Result<ObjectInfo> MakeObjectInfo(std::string key, const ObjectRecord& record);

// Returns the part of `range` that lies inside an object of `size` bytes.
ByteRange ClipRange(ByteRange range, uint64_t size);

// Whether `chunk` is an intact copy of `range` of the payload of `record`. Requires: `range` is clipped.
bool IsChunkValid(const Chunk& chunk, const ObjectRecord& record, ByteRange range);

}  // namespace kaskade
