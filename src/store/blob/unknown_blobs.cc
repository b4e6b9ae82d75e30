#include "store/blob/unknown_blobs.h"

#include <spdlog/spdlog.h>

#include "base/status.h"
#include "store/blob/pack_store.h"
#include "store/blob/stored_blobs.h"

namespace kaskade {

Status UnknownBlobs::Load() {
  auto directories = ListDirectory(context_.layout.unknown_blobs());
  if (!directories.ok()) return directories.status();
  directories_ = std::move(*directories);
  directory_indexes_.clear();
  for (size_t index = 0; index < directories_.size(); ++index) {
    const Status status = VisitDirectory(directories_[index], [&](const std::filesystem::path& path) {
      if (const std::optional<RequestId> blob = ParseBlobPath(path)) directory_indexes_[*blob] = index;
    });
    if (!status.ok()) spdlog::warn("store: cannot list the blobs of an unknown group: {}", status.message());
  }
  return {};
}

bool UnknownBlobs::Contains(RequestId blob) const {
  return directory_indexes_.contains(blob) || context_.packs->FindSize({kUnknownInstance, blob});
}

std::optional<std::filesystem::path> UnknownBlobs::FindPath(RequestId blob) const {
  const auto found = directory_indexes_.find(blob);
  if (found == directory_indexes_.end()) return std::nullopt;
  return directories_[found->second] / context_.layout.GetBlobPath(kUnknownInstance, blob).filename();
}

Result<Chunk> UnknownBlobs::ReadVerified(RequestId blob, uint64_t offset, uint32_t length) const {
  auto reader = context_.packs->Open({kUnknownInstance, blob});
  if (const auto path = FindPath(blob); path && !reader.ok()) reader = BlobFileReader::Open(*path, blob, std::nullopt);
  return reader.ok() ? (*reader)->ReadVerified(offset, length) : reader.status();
}

bool UnknownBlobs::MoveToInstance(BlobKey key) const {
  if (FindBlobSize(context_, key).ok()) return true;
  context_.RequireOk(context_.packs->Move(std::array{BlobKey{kUnknownInstance, key.id}}, key.instance));
  if (context_.packs->FindSize(key)) return true;
  const std::optional<std::filesystem::path> source = FindPath(key.id);
  if (!source) return false;
  const std::filesystem::path path = context_.layout.GetBlobPath(key.instance, key.id);
  FileSystem& file_system = context_.file_system;
  return file_system.CreateDirectory(path.parent_path()).ok() && file_system.Rename(*source, path).ok() &&
         file_system.SyncDirectory(path.parent_path()).ok();
}

}  // namespace kaskade
