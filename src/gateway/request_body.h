#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "gateway/auth/aws_chunked.h"
#include "gateway/auth/signature.h"
#include "gateway/layout.h"
#include "gateway/s3_request.h"

namespace kaskade::gateway {

// The checksum that a request states in an x-amz-checksum-* header or trailer.
struct StatedChecksum {
  Algorithm algorithm = Algorithm::kNone;
  std::string value;
};

// Throws if the request has several checksum headers.
StatedChecksum FindChecksumHeader(const S3Request& request);

// Returns the algorithm named by x-amz-checksum-algorithm or x-amz-sdk-checksum-algorithm, or kNone.
Algorithm FindRequestedAlgorithm(const S3Request& request);

// The decoded body of an authenticated request. Read reports the end only after it has verified the size and the
// payload's signature. Throws S3Error.
class RequestBody final : public ByteSource {
 public:
  RequestBody(const S3Request& request, Authentication authentication, ByteSource& http_body);

  Task<std::string_view> Read() override { return ReadInto({}); }
  Task<std::string_view> ReadInto(std::span<char> output) override;
  TimePoint GetArrivalTime() const override { return http_body_.GetArrivalTime(); }
  bool IsOrderedByConnection() const override { return http_body_.IsOrderedByConnection(); }

  // For a body of unknown size, before its first Read. Buffers its start, so that GetSize knows the size of a small
  // one, and then reserves `get_memory_size(GetSize())` for the request.
  Task<> Prefetch(Executor& executor, size_t (*get_memory_size)(std::optional<uint64_t>));

  // Returns the stated size, which a request with Transfer-Encoding may lack.
  std::optional<uint64_t> GetSize() const { return size_; }
  // Returns the algorithm with which the `content` of VerifyContent must be computed.
  Algorithm GetChecksumAlgorithm() const { return checksum_.algorithm; }
  // Makes the x-amz-checksum-* headers not apply to the body.
  void IgnoreChecksum() { checksum_ = {}; }

  // Makes it the caller's duty to call VerifyPayloadHash. Returns whether that needs the SHA-256 of the body.
  bool DelegatePayloadHash();
  void VerifyPayloadHash(std::string_view sha256) const;

  // Compares `content` with Content-MD5 and the stated checksum. Requires: Read has reported the end.
  void VerifyContent(const Content& content) const;

  // For an operation that takes no body: throws if the request has one, or states the digest of one.
  Task<> VerifyEmpty();
  // Reads and verifies a body of at most kMaxXmlSize bytes.
  Task<std::string> ReadDocument(Executor& executor);

 private:
  Task<std::string_view> Receive(std::span<char> output);
  Task<std::string_view> ReadPrefix();
  void VerifyEnd();

  ByteSource& http_body_;
  std::optional<uint64_t> size_;
  uint64_t received_size_ = 0;
  std::optional<AwsChunkedDecoder> decoder_;
  std::string_view undecoded_;
  std::string expected_sha256_;
  std::optional<Hasher> sha256_;
  std::optional<std::string> expected_md5_;
  StatedChecksum checksum_;
  std::string prefix_;
  bool has_unread_prefix_ = false;
  bool has_ended_ = false;
  bool has_trailer_ = false;
};

}  // namespace kaskade::gateway
