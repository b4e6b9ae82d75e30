#include "store/journal/spare_segments.h"

#include "base/status.h"

namespace kaskade {

Status SpareSegments::Add(SegmentId segment) {
  const std::filesystem::path path = layout_.GetSegmentPath(segment);
  const Result<uint64_t> size = GetFileSize(path);
  if (!size.ok() || *size == 0 || bytes_ + *size > max_bytes_) return file_system_.Remove(path);
  if (GetFileSize(layout_.GetDamagedSegmentPath(segment)).ok()) return file_system_.Remove(path);
  AddFile({path, *size});
  return {};
}

void SpareSegments::AddFile(SpareFile file) {
  const std::lock_guard lock(mutex_);
  bytes_ += files_.emplace_back(std::move(file)).size;
}

Status SpareSegments::Reuse(SegmentId segment) {
  const std::optional<SpareFile> file = TakeFile();
  if (!file) return {};
  Status status = file_system_.Rename(file->path, layout_.GetSegmentPath(segment));
  if (!status.ok()) KASKADE_RETURN_IF_ERROR(file_system_.Remove(file->path));
  return status.code() == StatusCode::kNotFound || IsDamage(status) ? Status() : status;  // A spare holds no data.
}

Status SpareSegments::Shrink(uint64_t bytes) {
  const std::optional<SpareFile> spare = TakeFile();
  if (!spare) return {};
  if (spare->size > bytes) {
    const auto file = File::Open(spare->path);
    if (file.ok() && file_system_.Resize(**file, spare->size - bytes).ok()) {
      AddFile({spare->path, spare->size - bytes});
      return {};
    }
  }
  return file_system_.Remove(spare->path);
}

std::optional<SpareSegments::SpareFile> SpareSegments::TakeFile() {
  const std::lock_guard lock(mutex_);
  if (files_.empty()) return std::nullopt;
  SpareFile file = std::move(files_.back());
  files_.pop_back();
  bytes_ -= file.size;
  return file;
}

}  // namespace kaskade
