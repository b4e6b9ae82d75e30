#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/types.h"

namespace kaskade {

// The witness file of a node (rule E1): a log of opaque entries, independent of the node's Store. Not thread-safe.
//
// No call blocks or fails. Mutations become durable in order, and a crash keeps a prefix of them. A full disk only
// delays them. The driver polls its actor whenever the durable sequence advances.
class WitnessStorage {
 public:
  virtual ~WitnessStorage() = default;

  // Random and not 0. A file that was absent or unreadable gets a new one, and has no entries.
  virtual uint64_t GetFileId() const = 0;
  // Returns the entries that the file had when it was opened, all of which are durable. Call it once.
  virtual std::vector<std::string> TakeEntries() = 0;

  // Both return the sequence of the mutation. The caller bounds the log, and with it the queue of unwritten entries, by
  // calling Replace. A full disk has room for three times the largest size that the log had before it filled.
  virtual Sequence Append(std::string entry) = 0;
  // Atomically replaces all earlier entries.
  virtual Sequence Replace(std::vector<std::string> entries) = 0;
  // Starts at 0 in each process.
  virtual Sequence GetDurableSequence() const = 0;
};

}  // namespace kaskade
