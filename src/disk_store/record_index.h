#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "disk_store/index_directory.h"
#include "disk_store/index_keys.h"
#include "disk_store/run_writer.h"

namespace kaskade {

// The state as of the last checkpoint: a sorted map on disk, to which each checkpoint adds one run. Thread-safe. Damage
// found by a read ends the process.
class RecordIndex {
 public:
  // Returns false to end the scan.
  using Visitor = std::function<bool(std::string_view value)>;

  explicit RecordIndex(StoreContext& context) : context_(context), directory_(context) {}

  // Yields kCorrupted if the index is damaged.
  Status Open();

  // Lookups require `IsPointLookupKey(key)`.

  // Yields kNotFound or kCorrupted instead of ending the process.
  Result<std::string> TryGet(std::string_view key) const;
  // The value refers to `buffer`. The only error is the kUnavailable of `wait`.
  Result<IndexValue> Get(std::string_view key, DiskWait wait, std::string& buffer) const;

  // Visits the values of the keys in [`begin`, `end`) in order. Returns false if it stopped because of `wait`.
  bool Scan(std::string_view begin, std::string_view end, const Visitor& visit,
            DiskWait wait = DiskWait::kAllowed) const;

  // Applies the entries that `fill` adds, atomically and durably, and lets compactions drop all entries of `dropped`.
  Status Commit(uint64_t max_file_bytes, std::span<const DroppedInstance> dropped,
                const std::function<void(RunWriter&)>& fill);

  IndexDirectory& directory() { return directory_; }

 private:
  Result<IndexValue> Find(std::string_view key, DiskWait wait, std::string& buffer) const;

  StoreContext& context_;
  IndexDirectory directory_;
};

}  // namespace kaskade
