#include "base/memory_limit.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <new>
#include <string>

namespace kaskade {
namespace {

// Returns the lowest number in the files `name` of `group` and of its ancestors, or SIZE_MAX.
size_t ReadGroupLimit(const std::filesystem::path& root, std::filesystem::path group, const char* name) {
  size_t limit = SIZE_MAX;
  for (;; group = group.parent_path()) {
    if (size_t value = 0; std::ifstream(root / group / name) >> value) limit = std::min(limit, value);
    if (group.empty()) return limit;
  }
}

size_t GetControlGroupLimit() {
  size_t limit = SIZE_MAX;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const size_t separator = line.find(":/");
    if (separator == std::string::npos) continue;
    const std::filesystem::path group = std::filesystem::path(line.substr(separator + 1)).relative_path();
    if (line.starts_with("0::")) limit = std::min(limit, ReadGroupLimit("/sys/fs/cgroup", group, "memory.max"));
    if (line.substr(0, separator).ends_with(":memory")) {
      limit = std::min(limit, ReadGroupLimit("/sys/fs/cgroup/memory", group, "memory.limit_in_bytes"));
    }
  }
  return limit;
}

}  // namespace

size_t GetMemoryLimit() {
  const size_t physical_size = static_cast<size_t>(::sysconf(_SC_PHYS_PAGES)) * ::sysconf(_SC_PAGESIZE);
  return std::min({physical_size, GetControlGroupLimit(), GetAddressSpaceLimit()});
}

size_t GetAddressSpaceLimit() {
  rlimit address_space{.rlim_cur = RLIM_INFINITY};
  rlimit data{.rlim_cur = RLIM_INFINITY};
  ::getrlimit(RLIMIT_AS, &address_space);
  ::getrlimit(RLIMIT_DATA, &data);
  return std::min(address_space.rlim_cur, data.rlim_cur);
}

bool CanAllocate(size_t size) {
  void* volatile memory = ::operator new(size, std::nothrow);  // The compiler would remove an unused allocation.
  const bool has_succeeded = memory != nullptr;
  ::operator delete(memory);
  return has_succeeded;
}

}  // namespace kaskade
