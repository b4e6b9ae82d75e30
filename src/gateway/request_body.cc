#include "gateway/request_body.h"

#include "base/base64.h"
#include "gateway/http/http_parser.h"
#include "gateway/runtime/memory_budget.h"
#include "gateway/runtime/request_scope.h"
#include "gateway/s3_error.h"
#include "gateway/text.h"
#include "gateway/xml.h"

namespace kaskade::gateway {
namespace {

constexpr std::string_view kSignedChunks = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD";
constexpr std::string_view kSignedChunksWithTrailer = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER";
constexpr std::string_view kUnsignedChunksWithTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER";

Algorithm ParseChecksumHeaderName(std::string_view name) {
  for (const Algorithm algorithm : kChecksumAlgorithms) {
    if (GetChecksumHeaderName(algorithm) == name) return algorithm;
  }
  throw S3Error(kNotImplemented, "The checksum {} is not supported.", name);
}

[[noreturn]] void RefuseSeveralChecksums() { throw S3Error(kInvalidRequest, "The request has several checksums."); }

// Requires: the request's x-amz-content-sha256, `payload_hash`, does not declare chunks.
void RefuseUndeclaredChunks(const S3Request& request, std::string_view payload_hash) {
  const std::optional<uint64_t> size = request.http.content_length;
  const std::string encodings = ConvertToLowercase(request.FindHeader("content-encoding").value_or(""));
  const bool has_encoding = std::ranges::count(SplitList(encodings), "aws-chunked") != 0;
  const std::optional<uint64_t> decoded_size = request.FindNumericHeader("x-amz-decoded-content-length");
  if ((has_encoding && (size != 0 || payload_hash == kUnsignedPayload)) || (decoded_size && decoded_size != size)) {
    throw S3Error(kInvalidArgument,
                  "Content-Encoding aws-chunked and x-amz-decoded-content-length need an x-amz-content-sha256 that "
                  "starts with STREAMING-, not {}.",
                  payload_hash);
  }
}

}  // namespace

StatedChecksum FindChecksumHeader(const S3Request& request) {
  StatedChecksum checksum;
  for (const Algorithm algorithm : kChecksumAlgorithms) {
    const auto value = request.FindHeader(GetChecksumHeaderName(algorithm));
    if (!value) continue;
    if (checksum.algorithm != Algorithm::kNone) RefuseSeveralChecksums();
    checksum = {algorithm, std::string(*value)};
  }
  return checksum;
}

Algorithm FindRequestedAlgorithm(const S3Request& request) {
  auto name = request.FindHeader("x-amz-checksum-algorithm");
  if (!name) name = request.FindHeader("x-amz-sdk-checksum-algorithm");
  return name ? ParseChecksumHeaderName("x-amz-checksum-" + ConvertToLowercase(*name)) : Algorithm::kNone;
}

RequestBody::RequestBody(const S3Request& request, Authentication authentication, ByteSource& http_body)
    : http_body_(http_body), size_(request.http.content_length), checksum_(FindChecksumHeader(request)) {
  if (const auto md5 = request.FindHeader("content-md5")) {
    expected_md5_ = DecodeBase64(*md5);
    if (!expected_md5_ || expected_md5_->size() != 16) {
      throw S3Error(kInvalidDigest, "Content-MD5 is not the Base64 encoding of 16 bytes.");
    }
  }
  const std::string& hash = authentication.payload_hash;
  const std::string trailer_name = ConvertToLowercase(request.FindHeader("x-amz-trailer").value_or(""));
  has_trailer_ = !trailer_name.empty();
  if (has_trailer_) {
    if (hash != kSignedChunksWithTrailer && hash != kUnsignedChunksWithTrailer) {
      throw S3Error(kInvalidRequest, "x-amz-trailer needs an x-amz-content-sha256 that ends in -TRAILER.");
    }
    if (checksum_.algorithm != Algorithm::kNone) RefuseSeveralChecksums();
    checksum_.algorithm = ParseChecksumHeaderName(trailer_name);
  }
  if (checksum_.algorithm != Algorithm::kNone) {
    const Algorithm requested = FindRequestedAlgorithm(request);
    if (requested != Algorithm::kNone && requested != checksum_.algorithm) {
      throw S3Error(kBadDigest, "The checksum algorithm is {}, but the request has {}.", GetAlgorithmName(requested),
                    GetChecksumHeaderName(checksum_.algorithm));
    }
  }
  if (hash == kSignedChunks || hash == kSignedChunksWithTrailer || hash == kUnsignedChunksWithTrailer) {
    std::optional<SignatureChain> chain;
    if (hash != kUnsignedChunksWithTrailer) chain = std::move(authentication.chain);
    decoder_.emplace(std::move(chain), trailer_name);
    size_ = request.FindNumericHeader("x-amz-decoded-content-length");
    return;
  }
  if (hash.starts_with("STREAMING-")) {
    throw S3Error(kNotImplemented, "The x-amz-content-sha256 {} is not supported.", hash);
  }
  RefuseUndeclaredChunks(request, hash);
  if (hash != kUnsignedPayload) {
    expected_sha256_ = DecodeHex(hash).value_or("");
    if (expected_sha256_.size() != 32) throw S3Error(kInvalidArgument, "x-amz-content-sha256 is not a SHA-256.");
    sha256_.emplace(Algorithm::kSha256);
  }
}

Task<> RequestBody::Prefetch(Executor& executor, size_t (*get_memory_size)(std::optional<uint64_t>)) {
  RequestScope* scope = co_await CurrentScope();
  MemoryReservation unlimited_memory;
  MemoryReservation& prefix_memory = scope != nullptr ? scope->GetPrefixMemory() : unlimited_memory;
  co_await prefix_memory.Reserve(MemoryClass::kBodyPrefix, kMaxBodyPrefixSize + kMaxHeaderSize, executor);
  while (!has_ended_ && prefix_.size() <= kMaxBodyPrefixSize) prefix_ += co_await Receive(std::span<char>());
  prefix_.shrink_to_fit();
  prefix_memory.Shrink(prefix_.size() + 1);
  has_unread_prefix_ = !prefix_.empty();
  if (has_ended_) size_ = prefix_.size();
  co_await ReserveMemory(executor, get_memory_size(size_));
  prefix_memory.Release();
}

Task<std::string_view> RequestBody::ReadInto(std::span<char> output) {
  if (std::exchange(has_unread_prefix_, false)) return ReadPrefix();
  std::string().swap(prefix_);
  return Receive(output);
}

Task<std::string_view> RequestBody::ReadPrefix() { co_return prefix_; }

Task<std::string_view> RequestBody::Receive(std::span<char> output) {
  if (has_ended_) co_return std::string_view();
  if (decoder_) output = {};  // It would also get the framing.
  std::string_view data;
  while (data.empty()) {
    if (undecoded_.empty()) undecoded_ = co_await http_body_.ReadInto(output);
    if (undecoded_.empty()) {
      VerifyEnd();
      has_ended_ = true;
      break;
    }
    data = decoder_ ? decoder_->Decode(undecoded_) : std::exchange(undecoded_, std::string_view());
  }
  if (received_size_ == 0) co_await FairTurn(FlowKind::kRequest, FairQueue::kRequestCost);
  if (!data.empty()) co_await WaitForPayloadTurn(data.size());
  received_size_ += data.size();
  if (size_ && received_size_ > *size_) throw S3Error(kIncompleteBody, "The body exceeds its stated {} bytes.", *size_);
  if (sha256_) sha256_->Update(data);
  co_return data;
}

void RequestBody::VerifyEnd() {
  if (decoder_) {
    std::string trailer_value = decoder_->Finish();
    if (has_trailer_) checksum_.value = std::move(trailer_value);
  }
  if (size_ && received_size_ != *size_) {
    throw S3Error(kIncompleteBody, "The body has {} of its stated {} bytes.", received_size_, *size_);
  }
  if (sha256_) VerifyPayloadHash(sha256_->Finish());
}

bool RequestBody::DelegatePayloadHash() {
  sha256_.reset();
  return !expected_sha256_.empty();
}

void RequestBody::VerifyPayloadHash(std::string_view sha256) const {
  if (!expected_sha256_.empty() && sha256 != expected_sha256_) {
    throw S3Error(kContentSha256Mismatch, "x-amz-content-sha256 does not match the body.");
  }
}

void RequestBody::VerifyContent(const Content& content) const {
  if (expected_md5_ && *expected_md5_ != content.md5) throw S3Error(kBadDigest, "Content-MD5 does not match the body.");
  if (checksum_.algorithm != Algorithm::kNone && checksum_.value != FormatChecksum(content.checksum)) {
    throw S3Error(kBadDigest, "{} does not match the body.", GetChecksumHeaderName(checksum_.algorithm));
  }
}

Task<> RequestBody::VerifyEmpty() {
  std::string_view data;
  if (size_.value_or(0) == 0) data = co_await Read();
  if (size_.value_or(data.size()) != 0) throw S3Error(kUnexpectedContent, "This operation takes no body.");
  if (expected_md5_) VerifyContent({0, ComputeDigest(Algorithm::kMd5, "")});
}

Task<std::string> RequestBody::ReadDocument(Executor& executor) {
  const size_t max_size = std::min<uint64_t>(size_.value_or(kMaxXmlSize), kMaxXmlSize);
  co_await ReserveMemory(executor, 2 * max_size + GetBodyBufferSize(size_));  // The text, and what is parsed from it.
  std::string document;
  document.reserve(max_size);
  while (true) {
    if (size_.value_or(document.size()) > kMaxXmlSize) {
      throw S3Error(kMaxMessageLengthExceeded, "The XML body exceeds {} bytes.", kMaxXmlSize);
    }
    const std::string_view data = co_await Read();
    if (data.empty()) break;
    document += data;
  }
  VerifyContent({document.size(),
                 ComputeDigest(Algorithm::kMd5, document),
                 {checksum_.algorithm, false, ComputeDigest(checksum_.algorithm, document)}});
  co_return document;
}

}  // namespace kaskade::gateway
