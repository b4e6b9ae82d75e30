#include "gateway/runtime/resource_limits.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/descriptor_budget.h"
#include "base/memory_limit.h"

namespace kaskade::gateway {
namespace {

// Each thread has a connection to every node, and more threads batch fewer messages (journal/s3-throughput.md).
constexpr size_t kMaxDefaultThreadCount = 16;
constexpr size_t kDescriptorsPerThread = 1024;
constexpr size_t kMemoryPerThread = size_t{128} << 20;
// The rest is for the client library, for the allocator and for the kernel's socket buffers.
constexpr size_t kBudgetDivisor = 3;
constexpr size_t kStackSize = size_t{512} * 1024;

size_t CountUsableCores() {
  cpu_set_t cores;
  return ::sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : kMaxDefaultThreadCount;
}

size_t ReadMappedSize() {
  size_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count;
  return page_count * static_cast<size_t>(::sysconf(_SC_PAGESIZE));
}

}  // namespace

size_t GetDefaultThreadCount() {
  return std::max<size_t>(1, std::min({CountUsableCores(), kMaxDefaultThreadCount, GetMemoryLimit() / kMemoryPerThread,
                                       GetDescriptorLimit() / kDescriptorsPerThread}));
}

void LimitStackSizeOfNewThreads() {
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setstacksize(&attributes, kStackSize);
  ::pthread_setattr_default_np(&attributes);
  ::pthread_attr_destroy(&attributes);
}

BudgetSizer::BudgetSizer(std::optional<size_t> requested_size)
    : size_(requested_size.value_or(GetMemoryLimit() / kBudgetDivisor)), initial_mapped_size_(ReadMappedSize()) {}

size_t BudgetSizer::ComputeSize() const {
  const size_t limit = GetAddressSpaceLimit();
  return std::min(size_, (limit - std::min(limit, initial_mapped_size_)) / kBudgetDivisor);
}

}  // namespace kaskade::gateway
