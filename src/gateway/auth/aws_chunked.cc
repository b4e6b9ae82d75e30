#include "gateway/auth/aws_chunked.h"

#include "gateway/s3_error.h"
#include "gateway/text.h"

namespace kaskade::gateway {
namespace {

constexpr size_t kMaxLineSize = 256;
constexpr size_t kMaxTrailerLineCount = 8;

}  // namespace

AwsChunkedDecoder::AwsChunkedDecoder(std::optional<SignatureChain> chain, std::string trailer_name)
    : chain_(std::move(chain)),
      trailer_name_(std::move(trailer_name)),
      chunk_hasher_(chain_ ? Algorithm::kSha256 : Algorithm::kNone) {}

std::string_view AwsChunkedDecoder::Decode(std::string_view& input) {
  while (!input.empty()) {
    if (state_ == State::kChunkData) {
      const std::string_view data = input.substr(0, remaining_chunk_size_);
      input.remove_prefix(data.size());
      chunk_hasher_.Update(data);
      remaining_chunk_size_ -= data.size();
      if (remaining_chunk_size_ == 0) state_ = State::kChunkEnd;
      return data;
    }
    const size_t input_size = input.size();
    const std::string_view piece = TakeToken(input, '\n');
    if (line_.size() + piece.size() > kMaxLineSize) {
      throw S3Error(kIncompleteBody, "A line of the aws-chunked framing exceeds {} bytes.", kMaxLineSize);
    }
    line_ += piece;
    if (piece.size() == input_size) break;
    if (line_.ends_with('\r')) line_.pop_back();
    HandleLine(line_);
    line_.clear();
  }
  return {};
}

void AwsChunkedDecoder::HandleLine(std::string_view line) {
  if (state_ == State::kTrailer) {
    HandleTrailerLine(line);
  } else if (state_ == State::kChunkEnd) {
    if (!line.empty()) throw S3Error(kIncompleteBody, "An aws-chunked chunk is longer than its stated size.");
    VerifyChunk();
    state_ = State::kChunkHeader;
  } else {
    const std::optional<uint64_t> size = ParseUnsigned(TakeToken(line, ';'), 16);
    if (!size) throw S3Error(kIncompleteBody, "An aws-chunked chunk does not start with its hexadecimal size.");
    chunk_signature_ = TakeToken(line, '=') == "chunk-signature" ? line : "";
    remaining_chunk_size_ = *size;
    state_ = *size == 0 ? State::kTrailer : State::kChunkData;
    if (*size == 0) VerifyChunk();
  }
}

// SDKs differ in the blank lines that they send around trailers.
void AwsChunkedDecoder::HandleTrailerLine(std::string_view line) {
  if (++trailer_line_count_ > kMaxTrailerLineCount) {
    throw S3Error(kMalformedTrailer, "The trailer has more than {} lines.", kMaxTrailerLineCount);
  }
  if (line.empty()) return;
  const std::string name = ConvertToLowercase(TakeToken(line, ':'));
  if (name == "x-amz-trailer-signature" && chain_) {
    trailer_signature_ = TrimSpaces(line);
  } else if (!name.empty() && name == trailer_name_ && !trailer_value_) {
    trailer_value_ = TrimSpaces(line);
  } else {
    throw S3Error(kMalformedTrailer, "The trailer has a line that x-amz-trailer does not declare.");
  }
}

void AwsChunkedDecoder::VerifyChunk() {
  if (chain_) VerifySignature(chain_->SignChunk(chunk_hasher_.Finish()), chunk_signature_);
}

std::string AwsChunkedDecoder::Finish() {
  if (state_ != State::kTrailer) throw S3Error(kIncompleteBody, "The aws-chunked body lacks its final chunk.");
  HandleTrailerLine(line_);
  if (trailer_name_.empty()) return {};
  if (!trailer_value_) throw S3Error(kMalformedTrailer, "The declared trailer {} is missing.", trailer_name_);
  if (chain_) {
    VerifySignature(chain_->SignTrailer(fmt::format("{}:{}\n", trailer_name_, *trailer_value_)), trailer_signature_);
  }
  return *trailer_value_;
}

}  // namespace kaskade::gateway
