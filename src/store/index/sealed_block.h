#pragma once

// The fixed-size blocks of the identity and the sync mark, which are overwritten in place (docs/formats.md).

#include <string>

#include "store/files/file_system.h"

namespace kaskade {

// Pads `content` with zeros and ends it with its checksum.
std::string SealBlock(std::string content, size_t block_size);
// Yields kCorrupted if the block at `offset` is incomplete or has a wrong checksum, and kUnavailable if reads fail.
Result<std::string> ReadSealedBlock(const File& file, uint64_t offset, size_t block_size);

}  // namespace kaskade
