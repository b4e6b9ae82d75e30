#pragma once

// One block of an index file: its entries, possibly compressed, and then their checksum (docs/formats.md).

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/check.h"
#include "base/codec.h"

namespace kaskade {

// A key's value, or nothing if the entry deletes the key from the older runs.
using IndexValue = std::optional<std::string_view>;

struct BlockEntry {
  size_t shared_size = 0;  // The key's first bytes are those of the previous key of the block.
  std::string_view key_suffix;
  IndexValue value;
};

// Removes the first entry from `entries`, which have a verified checksum.
inline BlockEntry TakeBlockEntry(std::string_view& entries) {
  BlockEntry entry;
  Decoder decoder(entries);
  bool has_value = false;
  decoder.Read(entry.shared_size);
  entry.key_suffix = decoder.ReadView();
  decoder.Read(has_value);
  if (has_value) entry.value = decoder.ReadView();
  KASKADE_CHECK(decoder.ok());
  entries = decoder.remaining();
  return entry;
}

// The checksum depends on the block's position, so that a misdirected write is damage.
inline uint32_t GetBlockSeed(uint64_t file_id, uint32_t block) { return static_cast<uint32_t>(file_id << 16) | block; }

// Turns the entries from `start` of `buffer` into a block.
void SealIndexBlock(std::string& buffer, size_t start, uint32_t seed, bool compresses);

bool HasValidChecksum(std::string_view block, uint32_t seed);

// Returns the entries of `block`, which has a valid checksum. Those of a compressed block replace `decompressed`, which
// may be the string that `block` views.
std::string_view GetBlockEntries(std::string_view block, std::string& decompressed);

// Returns whether `block` is valid, after the correction of one flipped bit if that is needed.
bool CorrectIndexBlock(std::span<char> block, uint32_t seed);

// Returns the size of the valid block at the start of `bytes`, if there is one. For a file without its offsets.
std::optional<size_t> FindBlockSize(std::string_view bytes, uint32_t seed);

}  // namespace kaskade
