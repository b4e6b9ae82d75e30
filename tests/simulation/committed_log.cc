#include "simulation/committed_log.h"

#include <algorithm>

#include "client/object_codec.h"
#include "map/retained_key.h"
#include "simulation/describe.h"
#include "simulation/environment.h"
#include "wire/batch_rules.h"

namespace kaskade::simulation {
namespace {

std::string GetStoredKey(const std::string& key) {
  return IsGroupLocalKey(key) ? key.substr(0, key.size() - kKeyHashSize) + std::string(kKeyHashSize, '\0') : key;
}

std::string GetMetadataValue(const ObjectRecord& record, const char* name) {
  return (*MakeObjectInfo(record.key, record)).metadata[name];
}

bool IsKeyOfRange(const std::string& key, HashRange range) {
  return IsGroupLocalKey(key) || key.starts_with(kReleasedBlobKeyPrefix) || range.ContainsHash(GetKeyHash(key));
}

}  // namespace

LogEntry MakeInheritedEntry(const LogEntry& entry, HashRange range) {
  if (!entry.record.ChangesKey()) return entry;
  LogEntry inherited{{.position = entry.record.position}, entry.request, entry.issued_unix_us, entry.result};
  entry.VisitChanges([&](const ObjectRecord& record) {
    if (!IsKeyOfRange(record.key, range)) return;
    if (!inherited.record.ChangesKey()) {
      inherited.record = record;
    } else {
      (inherited.side_records ? *inherited.side_records : inherited.side_records.emplace()).push_back(record);
    }
  });
  if (inherited.record == entry.record) inherited.payload = entry.payload;
  return inherited;
}

CommittedLog::CommittedLog(const CommittedLog& parent, HashRange range)
    : range_(range), effective_requests_(parent.effective_requests_) {
  for (const LogEntry& entry : parent.entries_) AddEntry(MakeInheritedEntry(entry, range));
}

void CommittedLog::Append(const LogEntry& entry, const WriteRequest* request) {
  const LogPosition last = GetLastPosition();
  if (entry.index() != last.index + 1 || entry.term() < GetTerm(last)) {
    throw Failure("log order: {} is committed after {}", Describe(entry), Describe(last));
  }
  if (MakeInheritedEntry(entry, range_).record != entry.record)
    throw Failure("foreign key: {} is committed in another range", Describe(entry));
  // The sibling's log checks the outcome of a request from before the split.
  if (request != nullptr && !range_.ContainsHash(GetKeyHash(request->key))) return AddEntry(entry);
  const bool is_client_write = entry.record.ChangesKey() && !IsRetainedKey(entry.record.key);
  if (entry.record.kind == EntryKind::kPut && !is_client_write) CheckRetainedValue(entry.record);
  const bool is_decided_by_state = is_client_write || entry.result == StatusCode::kNotFound ||
                                   entry.result == StatusCode::kConditionFailed || ParseFailedCondition(entry.result);
  if (is_decided_by_state && request == nullptr) throw Failure("phantom write: no client sent {}", Describe(entry));
  if (is_client_write && !effective_requests_.insert(entry.request).second) {
    throw Failure("exactly once: the request of {} was already applied", Describe(entry));
  }
  const StatusCode expected_result = is_decided_by_state ? GetExpectedResult(*request, entry.result) : entry.result;
  if (entry.result != expected_result) {
    throw Failure("wrong result: {} has result {}, expected {}", Describe(entry), static_cast<int>(entry.result),
                  static_cast<int>(expected_result));
  }
  if (is_client_write) CheckSideRecords(entry, *request);
  if (is_client_write && !FindMoveSource(*request).empty()) {
    const ObjectRecord& source = *FindRecord(std::string(FindMoveSource(*request)));
    const ObjectRecord& target = entry.record;
    if (std::tie(source.size, source.crc32c, source.blob) != std::tie(target.size, target.crc32c, target.blob))
      throw Failure("wrong batch: {} lacks the payload of {}", Describe(entry), Describe(source));
  }
  AddEntry(entry);
}

void CommittedLog::AddEntry(LogEntry entry) {
  entries_.emplace_back(std::move(entry)).VisitChanges([this](const ObjectRecord& record) {
    records_[record.key] = &record;
    if (record.kind == EntryKind::kDelete) last_delete_indexes_[record.key] = record.position.index;
  });
}

void CommittedLog::CheckSideRecords(const LogEntry& entry, const WriteRequest& request) const {
  std::map<std::string, std::pair<EntryKind, std::string>> expected{{request.key, {request.kind, request.metadata}}};
  for (const SideWrite& write : request.batch ? request.batch->side_writes : std::vector<SideWrite>()) {
    const bool appends_version = write.options.appends_version;
    expected[appends_version ? AppendKeyVersion(write.key, entry.record.position) : GetStoredKey(write.key)] = {
        write.kind, write.metadata};
  }
  std::set<std::string> garbage_keys;
  const bool is_plain_put =
      request.kind == EntryKind::kPut && request.condition.kind == Condition::Kind::kNone && !request.batch;
  for (const auto& [key, record] : expected) {
    const ObjectRecord* replaced = is_plain_put ? nullptr : FindRecord(key);
    if (replaced != nullptr) garbage_keys.insert(GetMetadataValue(*replaced, kGarbageKeyMetadataName));
  }
  garbage_keys.erase("");
  for (const auto& [key, record] : expected)
    garbage_keys.erase(GetMetadataValue({.metadata = record.second}, kGarbageKeyMetadataName));
  for (const std::string& key : garbage_keys) expected.try_emplace(key, EntryKind::kPut, "");

  std::map<std::string, std::pair<EntryKind, std::string>> actual;
  entry.VisitChanges([&](const ObjectRecord& record) { actual[record.key] = {record.kind, record.metadata}; });
  if (actual != expected || actual.size() != 1 + entry.GetSideRecords().size())
    throw Failure("wrong batch: {} should have {} records", Describe(entry), expected.size());
}

std::optional<bool> CommittedLog::EvaluateCondition(const KeyCondition& condition, const std::string& write_key) const {
  using enum KeyCondition::Kind;
  const ObjectRecord* record = FindRecord(GetStoredKey(condition.key.empty() ? write_key : condition.key));
  const bool is_present = record != nullptr && record->kind == EntryKind::kPut;
  if (!is_present && condition.or_absent) return true;
  if (condition.kind == kUnchangedSince) {
    if (record != nullptr && record->position > condition.version) return false;
    return is_present ? std::optional(true) : std::nullopt;
  }
  if (!is_present) return condition.kind == kAbsent;
  const std::string tag = GetMetadataValue(*record, kTagMetadataName);
  return condition.kind == kPresent || (condition.kind == kVersionEquals && record->position == condition.version) ||
         (condition.kind == kTagStartsWith && tag.starts_with(condition.tag)) ||
         (condition.kind == kTagDoesNotStartWith && !tag.starts_with(condition.tag)) ||
         (condition.kind == kTagAtMost && tag <= condition.tag);
}

void CommittedLog::CheckRetainedValue(const ObjectRecord& retained) const {
  const LogIndex lost_index = ParseRetainedKeyIndex(retained.key).value();
  const std::string& key = entries_.at(lost_index - 1).record.key;
  const bool is_earlier_value = std::ranges::any_of(entries_, [&](const LogEntry& entry) {
    const ObjectRecord* record = entry.FindChange(key);
    return entry.index() < lost_index && record != nullptr && record->size == retained.size &&
           record->crc32c == retained.crc32c && record->metadata == retained.metadata;
  });
  if (!is_earlier_value) throw Failure("phantom write: {} retains no earlier value of {}", Describe(retained), key);
}

StatusCode CommittedLog::GetExpectedResult(const WriteRequest& request, StatusCode actual_result) const {
  for (size_t index = 0; request.batch && index < request.batch->conditions.size(); ++index) {
    const StatusCode failure = MakeFailedConditionResult(index);
    if (!EvaluateCondition(request.batch->conditions[index], request.key).value_or(actual_result != failure))
      return failure;
  }
  // A move is also refused if its payload has the wrong form, or too few voters hold its blob.
  if (!FindMoveSource(request).empty() && actual_result == StatusCode::kConditionFailed) return actual_result;
  const ObjectRecord* current = FindRecord(request.key);
  const bool is_present = current != nullptr && current->kind == EntryKind::kPut;
  if (request.kind == EntryKind::kDelete && !is_present) return StatusCode::kNotFound;
  switch (request.condition.kind) {
    case Condition::Kind::kAbsent:
      return is_present ? StatusCode::kConditionFailed : StatusCode::kOk;
    case Condition::Kind::kVersionEquals:
      return is_present && current->position == request.condition.version ? StatusCode::kOk
                                                                          : StatusCode::kConditionFailed;
    default:
      return StatusCode::kOk;
  }
}

const LogEntry* CommittedLog::FindEntry(LogPosition position) const {
  const LogIndex offset = position.index - 1;
  return offset < entries_.size() && entries_[offset].record.position == position ? &entries_[offset] : nullptr;
}

const ObjectRecord* CommittedLog::FindRecord(const std::string& key) const {
  const auto found = records_.find(key);
  return found == records_.end() ? nullptr : found->second;
}

bool CommittedLog::HasDeleteAfter(const std::string& key, LogIndex index) const {
  const auto found = last_delete_indexes_.find(key);
  return found != last_delete_indexes_.end() && found->second > index;
}

}  // namespace kaskade::simulation
