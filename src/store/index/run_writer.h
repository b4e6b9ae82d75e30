#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "store/index/index_directory.h"

namespace kaskade {

// Writes ascending entries to new index files. Deletes those files again unless KeepFiles is called.
class RunWriter {
 public:
  RunWriter(IndexDirectory& directory, uint64_t max_file_bytes)
      : directory_(directory), max_file_bytes_(max_file_bytes) {}
  RunWriter(const RunWriter&) = delete;
  RunWriter& operator=(const RunWriter&) = delete;
  ~RunWriter();

  // After an error it does nothing, and Finish returns that error.
  void Add(std::string_view key, IndexValue value);
  // Makes the contents of all files durable.
  Status Finish();
  void set_omits_parity(bool omits_parity) { omits_parity_ = omits_parity; }
  void KeepFiles() { created_ids_.clear(); }

  // The finished files.
  const std::vector<std::shared_ptr<const IndexFile>>& files() const { return files_; }
  const Status& status() const { return status_; }

 private:
  Status StartFile();
  Status FinishFile();

  IndexDirectory& directory_;
  const uint64_t max_file_bytes_;
  bool omits_parity_ = false;
  std::optional<IndexFileWriter> writer_;
  std::vector<uint64_t> created_ids_;
  std::vector<std::shared_ptr<const IndexFile>> files_;
  Status status_;
};

}  // namespace kaskade
