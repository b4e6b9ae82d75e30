#pragma once

#include <array>
#include <memory>
#include <string>

#include "gateway/objects/digest.h"
#include "gateway/runtime/task.h"
#include "kaskade/bytes.h"

namespace kaskade::gateway {

class HashStream;

// Computes the digests of an upload in the executor's HashPool, while the caller moves the same
// bytes. MD5 is slower than the network, and would also hold up the other connections of a loop
// (journal/s3-throughput.md). Make one call at a time, on the executor's thread. It may be destroyed before Finish.
class ContentHasher {
 public:
  struct Digests {
    std::string md5;
    std::string checksum;
    std::string sha256;  // May be empty unless it was asked for.
  };

  // Those of `known_digests` that are not empty are not computed again.
  ContentHasher(Executor& executor, Algorithm checksum_algorithm, bool needs_sha256, Digests known_digests = {});

  // Waits while too many bytes are still to be hashed.
  Task<> Update(Bytes data);
  Task<Digests> Finish();

 private:
  Task<> WaitForBacklog(size_t size);

  const Algorithm checksum_algorithm_;
  Digests digests_;
  std::array<std::shared_ptr<HashStream>, 3> streams_;  // In the order of Digests. Null if not needed.
};

}  // namespace kaskade::gateway
