#pragma once

// How a node divides RLIMIT_NOFILE, so that clients cannot use up the descriptors that its store and its peers need
// (journal/node-budget.md). The kernel always assigns the lowest free number, so a bound on the number of a descriptor
// bounds the count of all descriptors of its kind. The limit is read on each call, since it may change at run time.

#include <unistd.h>

#include <cstddef>

namespace kaskade {

inline size_t GetDescriptorLimit() { return static_cast<size_t>(::sysconf(_SC_OPEN_MAX)); }

// Whether a client's connection may keep `descriptor`.
inline bool MayClientKeepDescriptor(int descriptor) {
  return static_cast<size_t>(descriptor) < GetDescriptorLimit() / 2;
}

// Whether the file `descriptor` may stay open for replies. This leaves room for new connections.
inline bool MayReplyKeepDescriptor(int descriptor) {
  return static_cast<size_t>(descriptor) < GetDescriptorLimit() / 4;
}

inline size_t GetMaxStagingFileCount() { return GetDescriptorLimit() / 8; }

}  // namespace kaskade
