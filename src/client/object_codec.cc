#include "client/object_codec.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/log.h"
#include "base/status.h"
#include "map/unresolved_version.h"

namespace kaskade {

Status ValidateKey(std::string_view key) {
  if (!key.empty() && key.size() <= kMaxKeySize) return {};
  return MakeError(StatusCode::kInvalidArgument, "key size is {} bytes; it must be 1 to {}", key.size(), kMaxKeySize);
}

Status ValidateObjectSize(uint64_t size) {
  if (size <= kMaxObjectSize) return {};
  return MakeError(StatusCode::kInvalidArgument, "object size of {} bytes exceeds the limit of {}", size,
                   kMaxObjectSize);
}

Result<std::string> EncodeMetadata(const Metadata& metadata) {
  size_t size = 0;
  for (const auto& [name, value] : metadata) size += name.size() + value.size() + 4;
  if (size > kMaxMetadataSize) {
    return MakeError(StatusCode::kInvalidArgument, "metadata size of {} bytes exceeds the limit of {}", size,
                     kMaxMetadataSize);
  }
  std::string encoded;
  Encoder encoder(encoded);
  for (const auto& [name, value] : metadata) {
    encoder.Write(name);
    encoder.Write(value);
  }
  return encoded;
}

Result<ObjectInfo> MakeObjectInfo(std::string key, const ObjectRecord& record) {
  ObjectInfo info{.key = std::move(key),
                  .version = record.position,
                  .size = record.size,
                  .crc32c = record.crc32c,
                  .modified_unix_us = record.modified_unix_us};
  Decoder decoder(record.metadata);
  while (!decoder.remaining().empty()) {
    const std::string_view name = decoder.ReadView();
    info.metadata.emplace(name, decoder.ReadView());
  }
  if (!decoder.ok() && IsUnresolvedVersion(record.position)) {
    return MakeError(StatusCode::kCorrupted,
                     "the newest version of key '{}' is unknown after a salvage; see `kaskade quarantine list`",
                     EscapeText(info.key));
  }
  if (!decoder.ok())
    return MakeError(StatusCode::kCorrupted, "the stored metadata of key '{}' is malformed", EscapeText(info.key));
  return info;
}

ByteRange ClipRange(ByteRange range, uint64_t size) {
  const uint64_t offset = std::min(range.offset, size);
  return {.offset = offset, .length = std::min(range.length, size - offset)};
}

bool IsChunkValid(const Chunk& chunk, const ObjectRecord& record, ByteRange range) {
  return chunk.data.size() == range.length && (range.length != record.size || chunk.crc32c == record.crc32c) &&
         ComputeCrc32c(chunk.data.view()) == chunk.crc32c;
}

}  // namespace kaskade
