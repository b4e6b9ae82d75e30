#pragma once

#include <list>
#include <memory>

#include "store/files/file_system.h"

namespace kaskade {

// Streams buffered writes to the disk and then out of the page cache. The disk works between syncs, and later writes
// reuse the same few pages (journal/refill.md).
class WriteBehind {
 public:
  // Call it after writing the range.
  void AddRange(std::shared_ptr<File> file, uint64_t offset, uint64_t size) {
    file->StartWriteback(offset, size);
    ranges_.push_back({std::move(file), offset, size});
    cached_bytes_ += size;
    while (cached_bytes_ - ranges_.front().size > kKeptBytes) EvictOldest();
  }

  // Call it after syncing the files.
  void EvictAll() {
    while (!ranges_.empty()) EvictOldest();
  }

 private:
  // The writeback of the newest bytes may still run, and the kernel would then keep their pages.
  static constexpr uint64_t kKeptBytes = uint64_t{32} << 20;

  struct Range {
    std::shared_ptr<File> file;
    uint64_t offset = 0;
    uint64_t size = 0;
  };

  void EvictOldest() {
    const Range& range = ranges_.front();
    range.file->EvictFromCache(range.offset, range.size);
    cached_bytes_ -= range.size;
    ranges_.pop_front();
  }

  std::list<Range> ranges_;
  uint64_t cached_bytes_ = 0;
};

}  // namespace kaskade
