#include "monitor/process/etcd_log.h"

#include <nlohmann/json.hpp>

#include "base/base64.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/random.h"
#include "base/status.h"

namespace kaskade {
namespace {

using nlohmann::json;
using enum EtcdClient::Access;

// etcd accepts requests of 1.5 MiB, and its gateway replies of 4 MiB.
constexpr size_t kChunkSize = size_t{256} * 1024;
constexpr size_t kRecordsPerPage = 12;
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

// The gateway leaves out fields that are empty, false or zero.
json GetKeyValues(const json& range_response) { return range_response.value("kvs", json::array()); }
const json& GetRangeResponse(const json& transaction, size_t index) {
  return transaction.at("responses").at(index).at("response_range");
}
std::string GetValue(const json& key_value) {
  std::optional<std::string> value = DecodeBase64(key_value.value("value", ""));
  if (!value) throw json::other_error::create(0, "a value is not valid base64", nullptr);
  return *std::move(value);
}
std::string GetFirstValue(const json& range_response) {
  const json key_values = GetKeyValues(range_response);
  return key_values.empty() ? std::string() : GetValue(key_values[0]);
}

}  // namespace

EtcdLog::EtcdLog(EtcdCluster& cluster, const std::string& cluster_id, std::stop_token stop_token)
    : client_(cluster, std::move(stop_token)), prefix_("/kaskade/" + cluster_id + "/") {}

std::string EtcdLog::MakeEpochKey(const char* directory, Epoch epoch) const {
  return fmt::format("{}{}/{}", prefix_, directory, FormatEpoch(epoch));
}

Status EtcdLog::Append(Epoch expected_head, const StoredEpoch& record) {
  const Result<std::string> value = PackValue(record);
  KASKADE_RETURN_IF_ERROR(value.status());
  const std::string head_key = prefix_ + "head";
  const std::string key = MakeEpochKey("epochs", record.epoch);
  json is_absent = MakeKey(head_key);
  is_absent.update({{"target", "CREATE"}, {"result", "EQUAL"}, {"create_revision", "0"}});
  const json request = {
      {"compare", json::array({expected_head == 0 ? is_absent : CompareEpoch(head_key, "EQUAL", expected_head)})},
      {"success", json::array({MakePut(head_key, FormatEpoch(record.epoch)), MakePut(key, *value)})},
      {"failure", json::array({MakeGet(MakeKey(key))})}};
  const Result<json> response = client_.Call("txn", request, kWrite);
  KASKADE_RETURN_IF_ERROR(response.status());
  // The comparison also fails if an attempt that timed out has succeeded.
  if (response->value("succeeded", false) || GetFirstValue(GetRangeResponse(*response, 0)) == *value) return {};
  return MakeError(StatusCode::kConditionFailed, "the newest epoch is no longer {}", expected_head);
}

Result<EpochRange> EtcdLog::Read(Epoch known_epoch) {
  const auto make_page = [&](Epoch after_epoch) {
    json range = MakeRange(MakeEpochKey("epochs", after_epoch + 1), prefix_ + "epochs0");
    range["limit"] = kRecordsPerPage;
    return range;
  };
  const json get_head = MakeGet(MakeKey(prefix_ + "head"));
  const json get_page = MakeGet(make_page(known_epoch));
  const json request = {{"compare", json::array({CompareEpoch(prefix_ + "snapshot_epoch", "GREATER", known_epoch)})},
                        {"success", json::array({get_head, get_page, MakeGet(MakeKey(prefix_ + "snapshot"))})},
                        {"failure", json::array({get_head, get_page})}};
  const Result<json> response = client_.Call("txn", request, kRead);
  KASKADE_RETURN_IF_ERROR(response.status());
  // All later requests read at this revision, so that a compaction in between changes nothing.
  const std::string revision = response->at("header").at("revision");
  const std::string head = GetFirstValue(GetRangeResponse(*response, 0));
  EpochRange range{.head = std::strtoull(head.c_str(), nullptr, 10)};
  if (!GetKeyValues(GetRangeResponse(*response, 0)).empty() && head != FormatEpoch(range.head)) {
    return MakeError(StatusCode::kCorrupted, "the value of {}head in etcd is not an epoch", prefix_);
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
    json next_page = make_page(range.records.back().epoch);
    next_page["revision"] = revision;
    page = client_.Call("range", next_page, kRead);
  }
}

Status EtcdLog::WriteProbe() { return client_.Call("put", MakeKeyValue(prefix_ + "probe", ""), kWrite).status(); }

Status EtcdLog::Compact(const StoredEpoch& snapshot) {
  const Result<std::string> value = PackValue(snapshot);
  KASKADE_RETURN_IF_ERROR(value.status());
  const json request = {
      {"compare", json::array({CompareEpoch(prefix_ + "snapshot_epoch", "GREATER", snapshot.epoch - 1)})},
      {"failure",
       json::array({MakePut(prefix_ + "snapshot_epoch", FormatEpoch(snapshot.epoch)),
                    MakePut(prefix_ + "snapshot", *value),
                    MakeDelete(MakeRange(MakeEpochKey("epochs", 0), MakeEpochKey("epochs", snapshot.epoch + 1))),
                    MakeDelete(MakeRange(MakeEpochKey("chunks", 0), MakeEpochKey("chunks", snapshot.epoch)))})}};
  return client_.Call("txn", request, kWrite).status();
}

Result<std::vector<std::string>> EtcdLog::ExchangeSequences(uint32_t monitor_index, const std::string& value) {
  const std::string key = fmt::format("{}sequences/{}", prefix_, monitor_index);
  const json get_all = MakeGet(MakeRange(prefix_ + "sequences/", prefix_ + "sequences0"));
  json request = {{"success", json::array({get_all})}};
  if (!value.empty()) {
    // A put that timed out may arrive after a later one, and must not replace it.
    json is_unchanged = MakeKey(key);
    is_unchanged.update({{"target", "MOD"}, {"result", "LESS"}, {"mod_revision", exchange_revision_ + 1}});
    request = {{"compare", json::array({is_unchanged})},
               {"success", json::array({MakePut(key, value), get_all})},
               {"failure", json::array({get_all})}};
  }
  const Result<json> response = client_.Call("txn", request, value.empty() ? kRead : kWrite);
  KASKADE_RETURN_IF_ERROR(response.status());
  std::vector<std::string> values;
  for (const json& key_value : GetKeyValues(GetRangeResponse(*response, response->at("responses").size() - 1))) {
    values.push_back(GetValue(key_value));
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
  if (!old_revision.empty()) std::ignore = client_.Call("compaction", {{"revision", old_revision}}, kWrite);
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
    KASKADE_RETURN_IF_ERROR(
        client_.Call("put", MakeKeyValue(key, record.value.substr(offset, kChunkSize)), kWrite).status());
  }
  packed.last_chunk = record.value.substr(offset);
  return Encode(packed);
}

Result<StoredEpoch> EtcdLog::UnpackValue(const json& key_value, const std::string& revision) {
  const std::optional<PackedValue> packed = Decode<PackedValue>(GetValue(key_value));
  if (!packed) return MakeError(StatusCode::kCorrupted, "a value under {} in etcd is malformed", prefix_);
  StoredEpoch record{.epoch = packed->epoch};
  for (uint32_t index = 0; index < packed->chunk_count; ++index) {
    json request = MakeKey(packed->chunk_prefix + std::to_string(index));
    request["revision"] = revision;
    const Result<json> response = client_.Call("range", request, kRead);
    KASKADE_RETURN_IF_ERROR(response.status());
    record.value += GetFirstValue(*response);
  }
  record.value += packed->last_chunk;
  if (ComputeCrc32c(record.value) != packed->crc32c) {
    return MakeError(StatusCode::kCorrupted, "epoch {} in etcd fails its checksum", record.epoch);
  }
  return record;
}

}  // namespace kaskade
