#include "store/blob/staged_checksums.h"

#include <algorithm>
#include <vector>

#include "base/status.h"
#include "store/chunk.h"
#include "store/disk/arithmetic.h"

namespace kaskade {
namespace {

// It needs no checksum: that of each block starts with the blob's ID, and a blob of another group expires.
struct Header {
  uint64_t group = 0;
  RequestId blob;
};

}  // namespace

uint64_t GetChecksumFileSize(uint64_t blob_size) {
  return sizeof(Header) + (blob_size / kBlobBlockSize * sizeof(uint32_t));
}

uint64_t GetChecksummedSize(uint64_t file_size) {
  return SubtractOrZero(file_size, sizeof(Header)) / sizeof(uint32_t) * kBlobBlockSize;
}

std::string EncodeStagedChecksums(GroupId group, RequestId blob, const BlockChecksums& checksums, uint64_t offset) {
  const Header header{group, blob};
  std::string bytes(reinterpret_cast<const char*>(&header), offset == 0 ? sizeof(header) : 0);
  const std::string_view crcs = checksums.GetBytes().substr(0, GetChecksumFileSize(checksums.size()) - sizeof(header));
  return bytes.append(crcs.substr(SubtractOrZero(offset, sizeof(header))));
}

Result<StagedChecksums> ReadStagedChecksums(const std::filesystem::path& path, uint64_t blob_size) {
  const auto file = File::Open(path);
  if (!file.ok()) return file.status();
  Header header;
  KASKADE_RETURN_IF_ERROR((*file)->Read(0, {reinterpret_cast<char*>(&header), sizeof(header)}));
  std::vector<uint32_t> crcs(std::min(GetChecksummedSize((*file)->GetSize()), blob_size) / kBlobBlockSize);
  KASKADE_RETURN_IF_ERROR(
      (*file)->Read(sizeof(header), {reinterpret_cast<char*>(crcs.data()), crcs.size() * sizeof(uint32_t)}));
  const uint64_t size = crcs.size() * kBlobBlockSize;
  return StagedChecksums{static_cast<GroupId>(header.group), header.blob, BlockChecksums(header.blob, size, crcs)};
}

}  // namespace kaskade
