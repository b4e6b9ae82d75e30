#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "gateway/auth/signature.h"
#include "gateway/http/http.h"
#include "gateway/objects/digest.h"

namespace kaskade::gateway {

// Decodes an aws-chunked body incrementally, in constant memory. It yields a chunk's bytes before it has verified the
// chunk's signature, so the caller must publish nothing until Finish returns. Throws S3Error.
class AwsChunkedDecoder {
 public:
  // `chain` is set if chunks are signed. `trailer_name` is the lowercase x-amz-trailer, or empty if there is none.
  AwsChunkedDecoder(std::optional<SignatureChain> chain, std::string trailer_name);

  // Removes bytes from `input` and returns the next payload bytes among them. Empty only once `input` is used up.
  std::string_view Decode(std::string_view& input);

  // Verifies that the body is complete, and returns the value of the trailer.
  std::string Finish();

 private:
  enum class State : uint8_t { kChunkHeader, kChunkData, kChunkEnd, kTrailer };

  void HandleLine(std::string_view line);
  void HandleTrailerLine(std::string_view line);
  void VerifyChunk();

  std::optional<SignatureChain> chain_;
  const std::string trailer_name_;
  Hasher chunk_hasher_;
  State state_ = State::kChunkHeader;
  std::string line_;
  uint64_t remaining_chunk_size_ = 0;
  std::string chunk_signature_;
  size_t trailer_line_count_ = 0;
  std::optional<std::string> trailer_value_;
  std::string trailer_signature_;
};

}  // namespace kaskade::gateway
