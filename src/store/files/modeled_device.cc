#include "store/files/modeled_device.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "store/disk/arithmetic.h"

namespace kaskade {
namespace {

constexpr uint64_t kPageBytes = 4096;
constexpr uint64_t kMaxRequestPageCount = 256;
constexpr uint64_t kReadaheadPageCount = 32;  // The kernel's default of 128 KiB.
// As in ext4, with the names of blobs.
constexpr uint64_t kInodesPerPage = 16;
constexpr uint64_t kDirectoryEntriesPerPage = 75;
constexpr uint64_t kInodeTableId = 0;

bool IsDirect(int descriptor) { return (::fcntl(descriptor, F_GETFL) & O_DIRECT) != 0; }

DeviceRange ToDeviceRange(const auto& pages) {
  return {pages.file_id, pages.first * kPageBytes, (pages.end - pages.first) * kPageBytes};
}

}  // namespace

ModeledDevice::ModeledDevice(DeviceKind kind, uint64_t cache_bytes, DeviceCounters& counters)
    : max_page_count_(std::max(cache_bytes / kPageBytes, kMaxRequestPageCount)),
      queue_(GetDeviceProfile(kind), counters) {
  counters.is_suspended = false;
  pages_by_key_.reserve(max_page_count_ + 1);
  KASKADE_CHECK(instance_.exchange(this) == nullptr);
}

ModeledDevice::PageRange ModeledDevice::GetPageRange(int descriptor, uint64_t offset, uint64_t size) {
  struct stat attributes{};
  KASKADE_CHECK(::fstat(descriptor, &attributes) == 0);
  const uint64_t first = offset / kPageBytes;
  size = std::min(size, SubtractOrZero(attributes.st_size, offset));
  return {attributes.st_ino, first, size == 0 ? first : DivideRoundingUp(offset + size, kPageBytes)};
}

template <typename Submit>
void ModeledDevice::TransferInParts(PageRange range, const Submit& submit) {
  TimePoint completion_time;
  TimePoint submission_time;
  for (uint64_t first = range.first; first < range.end; first += kMaxRequestPageCount) {
    std::this_thread::sleep_until(submission_time);
    const std::lock_guard lock(mutex_);
    const PageRange part{range.file_id, first, std::min(range.end, first + kMaxRequestPageCount)};
    completion_time = std::max(completion_time, submit(std::chrono::steady_clock::now(), part));
    submission_time = std::min(completion_time, queue_.idle_time());
  }
  std::this_thread::sleep_until(completion_time);
}

void ModeledDevice::Read(int descriptor, uint64_t offset, uint64_t size) {
  const PageRange range = GetPageRange(descriptor, offset, size);
  if (IsDirect(descriptor)) {
    return TransferInParts(
        range, [this](TimePoint now, PageRange part) { return queue_.SubmitRead(now, ToDeviceRange(part)); });
  }
  const uint64_t readahead_end = GetPageRange(descriptor, offset, kReadaheadPageCount * kPageBytes).end;
  TransferInParts(range, [&](TimePoint now, PageRange part) {
    const uint64_t previous_end = std::exchange(files_[part.file_id].read_end_page, part.end);
    const bool is_sequential = part.first == previous_end || part.first + 1 == previous_end;
    if (is_sequential && FindPage({part.file_id, part.end - 1}) == nullptr)
      part.end = std::max(part.end, readahead_end);
    return LoadPages(now, part);
  });
}

void ModeledDevice::Write(int descriptor, uint64_t offset, uint64_t size) {
  PageRange range = GetPageRange(descriptor, offset, size);
  if (IsDirect(descriptor)) {
    return TransferInParts(range, [this](TimePoint now, PageRange part) {
      ErasePages(part);
      return queue_.SubmitWrite(now, ToDeviceRange(part));
    });
  }
  if (range.first == range.end) return;
  const std::lock_guard lock(mutex_);
  InsertPages(range, TimePoint());
  auto& dirty_ranges = files_[range.file_id].dirty_ranges;
  auto next = dirty_ranges.upper_bound(range.end);
  while (next != dirty_ranges.begin() && std::prev(next)->second >= range.first) {
    range.first = std::min(range.first, std::prev(next)->first);
    range.end = std::max(range.end, std::prev(next)->second);
    next = dirty_ranges.erase(std::prev(next));
  }
  dirty_ranges.emplace(range.first, range.end);
}

void ModeledDevice::Sync(int descriptor) {
  const PageRange file = GetPageRange(descriptor, 0, UINT64_MAX);
  std::unique_lock lock(mutex_);
  const std::vector<PageRange> ranges = TakeDirtyRanges(file);
  files_.erase(file.file_id);
  lock.unlock();
  for (const PageRange& range : ranges) {
    TransferInParts(range,
                    [this](TimePoint now, PageRange part) { return queue_.SubmitWrite(now, ToDeviceRange(part)); });
  }
  TransferInParts({.end = 1}, [this](TimePoint now, PageRange /*part*/) { return queue_.SubmitFlush(now); });
}

void ModeledDevice::SyncDirectory() {
  TransferInParts({kInodeTableId, 0, 1}, [this](TimePoint now, PageRange part) {
    queue_.SubmitWrite(now, ToDeviceRange(part));
    return queue_.SubmitFlush(now);
  });
}

void ModeledDevice::ReadInode(uint64_t inode) {
  const uint64_t page = inode / kInodesPerPage;
  TransferInParts({kInodeTableId, page, page + 1},
                  [this](TimePoint now, PageRange part) { return LoadPages(now, part); });
}

// A hashed directory is listed in the order of its hashes, so each page counts as a file of its own.
void ModeledDevice::ReadDirectoryEntry(const std::filesystem::path& directory, uint64_t entry_index) {
  if (entry_index % kDirectoryEntriesPerPage != 0) return;
  TransferInParts({std::filesystem::hash_value(directory) + entry_index, 0, 1},
                  [this](TimePoint now, PageRange part) { return LoadPages(now, part); });
}

bool ModeledDevice::IsCached(int descriptor, uint64_t offset, uint64_t size) {
  const PageRange range = GetPageRange(descriptor, offset, size);
  const std::lock_guard lock(mutex_);
  const TimePoint now = std::chrono::steady_clock::now();
  for (uint64_t index = range.first; index < range.end; ++index) {
    const CachedPage* page = FindPage({range.file_id, index});
    if (page == nullptr || page->ready_time > now) return false;
  }
  return true;
}

void ModeledDevice::StartReadahead(int descriptor, uint64_t offset, uint64_t size) {
  const PageRange range = GetPageRange(descriptor, offset, size);
  const std::lock_guard lock(mutex_);
  LoadPages(std::chrono::steady_clock::now(), range);
}

void ModeledDevice::StartWriteback(int descriptor, uint64_t offset, uint64_t size) {
  const PageRange range = GetPageRange(descriptor, offset, size);
  const std::lock_guard lock(mutex_);
  for (const PageRange& part : TakeDirtyRanges(range)) {
    queue_.SubmitWrite(std::chrono::steady_clock::now(), ToDeviceRange(part));
  }
}

void ModeledDevice::Evict(int descriptor, uint64_t offset, uint64_t size) {
  const PageRange range = GetPageRange(descriptor, offset, size == 0 ? UINT64_MAX : size);
  const std::lock_guard lock(mutex_);
  ErasePages(range);
}

TimePoint ModeledDevice::LoadPages(TimePoint now, PageRange range) {
  TimePoint ready_time;
  for (uint64_t first = range.first; first < range.end;) {
    if (const CachedPage* page = FindPage({range.file_id, first})) {
      ready_time = std::max(ready_time, page->ready_time);
      ++first;
      continue;
    }
    PageRange absent{range.file_id, first, first + 1};
    const uint64_t max_end = std::min(range.end, first + kMaxRequestPageCount);
    while (absent.end < max_end && FindPage({range.file_id, absent.end}) == nullptr) ++absent.end;
    ready_time = queue_.SubmitRead(now, ToDeviceRange(absent));
    InsertPages(absent, ready_time);
    first = absent.end;
  }
  return ready_time;
}

const ModeledDevice::CachedPage* ModeledDevice::FindPage(PageKey key) {
  const auto found = pages_by_key_.find(key);
  if (found == pages_by_key_.end()) return nullptr;
  pages_.splice(pages_.end(), pages_, found->second);
  return &*found->second;
}

void ModeledDevice::InsertPages(PageRange range, TimePoint ready_time) {
  for (uint64_t index = range.first; index < range.end; ++index) {
    const PageKey key{range.file_id, index};
    if (FindPage(key) != nullptr) continue;
    pages_by_key_.emplace(key, pages_.insert(pages_.end(), {key, ready_time}));
    if (pages_.size() <= max_page_count_) continue;
    pages_by_key_.erase(pages_.front().key);
    pages_.pop_front();
  }
}

void ModeledDevice::ErasePages(PageRange range) {
  for (uint64_t index = range.first; index < range.end; ++index) {
    const auto found = pages_by_key_.find({range.file_id, index});
    if (found == pages_by_key_.end()) continue;
    pages_.erase(found->second);
    pages_by_key_.erase(found);
  }
}

std::vector<ModeledDevice::PageRange> ModeledDevice::TakeDirtyRanges(PageRange range) {
  std::vector<PageRange> taken_ranges;
  auto& dirty_ranges = files_[range.file_id].dirty_ranges;
  for (const auto& [first, end] : std::exchange(dirty_ranges, {})) {
    const PageRange overlap{range.file_id, std::max(first, range.first), std::min(end, range.end)};
    if (overlap.first >= overlap.end) {
      dirty_ranges.emplace(first, end);
      continue;
    }
    taken_ranges.push_back(overlap);
    if (first < overlap.first) dirty_ranges.emplace(first, overlap.first);
    if (overlap.end < end) dirty_ranges.emplace(overlap.end, end);
  }
  return taken_ranges;
}

}  // namespace kaskade
