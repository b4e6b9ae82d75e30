// Checks that the result of decoding an aws-chunked body does not depend on how the body is split.

#include "base/check.h"
#include "gateway/auth/aws_chunked.h"
#include "gateway/s3_error.h"

namespace kaskade::gateway {
namespace {

std::optional<std::string> DecodeInPieces(std::string_view body, size_t piece_size, bool is_signed) {
  AwsChunkedDecoder decoder(is_signed ? std::optional(SignatureChain("key", "time", "scope")) : std::nullopt, "a");
  std::string payload;
  try {
    for (size_t offset = 0; offset < body.size(); offset += piece_size) {
      std::string_view piece = body.substr(offset, piece_size);
      while (!piece.empty()) payload += decoder.Decode(piece);
    }
    return payload + decoder.Finish();
  } catch (const S3Error&) {
    return std::nullopt;
  }
}

}  // namespace
}  // namespace kaskade::gateway

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using kaskade::gateway::DecodeInPieces;
  const std::string_view body(data, size);
  KASKADE_CHECK(DecodeInPieces(body, 1 + size % 7, false) == DecodeInPieces(body, size, false));
  KASKADE_CHECK(!DecodeInPieces(body, size, true));
  return 0;
}
