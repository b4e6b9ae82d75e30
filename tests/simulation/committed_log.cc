#include "simulation/committed_log.h"

#include <algorithm>

#include "map/retained_key.h"
#include "simulation/describe.h"
#include "simulation/environment.h"

namespace kaskade::simulation {

void CommittedLog::Append(const LogEntry& entry, const WriteRequest* request) {
  const LogPosition last = GetLastPosition();
  if (entry.index() != last.index + 1 || entry.term() < GetTerm(last)) {
    throw Failure("log order: {} is committed after {}", Describe(entry), Describe(last));
  }
  const bool is_client_write = entry.record.ChangesKey() && !IsRetainedKey(entry.record.key);
  if (entry.record.kind == EntryKind::kPut && !is_client_write) CheckRetainedValue(entry.record);
  const bool is_decided_by_state =
      is_client_write || entry.result == StatusCode::kNotFound || entry.result == StatusCode::kConditionFailed;
  if (is_decided_by_state && request == nullptr) throw Failure("phantom write: no client sent {}", Describe(entry));
  if (is_client_write && !effective_requests_.insert(entry.request).second) {
    throw Failure("exactly once: the request of {} was already applied", Describe(entry));
  }
  if (is_decided_by_state && entry.result != GetExpectedResult(*request)) {
    throw Failure("wrong result: {} has result {}, expected {}", Describe(entry), DescribeStatusCode(entry.result),
                  DescribeStatusCode(GetExpectedResult(*request)));
  }
  const ObjectRecord& record = entries_.emplace_back(entry).record;
  if (record.ChangesKey()) records_[record.key] = &record;
  if (record.kind == EntryKind::kDelete) last_delete_indexes_[record.key] = entry.index();
}

void CommittedLog::CheckRetainedValue(const ObjectRecord& retained) const {
  const LogIndex lost_index = ParseRetainedKeyIndex(retained.key).value();
  const std::string& key = entries_.at(lost_index - 1).record.key;
  const bool is_earlier_value = std::ranges::any_of(entries_, [&](const LogEntry& entry) {
    return entry.index() < lost_index && entry.record.key == key && entry.record.size == retained.size &&
           entry.record.crc32c == retained.crc32c && entry.record.metadata == retained.metadata;
  });
  if (!is_earlier_value) throw Failure("phantom write: {} retains no earlier value of {}", Describe(retained), key);
}

StatusCode CommittedLog::GetExpectedResult(const WriteRequest& request) const {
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
