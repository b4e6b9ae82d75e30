#include "cli/restore_command.h"

#include "base/status.h"
#include "cli/gateway_session.h"
#include "cli/object_format.h"
#include "cli/s3_name.h"
#include "gateway/multipart/upload_keys.h"
#include "gateway/objects/object_writer.h"
#include "gateway/versions/version_store.h"
#include "kaskade/blocking.h"
#include "map/record_metadata.h"
#include "map/retained_key.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

Result<ObjectInfo> FindRetainedValue(Client& client, const ObjectInfo& current) {
  // A value that was retained before cluster version 3 has no mark.
  for (const std::string_view mark : {GetRetainedKeyMark(current.key), std::string_view()}) {
    const ListOptions options{.prefix = MakeRetainedKeyPrefix(current.key, current.version, mark),
                              .limit = 1,
                              .hash = GetKeyHash(current.key)};
    const auto page = WaitForCallback<Result<ListPage>>([&](auto done) { client.List(options, done); });
    KASKADE_RETURN_IF_ERROR(page.status());
    if (!page->objects.empty()) return page->objects.front();
  }
  return MakeError(StatusCode::kConditionFailed, "no value is retained for the current version, {}",
                   FormatVersion(current.version));
}

// The primary retains a value until it has the payload itself, so another voter may already serve the key.
Status CheckPayloadIsLost(Client& client, const ObjectInfo& current) {
  const Status status = ReadWholeObject(client, current.key);
  if (status.ok()) {
    return MakeError(StatusCode::kConditionFailed, "the current version, {}, is readable",
                     FormatVersion(current.version));
  }
  if (status.code() == StatusCode::kCorrupted) return {};
  return status.AddContext("nothing is restored, since the current version is not known to be lost");
}

// A multipart object of release 0.2.0 names no garbage key, but the converter of 0.3.0 may have put that key for it.
Status AddGarbageKeyOfLegacyObject(Client& client, const ObjectInfo& object, PutOptions& options) {
  const std::optional<S3Name> name = ParseS3Name(object.key);
  const auto record = TryDecodeRecord<gateway::ObjectRecord>(object);
  if (!name || !record || record->part_count == 0 || object.metadata.contains(kGarbageKeyMetadataName)) return {};
  const auto location = WaitForCallback<Result<KeyLocation>>([&](auto done) { client.Locate(object.key, done); });
  if (!location.ok() || !location->supports_batches) return location.status();
  const std::string key = gateway::UploadKeys::Make(name->bucket, name->key, record->upload_id).GetGarbageKey();
  const auto garbage = WaitForCallback<Result<ObjectInfo>>([&](auto done) { client.Head(key, done); });
  if (garbage.ok()) options.metadata[kGarbageKeyMetadataName] = key;
  if (garbage.code() != StatusCode::kNotFound) return garbage.status();
  options.batch.conditions.push_back({key, KeyCondition::Kind::kAbsent});
  return {};
}

Result<ObjectInfo> RestorePreviousS3Version(GatewaySession& session, const S3Name& name, bool is_dry_run) {
  gateway::Storage& storage = session.GetStorage();
  const std::optional<gateway::Bucket> bucket = session.Run(session.GetBuckets().Find(name.bucket.name));
  if (!bucket) return MakeError(StatusCode::kNotFound, "the bucket '{}' does not exist", name.bucket.name);
  const gateway::VersionKeys keys(*bucket, name.key);
  const std::optional<ObjectInfo> object = session.Run(storage.Head(keys.GetObjectKey()));
  if (!object || !gateway::IsPointer(*object))
    return RestorePreviousValue(session.GetClient(), keys.GetObjectKey(), is_dry_run);
  const std::vector<ObjectInfo> versions = session.Run(gateway::ListKeyVersions(storage, keys, 2));
  if (versions.size() < 2) return MakeError(StatusCode::kConditionFailed, "the key has no earlier version");
  KASKADE_RETURN_IF_ERROR(CheckPayloadIsLost(session.GetClient(), versions[0]));
  const gateway::ObjectName lost{bucket->name, name.key, ParseKeyVersion(versions[0].key)};
  const gateway::WriteCondition condition;
  if (!is_dry_run) session.Run(gateway::DeleteObject(storage, session.GetBuckets(), lost, condition));
  return versions[1];
}

}  // namespace

ChunkReader OpenStoredPayload(Client& client, std::string key) {
  return [&client, key = std::move(key), download = std::shared_ptr<Download>()]() mutable -> Result<Bytes> {
    if (!download) {
      const auto started =
          WaitForCallback<Result<std::shared_ptr<Download>>>([&](auto done) { client.StartDownload(key, {}, done); });
      KASKADE_RETURN_IF_ERROR(started.status());
      download = *started;
    }
    return WaitForCallback<Result<Bytes>>([&](auto done) { download->Read(done); });
  };
}

Status ConsumeChunks(const ChunkReader& read_chunk, const std::function<Status(const Bytes&)>& consume) {
  while (true) {
    const Result<Bytes> data = read_chunk();
    if (!data.ok() || data->empty()) return data.status();
    if (consume) KASKADE_RETURN_IF_ERROR(consume(*data));
  }
}

Result<bool> CompareChunks(const ChunkReader& read_first, const ChunkReader& read_second) {
  std::array<Bytes, 2> chunks;
  while (true) {
    for (size_t index = 0; index < chunks.size(); ++index) {
      if (!chunks[index].empty()) continue;
      const Result<Bytes> chunk = index == 0 ? read_first() : read_second();
      KASKADE_RETURN_IF_ERROR(chunk.status());
      chunks[index] = *chunk;
    }
    const size_t size = std::min(chunks[0].size(), chunks[1].size());
    if (size == 0) return chunks[0].size() == chunks[1].size();
    if (chunks[0].view().substr(0, size) != chunks[1].view().substr(0, size)) return false;
    for (Bytes& chunk : chunks) chunk = chunk.Slice(size, chunk.size() - size);
  }
}

Result<Version> UploadChunks(Client& client, const std::string& key, const ChunkReader& read_chunk,
                             PutOptions options) {
  options.metadata.erase(kMoveSourceMetadataName);  // It would make the put a move.
  const std::shared_ptr<Upload> upload = client.StartUpload(key);
  KASKADE_RETURN_IF_ERROR(ConsumeChunks(read_chunk, [&](const Bytes& data) {
    return WaitForCallback<Status>([&](auto done) { upload->Write(data, done); });
  }));
  return WaitForCallback<Result<Version>>([&](auto done) { upload->Finish(options, done); });
}

Result<ObjectInfo> RestorePreviousValue(Client& client, const std::string& key, bool is_dry_run) {
  auto current = WaitForCallback<Result<ObjectInfo>>([&](auto done) { client.Head(key, done); });
  KASKADE_RETURN_IF_ERROR(current.status());
  current->key = key;
  Result<ObjectInfo> retained = FindRetainedValue(client, *current);
  KASKADE_RETURN_IF_ERROR(retained.status());
  const std::string retained_key = std::exchange(retained->key, key);
  KASKADE_RETURN_IF_ERROR(CheckPayloadIsLost(client, *current));
  if (is_dry_run) return retained;

  PutOptions options{retained->metadata, {Condition::Kind::kVersionEquals, current->version}};
  KASKADE_RETURN_IF_ERROR(AddGarbageKeyOfLegacyObject(client, *retained, options));
  // The lost write has put the value's garbage key.
  const auto garbage_key = options.metadata.find(kGarbageKeyMetadataName);
  if (garbage_key != options.metadata.end() && IsRoutedKey(garbage_key->second))
    options.batch.side_records.push_back({garbage_key->second, /*is_delete=*/true});
  const Result<Version> version = UploadChunks(client, key, OpenStoredPayload(client, retained_key), options);
  KASKADE_RETURN_IF_ERROR(version.status());
  retained->version = *version;
  return retained;
}

Result<ObjectInfo> RestorePreviousS3Object(const std::string& config_path, Duration timeout, const std::string& url,
                                           bool is_dry_run) {
  const Result<S3Name> name = ParseS3Url(url);
  KASKADE_RETURN_IF_ERROR(name.status());
  const Result<std::unique_ptr<GatewaySession>> session = GatewaySession::Open(config_path, timeout);
  KASKADE_RETURN_IF_ERROR(session.status());
  Result<ObjectInfo> info = CatchS3Error([&] { return RestorePreviousS3Version(**session, *name, is_dry_run); });
  if (info.ok()) info->key = url;
  return info;
}

}  // namespace kaskade
