#include "cli/version_restorer.h"

#include "base/status.h"
#include "cli/restore_command.h"
#include "client/object_codec.h"
#include "kaskade/blocking.h"
#include "map/unresolved_version.h"

namespace kaskade {

// Neither the terms nor the times of two histories suffice alone. A salvage may have lost both of `record`.
bool PrecedesRecord(Version version, uint64_t modified_unix_us, const ObjectRecord& record) {
  if (IsUnresolvedVersion(version)) return true;
  return version.index < record.position.index &&
         (record.position.term == 0 || (version < record.position && modified_unix_us <= record.modified_unix_us));
}

Result<RestoreOutcome> VersionRestorer::RestoreVersion(const QuarantineItem& item, const RestoreOptions& options) {
  using enum RestoreOutcome;
  const ObjectRecord& record = item.version.record;
  const bool is_delete = record.kind == EntryKind::kDelete;
  if (is_delete && options.target_key) return MakeError(StatusCode::kInvalidArgument, "a delete has no value to copy");
  if (item.version.cause == QuarantineCause::kUnverified && !options.is_key_named) return kUnverified;
  const Result<ObjectInfo> info = MakeObjectInfo(record.key, record);
  KASKADE_RETURN_IF_ERROR(info.status());
  const std::string key = options.target_key.value_or(record.key);
  auto current = WaitForCallback<Result<ObjectInfo>>([&](auto done) { client_.Head(key, done); });
  if (current.code() == StatusCode::kCorrupted) {
    const Result<std::optional<ObjectRecord>> applied = quarantine_.FindAppliedRecord({.key = key});
    if (applied.ok() && *applied && IsUnresolvedVersion((*applied)->position))
      current = ObjectInfo{key, (*applied)->position};
  }
  if (current.code() != StatusCode::kNotFound) KASKADE_RETURN_IF_ERROR(current.status());
  if (!current.ok() && is_delete) {
    if (!options.is_dry_run) KASKADE_RETURN_IF_ERROR(WriteTombstone(key));
    return kCurrent;
  }
  bool has_same_content = current.ok() && !is_delete && current->size == record.size &&
                          current->crc32c == record.crc32c && current->metadata == info->metadata;
  // A checksum identifies no value: all that end with their own CRC32C have the same one.
  if (has_same_content && current->version != record.position && !options.is_key_immutable) {
    const Result<bool> is_equal = CompareChunks(OpenStoredPayload(client_, key), quarantine_.OpenPayload(item));
    if (is_equal.ok() && *is_equal) return kCurrent;
    has_same_content = false;
  }
  // The current version may lack its payload, and then this is the last copy.
  if (has_same_content && ReadWholeObject(client_, key).ok()) return kCurrent;
  if (!has_same_content && !options.overwrites && (current.ok() || !options.creates)) {
    const Result<bool> is_newer = options.target_key ? !current.ok()
                                  : current.ok() ? PrecedesRecord(current->version, current->modified_unix_us, record)
                                                 : IsAbsentSinceFork(key, record);
    KASKADE_RETURN_IF_ERROR(is_newer.status());
    if (!*is_newer) return kConflict;
  }
  if (options.is_dry_run) return kRestored;
  const Condition condition =
      current.ok() ? Condition{Condition::Kind::kVersionEquals, current->version} : Condition{Condition::Kind::kAbsent};
  const Status status =
      is_delete ? WaitForCallback<Result<Version>>([&](auto done) { client_.Delete(key, condition, done); }).status()
                : UploadChunks(client_, key, quarantine_.OpenPayload(item), {info->metadata, condition}).status();
  if (status.code() == StatusCode::kConditionFailed) return kConflict;
  KASKADE_RETURN_IF_ERROR(status);
  return kRestored;
}

Result<bool> VersionRestorer::IsAbsentSinceFork(const std::string& key, ObjectRecord record) {
  record.key = key;
  const Result<std::optional<ObjectRecord>> tombstone = quarantine_.FindAppliedRecord(record);
  if (tombstone.code() == StatusCode::kOutcomeUnknown) return false;
  KASKADE_RETURN_IF_ERROR(tombstone.status());
  if (!*tombstone) return true;
  // A tombstone has the time of the put that it deleted (rule M), so only a common term proves the order.
  const LogPosition deletion = (*tombstone)->position;
  return deletion.index < record.position.index && (record.position.term == 0 || deletion.term == record.position.term);
}

Status VersionRestorer::WriteTombstone(const std::string& key) {
  const Condition condition{Condition::Kind::kAbsent};
  const auto result = WaitForCallback<Result<Version>>([&](auto done) { client_.Delete(key, condition, done); });
  const bool is_answered = result.code() == StatusCode::kNotFound || result.code() == StatusCode::kConditionFailed;
  return is_answered ? Status() : result.status();
}

}  // namespace kaskade
