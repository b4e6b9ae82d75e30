#include "disk_store/record_index.h"

#include "base/status.h"
#include "disk_store/index_migration.h"

namespace kaskade {

constexpr uint64_t kMigratedFileBytes = uint64_t{2} << 20;

Status RecordIndex::Open() {
  KASKADE_RETURN_IF_ERROR(directory_.Load());
  if (directory_.version_id() == 0) KASKADE_RETURN_IF_ERROR(MigrateFormat1Index(directory_, kMigratedFileBytes));
  return directory_.RemoveUnusedFiles();
}

Result<IndexValue> RecordIndex::Find(std::string_view key, DiskWait wait, std::string& buffer) const {
  return directory_.GetVersion()->Find(key, directory_.HashIndexKey(key),
                                       context_.is_in_memory ? DiskWait::kAllowed : wait, buffer);
}

Result<std::string> RecordIndex::TryGet(std::string_view key) const {
  std::string buffer;
  const Result<IndexValue> value = Find(key, DiskWait::kAllowed, buffer);
  if (!value.ok()) return value.status();
  const IndexValue& found = *value;
  if (!found) return Status(StatusCode::kNotFound, {});
  return std::string(*found);
}

Result<IndexValue> RecordIndex::Get(std::string_view key, DiskWait wait, std::string& buffer) const {
  Result<IndexValue> value = Find(key, wait, buffer);
  if (!value.ok() && value.code() != StatusCode::kUnavailable) context_.RequireIntactIndex(value.status());
  return value;
}

bool RecordIndex::Scan(std::string_view begin, std::string_view end, const Visitor& visit, DiskWait wait) const {
  const std::shared_ptr<const IndexVersion> version = directory_.GetVersion();
  MergingCursor cursor(version->runs, wait);
  Status status = cursor.Seek(begin);
  for (; status.ok() && cursor.is_valid() && cursor.key() < end; status = cursor.Advance()) {
    if (const IndexValue value = cursor.value(); value && !visit(*value)) break;
  }
  if (status.code() == StatusCode::kUnavailable) return false;
  context_.RequireIntactIndex(status);
  return true;
}

Status RecordIndex::Commit(uint64_t max_file_bytes, std::span<const DroppedInstance> dropped,
                           const std::function<void(RunWriter&)>& fill) {
  RunWriter writer(directory_, max_file_bytes);
  fill(writer);
  KASKADE_RETURN_IF_ERROR(writer.Finish());
  context_.DelaySync();
  KASKADE_RETURN_IF_ERROR(directory_.InstallVersion([&](IndexVersion& version) {
    version.runs.insert(version.runs.begin(), {.id = directory_.AllocateId(), .files = writer.files()});
    version.dropped_instances.insert(version.dropped_instances.end(), dropped.begin(), dropped.end());
  }));
  writer.KeepFiles();
  return {};
}

}  // namespace kaskade
