#pragma once

#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "kaskade/bytes.h"

namespace kaskade {

// Memory for the results of large gets. New pages cost more than receiving their bytes, so a freed buffer is kept for
// a second or two, and a new one is populated by a second thread (journal/client-transfers.md). Must be owned by a
// shared_ptr. A buffer may outlive the pool, and may be freed on any thread.
class ObjectBufferPool : public std::enable_shared_from_this<ObjectBufferPool> {
 public:
  static constexpr size_t kMinBufferSize = size_t{2} << 20;

  struct Buffer {
    Bytes bytes;  // Empty if there is no memory.
    char* memory = nullptr;
    std::jthread populator;  // Changes no byte.
  };

  explicit ObjectBufferPool(size_t max_idle_size) : max_idle_size_(max_idle_size) {}

  // Requires: `size` is at least kMinBufferSize.
  Buffer AllocateBuffer(size_t size);
  // Unmaps the buffers that have been idle since the previous deadline, and returns the next one.
  TimePoint TrimMemory(TimePoint now) { return now < next_trim_time_ ? next_trim_time_ : ReleaseIdleMappings(now); }
  size_t GetIdleSize() const;

 private:
  struct Unmapper {
    void operator()(char* memory) const;
    size_t size;
  };
  using Mapping = std::unique_ptr<char, Unmapper>;

  struct IdleMapping {
    Mapping mapping;
    bool is_old = false;
  };

  // Returns the idle mapping whose size is closest to `size`, or null.
  Mapping TakeIdleMapping(size_t size);
  void KeepMapping(Mapping mapping);
  TimePoint ReleaseIdleMappings(TimePoint now);

  const size_t max_idle_size_;
  TimePoint next_trim_time_ = kNever;
  mutable std::mutex mutex_;
  std::vector<IdleMapping> idle_mappings_;
  size_t idle_size_ = 0;
  size_t used_count_ = 0;
};

}  // namespace kaskade
