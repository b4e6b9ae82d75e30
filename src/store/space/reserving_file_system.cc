#include "store/space/reserving_file_system.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

constexpr uint64_t kBlockBytes = 4096;
constexpr uint64_t kMaxGrowthBytes = uint64_t{256} << 20;  // Bounds the time for which a write waits for `mutex_`.
// Each release may wait for a commit of the file system's journal, and a lost one must cost little of the reserve.
constexpr uint64_t kMinReleaseCount = 32;
constexpr int kMaxPreparationCount = 3;  // A spare may be too small, and another write may take its blocks.
// No file system needs more for the metadata of a change, so a failure beside that many free bytes has another cause.
constexpr uint64_t kMaxMetadataBytes = uint64_t{2} << 20;

uint64_t RoundUpToBlock(uint64_t bytes) { return (bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes; }

}  // namespace

ReservingFileSystem::ReservingFileSystem(FileSystem& base, const Layout& layout, SpareSegments& spares)
    : base_(base),
      layout_(layout),
      spares_(spares),
      transaction_bytes_(base.GetSpace(layout.directory).transaction_bytes) {
  if (const auto file = File::Open(layout.reserve()); file.ok()) {
    reserve_file_ = *file;
    // A copy of the directory may have made it sparse.
    if (reserve_file_->GetAllocatedBytes() < reserve_file_->GetSize()) std::ignore = base_.Resize(*reserve_file_, 0);
    file_bytes_ = reserve_file_->GetSize();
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
    const bool has_free_blocks = disk.available_bytes >= bytes + kMaxMetadataBytes;
    // Another thread may have freed them since the failure, so only a second one suggests a quota.
    if (!std::exchange(had_free_blocks, has_free_blocks) && has_free_blocks) continue;
    if (has_free_blocks) ++quota_error_count_;
    if (has_free_blocks && !is_at_quota_) ProbeQuota(bytes);
    ++no_space_count_;
    if (!release_space(disk)) return status;
  }
}

Status ReservingFileSystem::CreateEntry(const std::filesystem::path& path, const std::function<Status()>& create) {
  uint64_t lent_bytes = 0;
  const Status status = RetryChange(0, create, [&](const DiskSpace& disk) {
    if (disk.total_inodes != 0 && disk.available_inodes == 0) return ReleaseInode();
    // Under a quota, either may be lacking.
    return LendBytes(lent_bytes, GetKeptBytes(path)) || (disk.available_bytes >= kMaxMetadataBytes && ReleaseInode());
  });
  RefillReserve(lent_bytes);
  return status;
}

Status ReservingFileSystem::Deallocate(const File& file, uint64_t offset, uint64_t size) {
  uint64_t lent_bytes = 0;
  const Status status = RetryChange(
      0, [&] { return base_.Deallocate(file, offset, size); },
      [&](const DiskSpace& /*disk*/) { return LendBytes(lent_bytes, GetKeptBytes(file.path())); });
  RefillReserve(size + lent_bytes);
  return status;
}

bool ReservingFileSystem::LendBytes(uint64_t& lent_bytes, uint64_t kept_bytes) {
  if (lent_bytes >= kMaxMetadataBytes) return false;
  const uint64_t bytes = RoundUpToBlock(std::max({kBlockBytes, transaction_bytes_ / 16, lent_bytes / 2}));
  lent_bytes += bytes;
  return ReleaseBytes(bytes, kept_bytes);
}

// The change may have lacked an inode or a descriptor instead.
void ReservingFileSystem::ProbeQuota(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  if (reserve_file_ == nullptr) return;
  const Status status = base_.Allocate(*reserve_file_, file_bytes_ + RoundUpToBlock(std::max(bytes, kBlockBytes)));
  if (status.code() == StatusCode::kNoSpace) is_at_quota_ = true;
  std::ignore = base_.Resize(*reserve_file_, file_bytes_);
}

void ReservingFileSystem::RefillReserve(uint64_t bytes) {
  if (bytes == 0 || released_bytes_ == 0) return;
  const std::lock_guard lock(mutex_);
  GrowReserve(file_bytes_ + std::min(RoundUpToBlock(bytes), released_bytes_.load()));
}

Status ReservingFileSystem::Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) {
  uint64_t end = offset;
  for (const std::string_view part : parts) end += part.size();
  const auto release_space = [&](const DiskSpace& /*disk*/) {
    // A failed write keeps the blocks that it has got. One within the file's size fills a hole.
    const uint64_t size = file.GetSize();
    const uint64_t missing_bytes =
        end > size ? RoundUpToBlock(end) - RoundUpToBlock(std::max(offset, size)) : RoundUpToBlock(end - offset);
    const uint64_t max_bytes = std::max(RoundUpToBlock(file_bytes_ / kMinReleaseCount), 4 * kBlockBytes);
    return ReleaseBytes(std::clamp(missing_bytes, kBlockBytes, max_bytes),
                        transaction_bytes_ + GetKeptBytes(file.path()));
  };
  const uint64_t new_bytes = is_short_ ? SubtractOrZero(RoundUpToBlock(end), RoundUpToBlock(file.GetSize())) : 0;
  if (new_bytes != 0) PrepareWrite(new_bytes, transaction_bytes_ + GetKeptBytes(file.path()));
  const Status status = RetryChange(end - offset, [&] { return base_.Write(file, offset, parts); }, release_space);
  if (new_bytes != 0) pending_bytes_ -= new_bytes;
  return status;
}

// Before it fails a write, ext4 commits its journal, and XFS writes all dirty files back.
void ReservingFileSystem::PrepareWrite(uint64_t bytes, uint64_t kept_bytes) {
  pending_bytes_ += bytes;
  if (bytes > file_bytes_ / 4) return;
  for (int count = 0; count < kMaxPreparationCount; ++count) {
    std::unique_lock lock(mutex_);  // A running growth has not seen `bytes`.
    const uint64_t missing_bytes = SubtractOrZero(pending_bytes_, base_.GetSpace(layout_.directory).available_bytes);
    lock.unlock();
    if (missing_bytes == 0 || !ReleaseBytes(RoundUpToBlock(std::min(missing_bytes, bytes)), kept_bytes)) return;
  }
}

Status ReservingFileSystem::Remove(const std::filesystem::path& path) {
  if (released_bytes_ == 0) return base_.Remove(path);
  const Result<uint64_t> size = GetFileSize(path);
  const Status status = base_.Remove(path);
  if (size.ok()) RefillReserve(*size);
  return status;
}

DiskSpace ReservingFileSystem::GetSpace(const std::filesystem::path& path) {
  DiskSpace disk = base_.GetSpace(path);
  disk.available_bytes = SubtractOrZero((is_at_quota_ ? 0 : disk.available_bytes) + file_bytes_, transaction_bytes_);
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
  size = RoundUpToBlock(size + transaction_bytes_);
  if (size < reserve_file_->GetSize()) std::ignore = base_.Resize(*reserve_file_, size);
  file_bytes_ = reserve_file_->GetSize();
  GrowReserve(std::min(size, file_bytes_ + kMaxGrowthBytes));
  released_bytes_ = std::min(released_bytes_.load(), SubtractOrZero(size, file_bytes_));
  // Without free blocks, the file system's own count is right.
  if (file_bytes_ >= size || base_.GetSpace(layout_.directory).available_bytes < kMaxMetadataBytes)
    is_at_quota_ = false;
}

void ReservingFileSystem::GrowReserve(uint64_t size) {
  const auto has_free_blocks = [this] {
    return base_.GetSpace(layout_.directory).available_bytes >= kMaxMetadataBytes;
  };
  const uint64_t old_bytes = file_bytes_;
  const uint64_t available_bytes = SubtractOrZero(base_.GetSpace(layout_.directory).available_bytes, pending_bytes_);
  size = std::min(size, old_bytes + available_bytes / kBlockBytes * kBlockBytes);
  // An allocation that does not fit may take nothing.
  for (uint64_t step_bytes = SubtractOrZero(size, old_bytes); file_bytes_ < size && step_bytes != 0;) {
    const bool may_show_quota = step_bytes <= kBlockBytes && has_free_blocks();
    const Status status = base_.Allocate(*reserve_file_, std::min(size, file_bytes_ + step_bytes));
    file_bytes_ = reserve_file_->GetSize();
    if (status.ok()) continue;
    if (status.code() != StatusCode::kNoSpace) break;
    if (may_show_quota && has_free_blocks()) is_at_quota_ = true;
    step_bytes = step_bytes / (2 * kBlockBytes) * kBlockBytes;
  }
  released_bytes_ = SubtractOrZero(released_bytes_ + old_bytes, file_bytes_);
}

uint64_t ReservingFileSystem::GetKeptBytes(const std::filesystem::path& path) const {
  const std::filesystem::path directory = path.parent_path();
  if (directory == layout_.segments() && path < layout_.GetSegmentPath(kFirstSurvivorSegment)) return 0;
  const bool is_blob = directory == layout_.staging() || directory == layout_.staged_checksums() ||
                       directory.parent_path() == layout_.blobs() || directory.parent_path() == layout_.suspended();
  return std::min(blob_kept_bytes_.load(), is_blob ? UINT64_MAX : kJournalBytes);
}

bool ReservingFileSystem::ReleaseBytes(uint64_t bytes, uint64_t kept_bytes) {
  if (spares_.bytes() != 0 && spares_.Shrink(bytes).ok()) return true;
  const std::lock_guard lock(mutex_);
  if (KASKADE_PLANTED_BUG("release_whole_reserve")) bytes = UINT64_MAX;
  bytes = std::min(bytes, SubtractOrZero(file_bytes_, kept_bytes));
  if (bytes == 0 || !base_.Resize(*reserve_file_, file_bytes_ - bytes).ok()) return false;
  file_bytes_ -= bytes;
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
