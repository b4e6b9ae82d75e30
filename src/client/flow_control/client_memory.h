#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <memory>
#include <utility>

#include "base/byte_budget.h"
#include "client/object_buffer_pool.h"
#include "kaskade/status.h"
#include "map/row_page_cache.h"

namespace kaskade {

// The memory of all clients of a process: half of its limit (journal/byte-budgets.md). Each use has a fixed part, so
// that none can starve another. Thread-safe.
class ClientMemory {
 public:
  // With `may_allocation_fail`, the limit is one of the address space, of which the program may use any part.
  explicit ClientMemory(size_t process_limit, bool may_allocation_fail = false)
      : queued_requests(std::make_shared<ByteBudget>(process_limit / 4)),
        object_buffers(std::make_shared<ByteBudget>(process_limit / 8)),
        read_ahead(std::make_shared<ByteBudget>(process_limit / 16)),
        max_window_size(process_limit / 32),
        headroom_size_(may_allocation_fail ? std::min(process_limit / 8, kMaxHeadroomSize) : 0) {}

  // The one for the limits of this process.
  static std::shared_ptr<ClientMemory> GetForProcess();

  // Call before `size` bytes pass to the program. Fails with kIoError if so little address space is left that the
  // client's own small allocations, whose failure ends the process, would be next.
  Status CheckHeadroom(size_t size);
  // Fails like CheckHeadroom.
  Result<ObjectBufferPool::Buffer> AllocateObjectBuffer(size_t size, ObjectBufferPool& pool) const;
  // Returns a pool for one client. It keeps nothing if the program may need the address space.
  std::shared_ptr<ObjectBufferPool> CreateBufferPool() const {
    return std::make_shared<ObjectBufferPool>(headroom_size_ != 0 ? 0 : std::min(max_window_size, kMaxIdleBufferSize));
  }

  const std::shared_ptr<ByteBudget> queued_requests;
  const std::shared_ptr<ByteBudget> object_buffers;  // Of the gets that span several chunks.
  const std::shared_ptr<ByteBudget> read_ahead;      // Chunks of downloads for which no call waits yet.
  const size_t max_window_size;                      // For the replies in flight to one client: of reads; of transfers.
  std::atomic<size_t> buffer_waiter_count = 0;       // The gets that wait for `object_buffers`.
  const std::shared_ptr<RowPageCache> row_pages = std::make_shared<RowPageCache>();

 private:
  static constexpr size_t kMaxHeadroomSize = size_t{128} << 20;
  static constexpr size_t kMaxIdleBufferSize = size_t{256} << 20;

  const size_t headroom_size_;
  std::atomic<size_t> unchecked_size_ = 0;
};

}  // namespace kaskade
