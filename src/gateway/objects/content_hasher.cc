#include "gateway/objects/content_hasher.h"

#include <mutex>
#include <vector>

namespace kaskade::gateway {
namespace {

// A chunk up to this size takes less time than two switches between threads are worth.
constexpr size_t kMaxInlineSize = size_t{256} * 1024;
constexpr size_t kMaxBacklogSize = size_t{4} << 20;

}  // namespace

// The chunks of one digest.
class ContentHasher::Stream : public std::enable_shared_from_this<Stream> {
 public:
  Stream(Executor& executor, Algorithm algorithm) : executor_(executor), hasher_(algorithm) {}

  void Update(const Bytes& data) {
    std::unique_lock lock(mutex_);
    if (chunks_.empty() && data.size() <= kMaxInlineSize) return hasher_.Update(data.view());
    backlog_size_ += data.size();
    chunks_.push_back(data);
    if (chunks_.size() > 1) return;
    lock.unlock();
    StartTask();
  }

  Task<> WaitForBacklog(size_t size) {
    std::unique_lock lock(mutex_);
    if (backlog_size_ <= size) co_return;
    Suspension wait([&](std::coroutine_handle<> coroutine) {
      awaited_size_ = size;
      waiter_ = coroutine;
      lock.unlock();
    });
    co_await wait;
  }

  // Requires: no backlog.
  std::string Finish() { return hasher_.Finish(); }

 private:
  // One task for each chunk, so that the streams take turns on the threads.
  void StartTask() {
    executor_.RunInBackground([self = shared_from_this()] { self->HashFirstChunk(); });
  }

  void HashFirstChunk() {
    std::unique_lock lock(mutex_);
    const std::string_view data = chunks_.front().view();
    lock.unlock();
    hasher_.Update(data);
    lock.lock();
    backlog_size_ -= data.size();
    chunks_.erase(chunks_.begin());
    const bool has_more = !chunks_.empty();
    const std::coroutine_handle<> waiter = backlog_size_ <= awaited_size_ ? std::exchange(waiter_, nullptr) : nullptr;
    lock.unlock();
    if (waiter) executor_.Post(waiter);
    if (has_more) StartTask();
  }

  Executor& executor_;
  Hasher hasher_;  // Belongs to the background task while `chunks_` is not empty.
  std::mutex mutex_;
  std::vector<Bytes> chunks_;  // The first is being hashed.
  size_t backlog_size_ = 0;
  size_t awaited_size_ = 0;
  std::coroutine_handle<> waiter_;
};

ContentHasher::ContentHasher(Executor& executor, Algorithm checksum_algorithm, bool needs_sha256)
    : checksum_algorithm_(checksum_algorithm) {
  const auto create_stream = [&](bool is_needed, Algorithm algorithm) {
    return is_needed ? std::make_shared<Stream>(executor, algorithm) : nullptr;
  };
  streams_ = {create_stream(true, Algorithm::kMd5),
              create_stream(checksum_algorithm != Algorithm::kNone, checksum_algorithm),
              create_stream(needs_sha256 && checksum_algorithm != Algorithm::kSha256, Algorithm::kSha256)};
}

Task<> ContentHasher::Update(Bytes data) {
  for (const std::shared_ptr<Stream>& stream : streams_) {
    if (stream && !data.empty()) stream->Update(data);
  }
  return WaitForBacklog(kMaxBacklogSize);
}

Task<> ContentHasher::WaitForBacklog(size_t size) {
  for (const std::shared_ptr<Stream>& stream : streams_) {
    if (stream) co_await stream->WaitForBacklog(size);
  }
}

Task<ContentHasher::Digests> ContentHasher::Finish() {
  co_await WaitForBacklog(0);
  const auto finish_stream = [this](size_t index) { return streams_[index] ? streams_[index]->Finish() : ""; };
  Digests digests{finish_stream(0), finish_stream(1), finish_stream(2)};
  if (checksum_algorithm_ == Algorithm::kSha256) digests.sha256 = digests.checksum;
  co_return digests;
}

}  // namespace kaskade::gateway
