#pragma once

#include <filesystem>
#include <memory>

#include "index/row_store.h"

namespace kaskade {

// A RowStore in RocksDB. A scan that passes many deleted rows starts a compaction of their range.
class RocksRowStore : public RowStore {
 public:
  // Creates the store unless `directory` has one. Its caches and write buffers take about `memory_bytes`. Fails with
  // kCorrupted if the store is damaged, and with kInvalidArgument if `directory` has other files.
  static Result<std::unique_ptr<RocksRowStore>> Open(const std::filesystem::path& directory, size_t memory_bytes);
  // Requires: the store is not open.
  static Status Destroy(const std::filesystem::path& directory);

  virtual uint64_t GetFileBytes() const = 0;
};

}  // namespace kaskade
