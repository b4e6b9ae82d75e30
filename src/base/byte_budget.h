#pragma once

#include <atomic>
#include <cstddef>
#include <memory>

namespace kaskade {

// A number of bytes that several threads share. Must be owned by a shared_ptr.
class ByteBudget : public std::enable_shared_from_this<ByteBudget> {
 public:
  // Returns its bytes when the last copy is destroyed.
  using Reservation = std::shared_ptr<const void>;

  explicit ByteBudget(size_t max_size) : max_size_(max_size) {}

  void SetMaxSize(size_t max_size) { max_size_ = max_size; }
  // Returns null if `size` does not fit. Any size fits while nothing else is reserved.
  Reservation TryReserve(size_t size);
  // Replaces a charge of `old_size`, whether or not `new_size` fits.
  void ReplaceCharge(size_t old_size, size_t new_size) {
    if (new_size != old_size) used_size_ += new_size - old_size;
  }
  bool IsExceeded() const { return used_size_ > max_size_; }

 private:
  std::atomic<size_t> max_size_;
  std::atomic<size_t> used_size_ = 0;
};

}  // namespace kaskade
