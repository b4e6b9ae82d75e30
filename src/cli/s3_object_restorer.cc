#include "cli/s3_object_restorer.h"

#include "cli/restore_command.h"
#include "gateway/legacy/legacy_upload.h"
#include "map/unresolved_version.h"

namespace kaskade {

using enum RestoreOutcome;
using gateway::kNullVersionId;
using gateway::legacy::GetClientWriteVersion;

namespace {

std::optional<Version> FindNativeVersion(const std::optional<ObjectInfo>& info) {
  return info ? std::optional(info->version) : std::nullopt;
}

}  // namespace

gateway::Manifest ReadQuarantinedManifest(QuarantineClient& quarantine, const QuarantinedS3Record& record) {
  if (!record.object || record.object->part_count == 0) return {};
  std::string payload;
  ThrowIfFailed(ConsumeChunks(quarantine.OpenPayload(*record.item), [&](const Bytes& data) {
    payload += data.view();
    return Status();
  }));
  return gateway::DecodeManifest(Bytes::FromString(std::move(payload)));
}

std::function<ChunkReader(const gateway::PartRecord*)> MakePayloadOpener(QuarantineClient& quarantine, Client& client,
                                                                         const QuarantinedS3Record& record,
                                                                         const gateway::Manifest& parts) {
  const auto get_key = [&record](const gateway::PartRecord& part) {
    return gateway::GetPartDataKey(record.name.bucket, record.object->upload_id, part.data_id);
  };
  std::set<std::string> prefixes;  // A converted upload has two.
  for (const gateway::PartRecord& part : parts) {
    const std::string key = get_key(part);
    prefixes.insert(key.substr(0, key.size() - part.data_id.size()));
  }
  std::map<std::string, QuarantineItem> items;
  for (const std::string& prefix : prefixes) {
    for (const QuarantineItem& item : quarantine.ListVersions(prefix, /*includes_truncated=*/true).items) {
      if (item.version.record.kind == EntryKind::kPut && !item.version.lacks_payload)
        items.try_emplace(item.version.record.key, item);
    }
  }
  return [&quarantine, &client, &record, get_key, items](const gateway::PartRecord* part) -> ChunkReader {
    if (part == nullptr) return quarantine.OpenPayload(*record.item);
    const std::string key = get_key(*part);
    const auto item = items.find(key);
    return [number = part->number,
            read_chunk = item != items.end() ? quarantine.OpenPayload(item->second) : OpenStoredPayload(client, key)] {
      const Result<Bytes> chunk = read_chunk();
      return chunk.ok() ? chunk : chunk.status().AddContext(fmt::format("part {}", number));
    };
  };
}

S3ObjectRestorer::S3ObjectRestorer(QuarantineClient& quarantine, GatewaySession& session, const RestoreOptions& options,
                                   gateway::Bucket bucket, std::string key)
    : quarantine_(quarantine),
      session_(session),
      native_(quarantine, session.GetClient()),
      options_(options),
      bucket_(std::move(bucket)),
      key_(std::move(key)),
      keys_(bucket_, key_),
      head_(session.Run(gateway::ReadKeyHead(session.GetStorage(), bucket_, key_))),
      newest_version_id_(head_.FindNewestVersionId()) {}

void S3ObjectRestorer::RestoreChanges(std::vector<const QuarantinedS3Record*> changes, RestoreOutcomes& outcomes) {
  std::ranges::sort(changes, {}, [](const QuarantinedS3Record* record) {
    return std::tuple(record->IsDelete(), record->name.version_id, record->GetRecord().position);
  });
  std::vector<Plan> plans;
  for (const QuarantinedS3Record* record : changes)
    plans.push_back(record->IsDelete() ? PlanDelete(*record) : PlanPut(*record));
  bool has_all_puts = true;
  for (size_t index = 0; index < changes.size(); ++index) {
    const QuarantinedS3Record& record = *changes[index];
    const Plan& plan = plans[index];
    const Result<RestoreOutcome> outcome = CatchS3Error([&]() -> Result<RestoreOutcome> {
      if (plan.outcome != kRestored) return plan.outcome;
      // A version may have been deleted only because a newer one existed.
      if (record.IsDelete() && !has_all_puts && !options_.overwrites) return kConflict;
      if (options_.is_dry_run) return kRestored;
      return record.IsDelete() ? WriteDelete(record, plan.target) : WriteObject(record, plan.target);
    });
    has_all_puts &= record.IsDelete() || IsInEffect(outcome);
    outcomes.emplace(record.item, outcome);
  }
}

RestoreOutcome S3ObjectRestorer::CopyObject(const QuarantinedS3Record& record) {
  if (head_.object && IsCurrent(head_.newest_version.value_or(*head_.object), record)) return kCurrent;
  if (head_.object && !options_.overwrites) return kConflict;
  if (options_.is_dry_run) return kRestored;
  return WriteObject(record, {.bucket = bucket_, .key = key_, .replaced_version = FindNativeVersion(head_.object)});
}

S3ObjectRestorer::Plan S3ObjectRestorer::PlanPut(const QuarantinedS3Record& record) {
  const Version version_id = record.name.version_id;
  const bool is_null = version_id == kNullVersionId;
  const bool is_same_bucket = record.name.bucket.id == bucket_.id;
  std::optional<ObjectInfo> live;
  if (is_same_bucket || !bucket_.IsVersioned()) live = FindLiveVersion(session_, bucket_, key_, version_id);
  Plan plan{.target = {bucket_, key_, version_id, FindNativeVersion(live)}};
  if (live && HasSameContent(*live, record)) {  // If it is unreadable, this is the last copy.
    if (IsCurrent(*live, record)) plan.outcome = kCurrent;
    return plan;
  }
  // An ID from an abandoned term above the group's lineage could sort before those of later writes.
  const uint64_t lineage = session_.Run(session_.GetStorage().Locate(keys_.GetObjectKey())).lineage;
  const bool is_id_free = !live || IsUnresolvedVersion(live->version);
  const bool keeps_id = is_same_bucket && (is_null || (is_id_free && version_id.term < lineage));
  if (!keeps_id) plan.target.version_id.reset();
  if (!keeps_id && head_.newest_version && IsCurrent(*head_.newest_version, record)) return {kCurrent};
  // The version `null` stays behind all others, even if it was written after a fork that has undone the versioning.
  const bool is_null_newest = newest_version_id_ == kNullVersionId;
  const bool hides_object = keeps_id ? live || is_null_newest : head_.object.has_value();
  if (options_.overwrites || (options_.creates && !hides_object)) return plan;
  if (!is_same_bucket) return {kConflict};
  if (keeps_id && live) {
    const bool is_older = PrecedesRecord(GetClientWriteVersion(*live), live->modified_unix_us, record.GetRecord());
    return is_older ? plan : Plan{kConflict};
  }
  if (!options_.creates && !IsAbsentSinceFork(keys_.GetVersionKey(version_id), record)) return {kConflict};
  // A version that keeps its ID stays behind later ones. But a key without any may have had a later marker.
  const bool is_ordered_by_id = keeps_id && !is_null && newest_version_id_ && !is_null_newest;
  return is_ordered_by_id || IsKeyUnchanged(record) ? plan : Plan{kConflict};
}

S3ObjectRestorer::Plan S3ObjectRestorer::PlanDelete(const QuarantinedS3Record& record) {
  const bool is_version = record.name.kind == S3Name::Kind::kVersion;
  const std::optional<ObjectInfo> live =
      is_version ? FindLiveVersion(session_, bucket_, key_, record.name.version_id) : head_.object;
  if (!live) {
    if (!options_.is_dry_run) ThrowIfFailed(native_.WriteTombstone(record.GetRecord().key));
    return {kCurrent};
  }
  if (!options_.overwrites && !IsKeyUnchanged(record)) return {kConflict};
  return {.target = {.bucket = bucket_, .key = key_, .replaced_version = live->version}};
}

bool S3ObjectRestorer::IsKeyUnchanged(const QuarantinedS3Record& record) {
  const std::optional<ObjectInfo>& newest = head_.object ? head_.object : head_.marker_guard;
  if (!newest) return IsAbsentSinceFork(keys_.GetObjectKey(), record);
  // The delete of a version has that version's time, which may be before that of the newest one.
  const bool ignores_time = record.IsDelete() && record.name.kind == S3Name::Kind::kVersion &&
                            session_.Run(session_.GetStorage().MayBeRolledBack(*newest));
  return PrecedesRecord(GetClientWriteVersion(*newest), ignores_time ? 0 : newest->modified_unix_us,
                        record.GetRecord());
}

bool S3ObjectRestorer::IsAbsentSinceFork(const std::string& native_key, const QuarantinedS3Record& record) {
  const Result<bool> is_absent = native_.IsAbsentSinceFork(native_key, record.GetRecord());
  ThrowIfFailed(is_absent.status());
  return *is_absent;
}

bool S3ObjectRestorer::IsCurrent(const ObjectInfo& live, const QuarantinedS3Record& record) {
  return HasSameContent(live, record) &&
         (!record.object || CheckReadable(session_, ParseS3Name(live.key).value()).ok());
}

RestoreOutcome S3ObjectRestorer::WriteObject(const QuarantinedS3Record& record, gateway::RestoreTarget target) {
  const gateway::Manifest parts = ReadQuarantinedManifest(quarantine_, record);
  const auto open_payload = MakePayloadOpener(quarantine_, session_.GetClient(), record, parts);
  const auto open_bytes = [&](const gateway::PartRecord* part) { return session_.MakeByteSource(open_payload(part)); };
  target.newest_version_id = newest_version_id_;
  gateway::Storage& storage = session_.GetStorage();
  const std::optional<Version> version_id =
      session_.Run(gateway::WriteRestoredObject(storage, session_.GetBuckets(), std::move(target),
                                                {record.object, parts, record.info.modified_unix_us, open_bytes}));
  if (!version_id) return kConflict;
  newest_version_id_ = std::max(newest_version_id_, version_id);
  if (!record.object) return kRestored;
  ThrowIfFailed(CheckReadable(session_, {.bucket = bucket_, .key = key_, .version_id = *version_id})
                    .AddContext("it was written, but cannot be read back"));
  if (!parts.empty() && !options_.target_key) {
    const auto upload = gateway::UploadKeys::Make(record.name.bucket, key_, record.object->upload_id);
    session_.Run(gateway::ReleaseRestoredUpload(storage, upload, key_, parts));
  }
  return kRestored;
}

RestoreOutcome S3ObjectRestorer::WriteDelete(const QuarantinedS3Record& record, const gateway::RestoreTarget& target) {
  gateway::ObjectName name{bucket_.name, key_};
  gateway::WriteCondition condition;
  if (record.name.kind == S3Name::Kind::kVersion) {
    name.version_id = record.name.version_id;
  } else if (bucket_.IsVersioned()) {
    return WriteObject(record, target);  // A delete marker.
  } else {
    condition.copied_version = {keys_.GetObjectKey(), target.replaced_version.value()};
  }
  session_.Run(gateway::DeleteObject(session_.GetStorage(), session_.GetBuckets(), name, condition));
  return kRestored;
}

}  // namespace kaskade
