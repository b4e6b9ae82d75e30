#include "net/attachment_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <new>
#include <utility>

#include "base/check.h"

namespace kaskade {
namespace {

constexpr size_t kSlabSize = size_t{2} << 20;  // One huge page.
constexpr size_t kUnitSize = kSlabSize / 64;
constexpr Duration kTrimInterval = 1s;

char* MapSlab() {
  size_t size = 2 * kSlabSize;
  void* mapping = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  char* const start = static_cast<char*>(mapping);
  char* const slab = static_cast<char*>(std::align(kSlabSize, kSlabSize, mapping, size));
  if (slab != start) ::munmap(start, slab - start);
  ::munmap(slab + kSlabSize, size - kSlabSize);
  ::madvise(slab, kSlabSize, MADV_HUGEPAGE);  // The advice may be ignored.
  return slab;
}

// Returns the lowest run of `count` bits that are clear in `used_units`, or 0. Requires: `count` is below 64.
uint64_t FindFreeUnits(uint64_t used_units, size_t count) {
  uint64_t starts = ~used_units;
  for (size_t length = 1; length < count && starts != 0; ++length) starts &= starts >> 1;
  return starts == 0 ? 0 : ((uint64_t{1} << count) - 1) << std::countr_zero(starts);
}

}  // namespace

AttachmentPool::~AttachmentPool() {
  for (const Slab& slab : slabs_) ::munmap(slab.memory, kSlabSize);
}

Bytes AttachmentPool::AllocateBuffer(size_t size, char** memory) {
  KASKADE_CHECK(size != 0 && size <= kMaxBufferSize);
  if (next_trim_time_ == kNever) next_trim_time_ = TimePoint::min();
  const size_t unit_count = (size + kUnitSize - 1) / kUnitSize;
  std::unique_lock lock(mutex_);
  auto slab =
      std::ranges::find_if(slabs_, [&](const Slab& other) { return FindFreeUnits(other.used_units, unit_count) != 0; });
  if (slab == slabs_.end()) slab = slabs_.insert(slab, {.memory = MapSlab()});
  const uint64_t units = FindFreeUnits(slab->used_units, unit_count);
  slab->used_units |= units;
  slab->was_used = true;
  char* const slab_memory = slab->memory;
  lock.unlock();
  *memory = slab_memory + std::countr_zero(units) * kUnitSize;
  const auto release = [pool = shared_from_this(), slab_memory, units](const char* /*memory*/) {
    pool->ReleaseUnits(slab_memory, units);
  };
  return {std::shared_ptr<const char>(*memory, release), size};
}

size_t AttachmentPool::GetMappedSize() const {
  const std::lock_guard lock(mutex_);
  return slabs_.size() * kSlabSize;
}

void AttachmentPool::ReleaseUnits(const char* slab_memory, uint64_t units) {
  const std::lock_guard lock(mutex_);
  std::ranges::find(slabs_, slab_memory, &Slab::memory)->used_units &= ~units;
}

TimePoint AttachmentPool::ReleaseIdleSlabs(TimePoint now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(slabs_, [](const Slab& slab) {
    const bool is_idle = !slab.was_used && slab.used_units == 0;
    if (is_idle) ::munmap(slab.memory, kSlabSize);
    return is_idle;
  });
  for (Slab& slab : slabs_) slab.was_used = false;
  return next_trim_time_ = slabs_.empty() ? kNever : now + kTrimInterval;
}

}  // namespace kaskade
