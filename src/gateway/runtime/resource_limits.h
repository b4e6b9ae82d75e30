#pragma once

// The defaults that a gateway derives from the limits of its process.

#include <cstddef>
#include <optional>

namespace kaskade::gateway {

// One for each core that the process may use, at most 16, and fewer if memory or descriptors are scarce.
size_t GetDefaultThreadCount();

// Threads that start on demand need little stack, and the default of 8 MiB each would count toward RLIMIT_AS.
void LimitStackSizeOfNewThreads();

// Sizes the MemoryBudget. Create it once the gateway's threads run, since their stacks count toward RLIMIT_AS.
class BudgetSizer {
 public:
  // `requested_size` is the option's value, if it was given.
  explicit BudgetSizer(std::optional<size_t> requested_size);

  // Reads the limit of the address space again, which may change at run time.
  size_t ComputeSize() const;

 private:
  size_t size_;
  size_t initial_mapped_size_;
};

}  // namespace kaskade::gateway
