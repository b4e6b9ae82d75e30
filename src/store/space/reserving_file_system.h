#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>

#include "store/disk/arithmetic.h"
#include "store/journal/spare_segments.h"

namespace kaskade {

// Owns the reserve file, whose blocks no other program can take, and pays from it for the changes that find the file
// system full. Each retry frees only the blocks that its write lacks, so a program that takes all free space gains at
// most those. What the store frees goes back to the reserve file first (journal/space-credits.md). Thread-safe.
class ReservingFileSystem final : public FileSystem {
 public:
  // The end of the reserve file, which only the journal may use, for the deletes that have credit and for no-ops.
  static constexpr uint64_t kJournalBytes = uint64_t{128} << 10;

  // `spares` may still be under construction. Their blocks are used before those of the reserve file.
  ReservingFileSystem(FileSystem& base, const Layout& layout, SpareSegments& spares);

  Result<std::shared_ptr<File>> CreateFile(const std::filesystem::path& path) override;
  Status CreateDirectory(const std::filesystem::path& path) override;
  Status Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) override;
  Status Rename(const std::filesystem::path& from, const std::filesystem::path& to) override;
  Status Remove(const std::filesystem::path& path) override;
  // The reserve file counts as available. At a quota, nothing else does.
  DiskSpace GetSpace(const std::filesystem::path& path) override;
  Status Resize(const File& file, uint64_t size) override { return base_.Resize(file, size); }
  Status Allocate(const File& file, uint64_t size) override { return base_.Allocate(file, size); }
  Status Deallocate(const File& file, uint64_t offset, uint64_t size) override;
  Status Sync(const File& file) override { return base_.Sync(file); }
  Status SyncDirectory(const std::filesystem::path& path) override { return base_.SyncDirectory(path); }

  // Moves the size of the reserve file toward `size`, as far as the file system has space. With `holds_inodes`, also
  // creates the empty files that reserve inodes.
  void ResizeReserve(uint64_t size, bool holds_inodes);

  // None of these waits for the disk.
  // The size of the reserve file, without the DiskSpace::transaction_bytes that it also holds.
  uint64_t reserve_bytes() const { return SubtractOrZero(file_bytes_, transaction_bytes_); }
  // Whether the file system has refused blocks that it reports as free, and the reserve file has not reached its size
  // since. Only the growth of that file then shows what the store can write.
  bool is_at_quota() const { return is_at_quota_; }
  // The number of changes that have found the file system full, whether or not the reserve has paid for them.
  uint64_t no_space_count() const { return no_space_count_; }
  // Those of them that failed twice although the file system reported enough free blocks, as under a quota.
  uint64_t quota_error_count() const { return quota_error_count_; }
  // From now on blobs leave `maintenance_bytes` of the reserve file, and all but the journal leave kJournalBytes. The
  // start of a store may use all of it.
  void KeepBytes(uint64_t maintenance_bytes) { blob_kept_bytes_ = std::max(maintenance_bytes, kJournalBytes); }
  // While it is set, a write first takes the blocks that it lacks, instead of failing for them.
  void set_short(bool is_short) { is_short_ = is_short; }

 private:
  // Adds `bytes` to `pending_bytes_`, and releases what the file system lacks for those.
  void PrepareWrite(uint64_t bytes, uint64_t kept_bytes);
  // Repeats `create`, which adds the directory entry `path`, while the reserve has an inode or a block for it.
  Status CreateEntry(const std::filesystem::path& path, const std::function<Status()>& create);
  // Lends `lent_bytes` more of the reserve file to a change that needs free blocks only while it runs, up to a limit.
  bool LendBytes(uint64_t& lent_bytes, uint64_t kept_bytes);
  // Sets `is_at_quota_` unless the reserve file could grow by `bytes`, which the file system reports as free.
  void ProbeQuota(uint64_t bytes);
  // Returns up to `bytes` of what was released to the reserve file.
  void RefillReserve(uint64_t bytes);
  // Repeats `change`, which writes `bytes`, while it fails with kNoSpace and `release_space` returns true.
  template <typename Change, typename Release>
  Status RetryChange(uint64_t bytes, const Change& change, const Release& release_space);
  // Returns the part of the reserve file that changes of `path` must leave.
  uint64_t GetKeptBytes(const std::filesystem::path& path) const;
  // Frees up to `bytes`, leaving `kept_bytes` of the file, and returns whether it has freed any.
  bool ReleaseBytes(uint64_t bytes, uint64_t kept_bytes);
  bool ReleaseInode();
  // Takes as much of the growth to `size` as it can get. Requires: `mutex_` is held, and `reserve_file_` is open.
  void GrowReserve(uint64_t size);

  FileSystem& base_;
  const Layout& layout_;
  SpareSegments& spares_;
  const uint64_t transaction_bytes_;
  std::atomic<uint64_t> file_bytes_ = 0;
  std::atomic<uint64_t> released_bytes_ = 0;  // That the reserve file has yet to get back.
  std::atomic<uint64_t> blob_kept_bytes_ = 0;
  std::atomic<uint64_t> no_space_count_ = 0;
  std::atomic<uint64_t> quota_error_count_ = 0;
  std::atomic<uint64_t> pending_bytes_ = 0;  // The new blocks of the running writes.
  std::atomic<bool> is_short_ = false;
  std::atomic<bool> is_at_quota_ = false;
  std::mutex mutex_;
  std::shared_ptr<File> reserve_file_;
};

}  // namespace kaskade
