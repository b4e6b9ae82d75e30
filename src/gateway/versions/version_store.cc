#include "gateway/versions/version_store.h"

#include "base/instrumentation.h"
#include "base/log.h"
#include "gateway/legacy/open_upload_converter.h"
#include "gateway/multipart/upload_keys.h"
#include "gateway/runtime/task_group.h"
#include "map/unresolved_version.h"

namespace kaskade::gateway {
namespace {

constexpr uint32_t kExpiryPageSize = 64;

std::optional<Version> FindNativeVersion(const std::optional<ObjectInfo>& info) {
  return info ? std::optional(info->version) : std::nullopt;
}

// The records on which the delete of one version depends.
struct KeyState {
  std::optional<ObjectInfo> object;
  std::optional<ObjectInfo> marker_guard;
  std::optional<ObjectInfo> target;
};

Task<KeyState> ReadKeyState(Storage& storage, const VersionKeys& keys, Version version_id) {
  KeyState state;
  // The null version moves from the object's key to its own, so they are read in that order.
  state.object = co_await storage.Head(keys.GetObjectKey());
  state.object = co_await legacy::ConfirmObject(storage, std::move(state.object));
  const auto read_guard = [&]() -> Task<> { state.marker_guard = co_await storage.Head(keys.GetMarkerGuardKey()); };
  const auto read_target = [&]() -> Task<> { state.target = co_await storage.Head(keys.GetVersionKey(version_id)); };
  co_await RunBoth(storage.GetExecutor(), read_guard(), read_target());
  co_return state;
}

// Keeps `batch`, which ends `record`, from making its parts garbage: the primary puts no key that the batch writes.
void KeepParts(const ObjectInfo& record, Batch& batch) {
  const auto garbage_key = record.metadata.find(kGarbageKeyMetadataName);
  if (garbage_key != record.metadata.end()) batch.side_records.push_back({garbage_key->second, /*is_delete=*/true});
}

// Returns the batch that deletes a version that is older than `successor`.
Batch MakeNoncurrentDelete(const VersionKeys& keys, const ObjectInfo& successor) {
  Batch batch;
  if (!KASKADE_PLANTED_BUG("s3_noncurrent_delete_ignores_successor")) {
    batch.conditions.push_back({successor.key, KeyCondition::Kind::kPresent});
  }
  // The marker may become the only version, so ExpiredObjectDeleteMarker must visit the guard again.
  if (IsDeleteMarker(successor)) batch.side_records.push_back({keys.GetMarkerGuardKey()});
  return batch;
}

// Returns the batch that deletes the newest version. `next` may be null. Requires: it was listed after `state` was
// read.
Batch MakeCurrentDelete(const VersionKeys& keys, const KeyState& state, const ObjectInfo* next) {
  Batch batch;
  // Every new version changes one of these two.
  batch.conditions.push_back(RequireKeyVersion(keys.GetObjectKey(), FindNativeVersion(state.object)));
  if (!state.object && !KASKADE_PLANTED_BUG("s3_promotion_ignores_new_marker")) {
    batch.conditions.push_back(RequireKeyVersion(keys.GetMarkerGuardKey(), FindNativeVersion(state.marker_guard)));
  }
  if (next != nullptr && !KASKADE_PLANTED_BUG("s3_deleted_version_is_promoted")) {
    batch.conditions.push_back(RequireKeyVersion(next->key, next->version));
  }
  const bool promotes_marker = next != nullptr && IsDeleteMarker(*next);
  batch.side_records.push_back({keys.GetMarkerGuardKey(), /*is_delete=*/!promotes_marker});
  batch.side_records.push_back(next != nullptr && !promotes_marker ? keys.MakePointer(*next)
                                                                   : SideRecord{keys.GetObjectKey(), true});
  return batch;
}

// Removes a placeholder or an unresolved record from the object's key. While the newest version is unresolved too, the
// key must not read as absent, and so gets a pointer to that.
Task<> RemoveRecordWithoutObject(Storage& storage, const VersionKeys& keys, ObjectInfo object) {
  const std::vector<ObjectInfo> newest = co_await ListKeyVersions(storage, keys, 1);
  Batch batch;
  batch.conditions.push_back(RequireKeyVersion(object.key, object.version));
  if (newest.empty() || !IsUnresolvedVersion(newest.front().version)) {
    co_await storage.DeleteBatch(object.key, std::move(batch));
    co_return;
  }
  batch.conditions.push_back(RequireKeyVersion(newest.front().key, newest.front().version));
  co_await storage.PutBatch(object.key, Bytes(), keys.MakePointer(newest.front()).metadata, std::move(batch));
}

// Throws InternalError if bytes of `version` are lost. Returns false if it has been deleted.
Task<bool> VerifyVersion(Storage& storage, const ObjectInfo& version) {
  const auto record = DecodeRecord<ObjectRecord>(version);
  std::string encoded_manifest;
  const std::function<void(const Bytes&)> consume = [&](const Bytes& chunk) {
    if (record.part_count != 0) encoded_manifest += chunk.view();
  };
  // Rule O: a put that was never acknowledged may have lost any range of its payload.
  const bool exists = co_await storage.ReadPayload(version, consume);
  if (!exists || record.part_count == 0) co_return exists;
  // Each part was acknowledged before the completion, but may have been lost with its group.
  const Manifest manifest = DecodeManifest(Bytes::FromString(std::move(encoded_manifest)));
  const BucketIdentity bucket = VersionKeys::ParseName(version.key).first;
  const auto read_part = [&](size_t index) -> Task<> {
    const ByteRange first_byte{0, 1};
    const std::optional<Object> data =
        co_await storage.Get(GetPartDataKey(bucket, record.upload_id, manifest[index].data_id), first_byte);
    if (!data) throw S3Error(kInternalError, "The bytes of part {} are absent.", manifest[index].number);
  };
  co_await RunConcurrently(storage.GetExecutor(), manifest.size(), read_part);
  co_return true;
}

// Throws if that cannot be told now, because a group or a holder of the bytes is unavailable.
Task<bool> IsReadable(Storage& storage, const ObjectInfo& version) {
  if (IsDeleteMarker(version)) co_return true;
  try {
    co_return co_await VerifyVersion(storage, version);
  } catch (const S3Error& error) {
    if (error.code() != kInternalError) throw;
    const auto [bucket, key] = VersionKeys::ParseName(version.key);
    spdlog::warn("the version {} of s3://{}/{} cannot be read, so older versions do not expire behind it: {}",
                 FormatVersionId(ParseKeyVersion(version.key)), bucket.name, EscapeText(key), EscapeText(error.what()));
    co_return false;
  }
}

// Deletes the due versions that are older than `successor`. Past `oldest_id`, it ends after a page without one if the
// last version of that page is readable. Returns false if `successor` is unreadable or gone.
Task<bool> DeleteVersionsBehind(Storage& storage, RulePermission& permission, const VersionKeys& keys,
                                const ObjectInfo& successor, Version oldest_id,
                                const std::function<bool(const ObjectInfo&)>& is_due) {
  bool is_successor_readable = false;
  for (Version cursor = ParseKeyVersion(successor.key); cursor != kNullVersionId;) {
    if (const bool is_current = co_await permission.IsCurrent(); !is_current) break;
    const std::vector<ObjectInfo> versions = co_await ListKeyVersions(storage, keys, kExpiryPageSize, cursor);
    cursor = versions.size() < kExpiryPageSize ? kNullVersionId : ParseKeyVersion(versions.back().key);
    if (std::ranges::none_of(versions, is_due)) {
      if (cursor == kNullVersionId || cursor >= oldest_id) continue;
      if (const bool is_last_readable = co_await IsReadable(storage, versions.back()); is_last_readable) break;
    }
    if (!is_successor_readable) is_successor_readable = co_await IsReadable(storage, successor);
    if (!is_successor_readable) co_return false;
    bool is_successor_gone = false;
    const auto delete_version = [&](size_t index) -> Task<> {
      if (!is_due(versions[index]) || is_successor_gone) co_return;
      const WriteResult result = co_await permission.Delete(versions[index].key, MakeNoncurrentDelete(keys, successor));
      is_successor_gone |= result.failed_condition.has_value();
    };
    co_await RunConcurrently(storage.GetExecutor(), versions.size(), delete_version);
    if (is_successor_gone) co_return false;
  }
  co_return true;
}

}  // namespace

Task<std::vector<ObjectInfo>> ListKeyVersions(Storage& storage, const VersionKeys& keys, uint32_t count,
                                              std::optional<Version> older_than) {
  ListOptions options{keys.GetVersionPrefix(), older_than ? keys.GetVersionKey(*older_than) : "", 0, keys.GetHash()};
  std::vector<ObjectInfo> versions;
  for (;; options.start_after = versions.back().key) {
    options.limit = count - versions.size();
    ListPage page = co_await storage.List(options);
    std::ranges::move(page.objects, std::back_inserter(versions));
    if (!page.truncated || page.objects.empty() || versions.size() >= count) co_return versions;
  }
}

Task<std::optional<Version>> FindCurrentMarker(Storage& storage, const VersionKeys& keys) {
  const std::optional<ObjectInfo> guard = co_await storage.Head(keys.GetMarkerGuardKey());
  if (!guard) co_return std::nullopt;
  const std::vector<ObjectInfo> newest = co_await ListKeyVersions(storage, keys, 1);
  if (newest.empty() || !IsDeleteMarker(newest.front())) co_return std::nullopt;
  co_return ParseKeyVersion(newest.front().key);
}

Task<std::optional<Version>> MoveToNullVersion(Storage& storage, const VersionKeys& keys, ObjectInfo object,
                                               Metadata metadata) {
  ObjectInfo copy{.key = keys.GetVersionKey(kNullVersionId), .modified_unix_us = object.modified_unix_us};
  if (HasRecord(object)) copy.metadata = EncodeObjectRecord(DecodeRecord<ObjectRecord>(object));
  const auto garbage_key = object.metadata.find(kGarbageKeyMetadataName);
  if (garbage_key != object.metadata.end()) copy.metadata.insert(*garbage_key);
  copy.metadata.insert(metadata.begin(), metadata.end());
  Batch batch;
  batch.conditions.push_back(RequireKeyVersion(object.key, object.version));
  batch.options.modified_unix_us = object.modified_unix_us;
  const SideRecord pointer = keys.MakePointer(copy);
  Batch move_batch = batch;
  move_batch.side_records.push_back(pointer);
  const std::optional<WriteResult> moved = co_await storage.Move(object, copy.key, copy.metadata, move_batch);
  if (moved) {
    if (moved->version) KASKADE_COVER("s3_object_moves_to_null_version");
    co_return moved->version;
  }

  // A copy takes two writes because of rule O: one that is not acknowledged may apply without its payload.
  const WriteResult copied = co_await storage.Copy(object, copy.key, copy.metadata, batch);
  if (!copied.version) co_return std::nullopt;

  KASKADE_COVER("s3_object_becomes_null_version");
  batch.conditions.push_back(RequireKeyVersion(copy.key, copied.version));
  if (!KASKADE_PLANTED_BUG("s3_null_version_loses_parts")) KeepParts(object, batch);
  metadata.insert(pointer.metadata.begin(), pointer.metadata.end());
  const WriteResult replaced = co_await storage.PutBatch(pointer.key, Bytes(), std::move(metadata), std::move(batch));
  co_return replaced.version;
}

Task<> PreserveNullVersion(Storage& storage, const VersionKeys& keys) {
  for (int attempt = 0;; ++attempt) {
    co_await storage.WaitBeforeAttempt(attempt);
    const std::optional<ObjectInfo> object = co_await storage.Head(keys.GetObjectKey());
    if (!object || IsPointer(*object)) co_return;
    if (IsPlaceholder(*object) || IsUnresolvedVersion(object->version)) {
      co_await RemoveRecordWithoutObject(storage, keys, *object);
      continue;
    }
    const std::optional<Version> pointer_version = co_await MoveToNullVersion(storage, keys, *object);
    if (pointer_version) co_return;
  }
}

Task<> DeleteIfCopyOfUnmovedObject(Storage& storage, ObjectInfo version) {
  if (ParseKeyVersion(version.key) != kNullVersionId || !HasRecord(version)) co_return;
  const std::pair<BucketIdentity, std::string> name = VersionKeys::ParseName(version.key);
  const std::optional<ObjectInfo> object = co_await storage.Head(name.first.GetObjectKey(name.second));
  if (!object || IsPointer(*object) || !HasRecord(*object) || object->modified_unix_us != version.modified_unix_us ||
      object->metadata.at(kRecordName) != version.metadata.at(kRecordName)) {
    co_return;
  }
  Batch batch;
  batch.conditions.push_back(RequireKeyVersion(object->key, object->version));
  batch.conditions.push_back(RequireKeyVersion(version.key, version.version));
  KeepParts(version, batch);
  co_await storage.DeleteBatch(version.key, std::move(batch));
}

Task<bool> DeleteVersion(Storage& storage, const VersionKeys& keys, Version version_id, const VersionCheck& check) {
  for (int attempt = 0;; ++attempt) {
    co_await storage.WaitBeforeAttempt(attempt);
    const KeyState state = co_await ReadKeyState(storage, keys, version_id);
    const bool has_unmoved_object = state.object && !IsPointer(*state.object);
    bool is_object_target = has_unmoved_object && version_id == kNullVersionId;
    if (is_object_target && IsUnresolvedVersion(state.object->version)) {
      // Beside other versions it stands for a pointer, and stays until a write or an operator resolves the key.
      const std::vector<ObjectInfo> versions = co_await ListKeyVersions(storage, keys, 1);
      is_object_target = versions.empty();
    }
    const std::optional<ObjectInfo>& target = is_object_target ? state.object : state.target;
    check(target);
    if (!target) {
      // A restarted group may have lost the version. This delete then leaves a tombstone, which a restore respects.
      const KeyLocation location = co_await storage.Locate(keys.GetObjectKey());
      if (location.lineage != 0) co_await storage.Delete(keys.GetVersionKey(version_id), RequireVersion(std::nullopt));
      co_return false;
    }
    Batch batch;
    if (has_unmoved_object) {
      batch.conditions.push_back(RequireKeyVersion(state.object->key, state.object->version));
      if (is_object_target) batch.side_records.push_back({keys.GetVersionKey(version_id), true});
    } else {
      const std::vector<ObjectInfo> newest = co_await ListKeyVersions(storage, keys, 2);
      if (newest.empty() || newest.front().key > target->key) continue;
      batch = newest.front().key != target->key
                  ? MakeNoncurrentDelete(keys, newest.front())
                  : MakeCurrentDelete(keys, state, newest.size() > 1 ? &newest[1] : nullptr);
    }
    const WriteResult result = co_await storage.DeleteBatch(target->key, std::move(batch));
    if (result.version) co_return IsDeleteMarker(*target);
  }
}

Task<> DeleteOlderVersions(Storage& storage, RulePermission& permission, const VersionKeys& keys,
                           std::vector<ObjectInfo> successors, const std::function<bool(const ObjectInfo&)>& is_due) {
  std::ranges::sort(successors, {}, &ObjectInfo::key);  // The newest is first.
  for (const ObjectInfo& successor : successors) {
    const bool is_finished = co_await DeleteVersionsBehind(storage, permission, keys, successor,
                                                           ParseKeyVersion(successors.back().key), is_due);
    if (is_finished) co_return;
  }
}

Task<> DeleteExpiredMarker(Storage& storage, RulePermission& permission, const VersionKeys& keys,
                           Version guard_version) {
  const std::vector<ObjectInfo> newest = co_await ListKeyVersions(storage, keys, 2);
  if (newest.size() != 1 || !IsDeleteMarker(newest.front())) co_return;
  const KeyState state{.marker_guard = ObjectInfo{.version = guard_version}};
  co_await permission.Delete(newest.front().key, MakeCurrentDelete(keys, state, nullptr));
}

}  // namespace kaskade::gateway
