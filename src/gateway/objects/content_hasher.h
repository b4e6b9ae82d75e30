#pragma once

#include <array>
#include <memory>
#include <string>

#include "gateway/objects/digest.h"
#include "gateway/runtime/task.h"
#include "kaskade/bytes.h"

namespace kaskade::gateway {

// Computes the digests of an upload, each on one of the executor's background threads, while the caller moves the same
// bytes. MD5 is slower than the network, and would also hold up the other connections of a loop
// (journal/s3-throughput.md). Make one call at a time, on the executor's thread. It may be destroyed before Finish.
class ContentHasher {
 public:
  struct Digests {
    std::string md5;
    std::string checksum;
    std::string sha256;  // May be empty unless it was asked for.
  };

  ContentHasher(Executor& executor, Algorithm checksum_algorithm, bool needs_sha256);

  // Waits while too many bytes are still to be hashed.
  Task<> Update(Bytes data);
  Task<Digests> Finish();

 private:
  class Stream;

  Task<> WaitForBacklog(size_t size);

  const Algorithm checksum_algorithm_;
  std::array<std::shared_ptr<Stream>, 3> streams_;  // In the order of Digests. Null if not needed.
};

}  // namespace kaskade::gateway
