#include "cli/quarantined_s3_record.h"

#include "cli/restore_command.h"
#include "client/object_codec.h"
#include "gateway/legacy/legacy_layout.h"
#include "gateway/multipart/upload_keys.h"
#include "gateway/restore/live_objects.h"
#include "kaskade/blocking.h"

namespace kaskade {
namespace {

// Returns the keys of the parts of `object`, or nothing if their list cannot be read.
std::optional<std::set<std::string>> ReadPartKeys(Client& client, const S3Name& name, const ObjectInfo& object) {
  const auto payload = WaitForCallback<Result<Object>>([&](auto done) { client.Get(object.key, {}, done); });
  if (!payload.ok() || payload->info.version != object.version) return std::nullopt;
  const std::string upload_id = gateway::DecodeRecord<gateway::ObjectRecord>(object).upload_id;
  std::set<std::string> keys;
  for (const gateway::PartRecord& part : gateway::DecodeManifest(payload->data))
    keys.insert(gateway::GetPartDataKey(name.bucket, upload_id, part.data_id));
  return keys;
}

}  // namespace

std::optional<QuarantinedS3Record> QuarantinedS3Record::Parse(const QuarantineItem& item) {
  const ObjectRecord& native = item.version.record;
  std::optional<S3Name> name = ParseS3Name(native.key);
  if (!name) return std::nullopt;
  QuarantinedS3Record record{&item, *std::move(name), {.key = native.key}};
  if (Result<ObjectInfo> info = MakeObjectInfo(native.key, native); info.ok()) record.info = *std::move(info);
  if (record.name.IsObjectOrVersion() && !gateway::IsPointer(record.info))
    record.object = TryDecodeRecord<gateway::ObjectRecord>(record.info);
  if (record.name.kind == S3Name::Kind::kPart && record.name.bucket.name.empty()) {
    const auto part = TryDecodeRecord<gateway::legacy::PartDataRecord>(record.info);
    if (const std::optional<S3Name> owner = part ? ParseS3Name(part->object_key) : std::nullopt)
      record.name.bucket = owner->bucket;
  }
  return record;
}

std::vector<QuarantinedS3Record> ParseS3Records(std::span<const QuarantineItem> items) {
  std::vector<QuarantinedS3Record> records;
  for (const QuarantineItem& item : items) {
    if (std::optional<QuarantinedS3Record> record = QuarantinedS3Record::Parse(item))
      records.emplace_back(*std::move(record)).is_superseded = IsSuperseded(items, item);
  }
  return records;
}

bool HasSameContent(const ObjectInfo& live, const QuarantinedS3Record& record) {
  if (gateway::IsDeleteMarker(live)) return gateway::IsDeleteMarker(record.info);
  std::optional<gateway::ObjectRecord> object = TryDecodeRecord<gateway::ObjectRecord>(live);
  if (!object || !record.object) return false;
  object->upload_id = record.object->upload_id;  // A restore changes it.
  return Encode(*object) == Encode(*record.object);
}

std::optional<ObjectInfo> FindLiveVersion(GatewaySession& session, const gateway::BucketIdentity& bucket,
                                          const std::string& key, Version version_id) {
  const gateway::VersionKeys keys(bucket, key);
  if (version_id == gateway::kNullVersionId) {
    std::optional<ObjectInfo> object = session.Run(session.GetStorage().Head(keys.GetObjectKey()));
    if (object && !gateway::IsPointer(*object)) return object;
  }
  return session.Run(session.GetStorage().Head(keys.GetVersionKey(version_id)));
}

Status CheckReadable(GatewaySession& session, const S3Name& name) {
  return CatchS3Error([&] {
    session.Run(gateway::ReadAllBytes(session.GetStorage(), session.GetBuckets(),
                                      {name.bucket.name, name.key, name.version_id}));
    return Status();
  });
}

std::map<const QuarantineItem*, S3Name> FindOwnersOfParts(GatewaySession& session, S3RecordSpan records) {
  std::map<gateway::BucketIdentity, std::map<std::string, std::vector<const QuarantineItem*>>> parts;
  for (const QuarantinedS3Record& record : records) {
    if (record.name.kind == S3Name::Kind::kPart && !record.IsDelete())
      parts[record.name.bucket][record.name.upload_id].push_back(record.item);
  }
  std::map<const QuarantineItem*, S3Name> owners;
  for (const auto& [bucket, parts_by_upload] : parts) {
    std::set<std::string> upload_ids;
    for (const auto& upload : parts_by_upload) upload_ids.insert(upload.first);
    const std::map<std::string, ObjectInfo> objects =
        session.Run(gateway::FindObjectsOfUploads(session.GetStorage(), session.GetBuckets(), bucket, upload_ids));
    for (const auto& [upload_id, object] : objects) {
      const S3Name name = ParseS3Name(object.key).value();
      const std::optional<std::set<std::string>> keys = ReadPartKeys(session.GetClient(), name, object);
      for (const QuarantineItem* part : parts_by_upload.at(upload_id)) {
        if (!keys || keys->contains(part->version.record.key)) owners[part] = name;
      }
    }
  }
  return owners;
}

std::map<const QuarantineItem*, S3Name> FindNeededRecords(GatewaySession& session, S3RecordSpan records) {
  std::map<const QuarantineItem*, S3Name> needed = FindOwnersOfParts(session, records);
  std::erase_if(needed, [&](const auto& part) {
    return ReadWholeObject(session.GetClient(), part.first->version.record.key).ok();
  });
  for (const QuarantinedS3Record& record : records) {
    if (!record.object) continue;
    const S3Name& name = record.name;
    const std::optional<ObjectInfo> live = FindLiveVersion(session, name.bucket, name.key, name.version_id);
    if (live && HasSameContent(*live, record) && !ReadWholeObject(session.GetClient(), live->key).ok())
      needed[record.item] = name;
  }
  return needed;
}

}  // namespace kaskade
