#pragma once

#include <cstddef>

namespace kaskade {

// Returns the smallest of the machine's memory, the limits of this process's cgroups, and GetAddressSpaceLimit().
size_t GetMemoryLimit();

// Returns the smaller of RLIMIT_AS and RLIMIT_DATA, or SIZE_MAX. Beyond it an allocation fails.
size_t GetAddressSpaceLimit();

// Returns whether an allocation of `size` bytes would succeed now. It touches none of them.
bool CanAllocate(size_t size);

}  // namespace kaskade
