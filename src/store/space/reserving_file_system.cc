#include "store/space/reserving_file_system.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"
#include "store/disk/arithmetic.h"

namespace kaskade {
namespace {

constexpr uint64_t kBlockBytes = 4096;
constexpr uint64_t kMaxGrowthBytes = uint64_t{256} << 20;  // Bounds the time for which a write waits for `mutex_`.
// Each release may wait for a commit of the file system's journal, and a lost one must cost little of the reserve.
constexpr uint64_t kMinReleaseCount = 32;

uint64_t RoundUpToBlock(uint64_t bytes) { return (bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes; }

}  // namespace

ReservingFileSystem::ReservingFileSystem(FileSystem& base, const Layout& layout, SpareSegments& spares)
    : base_(base), layout_(layout), spares_(spares) {
  if (const auto file = File::Open(layout.reserve()); file.ok()) {
    reserve_file_ = *file;
    reserve_bytes_ = reserve_file_->GetSize();
  }
}

Result<std::shared_ptr<File>> ReservingFileSystem::CreateFile(const std::filesystem::path& path) {
  std::shared_ptr<File> file;
  const Status status = CreateEntry(path, [&] {
    const auto created = base_.CreateFile(path);
    if (created.ok()) file = *created;
    return created.status();
  });
  if (!status.ok()) return status;
  return file;
}

Status ReservingFileSystem::CreateDirectory(const std::filesystem::path& path) {
  return CreateEntry(path, [&] { return base_.CreateDirectory(path); });
}

Status ReservingFileSystem::Rename(const std::filesystem::path& from, const std::filesystem::path& to) {
  return CreateEntry(to, [&] { return base_.Rename(from, to); });
}

template <typename Change, typename Release>
Status ReservingFileSystem::RetryChange(uint64_t bytes, const Change& change, const Release& release_space) {
  for (bool had_free_blocks = false;;) {
    const Status status = change();
    if (status.code() != StatusCode::kNoSpace) return status;
    const DiskSpace disk = base_.GetSpace(layout_.directory);
    const bool has_free_blocks = disk.available_bytes >= bytes + kJournalBytes;
    // Another thread may have freed them since the failure, so only a second one suggests a quota.
    if (!std::exchange(had_free_blocks, has_free_blocks) && has_free_blocks) continue;
    if (has_free_blocks) ++quota_error_count_;
    ++no_space_count_;
    if (!release_space(disk)) return status;
  }
}

Status ReservingFileSystem::CreateEntry(const std::filesystem::path& path, const std::function<Status()>& create) {
  return RetryChange(0, create, [&](const DiskSpace& disk) {
    const bool lacks_blocks =
        disk.available_bytes < kJournalBytes && (disk.total_inodes == 0 || disk.available_inodes != 0);
    return lacks_blocks ? ReleaseBytes(kBlockBytes, GetKeptBytes(path)) : ReleaseInode();
  });
}

Status ReservingFileSystem::Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) {
  uint64_t end = offset;
  for (const std::string_view part : parts) end += part.size();
  const auto release_space = [&](const DiskSpace& /*disk*/) {
    // A failed write keeps the blocks that it has got. One within the file's size fills a hole.
    const uint64_t size = file.GetSize();
    const uint64_t missing_bytes =
        end > size ? RoundUpToBlock(end) - RoundUpToBlock(std::max(offset, size)) : RoundUpToBlock(end - offset);
    const uint64_t max_bytes = std::max(RoundUpToBlock(reserve_bytes_ / kMinReleaseCount), 4 * kBlockBytes);
    return ReleaseBytes(std::clamp(missing_bytes, kBlockBytes, max_bytes), GetKeptBytes(file.path()));
  };
  return RetryChange(end - offset, [&] { return base_.Write(file, offset, parts); }, release_space);
}

Status ReservingFileSystem::Remove(const std::filesystem::path& path) {
  if (released_bytes_ == 0) return base_.Remove(path);
  const Result<uint64_t> size = GetFileSize(path);
  const Status status = base_.Remove(path);
  const std::lock_guard lock(mutex_);
  if (size.ok()) GrowReserve(reserve_bytes_ + std::min(RoundUpToBlock(*size), released_bytes_.load()));
  return status;
}

DiskSpace ReservingFileSystem::GetSpace(const std::filesystem::path& path) {
  DiskSpace disk = base_.GetSpace(path);
  disk.available_bytes += reserve_bytes_;
  return disk;
}

void ReservingFileSystem::ResizeReserve(uint64_t size, bool holds_inodes) {
  for (size_t number = 0; holds_inodes && number < kInodeReserveFileCount; ++number) {
    std::ignore = base_.CreateFile(layout_.GetInodeReservePath(number));
  }
  const std::lock_guard lock(mutex_);
  const auto file = base_.CreateFile(layout_.reserve());
  if (!file.ok()) return;
  reserve_file_ = *file;
  size = RoundUpToBlock(size);
  if (size < reserve_file_->GetSize()) std::ignore = base_.Resize(*reserve_file_, size);
  reserve_bytes_ = reserve_file_->GetSize();
  const uint64_t available_bytes = base_.GetSpace(layout_.directory).available_bytes / kBlockBytes * kBlockBytes;
  GrowReserve(std::min(size, reserve_bytes_ + std::min(available_bytes, kMaxGrowthBytes)));
  released_bytes_ = std::min(released_bytes_.load(), SubtractOrZero(size, reserve_bytes_));
}

void ReservingFileSystem::GrowReserve(uint64_t size) {
  if (size <= reserve_bytes_) return;
  std::ignore = base_.Allocate(*reserve_file_, size);  // A failure may have allocated a part.
  const uint64_t old_bytes = reserve_bytes_.exchange(reserve_file_->GetSize());
  released_bytes_ = SubtractOrZero(released_bytes_ + old_bytes, reserve_bytes_);
}

uint64_t ReservingFileSystem::GetKeptBytes(const std::filesystem::path& path) const {
  const std::filesystem::path directory = path.parent_path();
  if (directory == layout_.segments() && path < layout_.GetSegmentPath(kFirstSurvivorSegment)) return 0;
  const bool is_blob = directory == layout_.staging() || directory.parent_path() == layout_.blobs() ||
                       directory.parent_path() == layout_.suspended();
  return std::min(blob_kept_bytes_.load(), is_blob ? UINT64_MAX : kJournalBytes);
}

bool ReservingFileSystem::ReleaseBytes(uint64_t bytes, uint64_t kept_bytes) {
  if (spares_.bytes() != 0 && spares_.Shrink(bytes).ok()) return true;
  const std::lock_guard lock(mutex_);
  if (KASKADE_PLANTED_BUG("release_whole_reserve")) bytes = UINT64_MAX;
  bytes = std::min(bytes, SubtractOrZero(reserve_bytes_, kept_bytes));
  if (bytes == 0 || !base_.Resize(*reserve_file_, reserve_bytes_ - bytes).ok()) return false;
  reserve_bytes_ -= bytes;
  released_bytes_ += bytes;
  return true;
}

bool ReservingFileSystem::ReleaseInode() {
  if (spares_.bytes() != 0) return spares_.Shrink(UINT64_MAX).ok();
  for (size_t number = 0; number < kInodeReserveFileCount; ++number) {
    const std::filesystem::path path = layout_.GetInodeReservePath(number);
    if (GetFileSize(path).ok()) return base_.Remove(path).ok();
  }
  return false;
}

}  // namespace kaskade
