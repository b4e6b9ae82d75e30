#pragma once

// Which files form the index at one time, and how they are read together.

#include <boost/container/small_vector.hpp>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "store/files/layout.h"
#include "store/index/index_file.h"

namespace kaskade {

// Files whose keys ascend.
struct SortedRun {
  // Returns the first file with a key at or after `key`.
  std::span<const std::shared_ptr<const IndexFile>>::iterator FindFile(std::string_view key) const;

  uint64_t id = 0;
  std::string first_key;  // Lower keys have been merged into a newer run, and do not count here.
  std::vector<std::shared_ptr<const IndexFile>> files;
  uint64_t bytes = 0;  // Of `files`, without their parity. Set when the version is installed.
};

// A deleted group whose entries some run may still hold.
struct DroppedInstance {
  GroupInstance instance = 0;
  uint64_t bytes = 0;  // An estimate.
};

// Immutable once it is installed.
struct IndexVersion {
  // Returns the key's value, which refers to `buffer`. Requires: the key was added with `hash`.
  Result<IndexValue> Find(std::string_view key, uint64_t hash, DiskWait wait, std::string& buffer) const;
  // Returns the files that may hold `key`, newest first.
  boost::container::small_vector<const IndexFile*, 16> ListCandidateFiles(std::string_view key, uint64_t hash) const;
  std::vector<std::shared_ptr<const IndexFile>> ListFiles() const;

  uint64_t id = 0;
  std::vector<SortedRun> runs;  // Newest first. The first entry for a key counts.
  std::vector<DroppedInstance> dropped_instances;
};

// Reads the entries that count in `runs`, deletions included, in key order. The runs must outlive it.
class MergingCursor {
 public:
  MergingCursor(std::span<const SortedRun> runs, DiskWait wait, ResultValues results = ResultValues::kIncluded)
      : wait_(wait), results_(results), sources_(runs.begin(), runs.end()) {}

  // Moves to the first entry at or after `key`. Call it once.
  Status Seek(std::string_view key);
  Status Advance();

  bool is_valid() const { return !order_.empty(); }
  // Valid until the next move.
  std::string_view key() const { return order_.front()->cursor.key(); }
  IndexValue value() const { return order_.front()->cursor.value(); }

 private:
  struct Source {
    explicit Source(const SortedRun& sorted_run) : run(&sorted_run) {}

    const SortedRun* run;
    std::span<const std::shared_ptr<const IndexFile>>::iterator file;
    IndexFileCursor cursor;
  };

  // Advances `order_[rank]`, and restores the order after it.
  Status AdvanceSource(size_t rank);
  void SortSource(size_t rank);

  const DiskWait wait_;
  const ResultValues results_;
  std::vector<Source> sources_;
  std::vector<Source*> order_;  // Those that are not exhausted: by key, and newest first.
};

}  // namespace kaskade
