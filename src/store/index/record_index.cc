#include "store/index/record_index.h"

#include "base/status.h"

namespace kaskade {

Result<IndexValue> RecordIndex::Find(const IndexVersion& version, std::string_view key, DiskWait wait,
                                     std::string& buffer) const {
  if (IsHidden(key)) return IndexValue();
  return version.Find(key, directory_.HashIndexKey(key), context_.is_in_memory ? DiskWait::kAllowed : wait, buffer);
}

Result<std::string> RecordIndex::TryGet(std::string_view key) const {
  std::string buffer;
  const Result<IndexValue> value = Find(*GetVersion(), key, DiskWait::kAllowed, buffer);
  if (!value.ok()) return value.status();
  const IndexValue& found = *value;
  if (!found) return Status(StatusCode::kNotFound, {});
  return std::string(*found);
}

Result<IndexValue> RecordIndex::Get(const IndexVersion& version, std::string_view key, DiskWait wait,
                                    std::string& buffer) const {
  Result<IndexValue> value = Find(version, key, wait, buffer);
  if (!value.ok() && value.code() != StatusCode::kUnavailable) context_.RequireIntactIndex(value.status());
  return value;
}

PayloadLocator RecordIndex::FindLocator(std::string_view key) const {
  if (IsHidden(key)) return {};
  const std::shared_ptr<const IndexVersion> version = directory_.GetVersion();
  const uint64_t hash = directory_.HashIndexKey(key);
  for (const IndexFile* file : version->ListCandidateFiles(key, hash)) {
    if (const std::optional<PayloadLocator> locator = file->FindLocator(hash)) return *locator;
  }
  return {};
}

void RecordIndex::PlanLookup(std::string_view key, ReadPlan& plan) const {
  const std::shared_ptr<const IndexVersion> version = directory_.GetVersion();
  const uint64_t hash = directory_.HashIndexKey(key);
  for (const IndexFile* file : version->ListCandidateFiles(key, hash)) file->PlanLookup(hash, plan);
}

template <typename EntryVisitor>
Status RecordIndex::ScanEntries(std::string_view begin, std::string_view end, DiskWait wait,
                                const EntryVisitor& visit) const {
  if (IsHidden(begin)) return {};
  const std::shared_ptr<const IndexVersion> version = directory_.GetVersion();
  MergingCursor cursor(version->runs, wait, ResultValues::kOmitted);
  Status status = cursor.Seek(begin);
  for (; status.ok() && cursor.is_valid() && cursor.key() < end; status = cursor.Advance()) {
    if (!visit(cursor.key(), cursor.value())) break;
  }
  return status;
}

Status RecordIndex::VisitEntries(std::string_view begin, std::string_view end,
                                 const std::function<void(std::string_view key, std::string_view value)>& visit) const {
  return ScanEntries(begin, end, DiskWait::kAllowed, [&](std::string_view key, IndexValue value) {
    if (value) visit(key, *value);
    return true;
  });
}

bool RecordIndex::Scan(std::string_view begin, std::string_view end, const Visitor& visit, DiskWait wait) const {
  return CheckScanStatus(ScanEntries(
      begin, end, wait, [&](std::string_view /*key*/, IndexValue value) { return !value || visit(*value); }));
}

bool RecordIndex::ScanWithMarkers(std::string_view begin, std::string_view end,
                                  const std::function<bool(std::string_view key, IndexValue value)>& visit,
                                  DiskWait wait) const {
  return CheckScanStatus(ScanEntries(begin, end, wait, visit));
}

bool RecordIndex::CheckScanStatus(const Status& status) const {
  if (status.code() == StatusCode::kUnavailable) return false;
  context_.RequireIntactIndex(status);
  return true;
}

Status RecordIndex::Commit(uint64_t max_file_bytes, std::span<const DroppedInstance> dropped,
                           const std::function<void(IndexUpdate&)>& fill) {
  RunWriter writer(directory_, max_file_bytes);
  // A held version would delay the merges.
  const IndexVersion base = hidden_instances_.empty() ? IndexVersion() : *directory_.GetVersion();
  IndexUpdate update(writer, base, hidden_instances_);
  fill(update);
  KASKADE_RETURN_IF_ERROR(update.Finish());
  context_.DelaySync();
  Status status = directory_.InstallVersion([&](IndexVersion& version) {
    version.runs.insert(version.runs.begin(), {.id = directory_.AllocateId(), .files = writer.files()});
    version.dropped_instances.insert(version.dropped_instances.end(), dropped.begin(), dropped.end());
  });
  if (!status.ok()) return status;
  writer.KeepFiles();
  if (!hidden_instances_.empty()) hidden_instances_.clear();  // After the start, other threads read it.
  return {};
}

}  // namespace kaskade
