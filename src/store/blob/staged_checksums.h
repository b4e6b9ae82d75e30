#pragma once

// The checksum file of an incomplete blob lets it outlive a crash (docs/formats.md). It holds the blob's group and ID,
// and then the checksums of its whole blocks. Neither file needs a sync to be safe, since a start verifies the bytes.

#include <filesystem>
#include <string>

#include "store/blob/blob_file.h"

namespace kaskade {

struct StagedChecksums {
  GroupId group = 0;
  RequestId blob;
  BlockChecksums checksums;
};

// Returns the size of a checksum file that covers the whole blocks in `blob_size` bytes, and the reverse.
uint64_t GetChecksumFileSize(uint64_t blob_size);
uint64_t GetChecksummedSize(uint64_t file_size);

// Returns the bytes of the checksum file from `offset` on. Requires: `offset` is 0 or an earlier size of that file.
std::string EncodeStagedChecksums(GroupId group, RequestId blob, const BlockChecksums& checksums, uint64_t offset);
// Returns the checksums of at most `blob_size` bytes.
Result<StagedChecksums> ReadStagedChecksums(const std::filesystem::path& path, uint64_t blob_size);

}  // namespace kaskade
