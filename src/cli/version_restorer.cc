#include "cli/version_restorer.h"

#include "base/status.h"
#include "cli/restore_command.h"
#include "client/object_codec.h"
#include "gateway/multipart/upload_keys.h"
#include "gateway/versions/version_keys.h"
#include "kaskade/blocking.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

std::optional<gateway::ObjectRecord> FindS3Object(const ObjectInfo& info) {
  if (!info.key.starts_with(gateway::kObjectPrefix) || !gateway::HasRecord(info)) return std::nullopt;
  return Decode<gateway::ObjectRecord>(info.metadata.at(gateway::kRecordName));
}

// A quarantine holds the records of only some groups. Those of uploads, and the deletion of a bucket, could make the
// gateways delete data that still serves.
bool IsInternalS3Record(const ObjectInfo& info, bool is_delete, bool is_key_absent) {
  const std::string& key = info.key;
  if (FindS3Prefix(key).empty()) return false;
  if (key.starts_with(gateway::kBucketPrefix) || key.starts_with(gateway::kBucketCopyPrefix))
    return is_delete || !is_key_absent || !gateway::HasRecord(info);
  if (is_delete) return !key.starts_with(gateway::kObjectPrefix);
  const std::optional<gateway::ObjectRecord> object = FindS3Object(info);
  return !object || object->placeholder || gateway::IsPointer(info);
}

// Whether a version is from before the fork that `record` has lost. Neither the terms nor the times of two histories
// suffice alone. A salvage may have lost both of `record`.
bool PrecedesRecord(Version version, uint64_t modified_unix_us, const ObjectRecord& record) {
  return version.index < record.position.index &&
         (record.position.term == 0 || (version < record.position && modified_unix_us <= record.modified_unix_us));
}

Status WriteToUpload(Upload& upload, const Bytes& data) {
  return WaitForCallback<Status>([&](auto done) { upload.Write(data, done); });
}

}  // namespace

Result<RestoreOutcome> VersionRestorer::RestoreVersion(const QuarantineItem& item) {
  using enum RestoreOutcome;
  const ObjectRecord& record = item.version.record;
  const bool is_delete = record.kind == EntryKind::kDelete;
  if (is_delete && options_.target_key) return MakeError(StatusCode::kInvalidArgument, "a delete has no value to copy");
  if (item.version.cause == QuarantineCause::kUnverified && !options_.is_key_named) return kUnverified;
  const Result<ObjectInfo> info = MakeObjectInfo(record.key, record);
  KASKADE_RETURN_IF_ERROR(info.status());
  const std::string key = options_.target_key.value_or(record.key);
  const auto current = WaitForCallback<Result<ObjectInfo>>([&](auto done) { client_.Head(key, done); });
  if (current.code() != StatusCode::kNotFound) KASKADE_RETURN_IF_ERROR(current.status());
  if (!current.ok() && is_delete) return kCurrent;
  const bool has_same_content = current.ok() && !is_delete && current->size == record.size &&
                                current->crc32c == record.crc32c && current->metadata == info->metadata;
  // The current version may lack its payload, and then this is the last copy.
  if (has_same_content && ReadWholeObject(client_, key).ok()) return kCurrent;
  if (!options_.is_key_named && IsInternalS3Record(*info, is_delete, !current.ok())) return kInternal;
  if (!has_same_content && !options_.overwrites && (current.ok() || !options_.creates)) {
    const Result<bool> is_newer = options_.target_key ? !current.ok() : IsNewerThanCurrent(record, current);
    KASKADE_RETURN_IF_ERROR(is_newer.status());
    if (!*is_newer) return kConflict;
  }
  if (options_.is_dry_run) return kRestored;
  const Condition condition =
      current.ok() ? Condition{Condition::Kind::kVersionEquals, current->version} : Condition{Condition::Kind::kAbsent};
  const Status status =
      is_delete ? WaitForCallback<Result<Version>>([&](auto done) { client_.Delete(key, condition, done); }).status()
                : WriteVersion(item, *info, condition);
  if (status.code() == StatusCode::kConditionFailed) return kConflict;
  KASKADE_RETURN_IF_ERROR(status);
  return kRestored;
}

Result<bool> VersionRestorer::IsNewerThanCurrent(const ObjectRecord& record, const Result<ObjectInfo>& current) {
  if (current.ok()) return PrecedesRecord(current->version, current->modified_unix_us, record);
  const Result<std::optional<ObjectRecord>> tombstone = quarantine_.FindAppliedRecord(record);
  if (tombstone.code() == StatusCode::kOutcomeUnknown) return false;
  KASKADE_RETURN_IF_ERROR(tombstone.status());
  if (!*tombstone) return true;
  // A tombstone has the time of the put that it deleted (rule M), so only a common term proves the order.
  const LogPosition deletion = (*tombstone)->position;
  return deletion.index < record.position.index && (record.position.term == 0 || deletion.term == record.position.term);
}

Status VersionRestorer::WriteVersion(const QuarantineItem& item, const ObjectInfo& info, const Condition& condition) {
  const std::shared_ptr<Upload> upload = client_.StartUpload(options_.target_key.value_or(info.key));
  Result<Metadata> metadata = info.metadata;
  if (const std::optional<gateway::ObjectRecord> object = FindS3Object(info); object && object->part_count != 0) {
    metadata = ConcatenateParts(item, info, *upload);
    KASKADE_RETURN_IF_ERROR(metadata.status());
  } else {
    KASKADE_RETURN_IF_ERROR(quarantine_.ReadPayload(item, std::bind_front(WriteToUpload, std::ref(*upload))));
  }
  return WaitForCallback<Result<Version>>([&](auto done) { upload->Finish({*metadata, condition}, done); }).status();
}

Result<Metadata> VersionRestorer::ConcatenateParts(const QuarantineItem& item, const ObjectInfo& info, Upload& upload) {
  gateway::ObjectRecord object = FindS3Object(info).value();
  KASKADE_RETURN_IF_ERROR(ValidateObjectSize(object.content.size));
  std::string encoded_manifest;
  KASKADE_RETURN_IF_ERROR(quarantine_.ReadPayload(item, [&](const Bytes& data) {
    encoded_manifest += data.view();
    return Status();
  }));
  const std::optional<gateway::Manifest> manifest = Decode<gateway::Manifest>(encoded_manifest);
  if (!manifest) return MakeError(StatusCode::kCorrupted, "the list of its parts is malformed");
  gateway::Hasher hasher(gateway::Algorithm::kMd5);
  const auto write_data = [&](const Bytes& data) {
    hasher.Update(data.view());
    return WriteToUpload(upload, data);
  };
  const gateway::BucketIdentity bucket = gateway::ParseObjectKey(info.key).first;
  std::map<std::string, std::vector<QuarantineItem>> items_by_prefix;  // A converted upload has two.
  for (const gateway::PartRecord& part : *manifest) {
    const std::string key = gateway::GetPartDataKey(bucket, object.upload_id, part.data_id);
    const auto [entry, is_new] = items_by_prefix.try_emplace(key.substr(0, key.size() - part.data_id.size()));
    if (is_new) entry->second = quarantine_.ListVersions(entry->first, /*includes_truncated=*/true).items;
    const std::vector<QuarantineItem>& parts = entry->second;
    const auto quarantined = std::ranges::find_if(parts, [&](const QuarantineItem& other) {
      return other.version.record.key == key && other.version.record.kind == EntryKind::kPut &&
             !other.version.lacks_payload;
    });
    const Status status = quarantined != parts.end() ? quarantine_.ReadPayload(*quarantined, write_data)
                                                     : ReadWholeObject(client_, key, write_data);
    KASKADE_RETURN_IF_ERROR(status.AddContext(fmt::format("part {}", part.number)));
  }
  object.content.md5 = hasher.Finish();
  if (object.content.checksum.composite) object.content.checksum = {};
  object.part_count = 0;
  object.upload_id.clear();
  return gateway::EncodeObjectRecord(object);
}

}  // namespace kaskade
