#include "gateway/objects/content_hasher.h"

#include "gateway/objects/hash_pool.h"

namespace kaskade::gateway {
namespace {

constexpr size_t kMaxBacklogSize = size_t{4} << 20;

}  // namespace

ContentHasher::ContentHasher(Executor& executor, Algorithm checksum_algorithm, bool needs_sha256, Digests known_digests)
    : checksum_algorithm_(checksum_algorithm), digests_(std::move(known_digests)) {
  const auto create_stream = [&](bool is_needed, Algorithm algorithm) {
    return is_needed ? std::make_shared<HashStream>(executor, algorithm) : nullptr;
  };
  streams_ = {create_stream(digests_.md5.empty(), Algorithm::kMd5),
              create_stream(checksum_algorithm != Algorithm::kNone && digests_.checksum.empty(), checksum_algorithm),
              create_stream(needs_sha256 && checksum_algorithm != Algorithm::kSha256, Algorithm::kSha256)};
}

Task<> ContentHasher::Update(Bytes data) {
  for (const std::shared_ptr<HashStream>& stream : streams_) {
    if (stream) stream->Update(data);
  }
  return WaitForBacklog(kMaxBacklogSize);
}

Task<> ContentHasher::WaitForBacklog(size_t size) {
  for (const std::shared_ptr<HashStream>& stream : streams_) {
    if (stream) co_await stream->WaitForBacklog(size);
  }
}

Task<ContentHasher::Digests> ContentHasher::Finish() {
  co_await WaitForBacklog(0);
  if (streams_[0]) digests_.md5 = streams_[0]->Finish();
  if (streams_[1]) digests_.checksum = streams_[1]->Finish();
  if (streams_[2]) digests_.sha256 = streams_[2]->Finish();
  if (checksum_algorithm_ == Algorithm::kSha256) digests_.sha256 = digests_.checksum;
  co_return std::move(digests_);
}

}  // namespace kaskade::gateway
