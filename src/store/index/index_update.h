#pragma once

#include <span>

#include "store/index/run_writer.h"

namespace kaskade {

// Whether `key` is that of a record of one of `instances`, which ascend.
bool IsRecordKeyOf(std::string_view key, std::span<const GroupInstance> instances);

// Passes the ascending entries of a checkpoint to `writer`. They replace all records of `replaced_instances`, but only
// their differences from `base` are written, since a full store has no room for more. The arguments must outlive it.
class IndexUpdate {
 public:
  IndexUpdate(RunWriter& writer, const IndexVersion& base, std::span<const GroupInstance> replaced_instances);

  // After an error it does nothing, and Finish returns that error.
  void Add(std::string_view key, IndexValue value);
  Status Finish();

 private:
  bool HasBaseEntry() const { return status_.ok() && cursor_.is_valid(); }
  // Moves past an entry of the base whose key was not added, and deletes it if it is replaced.
  void SkipBaseEntry();

  RunWriter& writer_;
  const std::span<const GroupInstance> replaced_instances_;
  MergingCursor cursor_;
  Status status_;
};

}  // namespace kaskade
