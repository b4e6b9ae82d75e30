#pragma once

#include <algorithm>
#include <cstddef>

namespace kaskade {

// The bytes that a set of connections may hold together. The limits of one connection are fractions of what is still
// free, so connections with deep queues converge on equal shares, and leave room for others (journal/node-budget.md).
class MemoryBudget {
 public:
  explicit MemoryBudget(size_t max_size) : max_size_(max_size) {}

  // Records that a connection which held `old_size` bytes now holds `new_size`.
  void ReplaceCharge(size_t old_size, size_t new_size) { used_size_ = used_size_ - old_size + new_size; }

  // No connection starts to read another frame.
  bool IsExhausted() const { return used_size_ >= max_size_; }
  // Stalled connections are closed.
  bool IsScarce() const { return GetFreeSize() < max_size_ / 4; }

  // Whether a connection with `output_size` queued bytes may start to read another frame.
  bool AdmitsRequests(size_t output_size) const { return output_size <= GetFreeSize() / 8; }
  // Whether it may queue a payload of `size` bytes, for a request that it has read earlier.
  bool AdmitsPayload(size_t output_size, size_t size) const {
    return size <= GetFreeSize() && output_size <= std::min(GetFreeSize() / 2, kMaxPayloadOutputSize);
  }
  // Bounds the input that a connection has read, but may not deliver yet.
  size_t GetMaxReadSize() const { return std::max(GetFreeSize() / 64, kMinReadSize); }

 private:
  static constexpr size_t kMaxPayloadOutputSize = size_t{64} << 20;
  static constexpr size_t kMinReadSize = 4096;

  size_t GetFreeSize() const { return max_size_ - std::min(used_size_, max_size_); }

  const size_t max_size_;
  size_t used_size_ = 0;
};

}  // namespace kaskade
