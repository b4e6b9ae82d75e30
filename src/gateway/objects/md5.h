#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace kaskade::gateway {

// MD5 (RFC 1321). Each step depends on the previous one, so one core can compute several digests in vector lanes in
// about the time of one. No library of Debian 12 offers that (journal/s3-peak.md).
class Md5 {
 public:
  static constexpr size_t kMaxLaneCount = 8;

  struct Lane {
    Md5* md5 = nullptr;
    std::string_view input;
  };

  // Returns how many lanes are worth using on this processor.
  static size_t GetLaneCount();
  // Hashes a prefix of each `input` and removes it. At least one becomes empty. Requires: 1 to kMaxLaneCount `lanes`,
  // with distinct objects.
  static void UpdateLanes(std::span<Lane> lanes);

  void Update(std::string_view data);
  // Returns the 16 bytes of the digest, and starts a new one.
  std::string Finish();

 private:
  static constexpr size_t kBlockSize = 64;

  // Moves bytes from `data` to `partial_block_`, and hashes that if it is then complete.
  void FillPartialBlock(std::string_view& data);

  std::array<uint32_t, 4> state_ = {0x67452301, 0xEFCDAB89, 0x98BADCFE, 0x10325476};
  uint64_t size_ = 0;
  std::array<char, kBlockSize> partial_block_{};  // Holds the last `size_ % kBlockSize` bytes.
};

}  // namespace kaskade::gateway
