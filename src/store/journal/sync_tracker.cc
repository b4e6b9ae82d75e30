#include "store/journal/sync_tracker.h"

#include <fstream>

#include "base/status.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;

bool FileExists(const fs::path& path) { return GetFileSize(path).ok(); }

fs::path GetOffsetMarker(const Layout& layout, const fs::path& path) {
  return layout.unsynced() / path.filename() += ".offset";
}

fs::path GetNameMarker(const Layout& layout, const fs::path& path) {
  return layout.unsynced() / path.filename() += ".name";
}

// A marker that a full disk or a crash leaves absent or empty only makes the next power loss drop less.
void WriteMarker(const fs::path& marker, uint64_t offset = 0) {
  std::error_code error;
  if (FileExists(marker)) return;
  fs::create_directory(marker.parent_path(), error);
  std::ofstream(marker) << offset;
}

}  // namespace

bool SyncTracker::IsTracked(const fs::path& path) const {
  const std::string& name = path.native();
  return name.starts_with(index_prefix_) || name.starts_with(checksum_prefix_) ||
         (name >= first_survivor_path_ && name <= last_survivor_path_);
}

Result<std::shared_ptr<File>> SyncTracker::CreateFile(const fs::path& path) {
  if (IsIndexFile(path) && !FileExists(path)) WriteMarker(GetNameMarker(layout_, path));
  return FileSystem::CreateFile(path);
}

Status SyncTracker::Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) {
  if (IsTracked(file.path())) WriteMarker(GetOffsetMarker(layout_, file.path()), offset);
  return FileSystem::Write(file, offset, parts);
}

Status SyncTracker::Sync(const File& file) {
  KASKADE_RETURN_IF_ERROR(FileSystem::Sync(file));
  return IsTracked(file.path()) ? FileSystem::Remove(GetOffsetMarker(layout_, file.path())) : Status();
}

Status SyncTracker::SyncDirectory(const fs::path& path) {
  if (path != layout_.index()) return FileSystem::SyncDirectory(path);
  // Lists the markers, since a full store has hundreds of index files and syncs this directory often.
  std::vector<fs::path> markers;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(layout_.unsynced(), error)) {
    const fs::path& marker = entry.path();
    if (marker.extension() == ".name" && FileExists(path / marker.stem())) markers.push_back(marker);
  }
  KASKADE_RETURN_IF_ERROR(FileSystem::SyncDirectory(path));
  for (const fs::path& marker : markers) KASKADE_RETURN_IF_ERROR(FileSystem::Remove(marker));
  return {};
}

Status SyncTracker::Rename(const fs::path& from, const fs::path& to) {
  if (IsIndexFile(to)) {
    if (!FileExists(to)) WriteMarker(GetNameMarker(layout_, to));
    if (const auto offset = ReadUnsyncedOffset(layout_, from)) WriteMarker(GetOffsetMarker(layout_, to), *offset);
  }
  return FileSystem::Rename(from, to);
}

Status SyncTracker::Remove(const fs::path& path) {
  KASKADE_RETURN_IF_ERROR(FileSystem::Remove(path));
  if (!IsTracked(path)) return {};
  KASKADE_RETURN_IF_ERROR(FileSystem::Remove(GetOffsetMarker(layout_, path)));
  return FileSystem::Remove(GetNameMarker(layout_, path));
}

std::optional<uint64_t> ReadUnsyncedOffset(const Layout& layout, const fs::path& path) {
  uint64_t offset = 0;
  return std::ifstream(GetOffsetMarker(layout, path)) >> offset ? std::optional(offset) : std::nullopt;
}

bool HasUnsyncedName(const Layout& layout, const fs::path& path) { return FileExists(GetNameMarker(layout, path)); }

}  // namespace kaskade
