#include "objects/records/write_evaluator.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <utility>
#include <vector>

#include "base/instrumentation.h"
#include "store/time_floor.h"
#include "wire/batch_rules.h"

namespace kaskade {
namespace {

void AddSideRecord(LogEntry& entry, ObjectRecord record) {
  // A garbage key, or a key that has got the version, may be one that the entry already has.
  if (entry.FindChange(record.key) != nullptr) return;
  if (!entry.side_records) entry.side_records.emplace();
  entry.side_records->push_back(std::move(record));
}

bool NamesGarbageKey(const LogEntry& entry, std::string_view garbage_key) {
  bool is_named = false;
  entry.VisitChanges(
      [&](const ObjectRecord& record) { is_named |= FindGarbageKey(record.key, record.metadata) == garbage_key; });
  return is_named;
}

}  // namespace

bool NeedsReplacedRecord(const WriteRequest& request) {
  return request.kind == EntryKind::kDelete || request.condition.kind != Condition::Kind::kNone || request.batch ||
         RequiresMonotonicTime(request.metadata);
}

std::string GetWrittenKey(const WriteRequest& request, LogPosition position) {
  return request.batch && request.batch->options.appends_version ? AppendKeyVersion(request.key, position)
                                                                 : request.key;
}

std::optional<ObjectRecord> WriteEvaluator::FindRecord(std::string_view key) const {
  const LogEntry* entry = replica_.log.FindUncommitted(key);
  if (entry != nullptr && (entry->record.key == key || !KASKADE_PLANTED_BUG("conditions_miss_side_records")))
    return *entry->FindChange(key);
  std::optional<StoredObject> stored = replica_.context.store.Lookup(replica_.group, key);
  return stored ? std::optional(std::move(stored->record)) : std::nullopt;
}

std::optional<ObjectRecord> WriteEvaluator::FindObject(std::string_view key) const {
  std::optional<ObjectRecord> record = FindRecord(key);
  if (record && record->kind != EntryKind::kPut) record.reset();
  return record;
}

StatusCode WriteEvaluator::EvaluateConditions(const WriteRequest& request) const {
  for (size_t index = 0; request.batch && index < request.batch->conditions.size(); ++index) {
    const KeyCondition& condition = request.batch->conditions[index];
    if (IsConditionTrue(condition, condition.key.empty() ? request.key : condition.key)) continue;
    KASKADE_COVER("writer: a condition of a batch fails");
    return MakeFailedConditionResult(index);
  }
  if (request.kind == EntryKind::kPut && request.condition.kind == Condition::Kind::kNone) return StatusCode::kOk;
  std::optional<Version> version;
  if (const std::optional<ObjectRecord> object = FindObject(request.key)) version = object->position;
  if (request.kind == EntryKind::kDelete && !version) return StatusCode::kNotFound;
  const bool holds =
      request.condition.kind == Condition::Kind::kNone ||
      (request.condition.kind == Condition::Kind::kAbsent ? !version : version == request.condition.version);
  return holds ? StatusCode::kOk : StatusCode::kConditionFailed;
}

bool WriteEvaluator::IsConditionTrue(const KeyCondition& condition, std::string_view key) const {
  using enum KeyCondition::Kind;
  const std::optional<ObjectRecord> record = FindRecord(key);
  if (!record || record->kind != EntryKind::kPut) {
    return condition.kind == kAbsent || condition.or_absent ||
           (condition.kind == kUnchangedSince && IsUnchangedSince(record, condition.version));
  }
  const std::string_view tag = FindMetadataValue(record->metadata, kTagMetadataName);
  switch (condition.kind) {
    case kAbsent:
      return false;
    case kPresent:
      return true;
    case kVersionEquals:
      return record->position == condition.version;
    case kUnchangedSince:
      return IsUnchangedSince(record, condition.version);
    case kTagStartsWith:
      return tag.starts_with(condition.tag);
    case kTagDoesNotStartWith:
      return !tag.starts_with(condition.tag);
    case kTagAtMost:
      return tag <= condition.tag;
  }
  return false;
}

// Rule X may reuse indexes, and a salvage may lose terms, so both are compared.
bool WriteEvaluator::IsUnchangedSince(const std::optional<ObjectRecord>& record, Version version) const {
  if (record && (record->position.index > version.index || record->position.term > version.term)) return false;
  if (record && record->kind == EntryKind::kPut) return true;
  return (replica_.log.purge_horizon() <= version.index && replica_.row().lineage <= version.term) ||
         KASKADE_PLANTED_BUG("unchanged_ignores_purge");
}

std::optional<ObjectRecord> WriteEvaluator::FindMovedBlobRecord(const WriteRequest& request) const {
  const std::string_view source_key = FindMoveSource(request);
  if (source_key.empty() || !request.payload || !request.payload->empty() ||
      EvaluateConditions(request) != StatusCode::kOk) {
    return std::nullopt;
  }
  std::optional<ObjectRecord> source = FindObject(source_key);
  return source && source->blob && FindBlobSource(*source).empty() ? source : std::nullopt;
}

bool WriteEvaluator::IsInvalidMove(const WriteRequest& request, std::optional<RequestId> blob) const {
  const std::string_view source_key = FindMoveSource(request);
  if (source_key.empty()) return false;
  const std::optional<ObjectRecord> source = FindObject(source_key);
  return !source || source->blob != blob || BlobDigest{source->size, source->crc32c} != request.digest;
}

void WriteEvaluator::FillEntry(WriteRequest& request, std::optional<RequestId> blob, LogPosition position,
                               LogEntry& entry) {
  const bool needs_replaced_records = NeedsReplacedRecord(request);
  const RecordOptions options = request.batch ? request.batch->options : RecordOptions();
  entry.record = {.position = position,
                  .kind = request.kind,
                  .key = options.appends_version ? GetWrittenKey(request, position) : std::move(request.key),
                  .modified_unix_us = options.modified_unix_us};
  if (request.kind == EntryKind::kPut) {
    entry.record.size = request.digest.size;
    entry.record.crc32c = request.digest.crc32c;
    entry.record.metadata = std::move(request.metadata);
    entry.record.blob = blob;
    entry.payload = std::move(request.payload);
  }
  if (!needs_replaced_records) {
    entry.record.modified_unix_us = replica_.context.clock.unix_us;
    return;
  }
  for (SideWrite& write : request.batch ? std::span(request.batch->side_writes) : std::span<SideWrite>()) {
    AddSideRecord(entry,
                  {.position = position,
                   .kind = write.kind,
                   .key = write.options.appends_version ? AppendKeyVersion(write.key, position) : std::move(write.key),
                   .modified_unix_us = write.options.modified_unix_us,
                   .metadata = std::move(write.metadata)});
  }

  boost::container::small_vector<ObjectRecord*, 4> records{&entry.record};
  for (size_t index = 0; index < entry.GetSideRecords().size(); ++index)
    records.push_back(&(*entry.side_records)[index]);
  std::vector<std::string> garbage_keys;
  uint64_t put_unix_us = replica_.context.clock.unix_us;
  for (ObjectRecord* record : records) {
    const std::optional<ObjectRecord> previous = FindRecord(record->key);
    if (previous) {
      const std::string_view garbage_key = FindGarbageKey(previous->key, previous->metadata);
      if (!garbage_key.empty()) garbage_keys.emplace_back(garbage_key);
    }
    if (record->kind == EntryKind::kDelete) {
      record->modified_unix_us = AssignModificationTime(request, *record, previous);
    } else if (record->modified_unix_us == 0) {
      put_unix_us = std::max(put_unix_us, AssignModificationTime(request, *record, previous));
    }
  }
  for (ObjectRecord* record : records) {
    if (record->kind == EntryKind::kPut && record->modified_unix_us == 0) record->modified_unix_us = put_unix_us;
  }

  // This node's map may still have version 2 although the record was written in version 3.
  if (!replica_.context.map.HasVersion(ClusterVersion::kUpgradedServers)) return;
  for (std::string& key : garbage_keys) {
    if (NamesGarbageKey(entry, key) && !KASKADE_PLANTED_BUG("collect_moved_garbage_key")) continue;
    KASKADE_COVER("writer: put a garbage key");
    AddSideRecord(
        entry, {.position = position, .kind = EntryKind::kPut, .key = std::move(key), .modified_unix_us = put_unix_us});
  }
}

ObjectRecord WriteEvaluator::MakeTombstone(const WriteRequest& request) {
  ObjectRecord record{.kind = EntryKind::kDelete, .key = request.key};
  record.modified_unix_us = AssignModificationTime(request, record, FindRecord(record.key));
  return record;
}

uint64_t WriteEvaluator::AssignModificationTime(const WriteRequest& request, const ObjectRecord& record,
                                                const std::optional<ObjectRecord>& previous) {
  NodeContext& context = replica_.context;
  if (record.kind == EntryKind::kPut && !RequiresMonotonicTime(record.metadata)) return context.clock.unix_us;
  // Only a second clock can tell whether this one is behind, or an earlier one was ahead.
  const uint64_t now_unix_us = std::max(context.clock.unix_us, request.client_unix_us ? *request.client_unix_us : 0);
  const uint64_t previous_unix_us =
      previous ? previous->modified_unix_us : LoadTimeFloor(context.store, replica_.group, now_unix_us);
  // A tombstone only passes the time of the deleted version on to the key's next put.
  if (record.kind == EntryKind::kDelete) return previous_unix_us;
  return previous ? context.modification_clock.AssignTime(replica_.group, record.key, previous_unix_us)
                  : context.modification_clock.AssignTimeAboveFloor(replica_.group, previous_unix_us);
}

}  // namespace kaskade
