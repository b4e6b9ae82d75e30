#include "disk_store/spare_segments.h"

#include "base/status.h"

namespace kaskade {

Status SpareSegments::Add(SegmentId segment) {
  const std::filesystem::path path = layout_.GetSegmentPath(segment);
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  if (error || size == 0 || bytes_ + size > max_bytes_) return file_system_.Remove(path);
  const std::lock_guard lock(mutex_);
  files_.push_back({path, size});
  bytes_ += size;
  return {};
}

Status SpareSegments::Reuse(SegmentId segment) {
  const std::optional<SpareFile> file = TakeFile(0);
  if (!file) return {};
  Status status = file_system_.Rename(file->path, layout_.GetSegmentPath(segment));
  if (!status.ok()) KASKADE_RETURN_IF_ERROR(file_system_.Remove(file->path));
  return status.code() == StatusCode::kNotFound ? Status() : status;  // A lost spare held no data.
}

Status SpareSegments::Trim(uint64_t max_bytes) {
  while (const std::optional<SpareFile> file = TakeFile(max_bytes)) {
    KASKADE_RETURN_IF_ERROR(file_system_.Remove(file->path));
  }
  return {};
}

std::optional<SpareSegments::SpareFile> SpareSegments::TakeFile(uint64_t kept_bytes) {
  const std::lock_guard lock(mutex_);
  if (bytes_ <= kept_bytes) return std::nullopt;
  SpareFile file = std::move(files_.back());
  files_.pop_back();
  bytes_ -= file.size;
  return file;
}

}  // namespace kaskade
