#pragma once

// The semantics of include/kaskade/batch.h on a map of one group's objects, for the stand-ins of a cluster.

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/check.h"
#include "base/checksum.h"
#include "kaskade/client.h"
#include "map/record_metadata.h"

namespace kaskade::gateway {

using NativeObjects = std::map<std::string, Object>;

struct NativeWrite {
  std::string key;
  std::optional<Bytes> data;  // Nothing for a delete.
  PutOptions options;
  bool is_expiry = false;  // A delete by an action of the delayed cursors.
};

// A group has one record for each group-local name.
inline std::string GetStoredKey(const std::string& key) {
  if (!IsGroupLocalKey(key)) return key;
  return key.substr(0, key.size() - kKeyHashSize) + std::string(kKeyHashSize, '\0');
}

inline const Object* FindObject(const NativeObjects& objects, const std::string& key) {
  const auto found = objects.find(GetStoredKey(key));
  return found != objects.end() ? &found->second : nullptr;
}

inline bool IsListed(const std::string& key, const ListOptions& options) {
  return key.starts_with(options.prefix) && key > options.start_after && !IsGroupLocalKey(key) &&
         (!IsRoutedKey(key) || options.prefix.starts_with(kRoutedKeyPrefix));
}

inline std::string GetMetadataValue(const Metadata& metadata, const char* name) {
  const auto entry = metadata.find(name);
  return entry != metadata.end() ? entry->second : std::string();
}

inline bool IsConditionTrue(const Condition& condition, const Object* current) {
  if (condition.kind == Condition::Kind::kAbsent) return current == nullptr;
  return condition.kind == Condition::Kind::kNone || (current != nullptr && current->info.version == condition.version);
}

// The model has no tombstones, as if they were purged at once. `lineage` is that of the group.
inline bool IsConditionTrue(const KeyCondition& condition, const Object* current, uint64_t lineage) {
  using enum KeyCondition::Kind;
  if (current == nullptr && condition.kind == kUnchangedSince && condition.version.term >= lineage &&
      condition.version.index == UINT64_MAX) {
    return true;
  }
  if (current == nullptr) return condition.kind == kAbsent || condition.or_absent;
  const std::string tag = GetMetadataValue(current->info.metadata, kTagMetadataName);
  switch (condition.kind) {
    case kAbsent:
      return false;
    case kPresent:
      return true;
    case kVersionEquals:
      return current->info.version == condition.version;
    case kUnchangedSince:
      return current->info.version <= condition.version;
    case kTagStartsWith:
      return tag.starts_with(condition.tag);
    case kTagDoesNotStartWith:
      return !tag.starts_with(condition.tag);
    case kTagAtMost:
      return tag <= condition.tag;
  }
  return false;
}

inline Status CheckConditions(const NativeObjects& objects, const NativeWrite& write, uint64_t lineage) {
  const std::vector<KeyCondition>& conditions = write.options.batch.conditions;
  KASKADE_CHECK(conditions.size() <= kMaxKeyConditionCount);
  for (size_t index = 0; index < conditions.size(); ++index) {
    const std::string& key = conditions[index].key.empty() ? write.key : conditions[index].key;
    KASKADE_CHECK(GetKeyHash(key) == GetKeyHash(write.key));
    if (!IsConditionTrue(conditions[index], FindObject(objects, key), lineage)) {
      return {StatusCode::kConditionFailed, key, static_cast<uint8_t>(index)};
    }
  }
  const Object* current = FindObject(objects, write.key);
  if (!IsConditionTrue(write.options.condition, current)) return {StatusCode::kConditionFailed, write.key};
  return write.data || current != nullptr ? Status() : Status(StatusCode::kNotFound, write.key);
}

// Returns the payload that the put `write` stores, or nothing if it is a move that the primary refuses. Payloads of an
// odd size stand for blobs.
inline std::optional<Bytes> ResolvePayload(const NativeObjects& objects, const NativeWrite& write) {
  const std::string source_key = GetMetadataValue(write.options.metadata, kMoveSourceMetadataName);
  if (source_key.empty()) return write.data.value_or(Bytes());
  const Bytes& payload = objects.at(source_key).data;
  const bool is_valid = payload.size() % 2 == 1 ? write.data.value().empty() : write.data == payload;
  return is_valid ? std::optional(payload) : std::nullopt;
}

// Applies all records of `write` with `version`, or none.
inline Result<Version> ApplyNativeWrite(NativeObjects& objects, const NativeWrite& write, Version version,
                                        uint64_t unix_us, uint64_t lineage) {
  if (Status status = CheckConditions(objects, write, lineage); !status.ok()) return status;
  const std::optional<Bytes> payload = ResolvePayload(objects, write);
  if (!payload) return Status(StatusCode::kConditionFailed, write.key);
  const Batch& batch = write.options.batch;
  KASKADE_CHECK(batch.side_records.size() <= kMaxSideRecordCount);
  std::vector<SideRecord> records = batch.side_records;
  records.push_back({write.key, !write.data, write.options.metadata, batch.options});
  const bool is_blind = write.data && write.options.condition.kind == Condition::Kind::kNone && batch.IsEmpty() &&
                        !write.options.metadata.contains(kMonotonicTimeMetadataName);
  std::set<std::string> written_keys;
  std::set<std::string> garbage_keys;
  for (const SideRecord& record : records) {
    KASKADE_CHECK(record.key.size() <= kMaxKeySize && GetKeyHash(record.key) == GetKeyHash(write.key));
    KASKADE_CHECK(written_keys.insert(record.key).second);
    const std::string key =
        GetStoredKey(record.options.appends_version ? AppendKeyVersion(record.key, version) : record.key);
    if (const auto replaced = objects.extract(key); replaced && !is_blind) {
      garbage_keys.insert(GetMetadataValue(replaced.mapped().info.metadata, kGarbageKeyMetadataName));
    }
    if (record.is_delete) continue;
    const Bytes data = &record == &records.back() ? *payload : Bytes();
    const uint64_t modified_unix_us = record.options.modified_unix_us != 0 ? record.options.modified_unix_us : unix_us;
    objects[key] = {{key, version, data.size(), ComputeCrc32c(data.view()), modified_unix_us, record.metadata}, data};
  }
  for (const SideRecord& record : records)
    garbage_keys.erase(GetMetadataValue(record.metadata, kGarbageKeyMetadataName));
  for (const std::string& key : garbage_keys) {
    if (!key.empty() && !written_keys.contains(key)) objects[key] = {{key, version, 0, 0, unix_us, {}}, Bytes()};
  }
  return version;
}

}  // namespace kaskade::gateway
