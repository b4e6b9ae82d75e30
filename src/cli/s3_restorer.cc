#include "cli/s3_restorer.h"

#include <ranges>

#include "base/status.h"
#include "cli/restore_command.h"

namespace kaskade {

using enum RestoreOutcome;
using gateway::Bucket;
using Kind = S3Name::Kind;

namespace {

// Whether `record`, one of the `records` of an S3 key, has no effect of its own.
bool IsSideRecord(const QuarantinedS3Record& record, const std::vector<const QuarantinedS3Record*>& records,
                  bool has_versions) {
  // The write of a version puts or deletes the object's own key too.
  if (record.name.kind == Kind::kObject) return record.IsDelete() ? has_versions : gateway::IsPointer(record.info);
  // The version `null` has two native keys, so its tombstone can stand beside a later put at the object's key.
  const auto is_later_object = [&](const QuarantinedS3Record* other) {
    return other->name.kind == Kind::kObject && !other->IsDelete() && !gateway::IsPointer(other->info) &&
           other->GetRecord().position > record.GetRecord().position;
  };
  return record.IsDelete() && record.name.version_id == gateway::kNullVersionId &&
         std::ranges::any_of(records, is_later_object);
}

std::optional<uint64_t> FindNewestPutTime(const std::vector<const QuarantinedS3Record*>& records) {
  std::optional<uint64_t> time;
  for (const QuarantinedS3Record* record : records) {
    if (!record->IsDelete()) time = std::max(time.value_or(0), record->GetRecord().modified_unix_us);
  }
  return time;
}

}  // namespace

RestoreOutcomes S3Restorer::RestoreRecords(S3RecordSpan records) {
  if (options_.target_key) {
    CopyNewestObject(records);
    return std::move(outcomes_);
  }
  std::map<std::pair<gateway::BucketIdentity, std::string>, std::vector<const QuarantinedS3Record*>> records_by_key;
  for (const QuarantinedS3Record& record : records) {
    if (record.is_superseded) continue;
    if (record.name.IsObjectOrVersion()) records_by_key[{record.name.bucket, record.name.key}].push_back(&record);
    if (record.name.kind != Kind::kBucket || !gateway::HasRecord(record.info)) continue;
    const auto restore_bucket = [&]() -> Result<RestoreOutcome> {
      const std::optional<Bucket> lost = gateway::BucketRecords::DecodeBucket(record.name.bucket.name, record.info);
      return lost ? RestoreBucket(*lost, record.GetRecord()) : kInternal;
    };
    outcomes_.emplace(record.item, CatchS3Error(restore_bucket));
  }
  // Several buckets of one name can have records of a key, and their IDs are random. Deletes go first, and the newest
  // put last.
  const auto values = std::views::values(records_by_key);
  std::vector<std::vector<const QuarantinedS3Record*>> ordered_records(values.begin(), values.end());
  std::ranges::stable_sort(ordered_records, {}, FindNewestPutTime);
  for (const std::vector<const QuarantinedS3Record*>& key_records : ordered_records) {
    try {
      RestoreKey(key_records);
    } catch (const gateway::S3Error& error) {
      for (const QuarantinedS3Record* record : key_records) outcomes_.emplace(record->item, ConvertToStatus(error));
    }
  }
  try {
    RestoreParts(records);
  } catch (const gateway::S3Error& error) {
    for (const QuarantinedS3Record& record : records) {
      if (record.name.kind == Kind::kPart) outcomes_.emplace(record.item, ConvertToStatus(error));
    }
  }
  return std::move(outcomes_);
}

bool S3Restorer::MayBeDeletedSinceFork(const std::string& name, const ObjectRecord* record) {
  const std::string key = gateway::GetBucketKey(name);
  if (record != nullptr && record->key == key) {
    const Result<bool> is_absent = VersionRestorer(quarantine_, session_.GetClient()).IsAbsentSinceFork(key, *record);
    ThrowIfFailed(is_absent.status());
    if (*is_absent) return false;
  }
  // Until a deletion has written its tombstone, the primary record is its only trace.
  const std::optional<ObjectInfo> current = session_.Run(session_.GetStorage().Head(key));
  if (current && current->metadata.contains(gateway::kDeletedBucketName)) return true;
  return session_.Run(session_.GetBuckets().GetRecords().HasKeys(gateway::BucketIdentity{name, ""}.GetTombstoneKey()));
}

std::optional<Bucket> S3Restorer::FindBucket(const Bucket& lost, bool restores, const ObjectRecord* record) {
  gateway::BucketCatalog& buckets = session_.GetBuckets();
  if (!session_.Run(session_.GetStorage().CheckBatchSupport()))
    throw gateway::S3Error(gateway::kServiceUnavailable, "S3 records can be restored after `kaskade finish-upgrade`.");
  std::optional<Bucket> bucket = session_.Run(buckets.Find(lost.name));
  if (!restores) return bucket;
  if (!bucket && !session_.Run(buckets.GetRecords().IsDeleted(lost))) {
    if (!options_.creates && !options_.overwrites && MayBeDeletedSinceFork(lost.name, record)) return std::nullopt;
    if (options_.is_dry_run) return lost;
    session_.Run(gateway::RestoreBucket(buckets, lost));
    bucket = session_.Run(buckets.Find(lost.name));
  }
  if (!bucket || bucket->id != lost.id || bucket->IsVersioned() || !lost.IsVersioned()) return bucket;
  if (options_.is_dry_run) return lost;
  session_.Run(buckets.EnableVersioning(lost.name));
  return session_.Run(buckets.Find(lost.name));
}

RestoreOutcome S3Restorer::RestoreBucket(const Bucket& lost, const ObjectRecord& record) {
  const auto is_in_effect = [&](const std::optional<Bucket>& bucket) {
    return bucket && bucket->id == lost.id && (bucket->IsVersioned() || !lost.IsVersioned());
  };
  if (is_in_effect(FindBucket(lost, /*restores=*/false))) return kCurrent;
  return is_in_effect(FindBucket(lost, /*restores=*/true, &record)) ? kRestored : kInternal;
}

void S3Restorer::RestoreKey(const std::vector<const QuarantinedS3Record*>& records) {
  const S3Name& name = records.front()->name;
  const bool has_versions =
      std::ranges::count(records, Kind::kVersion, [](auto* each) { return each->name.kind; }) != 0;
  std::vector<const QuarantinedS3Record*> changes;
  std::vector<const QuarantinedS3Record*> side_records;
  Bucket lost{name.bucket, {name.bucket.id, ReadSystemClock().unix_us}};
  bool has_puts = false;
  for (const QuarantinedS3Record* record : records) {
    const bool is_put = !record->IsDelete();
    if (IsSideRecord(*record, records, has_versions)) {
      side_records.push_back(record);
    } else if (record->object && record->object->placeholder) {
      outcomes_.emplace(record->item, kInternal);
    } else if ((is_put && !record->object && !gateway::IsDeleteMarker(record->info)) ||
               (record->item->version.cause == QuarantineCause::kUnverified && !options_.is_key_named)) {
      outcomes_.emplace(record->item, kUnverified);
    } else {
      changes.push_back(record);
      has_puts |= is_put;
      if (is_put && record->name.kind == Kind::kVersion) lost.versioning = gateway::Versioning::kEnabled;
    }
  }
  const std::optional<Bucket> bucket = FindBucket(lost, /*restores=*/has_puts);
  const bool is_same_bucket = bucket && bucket->id == lost.id;
  std::erase_if(changes, [&](const QuarantinedS3Record* record) {
    if (is_same_bucket) return false;
    // A bucket of the same name takes objects on request, but no delete of its predecessor's.
    if (record->IsDelete()) return outcomes_.emplace(record->item, kCurrent).second;
    if (!bucket || (!options_.creates && !options_.overwrites))
      return outcomes_.emplace(record->item, kConflict).second;
    if (bucket->IsVersioned() || !lost.IsVersioned()) return false;
    const Status error = MakeError(StatusCode::kConditionFailed, "its bucket was created again; enable its versioning");
    return outcomes_.emplace(record->item, error).second;
  });
  if (!changes.empty())
    S3ObjectRestorer(quarantine_, session_, options_, bucket.value(), name.key).RestoreChanges(changes, outcomes_);
  const bool is_in_effect = has_versions && std::ranges::all_of(records, [&](const QuarantinedS3Record* record) {
                              const auto outcome = outcomes_.find(record->item);
                              return outcome == outcomes_.end() || IsInEffect(outcome->second);
                            });
  for (const QuarantinedS3Record* record : side_records)
    outcomes_.emplace(record->item, is_in_effect ? kCurrent : kInternal);
}

// A part without a live object is restored too, unless it was deleted since: its object may be on another disk.
void S3Restorer::RestoreParts(S3RecordSpan records) {
  const std::map<const QuarantineItem*, S3Name> owners = FindOwnersOfParts(session_, records);
  VersionRestorer native(quarantine_, session_.GetClient());
  std::map<std::string, std::vector<const QuarantineItem*>> needed_parts_by_upload;
  for (const QuarantinedS3Record& record : records) {
    if (record.name.kind != Kind::kPart || record.IsDelete()) continue;
    const bool is_needed = owners.contains(record.item);
    const RestoreOptions options{.is_key_named = options_.is_key_named,
                                 .creates = is_needed,
                                 .is_dry_run = options_.is_dry_run,
                                 .is_key_immutable = true};
    if (!is_needed && (record.is_superseded || record.item->version.lacks_payload)) continue;
    const Result<RestoreOutcome> outcome = native.RestoreVersion(*record.item, options);
    if (is_needed || !outcome.ok() || *outcome <= kCurrent) outcomes_.emplace(record.item, outcome);
    if (is_needed) needed_parts_by_upload[record.name.upload_id].push_back(record.item);
  }
  if (options_.is_dry_run) return;
  for (const std::vector<const QuarantineItem*>& parts : std::views::values(needed_parts_by_upload)) {
    const S3Name& owner = owners.at(parts.front());
    const Status status = CheckReadable(session_, owner);
    if (!status.ok() && !FindLiveVersion(session_, owner.bucket, owner.key, owner.version_id))
      continue;  // Deleted since.
    for (const QuarantineItem* part : parts) {
      if (!status.ok() && IsInEffect(outcomes_.at(part)))
        outcomes_.at(part) = status.AddContext(fmt::format("it is stored, but {} is unreadable", owner.Describe()));
    }
  }
}

void S3Restorer::CopyNewestObject(S3RecordSpan records) {
  const QuarantinedS3Record* newest = nullptr;
  for (const QuarantinedS3Record& record : records) {
    if (record.name.IsObjectOrVersion() && !record.is_superseded && !record.IsDelete() &&
        !gateway::IsPointer(record.info) && !gateway::IsDeleteMarker(record.info)) {
      outcomes_.emplace(record.item, kSuperseded);
      if (newest == nullptr || newest->name.version_id < record.name.version_id) newest = &record;
    }
  }
  if (newest == nullptr) return;
  outcomes_.at(newest->item) = CatchS3Error([&]() -> Result<RestoreOutcome> {
    const std::string& target_key = options_.target_key.value();
    std::optional<S3Name> target = ParseS3Name(target_key);
    if (target_key.starts_with(kS3Scheme)) {
      const Result<S3Name> name = ParseS3Url(target_key);
      KASKADE_RETURN_IF_ERROR(name.status());
      target = *name;
    }
    if (!target) return CopyToNativeKey(*newest);
    if (target->kind != Kind::kObject || !newest->object)
      return MakeError(StatusCode::kInvalidArgument, "--as needs a native key outside .s3/ for this version");
    const Bucket bucket = session_.Run(session_.GetBuckets().GetCurrent(target->bucket.name));
    return S3ObjectRestorer(quarantine_, session_, options_, bucket, target->key).CopyObject(*newest);
  });
}

Result<RestoreOutcome> S3Restorer::CopyToNativeKey(const QuarantinedS3Record& record) {
  VersionRestorer native(quarantine_, session_.GetClient());
  const gateway::Manifest parts = ReadQuarantinedManifest(quarantine_, record);
  if (parts.empty()) return native.RestoreVersion(*record.item, options_);
  const std::string& key = options_.target_key.value();
  if (!options_.overwrites && session_.Run(session_.GetStorage().Head(key))) return kConflict;
  if (options_.is_dry_run) return kRestored;
  const auto open_payload = MakePayloadOpener(quarantine_, session_.GetClient(), record, parts);
  auto part = parts.begin();
  ChunkReader read_part = open_payload(&*part);
  const ChunkReader read_chunk = [&] {
    Result<Bytes> chunk = read_part();
    for (; chunk.ok() && chunk->empty() && ++part != parts.end(); chunk = read_part()) read_part = open_payload(&*part);
    return chunk;
  };
  const Condition condition{options_.overwrites ? Condition::Kind::kNone : Condition::Kind::kAbsent};
  KASKADE_RETURN_IF_ERROR(UploadChunks(session_.GetClient(), key, read_chunk, {.condition = condition}).status());
  return kRestored;
}

}  // namespace kaskade
