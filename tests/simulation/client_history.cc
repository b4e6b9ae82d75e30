#include "simulation/client_history.h"

#include <algorithm>

#include "base/checksum.h"
#include "client/object_codec.h"
#include "history/checker.h"
#include "history/history_file.h"
#include "simulation/describe.h"
#include "wire/common_prefix.h"

namespace kaskade::simulation {
namespace {

using Outcome = Operation::Outcome;

ValueId GetValueId(const ObjectInfo& info) { return std::stoull(info.metadata.at("v")); }

Outcome ToOutcome(StatusCode code) {
  switch (code) {
    case StatusCode::kOk:
      return Outcome::kOk;
    case StatusCode::kNotFound:
      return Outcome::kNotFound;
    case StatusCode::kConditionFailed:
      return Outcome::kConditionFailed;
    case StatusCode::kOutcomeUnknown:
      return Outcome::kUnknown;
    default:
      return Outcome::kFailed;
  }
}

}  // namespace

ClientHistory::ClientHistory(Cluster& cluster)
    : cluster_(cluster),
      key_prefix_(std::string(cluster.environment.scenario.uses_batches ? kRoutedKeyPrefix : "") + "k"),
      seen_values_(cluster.environment.scenario.key_count) {
  const Scenario& scenario = cluster.environment.scenario;
  const uint32_t first_number = cluster.environment.random.DrawInteger(10, 60);
  for (uint32_t key = 0; key < seen_values_.size(); ++key) {
    const std::string name = fmt::format("k{}", first_number + key);
    const uint32_t hash_count = scenario.monitor.group_count + (scenario.max_group_count != 0 ? 1 : 0);
    const uint64_t hash = HashKey(std::to_string(key % hash_count), first_number);
    keys_.push_back(scenario.uses_batches ? MakeRoutedKey(name, hash) : name);
  }
}

ValueId ClientHistory::CreateValue(size_t size) {
  Random random(payloads_.size());
  std::string payload(size, '\0');
  for (char& byte : payload) byte = static_cast<char>(random.DrawBits());
  payloads_.push_back(Bytes::Copy(payload));
  return payloads_.size() - 1;
}

Metadata ClientHistory::MakeMetadata(ValueId value) { return {{"v", std::to_string(value)}}; }

Operation ClientHistory::StartOperation(Operation operation) {
  operation.start_ns = ++tick_count_;
  return operation;
}

void ClientHistory::AddOperation(Operation operation, StatusCode code, Version version) {
  operation.outcome = ToOutcome(code);
  KASKADE_TRACE(cluster_.environment, "DONE {} [{}] {} {}", keys_[operation.key], FormatOperation(operation),
                DescribeStatusCode(code), Describe(version));
  operations_.push_back(operation);
  versions_.push_back(version);
  std::vector<SeenValue>& seen = seen_values_[operation.key];
  if (code == StatusCode::kOk && operation.value != kNoValue && (seen.empty() || seen.back().version < version)) {
    seen.push_back({operation.value, version});
  }
}

void ClientHistory::FinishWrite(Operation operation, const Result<Version>& result,
                                std::span<const Operation> side_operations) {
  operation.end_ns = ++tick_count_;
  const Version version = result.ok() ? *result : Version();
  BatchOperations batch{.writes = {operations_.size()}};
  // A failed condition of the batch says nothing about the write's own.
  AddOperation(operation, result.status().failed_condition() ? StatusCode::kCancelled : result.code(), version);
  if (side_operations.empty()) return;
  const bool may_have_effect = result.ok() || result.code() == StatusCode::kOutcomeUnknown;
  for (Operation side_operation : side_operations) {
    batch.writes.push_back(operations_.size());
    if (side_operation.type == Operation::Type::kDelete) batch.blind_deletes.push_back(operations_.size());
    side_operation.end_ns = operation.end_ns;
    AddOperation(side_operation, may_have_effect ? result.code() : StatusCode::kCancelled, version);
  }
  batches_.push_back(std::move(batch));
}

void ClientHistory::FinishRead(Operation operation, const Result<ObjectInfo>& info) {
  operation.end_ns = ++tick_count_;
  if (!info.ok()) return AddOperation(operation, info.code(), {});
  operation.value = GetValueId(*info);
  const Bytes& payload = GetPayload(operation.value);
  if (info->key != keys_[operation.key] || info->size != payload.size() ||
      info->crc32c != ComputeCrc32c(payload.view())) {
    throw Failure("wrong data: the description of value {} of {} differs from its put", operation.value, info->key);
  }
  AddOperation(operation, StatusCode::kOk, info->version);
}

void ClientHistory::CheckData(const ObjectInfo& info, ByteRange range, std::string_view data) const {
  const std::string_view payload = GetPayload(GetValueId(info)).view();
  if (data != payload.substr(std::min<uint64_t>(range.offset, payload.size()), range.length)) {
    throw Failure("wrong data: the bytes of value {} of {} differ from its put", GetValueId(info), info.key);
  }
}

void ClientHistory::FinishList(Operation operation, const ListOptions& options, std::string_view delimiter,
                               const Result<ListPage>& page) {
  if (!page.ok()) return;
  const CommonPrefixRule rule{options.prefix, delimiter};
  const std::string start_after = rule.MakeLastKeyOfEntry(options.start_after);
  std::set<std::string_view> listed_names;
  for (const ObjectInfo& info : page->objects) {
    if (!listed_names.insert(rule.GetEntryName(info.key)).second) throw Failure("wrong listing: {} repeats", info.key);
  }
  auto next = page->objects.begin();
  for (operation.key = 0; operation.key < keys_.size(); ++operation.key) {
    const std::string& key = keys_[operation.key];
    if (!key.starts_with(options.prefix) || key <= start_after) continue;
    if (next == page->objects.end() && page->truncated) break;
    const bool is_listed = next != page->objects.end() && next->key == key;
    if (!is_listed && listed_names.contains(rule.GetEntryName(key))) continue;
    FinishRead(operation, is_listed ? Result<ObjectInfo>(*next++) : Status(StatusCode::kNotFound, ""));
  }
  if (next != page->objects.end() || page->objects.size() > options.limit ||
      (page->truncated && page->objects.empty())) {
    throw Failure("wrong listing: the page is out of order, out of range, too long, or truncated and empty");
  }
}

bool ClientHistory::IsLost(uint32_t key) const { return cluster_.IsKeyInLostGroup(keys_[key]); }

void ClientHistory::ForgetLostKeys() {
  for (Operation& operation : operations_) {
    if (cluster_.MayLoseWrites(keys_[operation.key]) && operation.outcome != Outcome::kUnknown)
      operation.outcome = Outcome::kFailed;
  }
}

void ClientHistory::Check(const Invariants& invariants) const {
  std::vector<Operation> operations = operations_;
  // Rule X may keep a part of a batch.
  std::vector<BatchOperations> batches;
  for (const BatchOperations& batch : batches_) {
    batches.push_back(batch);
    if (IsLost(operations[batch.writes.front()].key)) batches.back().writes.clear();
  }
  ReduceBatches(operations, batches);
  const CheckReport report = CheckHistory(operations, 1);
  if (!report.violations.empty()) throw Failure("not linearizable: {}", report.violations[0].description);
  CheckOutcomes(invariants);
}

void ClientHistory::CheckOutcomes(const Invariants& invariants) const {
  std::vector<Version> committed_versions(payloads_.size());
  std::map<std::string, std::set<Version>> unclaimed_deletes;
  for (const GroupId group : cluster_.GetMap().groups.GetIds()) {
    for (const LogEntry& entry : invariants.GetLog(group).GetEntries()) {
      entry.VisitChanges([&](const ObjectRecord& record) {
        if (record.kind == EntryKind::kDelete) unclaimed_deletes[record.key].insert(record.position);
        if (record.kind != EntryKind::kPut || !record.key.starts_with(key_prefix_)) return;
        const ValueId value = GetValueId(*MakeObjectInfo(record.key, record));
        if (std::exchange(committed_versions.at(value), record.position) != Version()) {
          throw Failure("exactly once: value {} is committed again as {}", value, Describe(entry));
        }
      });
    }
  }
  std::vector<size_t> unknown_delete_counts(keys_.size());
  for (size_t index = 0; index < operations_.size(); ++index) {
    const Operation& operation = operations_[index];
    if (IsLost(operation.key)) continue;
    bool is_truthful = true;
    if (operation.type != Operation::Type::kDelete) {
      is_truthful = operation.outcome == Outcome::kUnknown || committed_versions[operation.value] == versions_[index];
    } else if (operation.outcome == Outcome::kOk) {
      is_truthful = unclaimed_deletes[keys_[operation.key]].erase(versions_[index]) == 1;
    } else if (operation.outcome == Outcome::kUnknown) {
      ++unknown_delete_counts[operation.key];
    }
    if (!is_truthful) {
      throw Failure("wrong outcome: [{}] with version {} disagrees with the committed log", FormatOperation(operation),
                    Describe(versions_[index]));
    }
  }
  for (uint32_t key = 0; key < keys_.size(); ++key) {
    if (IsLost(key) || unclaimed_deletes[keys_[key]].size() <= unknown_delete_counts[key]) continue;
    throw Failure("wrong outcome: {} was deleted more often than its clients were told", keys_[key]);
  }
}

}  // namespace kaskade::simulation
