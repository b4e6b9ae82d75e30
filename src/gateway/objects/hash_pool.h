#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "base/worker_pool.h"
#include "gateway/objects/digest.h"
#include "gateway/runtime/task.h"
#include "kaskade/bytes.h"

namespace kaskade::gateway {

// One digest, whose large chunks are hashed by the HashPool of an executor. Make one call at a time, on the executor's
// thread. It must be owned by a std::shared_ptr, and may be released before Finish.
class HashStream : public std::enable_shared_from_this<HashStream> {
 public:
  HashStream(Executor& executor, Algorithm algorithm)
      : executor_(executor), algorithm_(algorithm), hasher_(algorithm) {}

  void Update(const Bytes& data);
  // Waits until at most `size` bytes are still to be hashed.
  Task<> WaitForBacklog(size_t size);
  // Requires: no backlog.
  std::string Finish() { return hasher_.Finish(); }

 private:
  friend class HashPool;

  // Returns the next bytes of the backlog, at most `max_size`. Requires: there is a backlog.
  std::string_view GetInput(size_t max_size);
  // Removes `size` hashed bytes of that input. Returns whether a backlog remains.
  bool ConsumeInput(size_t size);

  Executor& executor_;
  const Algorithm algorithm_;
  Hasher hasher_;  // Belongs to the pool while `chunks_` is not empty.
  std::mutex mutex_;
  std::vector<Bytes> chunks_;
  size_t hashed_size_ = 0;  // Of the first chunk.
  size_t backlog_size_ = 0;
  size_t awaited_size_ = 0;
  std::coroutine_handle<> waiter_;
};

// The threads that hash the uploads of a gateway. Streams take turns, and MD5 streams share the vector lanes of as few
// threads as possible (journal/s3-peak.md). Thread-safe.
class HashPool {
 public:
  // MD5 and the other algorithms each get at most `thread_count` threads.
  explicit HashPool(size_t thread_count)
      : max_worker_count_(thread_count), threads_("kaskade-hash", 2 * thread_count) {}

  // Waits for the running threads. Later streams may never be hashed.
  void Stop() { threads_.Stop(); }

 private:
  friend class HashStream;

  struct Queue {
    size_t lane_count = 1;
    std::deque<std::shared_ptr<HashStream>> waiting_streams;
    size_t stream_count = 0;  // Includes those that are being hashed.
    size_t worker_count = 0;
  };

  // Hashes `stream` until it has no backlog.
  void AddStream(std::shared_ptr<HashStream> stream);
  void RunWorker(Queue& queue);
  // Hashes a slice of each of `streams`, and removes those without a backlog.
  static void HashSlices(std::vector<std::shared_ptr<HashStream>>& streams);

  const size_t max_worker_count_;
  std::mutex mutex_;
  Queue md5_queue_{Md5::GetLaneCount()};
  Queue other_queue_;
  WorkerPool threads_;
};

}  // namespace kaskade::gateway
