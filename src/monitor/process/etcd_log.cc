#include "monitor/process/etcd_log.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/base64.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/log.h"
#include "base/random.h"
#include "base/status.h"
#include "map/map_limits.h"

namespace kaskade {
namespace {

using nlohmann::json;
using enum EtcdClient::Access;

// etcd accepts requests of 1.5 MiB, and its gateway replies of 4 MiB.
constexpr size_t kChunkSize = size_t{256} * 1024;
constexpr size_t kRecordsPerPage = 12;
constexpr size_t kMaxRepairCount = 3;
constexpr Duration kRevisionRetention = 60s;

// The value of the key of an epoch or of the snapshot.
struct PackedValue {
  Epoch epoch = 0;
  uint32_t crc32c = 0;
  std::string chunk_prefix;  // Of the keys that hold the first `chunk_count` chunks.
  uint32_t chunk_count = 0;
  std::string last_chunk;
};

// Text order is numeric order.
std::string FormatEpoch(Epoch epoch) { return fmt::format("{:020}", epoch); }

json MakeKey(const std::string& key) { return {{"key", EncodeBase64(key)}}; }
json MakeRange(const std::string& begin, const std::string& end) {
  return {{"key", EncodeBase64(begin)}, {"range_end", EncodeBase64(end)}};
}
json MakeKeyValue(const std::string& key, const std::string& value) {
  return {{"key", EncodeBase64(key)}, {"value", EncodeBase64(value)}};
}
json MakeGet(const json& range) { return {{"request_range", range}}; }
json MakePut(const std::string& key, const std::string& value) { return {{"request_put", MakeKeyValue(key, value)}}; }
json MakeDelete(const json& range) { return {{"request_delete_range", range}}; }

// The comparison is false if `key` does not exist.
json CompareEpoch(const std::string& key, const char* result, Epoch epoch) {
  json comparison = MakeKeyValue(key, FormatEpoch(epoch));
  comparison.update({{"target", "VALUE"}, {"result", result}});
  return comparison;
}

// With `result` "EQUAL" the comparison is true if `key` does not exist, and with "GREATER" if it does.
json CompareCreation(const std::string& key, const char* result) {
  json comparison = MakeKey(key);
  comparison.update({{"target", "CREATE"}, {"result", result}, {"create_revision", "0"}});
  return comparison;
}

// The gateway leaves out fields that are empty, false or zero.
json GetKeyValues(const json& range_response) { return range_response.value("kvs", json::array()); }
const json& GetRangeResponse(const json& transaction, size_t index) {
  return transaction.at("responses").at(index).at("response_range");
}
std::string DecodeField(const json& key_value, const char* field) {
  std::optional<std::string> value = DecodeBase64(key_value.value(field, ""));
  if (!value) throw json::other_error::create(0, "a value is not valid base64", nullptr);
  return *std::move(value);
}
std::string GetValue(const json& key_value) { return DecodeField(key_value, "value"); }
std::string GetFirstValue(const json& range_response) {
  const json key_values = GetKeyValues(range_response);
  return key_values.empty() ? std::string() : GetValue(key_values[0]);
}
json GetModRevision(const json& range_response) {
  const json key_values = GetKeyValues(range_response);
  return key_values.empty() ? json("0") : key_values[0].at("mod_revision");
}

// The comparison is true if `key` is still as `range_response` shows it.
json CompareUnchanged(const std::string& key, const json& range_response) {
  json comparison = MakeKey(key);
  comparison.update({{"target", "MOD"}, {"result", "EQUAL"}, {"mod_revision", GetModRevision(range_response)}});
  return comparison;
}

}  // namespace

EtcdLog::EtcdLog(EtcdCluster& cluster, const std::string& cluster_id, std::stop_token stop_token)
    : client_(cluster, std::move(stop_token)), prefix_("/kaskade/" + cluster_id + "/") {}

std::string EtcdLog::MakeEpochKey(const char* directory, Epoch epoch) const {
  return fmt::format("{}{}/{}", prefix_, directory, FormatEpoch(epoch));
}

Result<json> EtcdLog::PutValues(const KeyValues& key_values, const json& transaction) {
  json operations = json::array();
  for (const auto& [key, value] : key_values) operations.push_back(MakePut(key, value));
  for (const auto& [key, value] : key_values) operations.push_back(MakeGet(MakeKey(key)));
  json request = transaction;
  request["success"] = operations;
  for (const json& operation : transaction.value("success", json::array())) request["success"].push_back(operation);
  const Result<json> response = client_.Call("kv/txn", request, kWrite);
  if (!response.ok() || !response->value("succeeded", false)) return response;
  Result<json> latest = response;
  for (size_t repair_count = 0; latest.ok() && latest->value("succeeded", false); ++repair_count) {
    const auto is_stored = [&](size_t index) {
      return GetFirstValue(GetRangeResponse(*latest, key_values.size() + index)) == key_values[index].second;
    };
    if (std::ranges::all_of(std::views::iota(size_t{0}, key_values.size()), is_stored)) return response;
    if (repair_count == kMaxRepairCount) break;
    spdlog::warn("{} was damaged on its way to etcd or back, and is written again", key_values.back().first);
    const json is_unchanged = CompareUnchanged(key_values[0].first, GetRangeResponse(*latest, key_values.size()));
    latest = client_.Call("kv/txn", {{"compare", json::array({is_unchanged})}, {"success", operations}}, kWrite);
  }
  return MakeError(StatusCode::kUnavailable, "etcd may hold a damaged value of {}", key_values.back().first);
}

Status EtcdLog::Append(Epoch expected_head, const StoredEpoch& record) {
  const Result<std::string> value = PackValue(record);
  KASKADE_RETURN_IF_ERROR(value.status());
  const std::string head_key = prefix_ + "head";
  const std::string key = MakeEpochKey("epochs", record.epoch);
  const KeyValues key_values = {{head_key, FormatEpoch(record.epoch)}, {key, *value}};
  const json comparison =
      expected_head == 0 ? CompareCreation(head_key, "EQUAL") : CompareEpoch(head_key, "EQUAL", expected_head);
  const json gets =
      json::array({MakeGet(MakeKey(head_key)), MakeGet(MakeKey(key)), MakeGet(MakeKey(prefix_ + "snapshot_epoch"))});
  const Result<json> response = PutValues(key_values, {{"compare", json::array({comparison})}, {"failure", gets}});
  if (!response.ok() || response->value("succeeded", false)) return response.status();

  // The comparison also fails if an attempt that timed out has succeeded, perhaps with a damaged value.
  const json& head = GetRangeResponse(*response, 0);
  const json& stored = GetRangeResponse(*response, 1);
  const bool is_head_stored = GetFirstValue(head) == key_values[0].second;
  bool is_damaged = false;
  if (GetFirstValue(stored) == *value) {
    is_damaged = !is_head_stored && GetModRevision(head) == GetModRevision(stored);
    if (!is_damaged) return {};
  } else if (GetFirstValue(GetRangeResponse(*response, 2)) >= key_values[0].second) {
    return MakeError(StatusCode::kUnavailable, "a snapshot has replaced epoch {}, if it was stored", record.epoch);
  } else if (is_head_stored) {
    Result<StoredEpoch> other = StoredEpoch();
    if (!GetKeyValues(stored).empty())
      other = UnpackValue(GetKeyValues(stored)[0], response->at("header").at("revision"));
    KASKADE_RETURN_IF_ERROR(other.status());
    is_damaged = other->value.empty() || other->epoch != record.epoch;
  }
  if (!is_damaged) return MakeError(StatusCode::kConditionFailed, "the newest epoch is no longer {}", expected_head);
  const Result<json> repair = PutValues(key_values, {{"compare", json::array({CompareUnchanged(head_key, head)})}});
  if (!repair.ok() || repair->value("succeeded", false)) return repair.status();
  return MakeError(StatusCode::kUnavailable, "etcd may hold a damaged value of {}", key);
}

Result<EpochRange> EtcdLog::Read(Epoch known_epoch) {
  const auto make_page = [&](const std::string& first_key) {
    json range = MakeRange(first_key, prefix_ + "epochs0");
    range["limit"] = kRecordsPerPage;
    return range;
  };
  const json get_head = MakeGet(MakeKey(prefix_ + "head"));
  const json get_page = MakeGet(make_page(MakeEpochKey("epochs", known_epoch + 1)));
  const json request = {{"compare", json::array({CompareEpoch(prefix_ + "snapshot_epoch", "GREATER", known_epoch)})},
                        {"success", json::array({get_head, get_page, MakeGet(MakeKey(prefix_ + "snapshot"))})},
                        {"failure", json::array({get_head, get_page})}};
  const Result<json> response = client_.Call("kv/txn", request, kRead);
  KASKADE_RETURN_IF_ERROR(response.status());
  // All later requests read at this revision, so that a compaction in between changes nothing.
  const std::string revision = response->at("header").at("revision");
  const std::string head = GetFirstValue(GetRangeResponse(*response, 0));
  EpochRange range{.head = std::strtoull(head.c_str(), nullptr, 10)};
  if (!GetKeyValues(GetRangeResponse(*response, 0)).empty() &&
      (head != FormatEpoch(range.head) || range.head >= kMaxCounter)) {
    return MakeError(StatusCode::kCorrupted,
                     "the value of {}head in etcd is not an epoch; delete that key, and the monitors repair it",
                     prefix_);
  }
  const auto add_records = [&](const json& range_response) {
    for (const json& key_value : GetKeyValues(range_response)) {
      Result<StoredEpoch> record = UnpackValue(key_value, revision);
      KASKADE_RETURN_IF_ERROR(record.status());
      range.records.push_back(*std::move(record));
    }
    return Status();
  };
  if (response->value("succeeded", false)) KASKADE_RETURN_IF_ERROR(add_records(GetRangeResponse(*response, 2)));
  for (Result<json> page = GetRangeResponse(*response, 1);;) {
    KASKADE_RETURN_IF_ERROR(page.status());
    KASKADE_RETURN_IF_ERROR(add_records(*page));
    if (!page->value("more", false)) return range;
    const json key_values = GetKeyValues(*page);
    if (key_values.empty()) return MakeError(StatusCode::kUnavailable, "etcd has returned an empty page of epochs");
    json next_page = make_page(DecodeField(key_values.back(), "key") + '\0');
    next_page["revision"] = revision;
    page = client_.Call("kv/range", next_page, kRead);
  }
}

Status EtcdLog::WriteProbe() { return client_.Call("kv/put", MakeKeyValue(prefix_ + "probe", ""), kWrite).status(); }

Status EtcdLog::Compact(const StoredEpoch& snapshot) {
  const Result<std::string> value = PackValue(snapshot);
  KASKADE_RETURN_IF_ERROR(value.status());
  // The record is absent if a snapshot is at least as new, or if etcd has been replaced.
  const json request = {
      {"compare", json::array({CompareCreation(MakeEpochKey("epochs", snapshot.epoch), "GREATER")})},
      {"success",
       json::array({MakeDelete(MakeRange(MakeEpochKey("epochs", 0), MakeEpochKey("epochs", snapshot.epoch + 1))),
                    MakeDelete(MakeRange(MakeEpochKey("chunks", 0), MakeEpochKey("chunks", snapshot.epoch)))})}};
  return PutValues({{prefix_ + "snapshot_epoch", FormatEpoch(snapshot.epoch)}, {prefix_ + "snapshot", *value}}, request)
      .status();
}

Result<std::vector<std::string>> EtcdLog::ExchangeSequences(uint32_t monitor_index, const std::string& value) {
  const std::string key = fmt::format("{}sequences/{}", prefix_, monitor_index);
  const json get_all = json::array({MakeGet(MakeRange(prefix_ + "sequences/", prefix_ + "sequences0"))});
  // A put that timed out may arrive after a later one, and must not replace it.
  json is_unchanged = MakeKey(key);
  is_unchanged.update({{"target", "MOD"}, {"result", "LESS"}, {"mod_revision", exchange_revision_ + 1}});
  const Result<json> response =
      value.empty() ? client_.Call("kv/txn", {{"success", get_all}}, kRead)
                    : PutValues({{key, value}},
                                {{"compare", json::array({is_unchanged})}, {"success", get_all}, {"failure", get_all}});
  KASKADE_RETURN_IF_ERROR(response.status());
  std::vector<std::string> values;
  for (const json& key_value : GetKeyValues(GetRangeResponse(*response, response->at("responses").size() - 1))) {
    // PutValues has repaired what this response may show damaged.
    const bool is_written =
        !value.empty() && response->value("succeeded", false) && DecodeField(key_value, "key") == key;
    values.push_back(is_written ? value : GetValue(key_value));
  }
  exchange_revision_ = std::strtoull(response->at("header").at("revision").get<std::string>().c_str(), nullptr, 10);
  DiscardOldRevisions(response->at("header").at("revision"));
  return values;
}

// etcd keeps every old value until it is told otherwise, and stops at its quota.
void EtcdLog::DiscardOldRevisions(const std::string& revision) {
  const TimePoint now = ReadSystemClock().now;
  if (now < next_discard_time_) return;
  next_discard_time_ = now + kRevisionRetention;
  const std::string old_revision = std::exchange(noted_revision_, revision);
  // It fails if another monitor has discarded more.
  if (!old_revision.empty()) std::ignore = client_.Call("kv/compaction", {{"revision", old_revision}}, kWrite);
}

Result<std::string> EtcdLog::PackValue(const StoredEpoch& record) {
  PackedValue packed{.epoch = record.epoch, .crc32c = ComputeCrc32c(record.value)};
  size_t offset = 0;
  if (record.value.size() > kChunkSize) {
    // Two monitors may write chunks for the same epoch. Those of the loser are deleted by the next compaction.
    packed.chunk_prefix = fmt::format("{}/{}/", MakeEpochKey("chunks", record.epoch), GenerateRandomHex(8));
  }
  for (; record.value.size() - offset > kChunkSize; offset += kChunkSize) {
    const std::string key = packed.chunk_prefix + std::to_string(packed.chunk_count++);
    KASKADE_RETURN_IF_ERROR(PutValues({{key, record.value.substr(offset, kChunkSize)}}, json::object()).status());
  }
  packed.last_chunk = record.value.substr(offset);
  return Encode(packed);
}

Result<StoredEpoch> EtcdLog::UnpackValue(const json& key_value, const std::string& revision) {
  const std::optional<PackedValue> packed = Decode<PackedValue>(GetValue(key_value));
  if (!packed) return StoredEpoch();
  StoredEpoch record{.epoch = packed->epoch};
  for (uint32_t index = 0; index < packed->chunk_count; ++index) {
    json request = MakeKey(packed->chunk_prefix + std::to_string(index));
    request["revision"] = revision;
    const Result<json> response = client_.Call("kv/range", request, kRead);
    KASKADE_RETURN_IF_ERROR(response.status());
    if (GetKeyValues(*response).empty()) break;
    record.value += GetFirstValue(*response);
  }
  record.value += packed->last_chunk;
  if (ComputeCrc32c(record.value) != packed->crc32c) record.value.clear();
  return record;
}

}  // namespace kaskade
