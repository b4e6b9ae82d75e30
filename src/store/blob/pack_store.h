#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <set>
#include <span>
#include <vector>

#include "store/blob/pack_index.h"
#include "store/files/identity_file.h"

namespace kaskade {

// The instance of the packed blobs whose group a salvage could not determine.
inline constexpr GroupInstance kUnknownInstance = 0;

// One blob on its way into a pack.
struct PackWrite {
  BlobKey key;
  std::vector<Bytes> pieces;
  BlockChecksums checksums{RequestId()};
  bool is_provisional = false;  // One sync covers its bytes and its entry, so a crash may leave only the entry.

  Status status;
  std::shared_ptr<PackFile> pack;  // With `last_page`, where it was written.
  uint16_t last_page = 0;
};

// Keeps blobs of medium size in packs, where many share one sync, and new ones overwrite removed ones
// (journal/packed-blobs.md). To its users a packed blob is like a blob file: it is whole as soon as it can be found,
// and it stays until it is removed. Its pages are reused only after that is durable and its last reader is gone.
// Thread-safe. Only a result of kIoError must end the process.
class PackStore {
 public:
  PackStore(FileSystem& file_system, const Layout& layout, IdentityFile& identity, bool is_in_memory);

  // Reads and syncs all tables. Returns the blobs that it found without a valid entry, which may have been removed.
  Result<std::vector<BlobKey>> Load();
  // Forgets the blobs that the files no longer hold, repairs the tables, and reads again what was unreadable.
  Status Audit(const std::atomic<bool>& is_cancelled);

  // These never wait for the disk.
  std::optional<uint64_t> FindSize(BlobKey key) const;
  // Returns null unless the blob is packed and its checksums are in the page cache.
  std::shared_ptr<BlobFileReader> OpenIfCached(BlobKey key);
  std::vector<GroupInstance> ListInstances() const;
  std::vector<BlobKey> ListBlobs(GroupInstance instance, size_t limit = SIZE_MAX) const;
  std::vector<BlobKey> ListProvisionalBlobs() const;
  // Returns live extents of about `max_bytes` from one pack, starting at `position`, and moves that behind them. A
  // position is a pack's ID times 2^32, plus a page. Returns none after the last pack.
  std::vector<PackExtent> ListExtents(uint64_t& position, uint64_t max_bytes) const;
  // Estimates the part of all packed bytes that lies before such a position.
  double GetFractionBefore(uint64_t position) const;
  BlobTotals GetTotals(GroupInstance instance, std::span<const RequestId> excluded = {}) const;
  // The pages of removed blobs that the file system still counts as used.
  uint64_t GetSpareBytes() const;
  bool HasReclaimableSpace() const;

  // These two yield kNotFound unless the blob is packed. The first reads nothing, and its file pins the extent.
  Result<std::pair<std::shared_ptr<File>, PackExtent>> OpenExtent(BlobKey key);
  Result<std::shared_ptr<BlobFileReader>> Open(BlobKey key);

  // Writes the bytes of `writes`, durably unless they are provisional, or sets their `status`.
  void Write(std::span<PackWrite* const> writes);
  // Makes the written blobs durable under their keys, in place of any earlier copies, or sets their `status`.
  void Publish(std::span<PackWrite* const> writes);
  // Ends the provisional state of the blobs, without a sync. Requires: their registrations are durable.
  Status Confirm(std::span<const BlobKey> keys);
  // These three are durable on return, except in a pack that cannot be written. They ignore blobs that are not packed.
  Status Remove(std::span<const BlobKey> keys);
  Status RemoveInstance(GroupInstance instance);
  Status Move(std::span<const BlobKey> keys, GroupInstance instance);
  // Moves the blobs to kUnknownInstance, where they stay until Layout::damaged is deleted.
  Status KeepUnknownBlobs(std::span<const BlobKey> keys);

  // Returns a few spare pages or an empty pack to the file system. Returns false if it found neither.
  Result<bool> Reclaim();

 private:
  using PackSet = std::set<std::shared_ptr<PackFile>>;

  // Returns the pack's file, which bypasses the page cache if it can. Forgets the blobs that it no longer holds.
  Result<std::shared_ptr<File>> OpenForWrite(PackFile& pack);
  // Requires: `mutex_` is held.
  void ForgetBlobsAfter(PackFile& pack, uint32_t end_page);
  Status CreatePack(PackFile& pack);
  // Returns how many of `writes` it has handled.
  size_t WriteToOnePack(std::span<PackWrite* const> writes);
  Status WriteExtents(const PackFile& pack, const File& file, std::span<PackWrite* const> writes,
                      std::span<const PackExtent> extents);
  // Adds the packs that need a commit to `packs`.
  void MarkRemoved(std::span<const BlobKey> keys, PackSet& packs);
  Status CommitTable(PackFile& pack);
  Status CommitTables(const PackSet& packs);
  // Loads the unknown cells, and marks the damaged entries as changed. Adds to `rebuilt_blobs` as Load does.
  Status CheckTable(PackFile& pack, std::vector<BlobKey>& rebuilt_blobs);
  Status LoadUnknownCells(PackFile& pack, const File& file, const PageBuffer& table,
                          std::vector<BlobKey>& rebuilt_blobs);
  // Removes each duplicate extent, or the live one of its blob if the duplicate is intact.
  Status ResolveDuplicates(const std::shared_ptr<PackFile>& pack);
  // Returns the pack's `read_file` with a pin for the extent. Requires: `mutex_` is held.
  static std::shared_ptr<File> PinExtent(const ExtentReference& found);

  FileSystem& file_system_;
  const Layout& layout_;
  IdentityFile& identity_;
  const bool is_in_memory_;
  std::mutex creation_mutex_;  // The directory must not be used until its creator has made it durable.
  mutable std::mutex mutex_;   // Never held during I/O.
  PackIndex index_;
  std::deque<std::weak_ptr<PackFile>> open_order_;  // Of the packs with a `read_file`.
};

}  // namespace kaskade
