#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <map>
#include <mutex>

#include "store/files/device_queue.h"

namespace kaskade {

// While it exists, every File of this process waits as if it were on a device of the given kind, behind a page cache of
// `cache_bytes` that starts empty (docs/testbed.md). The bytes still come from the real file, best on tmpfs. For the
// test bed and for tests. Thread-safe, but it must outlive all I/O.
class ModeledDevice {
 public:
  ModeledDevice(DeviceKind kind, uint64_t cache_bytes, DeviceCounters& counters);
  ModeledDevice(const ModeledDevice&) = delete;
  ModeledDevice& operator=(const ModeledDevice&) = delete;
  ~ModeledDevice() { instance_ = nullptr; }

  // Returns null unless a model exists.
  static ModeledDevice* GetInstance() { return instance_.load(std::memory_order_relaxed); }

  // These wait as the system calls would.
  void Read(int descriptor, uint64_t offset, uint64_t size);
  void Write(int descriptor, uint64_t offset, uint64_t size);
  void Sync(int descriptor);
  void SyncDirectory();
  void ReadInode(uint64_t inode);
  void ReadDirectoryEntry(const std::filesystem::path& directory, uint64_t entry_index);

  // These do not wait.
  bool IsCached(int descriptor, uint64_t offset, uint64_t size);
  void StartReadahead(int descriptor, uint64_t offset, uint64_t size);
  void StartWriteback(int descriptor, uint64_t offset, uint64_t size);
  // A `size` of 0 means to the end of the file.
  void Evict(int descriptor, uint64_t offset, uint64_t size);

 private:
  using PageKey = std::pair<uint64_t, uint64_t>;  // A file ID and a page index.
  struct CachedPage {
    PageKey key;
    TimePoint ready_time;
  };
  struct PageRange {
    uint64_t file_id = 0;
    uint64_t first = 0;
    uint64_t end = 0;
  };
  struct FileState {
    uint64_t read_end_page = UINT64_MAX;        // Of the latest read.
    std::map<uint64_t, uint64_t> dirty_ranges;  // From each first page to its end. None touch.
  };

  // Returns the pages of the range that exist.
  static PageRange GetPageRange(int descriptor, uint64_t offset, uint64_t size);
  // Calls `submit` for each part of `range` when the device has taken the previous part, and waits for all results.
  template <typename Submit>
  void TransferInParts(PageRange range, const Submit& submit);

  // The following require that `mutex_` is held.
  // Reads the pages that are not cached, and returns when all are ready.
  TimePoint LoadPages(TimePoint now, PageRange range);
  // Marks the page as recently used. Returns null if it is not cached.
  const CachedPage* FindPage(PageKey key);
  void InsertPages(PageRange range, TimePoint ready_time);
  void ErasePages(PageRange range);
  // Removes and returns the dirty parts of `range`.
  std::vector<PageRange> TakeDirtyRanges(PageRange range);

  static inline std::atomic<ModeledDevice*> instance_ = nullptr;

  const size_t max_page_count_;
  std::mutex mutex_;
  DeviceQueue queue_;
  std::list<CachedPage> pages_;  // The least recently used is first.
  boost::unordered_flat_map<PageKey, std::list<CachedPage>::iterator> pages_by_key_;
  boost::unordered_flat_map<uint64_t, FileState> files_;
};

}  // namespace kaskade
