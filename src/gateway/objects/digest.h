#pragma once

// The hashes of S3. Every digest is a string of raw bytes; that of a CRC is big-endian.

#include <openssl/types.h>

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "gateway/objects/md5.h"

namespace kaskade::gateway {

// The values are stored.
enum class Algorithm : uint8_t { kNone, kCrc32, kCrc32c, kCrc64Nvme, kSha1, kSha256, kMd5 };

// The algorithms of the x-amz-checksum-* headers.
inline constexpr std::array kChecksumAlgorithms = {Algorithm::kCrc32, Algorithm::kCrc32c, Algorithm::kCrc64Nvme,
                                                   Algorithm::kSha1, Algorithm::kSha256};

// Returns S3's name, such as "CRC32C".
std::string_view GetAlgorithmName(Algorithm algorithm);
// Returns a header name such as "x-amz-checksum-crc32c".
std::string_view GetChecksumHeaderName(Algorithm algorithm);
bool IsCrc(Algorithm algorithm);

// Computes one digest incrementally. That of kNone is empty.
class Hasher {
 public:
  explicit Hasher(Algorithm algorithm);

  void Update(std::string_view data);
  // Returns the digest, and starts a new one.
  std::string Finish();
  // Returns null for other algorithms.
  Md5* FindMd5() { return algorithm_ == Algorithm::kMd5 ? &md5_ : nullptr; }

 private:
  Algorithm algorithm_;
  uint64_t crc_ = 0;
  Md5 md5_;
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context_;
};

std::string ComputeDigest(Algorithm algorithm, std::string_view data);
std::string ComputeHmacSha1(std::string_view key, std::string_view data);
std::string ComputeHmacSha256(std::string_view key, std::string_view data);

// Returns the CRC of a concatenation from the CRCs of its two pieces. Requires: `IsCrc(algorithm)`.
std::string CombineCrcs(Algorithm algorithm, std::string_view first, std::string_view second, uint64_t second_size);

}  // namespace kaskade::gateway
