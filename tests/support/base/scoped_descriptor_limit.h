#pragma once

#include <sys/resource.h>

#include "base/check.h"

namespace kaskade {

// For tests: lowers the soft RLIMIT_NOFILE of the process until it is destroyed.
class ScopedDescriptorLimit {
 public:
  explicit ScopedDescriptorLimit(rlim_t limit) {
    KASKADE_CHECK(::getrlimit(RLIMIT_NOFILE, &original_) == 0);
    const rlimit lowered{limit, original_.rlim_max};
    KASKADE_CHECK(::setrlimit(RLIMIT_NOFILE, &lowered) == 0);
  }
  ScopedDescriptorLimit(const ScopedDescriptorLimit&) = delete;
  ScopedDescriptorLimit& operator=(const ScopedDescriptorLimit&) = delete;
  ~ScopedDescriptorLimit() { ::setrlimit(RLIMIT_NOFILE, &original_); }

 private:
  rlimit original_{};
};

}  // namespace kaskade
