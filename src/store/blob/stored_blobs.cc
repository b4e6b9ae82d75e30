#include "store/blob/stored_blobs.h"

#include <set>

#include "base/status.h"
#include "store/blob/pack_store.h"

namespace kaskade {

Result<uint64_t> FindBlobSize(const StoreContext& context, BlobKey key) {
  if (const std::optional<uint64_t> size = context.packs->FindSize(key)) return *size;
  const Result<uint64_t> file_size = GetFileSize(context.layout.GetBlobPath(key.instance, key.id));
  return file_size.ok() ? GetBlobSize(*file_size) : file_size;
}

Result<std::shared_ptr<BlobFileReader>> OpenBlob(const StoreContext& context, BlobKey key,
                                                 std::optional<uint64_t> expected_size) {
  auto reader = context.packs->Open(key);
  if (reader.code() == StatusCode::kNotFound) {
    return BlobFileReader::Open(context.layout.GetBlobPath(key.instance, key.id), key.id, expected_size);
  }
  if (!reader.ok() || !expected_size || (*reader)->checksums().size() == *expected_size) return reader;
  return MakeError(StatusCode::kCorrupted, "a packed blob has {} bytes instead of {}", (*reader)->checksums().size(),
                   *expected_size);
}

Status VerifyBlobRange(const StoreContext& context, BlobKey key, uint64_t size, uint64_t offset, uint32_t length) {
  const auto reader = OpenBlob(context, key, size);
  return reader.ok() ? (*reader)->ReadVerified(offset, length).status() : reader.status();
}

uint64_t PlanBlobRead(const StoreContext& context, BlobKey key, uint64_t offset, uint64_t size, ReadPlan& plan) {
  if (const auto packed = context.packs->OpenExtent(key); packed.ok()) {
    const auto& [file, extent] = *packed;
    plan.AddRange(file, extent.GetOffset(), extent.GetByteCount());
    return extent.size;
  }
  const auto file = File::Open(context.layout.GetBlobPath(key.instance, key.id));
  if (!file.ok()) return 0;
  const uint64_t remaining_size = SubtractOrZero((*file)->GetSize(), offset);
  if (offset + size >= GetBlobSize((*file)->GetSize())) size = remaining_size;
  plan.AddRange(*file, offset, size);
  return size;
}

void RemoveBlobs(StoreContext& context, std::span<const BlobKey> keys) {
  context.RequireOk(context.packs->Remove(keys));
  std::set<GroupInstance> changed_directories;
  for (const BlobKey& key : keys) {
    const std::filesystem::path path = context.layout.GetBlobPath(key.instance, key.id);
    if (GetFileSize(path).code() == StatusCode::kNotFound) continue;
    context.RequireOk(context.file_system.Remove(path));
    changed_directories.insert(key.instance);
  }
  for (const GroupInstance instance : changed_directories) {
    const Status status = context.file_system.SyncDirectory(context.layout.GetBlobDirectory(instance));
    if (status.code() != StatusCode::kNotFound && !IsDamage(status)) context.RequireOk(status);
  }
}

}  // namespace kaskade
