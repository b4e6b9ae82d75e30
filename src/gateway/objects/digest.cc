#include "gateway/objects/digest.h"

#include <isa-l/crc.h>
#include <nettle/hmac.h>
#include <openssl/evp.h>
#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include <boost/endian/conversion.hpp>
#include <cstring>
#include <utility>

#include "base/check.h"
#include "base/checksum.h"
#include "base/crc_polynomial.h"

namespace kaskade::gateway {
namespace {

constexpr CrcPolynomial<uint32_t> kCrc32Polynomial(0xEDB88320);
constexpr CrcPolynomial<uint64_t> kCrc64NvmePolynomial(0x9A6C9329AC4BC9B5);

struct AlgorithmInfo {
  std::string_view name;
  std::string_view header_name;
  size_t digest_size = 0;
};

constexpr std::array<AlgorithmInfo, 7> kAlgorithms = {{
    {"", "", 0},
    {"CRC32", "x-amz-checksum-crc32", 4},
    {"CRC32C", "x-amz-checksum-crc32c", 4},
    {"CRC64NVME", "x-amz-checksum-crc64nvme", 8},
    {"SHA1", "x-amz-checksum-sha1", 20},
    {"SHA256", "x-amz-checksum-sha256", 32},
    {"MD5", "content-md5", 16},
}};

constexpr const AlgorithmInfo& GetInfo(Algorithm algorithm) { return kAlgorithms.at(static_cast<size_t>(algorithm)); }

const uint8_t* GetBytes(std::string_view data) { return reinterpret_cast<const uint8_t*>(data.data()); }

// Fetched once: OpenSSL otherwise searches its providers, under a lock, for each digest.
const EVP_MD* GetOpenSslDigest(Algorithm algorithm) {
  static const EVP_MD* const sha1 = EVP_MD_fetch(nullptr, "SHA1", nullptr);
  static const EVP_MD* const sha256 = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  return algorithm == Algorithm::kSha1 ? sha1 : sha256;
}

// Entry [n][b] is the remainder of byte b followed by n zero bytes. ISA-L 2.30 lacks this polynomial.
constexpr auto kCrc64Tables = [] {
  std::array<std::array<uint64_t, 256>, 8> tables{};
  for (size_t byte = 0; byte < 256; ++byte) {
    uint64_t value = byte;
    for (auto& table : tables) {
      for (int bit = 0; bit < 8; ++bit) value = kCrc64NvmePolynomial.MultiplyByX(value);
      table[byte] = value;
    }
  }
  return tables;
}();

uint64_t UpdateCrc64WithTables(uint64_t crc, std::string_view data) {
  for (; data.size() >= 8; data.remove_prefix(8)) {
    const uint64_t word = crc ^ boost::endian::load_little_u64(GetBytes(data));
    crc = 0;
#pragma GCC unroll 8
    for (size_t index = 0; index < 8; ++index) crc ^= kCrc64Tables[7 - index][(word >> (8 * index)) & 0xFF];
  }
  for (const char byte : data) crc = (crc >> 8) ^ kCrc64Tables[0][(crc ^ static_cast<uint8_t>(byte)) & 0xFF];
  return crc;
}

#if defined(__x86_64__)
constexpr size_t kFoldSize = 128;

// Returns x^exponent modulo the polynomial.
constexpr int64_t ComputeCrc64Power(size_t exponent) {
  uint64_t power = uint64_t{1} << 63;
  for (; exponent != 0; --exponent) power = kCrc64NvmePolynomial.MultiplyByX(power);
  return static_cast<int64_t>(power);
}

// Folds the whole blocks of kFoldSize bytes into one that has the same remainder, by carry-less multiplication, and
// removes them from `data`. Requires: there is at least one.
[[gnu::target("pclmul")]] uint64_t UpdateCrc64ByFolding(uint64_t crc, std::string_view& data) {
  // The product of two bit-reflected values has a further factor of x.
  constexpr int64_t kFirstWordFactor = ComputeCrc64Power(8 * kFoldSize + 63);
  constexpr int64_t kSecondWordFactor = ComputeCrc64Power(8 * kFoldSize - 1);
  const __m128i factors = _mm_set_epi64x(kSecondWordFactor, kFirstWordFactor);
  __m128i sums[kFoldSize / sizeof(__m128i)];  // NOLINT(modernize-avoid-c-arrays): a template would drop its attributes.
  std::memcpy(sums, data.data(), kFoldSize);
  sums[0] ^= _mm_set_epi64x(0, static_cast<int64_t>(crc));
  for (data.remove_prefix(kFoldSize); data.size() >= kFoldSize; data.remove_prefix(kFoldSize)) {
    const char* input = data.data();
#pragma GCC unroll 8
    for (__m128i& sum : sums) {
      __m128i words;
      std::memcpy(&words, input, sizeof(words));
      input += sizeof(words);
      sum = _mm_clmulepi64_si128(sum, factors, 0x00) ^ _mm_clmulepi64_si128(sum, factors, 0x11) ^ words;
    }
  }
  return UpdateCrc64WithTables(0, {reinterpret_cast<const char*>(sums), kFoldSize});
}
#endif

uint64_t ComputeCrc64Nvme(std::string_view data, uint64_t prefix_crc) {
  uint64_t crc = ~prefix_crc;
#if defined(__x86_64__)
  if (data.size() >= kFoldSize && __builtin_cpu_supports("pclmul")) crc = UpdateCrc64ByFolding(crc, data);
#endif
  return ~UpdateCrc64WithTables(crc, data);
}

std::string EncodeCrc(uint64_t crc, size_t size) {
  std::string digest(size, '\0');
  for (size_t index = 0; index < size; ++index) digest[size - 1 - index] = static_cast<char>(crc >> (8 * index));
  return digest;
}

uint64_t DecodeCrc(std::string_view digest) {
  uint64_t crc = 0;
  for (const char byte : digest) crc = crc << 8 | static_cast<uint8_t>(byte);
  return crc;
}

}  // namespace

std::string_view GetAlgorithmName(Algorithm algorithm) { return GetInfo(algorithm).name; }
std::string_view GetChecksumHeaderName(Algorithm algorithm) { return GetInfo(algorithm).header_name; }
bool IsCrc(Algorithm algorithm) {
  return algorithm == Algorithm::kCrc32 || algorithm == Algorithm::kCrc32c || algorithm == Algorithm::kCrc64Nvme;
}

Hasher::Hasher(Algorithm algorithm) : algorithm_(algorithm), context_(nullptr, EVP_MD_CTX_free) {
  if (algorithm != Algorithm::kSha1 && algorithm != Algorithm::kSha256) return;
  context_.reset(EVP_MD_CTX_new());
  KASKADE_CHECK(EVP_DigestInit_ex2(context_.get(), GetOpenSslDigest(algorithm), nullptr) == 1);
}

void Hasher::Update(std::string_view data) {
  if (context_) {
    KASKADE_CHECK(EVP_DigestUpdate(context_.get(), data.data(), data.size()) == 1);
  } else if (algorithm_ == Algorithm::kMd5) {
    md5_.Update(data);
  } else if (algorithm_ == Algorithm::kCrc32) {
    crc_ = crc32_gzip_refl(static_cast<uint32_t>(crc_), GetBytes(data), data.size());
  } else if (algorithm_ == Algorithm::kCrc32c) {
    crc_ = ComputeCrc32c(data, static_cast<uint32_t>(crc_));
  } else if (algorithm_ == Algorithm::kCrc64Nvme) {
    crc_ = ComputeCrc64Nvme(data, crc_);
  }
}

std::string Hasher::Finish() {
  if (algorithm_ == Algorithm::kMd5) return md5_.Finish();
  if (!context_) return EncodeCrc(std::exchange(crc_, 0), GetInfo(algorithm_).digest_size);
  std::string digest(GetInfo(algorithm_).digest_size, '\0');
  KASKADE_CHECK(EVP_DigestFinal_ex(context_.get(), reinterpret_cast<uint8_t*>(digest.data()), nullptr) == 1);
  KASKADE_CHECK(EVP_DigestInit_ex2(context_.get(), nullptr, nullptr) == 1);
  return digest;
}

std::string ComputeDigest(Algorithm algorithm, std::string_view data) {
  Hasher hasher(algorithm);
  hasher.Update(data);
  return hasher.Finish();
}

std::string ComputeHmacSha1(std::string_view key, std::string_view data) {
  std::string digest(SHA1_DIGEST_SIZE, '\0');
  hmac_sha1_ctx context;
  hmac_sha1_set_key(&context, key.size(), GetBytes(key));
  hmac_sha1_update(&context, data.size(), GetBytes(data));
  hmac_sha1_digest(&context, digest.size(), reinterpret_cast<uint8_t*>(digest.data()));
  return digest;
}

std::string ComputeHmacSha256(std::string_view key, std::string_view data) {
  std::string digest(GetInfo(Algorithm::kSha256).digest_size, '\0');
  // OpenSSL's HMAC allocates, and searches its providers under a lock, on each call.
  hmac_sha256_ctx context;
  hmac_sha256_set_key(&context, key.size(), GetBytes(key));
  hmac_sha256_update(&context, data.size(), GetBytes(data));
  hmac_sha256_digest(&context, digest.size(), reinterpret_cast<uint8_t*>(digest.data()));
  return digest;
}

std::string CombineCrcs(Algorithm algorithm, std::string_view first, std::string_view second, uint64_t second_size) {
  KASKADE_CHECK(IsCrc(algorithm));
  const auto combine = [&](const auto& polynomial) {
    return EncodeCrc(polynomial.CombineCrcs(DecodeCrc(first), DecodeCrc(second), second_size),
                     GetInfo(algorithm).digest_size);
  };
  if (algorithm == Algorithm::kCrc64Nvme) return combine(kCrc64NvmePolynomial);
  return combine(algorithm == Algorithm::kCrc32 ? kCrc32Polynomial : kCastagnoliPolynomial);
}

}  // namespace kaskade::gateway
