#pragma once

// The writes of the multipart protocol of release 0.2.0, so that tests can run them beside the converter. It omits the
// timers, the handling of full disks, and the steps that only keep a completion from starving.

#include <set>

#include "gateway/legacy/legacy_layout.h"
#include "gateway/multipart/multipart.h"

namespace kaskade::gateway::legacy {

class ReleasedGateway {
 public:
  ReleasedGateway(Storage& storage, BucketCatalog& buckets) : storage_(storage), buckets_(buckets) {}

  Task<std::string> Create(ObjectName name, std::vector<Field> headers) {
    Upload upload;
    upload.record.bucket = co_await buckets_.GetCurrent(name.bucket);
    upload.record.key = name.key;
    upload.record.created_unix_us = storage_.GetExecutor().ReadClock().unix_us;
    upload.id = fmt::format("{:014x}{}", upload.record.created_unix_us, storage_.GetExecutor().GenerateRandomHex(9));
    upload.record.object.upload_id = upload.id;
    upload.record.object.headers = std::move(headers);
    co_await Write(upload);
    co_await storage_.Put(GetIndexKey(upload), Bytes(), Metadata());
    co_return upload.id;
  }

  Task<> WritePart(ObjectName name, std::string id, uint32_t number, std::string data) {
    const Upload upload = co_await GetActive(name, id);
    const PartRecord part{number, storage_.GetExecutor().GenerateRandomHex(kDataIdSize / 2),
                          Content{data.size(), ComputeDigest(Algorithm::kMd5, data)}};
    const PartDataRecord data_record{upload.record.GetObjectKey()};
    co_await storage_.Put(GetPartDataKey(id, part.data_id), Bytes::Copy(data), EncodeRecord(data_record));
    const std::string key = GetPartKey(id, number);
    for (int attempt = 0;; ++attempt) {
      co_await storage_.WaitBeforeAttempt(attempt);
      const auto version = co_await storage_.Put(key, Bytes(), EncodeRecord(part), RequireVersion(std::nullopt));
      if (version) co_return co_await MakeFailureUnknown(GetActive(name, id));
      const bool is_replaced = co_await ReplacePart(name, id, part);
      if (is_replaced) co_return;
    }
  }

  Task<ObjectRecord> Complete(ObjectName name, std::string id, CompletionRequest request) {
    for (int attempt = 0;; ++attempt) {
      co_await storage_.WaitBeforeAttempt(attempt);
      Upload upload = co_await GetSettled(name, id);
      if (!upload.record.IsActive()) {
        if (!upload.WasCompleted() || !request.MatchesObject(upload.record.object)) ThrowNoSuchUpload();
        co_return upload.record.object;
      }
      const bool is_started = co_await StartCompletion(upload, request);
      if (is_started) co_await MakeFailureUnknown(Settle(upload));
      if (!is_started || !upload.WasCompleted() || !request.MatchesObject(upload.record.object)) continue;
      co_await MakeFailureUnknown(storage_.Delete(GetIndexKey(upload)));
      co_return upload.record.object;
    }
  }

  Task<> Abort(ObjectName name, std::string id) {
    for (bool is_released = false; !is_released;) {
      Upload upload = co_await GetActive(name, id);
      upload.state.is_aborted = true;
      is_released = co_await Release(upload);
    }
  }

  // One pass over all uploads.
  Task<> Sweep() {
    const std::vector<ObjectInfo> entries = co_await storage_.ListAll(std::string(kUploadPrefix));
    std::map<std::string, std::vector<ObjectInfo>> entries_by_id;
    for (const ObjectInfo& entry : entries) entries_by_id[ExtractUploadId(entry.key)].push_back(entry);
    for (const auto& [id, upload_entries] : entries_by_id) {
      try {
        co_await SweepUpload(id, upload_entries);
      } catch (const S3Error&) {  // NOLINT(bugprone-empty-catch): the release logs it, and goes on.
      }
    }
  }

 private:
  struct Upload {
    bool WasCompleted() const { return record.phase == UploadPhase::kCompleted || state.released_after_completion; }

    std::string id;
    UploadRecord record;
    UploadState state;
    std::optional<Version> version;
    Bytes payload;
  };

  [[noreturn]] static void ThrowNoSuchUpload() { throw S3Error(kNoSuchUpload, "The upload does not exist."); }

  static std::string GetPartKey(const std::string& id, uint64_t number) {
    return fmt::format("{}{:05}", GetPartPrefix(id), number);
  }

  static std::string GetIndexKey(const Upload& upload) {
    return upload.record.bucket.GetKeyPrefix(kUploadIndexPrefix) + upload.record.key + '\0' + upload.id;
  }

  static Metadata EncodeUntaggedRecord(const ObjectRecord& record) {
    Metadata metadata = EncodeObjectRecord(record);
    metadata.erase(kTagMetadataName);
    return metadata;
  }

  // For the steps after a write.
  template <typename T>
  static Task<> MakeFailureUnknown(Task<T> task) {
    try {
      co_await task;
    } catch (const S3Error& error) {
      throw S3Error(kInternalError, "The write may have taken effect: {}", error.what());
    }
  }

  // Throws for a frozen record.
  Task<std::optional<Upload>> Read(std::string id) {
    const std::optional<Object> object = co_await storage_.Get(GetUploadKey(id));
    if (!object) co_return std::nullopt;
    Upload upload{id, DecodeRecord<UploadRecord>(object->info),
                  FindRecord<UploadState>(object->info, kExtensionName).value_or(UploadState()), object->info.version,
                  object->data};
    co_return upload;
  }

  Task<bool> Write(Upload& upload) {
    Metadata metadata = EncodeRecord(upload.record);
    metadata[kExtensionName] = Encode(upload.state);
    upload.version =
        co_await storage_.Put(GetUploadKey(upload.id), upload.payload, metadata, RequireVersion(upload.version));
    co_return upload.version.has_value();
  }

  Task<bool> Release(Upload& upload) {
    upload.state.released_after_completion = upload.WasCompleted();
    upload.record.phase = UploadPhase::kReleased;
    upload.record.object.upload_id.clear();
    upload.payload = Bytes();
    return Write(upload);
  }

  Task<Upload> GetSettled(const ObjectName& name, std::string id) {
    const Bucket bucket = co_await buckets_.GetCurrent(name.bucket);
    std::optional<Upload> upload = co_await Read(id);
    if (!upload || upload->record.bucket.id != bucket.id) ThrowNoSuchUpload();
    co_await Settle(*upload);
    co_return *upload;
  }

  Task<Upload> GetActive(const ObjectName& name, std::string id) {
    Upload upload = co_await GetSettled(name, id);
    if (!upload.record.IsActive()) ThrowNoSuchUpload();
    co_return upload;
  }

  Task<bool> ReplacePart(const ObjectName& name, std::string id, const PartRecord& part) {
    std::optional<ObjectInfo> stored = co_await storage_.Head(GetPartKey(id, part.number));
    if (!stored) co_return false;
    std::optional<Version> version = stored->version;
    if (stored->metadata.try_emplace(kReplacingName).second) {
      version = co_await storage_.Put(stored->key, Bytes(), stored->metadata, RequireVersion(version));
      if (!version) co_return false;
    }
    Upload upload = co_await GetActive(name, id);
    const bool has_new_version = co_await Write(upload);
    if (!has_new_version) co_await GetActive(name, id);
    version = co_await storage_.Put(stored->key, Bytes(), EncodeRecord(part), RequireVersion(version));
    co_return version.has_value();
  }

  // Returns false after a conflict.
  Task<bool> ReadStableParts(const std::string& id, const CompletionRequest& request, Manifest& parts) {
    for (const RequestedPart& requested : request.parts) {
      const std::optional<ObjectInfo> info = co_await storage_.Head(GetPartKey(id, requested.number));
      if (!info) continue;
      const auto part = DecodeRecord<PartRecord>(*info);
      const std::optional<ObjectInfo> data = co_await storage_.Head(GetPartDataKey(id, part.data_id));
      if (data) parts.push_back(part);
      if (!info->metadata.contains(kReplacingName)) continue;
      const auto version = co_await storage_.Put(info->key, Bytes(), EncodeRecord(part), RequireVersion(info->version));
      if (!version) co_return false;
    }
    co_return true;
  }

  // Returns the version that a completion is to replace, or nothing after a conflict.
  Task<std::optional<Version>> PrepareTarget(const UploadRecord& record, const WriteCondition& condition) {
    const std::optional<ObjectInfo> info = co_await storage_.Head(record.GetObjectKey());
    if (info && IsTentative(*info)) {
      std::optional<Upload> other = co_await Read(DecodeRecord<ObjectRecord>(*info).upload_id);
      if (other) co_await Settle(*other);
      const std::optional<ObjectInfo> current = co_await storage_.Head(info->key);
      if (!current || current->version != info->version) co_return std::nullopt;
    }
    if (info && !IsPlaceholder(*info)) {
      const std::optional<Bucket> retained = co_await buckets_.Retain(record.bucket);
      if (!retained) ThrowNoSuchBucket(record.bucket.name);
    }
    condition.Check(info ? std::optional(StoredObject::Decode(*info)) : std::nullopt);
    if (info) co_return info->version;
    const ObjectRecord placeholder{.placeholder = true};
    co_return co_await storage_.Put(record.GetObjectKey(), Bytes(), EncodeUntaggedRecord(placeholder),
                                    RequireVersion(std::nullopt));
  }

  // Returns false after a conflict.
  Task<bool> StartCompletion(Upload& upload, const CompletionRequest& request) {
    std::optional<Version> replaced_version;
    std::exception_ptr refusal;
    try {
      Manifest parts;
      const bool are_stable = co_await ReadStableParts(upload.id, request, parts);
      if (!are_stable) co_return false;
      const Manifest manifest = request.SelectParts(parts, 1);
      upload.record.object = request.BuildObject(upload.record.object, manifest);
      upload.payload = Bytes::FromString(Encode(manifest));
      replaced_version = co_await PrepareTarget(upload.record, request.condition);
    } catch (const S3Error&) {
      refusal = std::current_exception();
    }
    if (refusal) {
      const std::optional<Upload> current = co_await Read(upload.id);
      if (current && current->version == upload.version) std::rethrow_exception(refusal);
    }
    if (!replaced_version) co_return false;
    upload.record.phase = UploadPhase::kCompleting;
    upload.record.replaced_version = *replaced_version;
    co_return co_await Write(upload);
  }

  Task<> Settle(Upload& upload) {
    while (upload.record.phase == UploadPhase::kCompleting) {
      const bool has_advanced = co_await AdvanceCompletion(upload);
      if (has_advanced) break;
      std::optional<Upload> current = co_await Read(upload.id);
      if (!current) ThrowNoSuchUpload();
      upload = *current;
    }
  }

  // Returns false after a conflict.
  Task<bool> AdvanceCompletion(Upload& upload) {
    UploadRecord& record = upload.record;
    const std::string key = record.GetObjectKey();
    const std::optional<ObjectInfo> object = co_await storage_.Head(key);
    const bool needs_write = object && object->version == record.replaced_version;
    if (!needs_write && !RefersToUpload(object, upload.id)) {
      record.phase = UploadPhase::kOpen;
      record.replaced_version = Version();
      upload.payload = Bytes();
      co_return co_await Write(upload);
    }
    Metadata metadata = EncodeUntaggedRecord(record.object);
    std::optional<Version> version = object->version;
    if (needs_write) {
      metadata[kTentativeName] = Encode(record.replaced_version);
      version = co_await storage_.Put(key, upload.payload, metadata, RequireVersion(version));
      if (!version) co_return false;
    }
    const std::optional<Bucket> retained = co_await buckets_.Retain(record.bucket);
    if (!retained) co_return co_await Release(upload);
    record.phase = UploadPhase::kCompleted;
    const bool is_committed = co_await Write(upload);
    metadata.erase(kTentativeName);
    if (is_committed && (needs_write || IsTentative(*object))) {
      co_await storage_.Put(key, upload.payload, metadata, RequireVersion(version));
    }
    co_return is_committed;
  }

  Task<> SweepUpload(std::string id, const std::vector<ObjectInfo>& entries) {
    std::optional<Upload> upload = co_await Read(id);
    if (upload && upload->record.IsActive()) co_return co_await Settle(*upload);
    if (upload && upload->record.phase == UploadPhase::kReleased && !upload->state.is_aborted) co_return;
    const auto data =
        std::ranges::find_if(entries, [](const auto& entry) { return !ExtractDataId(entry.key).empty(); });
    if (!upload && data == entries.end()) co_return;
    const std::string key = upload ? upload->record.GetObjectKey() : DecodeRecord<PartDataRecord>(*data).object_key;
    const std::optional<Object> object = co_await storage_.Get(key);
    const std::string missing_key = upload ? key : GetUploadKey(id);
    const KeyLocation location = co_await storage_.Locate(missing_key);
    std::set<std::string> needed_keys = {GetUploadKey(id)};
    if (object && RefersToUpload(object->info, id)) {
      for (const PartRecord& part : DecodeManifest(object->data)) needed_keys.insert(GetPartDataKey(id, part.data_id));
      if (!upload) co_await RestoreRecord(id, *object);
    } else if (location.lineage != 0) {
      co_return;
    } else if (upload && upload->record.phase == UploadPhase::kCompleted) {
      co_await Release(*upload);
      co_return;
    }
    for (const ObjectInfo& entry : entries) {
      if (!needed_keys.contains(entry.key)) co_await storage_.Delete(entry.key);
    }
  }

  Task<> RestoreRecord(std::string id, const Object& object) {
    Upload upload{.id = id, .payload = object.data};
    std::tie(upload.record.bucket, upload.record.key) = ParseObjectKey(object.info.key);
    upload.record.phase = UploadPhase::kCompleted;
    upload.record.replaced_version = object.info.version;
    upload.record.object = DecodeRecord<ObjectRecord>(object.info);
    co_await Write(upload);
  }

  Storage& storage_;
  BucketCatalog& buckets_;
};

}  // namespace kaskade::gateway::legacy
