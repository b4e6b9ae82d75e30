#pragma once

// The fixed-size blocks of the identity and the sync mark, which are overwritten in place (docs/formats.md).

#include <optional>
#include <string>

#include "store/disk/file_system.h"

namespace kaskade {

// Pads `content` with zeros and ends it with its checksum.
std::string SealBlock(std::string content, size_t block_size);
// Returns nothing if the block at `offset` is unreadable or has a wrong checksum.
std::optional<std::string> ReadSealedBlock(const File& file, uint64_t offset, size_t block_size);

}  // namespace kaskade
