#pragma once

// The memory that an operation reserves before its handler starts. Puts and gets reserve theirs once they know the size
// of the content; see ContentWriter::Receive and ObjectReader::SelectRange.

#include <cstdint>
#include <optional>

#include "gateway/runtime/memory_budget.h"

namespace kaskade::gateway {

struct Operation;

inline constexpr size_t kMaxDeletedKeyCount = 1000;

struct RequestMemory {
  MemoryClass memory_class = MemoryClass::kSmall;
  size_t size = 0;
};

// Returns a bound for what `operation` reads, parses and answers. `body_size` is unset if it is unknown.
RequestMemory EstimateRequestMemory(const Operation& operation, std::optional<uint64_t> body_size);

}  // namespace kaskade::gateway
