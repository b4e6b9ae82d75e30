#include "wire/batch_rules.h"

#include <algorithm>

#include "map/map_limits.h"
#include "map/retained_key.h"

namespace kaskade {
namespace {

const char* FindGarbageKeyViolation(std::string_view key, std::string_view metadata) {
  return FindMetadataValue(metadata, kGarbageKeyMetadataName) == FindGarbageKey(key, metadata)
             ? nullptr
             : "a garbage key must be a routed key of at most 2048 bytes with the hash of its record's key";
}

const char* FindKeyViolation(std::string_view key, uint64_t hash) {
  if (key.empty() || key.size() > kMaxKeySize) return "a key of the batch is empty or exceeds 2048 bytes";
  if (IsRetainedKey(key)) return "a batch cannot use a retained key";
  return GetKeyHash(key) == hash ? nullptr : "the keys of the batch have different hashes";
}

const char* FindOptionsViolation(EntryKind kind, std::string_view key, const RecordOptions& options) {
  if (kind != EntryKind::kPut && (options.appends_version || options.modified_unix_us != 0))
    return "appends_version and modified_unix_us apply only to a put";
  if (options.appends_version && (!IsRoutedKey(key) || key.size() + kKeyVersionSize > kMaxKeySize))
    return "appends_version needs a routed key of at most 2032 bytes";
  return options.modified_unix_us < kMaxCounter ? nullptr : "modified_unix_us is not below 2^62";
}

const char* FindSideWriteViolation(const SideWrite& write, uint64_t hash) {
  if (write.kind != EntryKind::kPut && (write.kind != EntryKind::kDelete || !write.metadata.empty()))
    return "a side record must be a put, or a delete without metadata";
  if (const char* violation = FindKeyViolation(write.key, hash)) return violation;
  if (const char* violation = FindOptionsViolation(write.kind, write.key, write.options)) return violation;
  return FindGarbageKeyViolation(write.key, write.metadata);
}

const char* FindConditionViolation(const KeyCondition& condition, uint64_t hash) {
  if (condition.kind > KeyCondition::Kind::kTagAtMost) return "a condition of the batch is unknown";
  if (condition.tag.size() > kMaxTagSize) return "the tag of a condition exceeds 256 bytes";
  return condition.key.empty() ? nullptr : FindKeyViolation(condition.key, hash);
}

}  // namespace

std::string_view FindGarbageKey(std::string_view key, std::string_view metadata) {
  const std::string_view garbage_key = FindMetadataValue(metadata, kGarbageKeyMetadataName);
  const bool is_valid = IsRoutedKey(garbage_key) && garbage_key.size() <= kMaxKeySize && !IsGroupLocalKey(key) &&
                        !IsRetainedKey(key) && GetKeyHash(garbage_key) == GetKeyHash(key);
  return is_valid ? garbage_key : std::string_view();
}

std::string_view FindMoveSource(const WriteRequest& request) {
  if (!request.batch || request.kind != EntryKind::kPut) return {};
  const std::string_view source = FindMetadataValue(request.metadata, kMoveSourceMetadataName);
  const auto requires_version = [&](const KeyCondition& condition) {
    return condition.key == source && condition.kind == KeyCondition::Kind::kVersionEquals && !condition.or_absent;
  };
  const auto replaces_source = [&](const SideWrite& write) {
    return write.key == source && !write.options.appends_version;
  };
  const bool is_move = !source.empty() && !IsGroupLocalKey(request.key) && !IsGroupLocalKey(source) &&
                       std::ranges::any_of(request.batch->conditions, requires_version) &&
                       std::ranges::any_of(request.batch->side_writes, replaces_source);
  return is_move ? source : std::string_view();
}

bool IsKeyHidden(const ClusterMap& map, std::string_view key, std::string_view prefix) {
  if (IsRetainedKey(key)) return !IsRetainedKey(prefix);
  return (IsGroupLocalKey(key) || (key.starts_with(kRoutedKeyPrefix) && !prefix.starts_with(kRoutedKeyPrefix))) &&
         map.HasVersion(ClusterVersion::kUpgradedClients);
}

bool UsesReservedNames(const WriteRequest& request) {
  return IsRoutedKey(request.key) || IsGroupLocalKey(request.key) ||
         IsRoutedKey(FindMetadataValue(request.metadata, kGarbageKeyMetadataName));
}

const char* FindReservedNameViolation(const WriteRequest& request) {
  if (IsGroupLocalKey(request.key) && request.kind == EntryKind::kPut &&
      (!request.payload || !request.payload->empty()))
    return "a group-local key cannot have a payload";
  return FindGarbageKeyViolation(request.key, request.metadata);
}

const char* FindBatchViolation(const WriteRequest& request) {
  const WriteBatch& batch = *request.batch;
  if (batch.conditions.size() > kMaxKeyConditionCount) return "the batch has more than 16 conditions";
  if (batch.side_writes.size() > kMaxSideRecordCount) return "the batch has more than 8 side records";
  if (IsRetainedKey(request.key)) return "a batch cannot use a retained key";
  if (const char* violation = FindOptionsViolation(request.kind, request.key, batch.options)) return violation;
  const uint64_t hash = GetKeyHash(request.key);
  for (const KeyCondition& condition : batch.conditions) {
    if (const char* violation = FindConditionViolation(condition, hash)) return violation;
  }
  for (auto write = batch.side_writes.begin(); write != batch.side_writes.end(); ++write) {
    if (const char* violation = FindSideWriteViolation(*write, hash)) return violation;
    if (write->key == request.key ||
        std::ranges::count(batch.side_writes.begin(), write, write->key, &SideWrite::key) != 0)
      return "the batch writes one key twice";
  }
  return nullptr;
}

bool HasValidSideRecords(const LogEntry& entry) {
  const auto is_valid = [&](const ObjectRecord& record) {
    return record.ChangesKey() && !record.key.empty() && record.position == entry.record.position && record.size == 0 &&
           !record.blob && record.key != entry.record.key && entry.FindChange(record.key) == &record;
  };
  return entry.record.ChangesKey() && entry.side_records->size() <= kMaxEntrySideRecordCount &&
         std::ranges::all_of(*entry.side_records, is_valid);
}

}  // namespace kaskade
