#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "store/files/file_system.h"
#include "store/files/layout.h"

namespace kaskade {

// The files of collected segments, kept for new segments to overwrite. Such a write allocates no page and no block, and
// its sync writes no metadata (journal/segment-reuse.md). A spare keeps its old name, which no checkpoint lists, so a
// start deletes it. Its old batches are invalid under a new name, since their checksums cover the segment ID.
// Thread-safe.
class SpareSegments {
 public:
  SpareSegments(FileSystem& file_system, const Layout& layout) : file_system_(file_system), layout_(layout) {}

  // Keeps the file of `segment`, or deletes it if it exceeds `max_bytes` or has a link in `damaged/`.
  // Requires: no committed checkpoint lists `segment`, and no read of it is pending.
  Status Add(SegmentId segment);
  // Renames a spare, if there is one, to the new `segment`. The caller syncs the directory.
  Status Reuse(SegmentId segment);
  // Cuts `bytes` off the end of one spare, or deletes it if it is no longer.
  Status Shrink(uint64_t bytes);

  // None of these waits for the disk.
  uint64_t bytes() const { return bytes_; }
  void set_max_bytes(uint64_t max_bytes) { max_bytes_ = max_bytes; }

 private:
  struct SpareFile {
    std::filesystem::path path;
    uint64_t size = 0;
  };

  void AddFile(SpareFile file);
  // Removes the newest spare from `files_`.
  std::optional<SpareFile> TakeFile();

  FileSystem& file_system_;
  const Layout& layout_;
  std::atomic<uint64_t> max_bytes_ = 0;
  std::atomic<uint64_t> bytes_ = 0;
  std::mutex mutex_;
  std::vector<SpareFile> files_;
};

}  // namespace kaskade
