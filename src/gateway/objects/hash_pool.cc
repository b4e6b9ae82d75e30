#include "gateway/objects/hash_pool.h"

#include <array>

namespace kaskade::gateway {
namespace {

// A chunk up to this size takes less time than two switches between threads are worth.
constexpr size_t kMaxInlineSize = size_t{256} * 1024;
// A new stream waits for one slice, about 0.1 ms, before it gets a free lane.
constexpr size_t kSliceSize = size_t{64} * 1024;

}  // namespace

void HashStream::Update(const Bytes& data) {
  if (data.empty()) return;
  HashPool* const pool = executor_.GetHashPool();
  std::unique_lock lock(mutex_);
  if (pool == nullptr || IsCrc(algorithm_) || (chunks_.empty() && data.size() <= kMaxInlineSize)) {
    return hasher_.Update(data.view());
  }
  backlog_size_ += data.size();
  chunks_.push_back(data);
  if (chunks_.size() > 1) return;
  lock.unlock();
  pool->AddStream(shared_from_this());
}

Task<> HashStream::WaitForBacklog(size_t size) {
  std::unique_lock lock(mutex_);
  if (backlog_size_ <= size) co_return;
  Suspension wait([&](std::coroutine_handle<> coroutine) {
    awaited_size_ = size;
    waiter_ = coroutine;
    lock.unlock();
  });
  co_await wait;
}

std::string_view HashStream::GetInput(size_t max_size) {
  const std::lock_guard lock(mutex_);
  return chunks_.front().view().substr(hashed_size_, max_size);
}

// The backlog counts a chunk for as long as it holds that memory.
bool HashStream::ConsumeInput(size_t size) {
  std::unique_lock lock(mutex_);
  hashed_size_ += size;
  if (hashed_size_ < chunks_.front().size()) return true;
  backlog_size_ -= std::exchange(hashed_size_, 0);
  chunks_.erase(chunks_.begin());
  const bool has_backlog = !chunks_.empty();
  const std::coroutine_handle<> waiter = backlog_size_ <= awaited_size_ ? std::exchange(waiter_, nullptr) : nullptr;
  lock.unlock();
  if (waiter) executor_.Post(waiter);
  return has_backlog;
}

void HashPool::AddStream(std::shared_ptr<HashStream> stream) {
  Queue& queue = stream->algorithm_ == Algorithm::kMd5 ? md5_queue_ : other_queue_;
  std::unique_lock lock(mutex_);
  queue.waiting_streams.push_back(std::move(stream));
  if (++queue.stream_count <= queue.worker_count * queue.lane_count || queue.worker_count == max_worker_count_) return;
  ++queue.worker_count;
  lock.unlock();
  threads_.Submit([this, &queue] { RunWorker(queue); });
}

// A worker ends once the others have lanes for all streams. Until then some stream is waiting for it.
void HashPool::RunWorker(Queue& queue) {
  std::vector<std::shared_ptr<HashStream>> streams;
  std::unique_lock lock(mutex_);
  while (queue.stream_count > (queue.worker_count - 1) * queue.lane_count) {
    for (; streams.size() < queue.lane_count && !queue.waiting_streams.empty(); queue.waiting_streams.pop_front()) {
      streams.push_back(std::move(queue.waiting_streams.front()));
    }
    const size_t taken_count = streams.size();
    lock.unlock();
    HashSlices(streams);
    lock.lock();
    queue.stream_count -= taken_count - streams.size();
    std::ranges::move(streams, std::back_inserter(queue.waiting_streams));
    streams.clear();
  }
  --queue.worker_count;
}

void HashPool::HashSlices(std::vector<std::shared_ptr<HashStream>>& streams) {
  std::array<Md5::Lane, Md5::kMaxLaneCount> lanes;
  std::array<size_t, Md5::kMaxLaneCount> sizes{};
  for (size_t index = 0; index < streams.size(); ++index) {
    lanes.at(index) = {streams[index]->hasher_.FindMd5(), streams[index]->GetInput(kSliceSize)};
    sizes.at(index) = lanes[index].input.size();
  }
  if (lanes[0].md5 != nullptr) {
    Md5::UpdateLanes(std::span(lanes).first(streams.size()));
  } else {
    streams.at(0)->hasher_.Update(std::exchange(lanes[0].input, {}));
  }
  for (size_t index = 0; index < streams.size(); ++index) {
    if (!streams[index]->ConsumeInput(sizes[index] - lanes[index].input.size())) streams[index].reset();
  }
  std::erase(streams, nullptr);
}

}  // namespace kaskade::gateway
