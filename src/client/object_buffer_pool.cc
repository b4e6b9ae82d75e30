#include "client/object_buffer_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <system_error>
#include <utility>

namespace kaskade {
namespace {

constexpr size_t kHugePageSize = size_t{2} << 20;
constexpr size_t kMinPopulatedSize = size_t{8} << 20;
constexpr Duration kTrimInterval = 1s;

// Starts at the end, so that it meets the thread that fills the buffer only once.
void PopulatePages(const std::stop_token& stop, char* memory, size_t begin, size_t end) {
  while (end > begin && !stop.stop_requested()) {
    const size_t offset = (end - 1) / kHugePageSize * kHugePageSize;
    if (::madvise(memory + offset, end - offset, MADV_POPULATE_WRITE) != 0) return;
    end = offset;
  }
}

}  // namespace

void ObjectBufferPool::Unmapper::operator()(char* memory) const { ::munmap(memory, size); }

ObjectBufferPool::Buffer ObjectBufferPool::AllocateBuffer(size_t size) {
  Mapping idle = TakeIdleMapping(size);
  const size_t reused_size = idle ? std::min(idle.get_deleter().size, size) : 0;
  void* address = idle ? ::mremap(idle.get(), idle.get_deleter().size, size, MREMAP_MAYMOVE)
                       : ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return {};
  std::ignore = idle.release();
  ::madvise(address, size, MADV_HUGEPAGE);  // The advice may be ignored.
  {
    const std::lock_guard lock(mutex_);
    ++used_count_;
  }
  if (next_trim_time_ == kNever) next_trim_time_ = TimePoint::min();
  auto* memory = static_cast<char*>(address);
  const auto release = [weak_pool = weak_from_this(), size](char* released) {
    Mapping mapping(released, {size});
    if (const auto pool = weak_pool.lock()) pool->KeepMapping(std::move(mapping));
  };
  Buffer buffer{Bytes(std::shared_ptr<char>(memory, release), size), memory};
  if (size - reused_size < kMinPopulatedSize) return buffer;
  try {
    buffer.populator = std::jthread(PopulatePages, memory, reused_size, size);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the first write to a page populates it too.
  }
  return buffer;
}

ObjectBufferPool::Mapping ObjectBufferPool::TakeIdleMapping(size_t size) {
  const std::lock_guard lock(mutex_);
  const auto closest = std::ranges::min_element(idle_mappings_, {}, [&](const IdleMapping& idle) {
    return std::max(idle.mapping.get_deleter().size, size) - std::min(idle.mapping.get_deleter().size, size);
  });
  if (closest == idle_mappings_.end()) return {nullptr, {0}};
  Mapping mapping = std::move(closest->mapping);
  idle_mappings_.erase(closest);
  idle_size_ -= mapping.get_deleter().size;
  return mapping;
}

void ObjectBufferPool::KeepMapping(Mapping mapping) {
  const std::lock_guard lock(mutex_);
  --used_count_;
  if (idle_size_ + mapping.get_deleter().size > max_idle_size_) return;
  idle_size_ += mapping.get_deleter().size;
  idle_mappings_.push_back({std::move(mapping)});
}

TimePoint ObjectBufferPool::ReleaseIdleMappings(TimePoint now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(idle_mappings_, [](const IdleMapping& idle) { return idle.is_old; });
  idle_size_ = 0;
  for (IdleMapping& idle : idle_mappings_) {
    idle.is_old = true;
    idle_size_ += idle.mapping.get_deleter().size;
  }
  return next_trim_time_ = idle_mappings_.empty() && used_count_ == 0 ? kNever : now + kTrimInterval;
}

size_t ObjectBufferPool::GetIdleSize() const {
  const std::lock_guard lock(mutex_);
  return idle_size_;
}

}  // namespace kaskade
