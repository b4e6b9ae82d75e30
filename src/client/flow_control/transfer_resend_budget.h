#pragma once

#include <algorithm>
#include <cstdint>

#include "client/core_options.h"

namespace kaskade {

// Bounds the bytes that a client's transfers send or request twice because a node seems late. On a saturated link
// every node seems late, and each repetition makes that worse.
class TransferResendBudget {
 public:
  explicit TransferResendBudget(const ClientCoreOptions& options)
      : percent_(options.hedge_percent),
        credit_bytes_(uint64_t{options.chunk_size} * options.window_chunks),
        max_credit_bytes_(kMaxWindowCount * credit_bytes_) {}

  void RecordChunk(uint64_t size) {
    credit_bytes_ = std::min(credit_bytes_ + size * percent_ / 100, max_credit_bytes_);
  }

  bool TrySpend(uint64_t size) {
    if (size > credit_bytes_) return false;
    credit_bytes_ -= size;
    return true;
  }

 private:
  static constexpr uint64_t kMaxWindowCount = 16;

  uint32_t percent_;
  uint64_t credit_bytes_;
  uint64_t max_credit_bytes_;
};

}  // namespace kaskade
