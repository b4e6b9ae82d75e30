#include "store/index/sealed_block.h"

#include "base/checksum.h"
#include "base/status.h"

namespace kaskade {

std::string SealBlock(std::string content, size_t block_size) {
  content.resize(block_size - sizeof(uint32_t));
  const uint32_t crc = ComputeCrc32c(content);
  return content.append(reinterpret_cast<const char*>(&crc), sizeof(crc));
}

Result<std::string> ReadSealedBlock(const File& file, uint64_t offset, size_t block_size) {
  std::string block(block_size, '\0');
  KASKADE_RETURN_IF_ERROR(file.Read(offset, block));
  if (SealBlock(block, block_size) == block) return block;
  return MakeError(StatusCode::kCorrupted, "the block at offset {} of {} has a wrong checksum", offset,
                   file.path().string());
}

}  // namespace kaskade
