#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "base/clock.h"
#include "kaskade/bytes.h"

namespace kaskade {

// Page-aligned buffers for received attachments, cut from huge pages. Reuse spares them page faults, and the alignment
// lets the store write them with direct I/O (journal/bulk-transfers.md). A buffer may outlive the pool's owner, and may
// be released on any thread. It must be owned by a std::shared_ptr.
class AttachmentPool : public std::enable_shared_from_this<AttachmentPool> {
 public:
  static constexpr size_t kMaxBufferSize = size_t{1} << 20;

  AttachmentPool() = default;
  AttachmentPool(const AttachmentPool&) = delete;
  AttachmentPool& operator=(const AttachmentPool&) = delete;
  ~AttachmentPool();

  // As Bytes::Allocate. Requires: `size` is from 1 to kMaxBufferSize.
  Bytes AllocateBuffer(size_t size, char** memory);

  // Returns the memory that was unused for a second to the kernel. Returns when to call it again. It must run on the
  // thread that calls AllocateBuffer.
  TimePoint TrimMemory(TimePoint now) { return now < next_trim_time_ ? next_trim_time_ : ReleaseIdleSlabs(now); }

  size_t GetMappedSize() const;

 private:
  struct Slab {
    char* memory = nullptr;
    uint64_t used_units = 0;  // One bit for each 64th of the slab.
    bool was_used = true;     // Since the last trim.
  };

  void ReleaseUnits(const char* slab_memory, uint64_t units);
  TimePoint ReleaseIdleSlabs(TimePoint now);

  TimePoint next_trim_time_ = kNever;
  mutable std::mutex mutex_;
  std::vector<Slab> slabs_;
};

}  // namespace kaskade
