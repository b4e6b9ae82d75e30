#pragma once

// Records in the directory `unsynced/` which writes to the index, to survivor segments and to staged checksums are not
// durable yet, so that SimulatePowerLoss can drop them from another process. Only a node with a fault file does this.

#include <optional>

#include "store/files/file_system.h"
#include "store/files/layout.h"

namespace kaskade {

class SyncTracker : public FileSystem {
 public:
  explicit SyncTracker(Layout layout) : layout_(std::move(layout)) {}

  Result<std::shared_ptr<File>> CreateFile(const std::filesystem::path& path) override;
  // Requires: a tracked file is written at ascending offsets.
  Status Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) override;
  Status Sync(const File& file) override;
  Status SyncDirectory(const std::filesystem::path& path) override;
  Status Rename(const std::filesystem::path& from, const std::filesystem::path& to) override;
  Status Remove(const std::filesystem::path& path) override;

 private:
  bool IsIndexFile(const std::filesystem::path& path) const { return path.parent_path() == layout_.index(); }
  bool IsTracked(const std::filesystem::path& path) const;

  const Layout layout_;
  const std::string index_prefix_ = layout_.index() / "";
  const std::string checksum_prefix_ = layout_.staged_checksums() / "";
  const std::string first_survivor_path_ = layout_.GetSegmentPath(kFirstSurvivorSegment);
  const std::string last_survivor_path_ = layout_.GetSegmentPath(UINT32_MAX);
};

// Returns the offset of the first unsynced write to `path`, or nothing if a SyncTracker has recorded none.
std::optional<uint64_t> ReadUnsyncedOffset(const Layout& layout, const std::filesystem::path& path);
// Whether the index file `path` was created or renamed after the last sync of its directory.
bool HasUnsyncedName(const Layout& layout, const std::filesystem::path& path);

}  // namespace kaskade
