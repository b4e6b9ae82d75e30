#include "store/disk/unknown_blobs.h"

#include <spdlog/spdlog.h>

#include "base/status.h"
#include "store/disk/pack_store.h"
#include "store/disk/stored_blobs.h"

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

bool UnknownBlobs::MoveToInstance(BlobKey key) const {
  if (FindBlobSize(context_, key).ok()) return true;
  context_.RequireOk(context_.packs->Move(std::array{BlobKey{kUnknownInstance, key.id}}, key.instance));
  if (context_.packs->FindSize(key)) return true;
  const auto found = directory_indexes_.find(key.id);
  if (found == directory_indexes_.end()) return false;
  const std::filesystem::path path = context_.layout.GetBlobPath(key.instance, key.id);
  FileSystem& file_system = context_.file_system;
  return file_system.CreateDirectory(path.parent_path()).ok() &&
         file_system.Rename(directories_[found->second] / path.filename(), path).ok() &&
         file_system.SyncDirectory(path.parent_path()).ok();
}

}  // namespace kaskade
