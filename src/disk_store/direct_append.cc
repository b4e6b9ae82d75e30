#include "disk_store/direct_append.h"

#include <algorithm>
#include <memory>

#include "base/status.h"

namespace kaskade {
namespace {

constexpr size_t kPageSize = 4096;
constexpr size_t kMaxWriteSize = size_t{4} << 20;

}  // namespace

Status AppendDirectly(FileSystem& file_system, const File& file, std::span<const std::string_view> parts) {
  size_t remaining_size = 0;
  for (const std::string_view part : parts) remaining_size += part.size();
  size_t capacity = kMaxWriteSize + kPageSize;
  const auto memory = std::make_unique_for_overwrite<char[]>(capacity);
  void* start = memory.get();
  char* const buffer = static_cast<char*>(std::align(kPageSize, kMaxWriteSize, start, capacity));

  auto next_part = parts.begin();
  std::string_view part;
  for (uint64_t offset = file.GetSize(); remaining_size != 0;) {
    const bool is_direct = offset % kPageSize == 0 && remaining_size >= kPageSize;
    const size_t size = is_direct ? std::min(remaining_size / kPageSize * kPageSize, kMaxWriteSize)
                                  : std::min(remaining_size, kPageSize - offset % kPageSize);
    for (size_t copied_size = 0; copied_size < size;) {
      if (part.empty()) part = *next_part++;
      const size_t count = part.copy(buffer + copied_size, size - copied_size);
      part.remove_prefix(count);
      copied_size += count;
    }
    if (is_direct) file.SetDirect(true);
    const Status status = file_system.WriteBytes(file, offset, {buffer, size});
    if (is_direct) file.SetDirect(false);
    KASKADE_RETURN_IF_ERROR(status);
    offset += size;
    remaining_size -= size;
  }
  return {};
}

}  // namespace kaskade
