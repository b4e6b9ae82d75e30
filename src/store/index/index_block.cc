#include "store/index/index_block.h"

#include <lz4.h>

#include <cstring>

#include "base/checksum.h"
#include "store/scrub/bit_correction.h"

namespace kaskade {
namespace {

constexpr size_t kCrcBytes = sizeof(uint32_t);
constexpr size_t kMaxSearchedBlockBytes = size_t{4} << 20;
constexpr size_t kMaxCompressionRatio = 255;  // Of LZ4.

uint32_t LoadCrc(std::string_view bytes, size_t offset) {
  uint32_t crc = 0;
  std::memcpy(&crc, bytes.data() + offset, kCrcBytes);
  return crc;
}

std::string_view GetBody(std::string_view block) { return block.substr(0, block.size() - kCrcBytes); }

uint32_t ComputeSyndrome(std::string_view block, uint32_t seed) {
  return ComputeCrc32c(GetBody(block), seed) ^ LoadCrc(block, block.size() - kCrcBytes);
}

// Replaces the entries from `start` of `buffer` with their size and their LZ4 block, if that is shorter. The first byte
// of uncompressed entries is 0, since the first key shares nothing.
void CompressEntries(std::string& buffer, size_t start) {
  thread_local std::string compressed;
  const std::string_view entries = std::string_view(buffer).substr(start);
  const std::string encoded_size = Encode(entries.size());
  compressed.resize(entries.size() - encoded_size.size() - 1);
  const int size = LZ4_compress_default(entries.data(), compressed.data(), static_cast<int>(entries.size()),
                                        static_cast<int>(compressed.size()));
  if (size > 0) buffer.erase(start).append(encoded_size).append(compressed, 0, size);
}

bool DecompressEntries(std::string_view body, std::string& entries) {
  thread_local std::string output;
  Decoder decoder(body);
  uint32_t size = 0;
  decoder.Read(size);
  if (size > kMaxCompressionRatio * body.size()) return false;
  output.resize(size);
  const std::string_view input = decoder.remaining();
  const int actual_size =
      LZ4_decompress_safe(input.data(), output.data(), static_cast<int>(input.size()), static_cast<int>(size));
  entries.swap(output);
  return actual_size == std::ssize(entries);
}

// A checksum that was searched for may match by chance.
bool IsWellFormed(std::string_view body) {
  std::string entries(body);
  if (body.front() != 0 && !DecompressEntries(body, entries)) return false;
  Decoder decoder(entries);
  for (size_t key_size = 0; decoder.ok() && !decoder.remaining().empty();) {
    size_t shared_size = 0;
    std::string key_suffix;
    std::optional<std::string> value;
    decoder.Read(shared_size);
    decoder.Read(key_suffix);
    decoder.Read(value);
    if (shared_size > key_size || key_suffix.empty()) return false;
    key_size = shared_size + key_suffix.size();
  }
  return decoder.ok();
}

}  // namespace

void SealIndexBlock(std::string& buffer, size_t start, uint32_t seed, bool compresses) {
  if (compresses) CompressEntries(buffer, start);
  const uint32_t crc = ComputeCrc32c(std::string_view(buffer).substr(start), seed);
  buffer.append(reinterpret_cast<const char*>(&crc), kCrcBytes);
}

bool HasValidChecksum(std::string_view block, uint32_t seed) {
  return block.size() > kCrcBytes && ComputeSyndrome(block, seed) == 0;
}

std::string_view GetBlockEntries(std::string_view block, std::string& decompressed) {
  if (block.front() == 0) return GetBody(block);
  KASKADE_CHECK(DecompressEntries(GetBody(block), decompressed));
  return decompressed;
}

bool CorrectIndexBlock(std::span<char> block, uint32_t seed) {
  const std::string_view bytes(block.data(), block.size());
  if (HasValidChecksum(bytes, seed)) return true;
  if (block.size() <= kCrcBytes) return false;
  std::string corrected(GetBody(bytes));
  if (!CorrectFlippedBit(corrected, ComputeSyndrome(bytes, seed)) || !IsWellFormed(corrected)) return false;
  SealIndexBlock(corrected, 0, seed, /*compresses=*/false);
  corrected.copy(block.data(), block.size());
  return true;
}

std::optional<size_t> FindBlockSize(std::string_view bytes, uint32_t seed) {
  uint32_t crc = seed;
  for (size_t size = 1; size + kCrcBytes <= std::min(bytes.size(), kMaxSearchedBlockBytes); ++size) {
    crc = ComputeCrc32c(bytes.substr(size - 1, 1), crc);
    if (crc == LoadCrc(bytes, size) && IsWellFormed(bytes.substr(0, size))) return size + kCrcBytes;
  }
  return std::nullopt;
}

}  // namespace kaskade
