#pragma once

// The Reed-Solomon trailer of an immutable file, from which damaged sectors are reconstructed (docs/formats.md).

#include <span>
#include <string>
#include <string_view>

#include "store/files/file_system.h"

namespace kaskade {

inline constexpr size_t kSectorBytes = 4096;

// Computes the trailer that follows a file's content.
class ParityEncoder {
 public:
  // Adds the next bytes of the content.
  void Add(std::string_view bytes);
  std::string Finish();

 private:
  void EncodeStripe(std::string_view stripe);

  uint64_t content_bytes_ = 0;
  std::string partial_stripe_;
  std::string parity_;
  std::string checksums_;
};

// Returns the size of a file with `content_bytes` and its trailer.
uint64_t GetSizeWithParity(uint64_t content_bytes);

// Reads `output` from `offset` of the content, and reconstructs its damaged sectors as far as the trailer allows. The
// other sectors are as stored, or zeros if they are unreadable, so the caller must verify the result.
void ReadWithParity(const File& file, uint64_t content_bytes, uint64_t offset, std::span<char> output);

}  // namespace kaskade
