#include "store/disk/sealed_block.h"

#include "base/checksum.h"

namespace kaskade {

std::string SealBlock(std::string content, size_t block_size) {
  content.resize(block_size - sizeof(uint32_t));
  const uint32_t crc = ComputeCrc32c(content);
  return content.append(reinterpret_cast<const char*>(&crc), sizeof(crc));
}

std::optional<std::string> ReadSealedBlock(const File& file, uint64_t offset, size_t block_size) {
  std::string block(block_size, '\0');
  if (!file.Read(offset, block).ok() || SealBlock(block, block_size) != block) return std::nullopt;
  return block;
}

}  // namespace kaskade
