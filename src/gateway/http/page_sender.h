#pragma once

// Sends memory to a socket without a copy (journal/s3-peak.md). The kernel then refers to its pages for an unknown
// time, so they must never change.

#include <sys/types.h>

#include <string_view>

#include "base/file_descriptor.h"
#include "kaskade/bytes.h"

namespace kaskade::gateway {

// A copy of fewer bytes is as fast.
inline constexpr size_t kMinSealedSize = size_t{64} * 1024;

// As Bytes::Allocate. From kMinSealedSize on the memory is sealed: the caller writes it only once, and its release
// detaches the pages from this process, so that a reuse of their addresses cannot change them.
Bytes AllocateSealedBytes(size_t size, char** memory);

// Not thread-safe.
class PageSender {
 public:
  // As send(2) on a non-blocking socket. Requires: `data` is sealed memory, and SIGPIPE is ignored.
  ssize_t Send(int socket, std::string_view data);

 private:
  bool OpenPipe();

  // Empty between calls.
  FileDescriptor pipe_output_;
  FileDescriptor pipe_input_;
};

}  // namespace kaskade::gateway
