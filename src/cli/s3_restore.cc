#include "cli/s3_restore.h"

#include "base/status.h"
#include "client/object_codec.h"
#include "gateway/layout.h"

namespace kaskade {
namespace {

constexpr std::string_view kS3Prefix = ".s3/";

// Returns nothing unless `record` is a put whose metadata has a valid `Record`.
template <typename Record>
std::optional<Record> FindS3Record(const ObjectRecord& record) {
  const Result<ObjectInfo> info = MakeObjectInfo(record.key, record);
  if (record.kind != EntryKind::kPut || !info.ok() || !gateway::HasRecord(*info)) return std::nullopt;
  return Decode<Record>(info->metadata.at(gateway::kRecordName));
}

}  // namespace

bool MayRemoveS3Data(const ObjectRecord& record, bool is_key_present) {
  const std::string& key = record.key;
  if (!key.starts_with(kS3Prefix) || key.starts_with(gateway::kObjectPrefix)) return false;
  if (record.kind == EntryKind::kDelete || key.starts_with(gateway::kBucketTombstonePrefix)) return true;
  if (!key.starts_with(gateway::kUploadPrefix)) return is_key_present && !key.starts_with(gateway::kDocumentPrefix);
  const auto upload = key.ends_with('/') ? FindS3Record<gateway::UploadRecord>(record) : std::nullopt;
  return upload && upload->phase == gateway::UploadPhase::kReleased;
}

Result<std::vector<std::string>> ListS3PartKeys(QuarantineClient& quarantine, const QuarantineItem& item) {
  const ObjectRecord& record = item.version.record;
  std::vector<std::string> keys;
  if (!record.key.starts_with(gateway::kObjectPrefix)) return keys;
  const auto object = FindS3Record<gateway::ObjectRecord>(record);
  if (!object || object->part_count == 0) return keys;
  const Result<std::string> payload = quarantine.ReadVersion(item);
  KASKADE_RETURN_IF_ERROR(payload.status());
  const auto manifest = Decode<gateway::Manifest>(*payload);
  if (!manifest) return MakeError(StatusCode::kCorrupted, "its list of parts is malformed");
  for (const gateway::PartRecord& part : *manifest) {
    keys.push_back(gateway::GetPartDataKey(object->upload_id, part.data_id));
  }
  return keys;
}

}  // namespace kaskade
