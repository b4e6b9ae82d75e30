#include "cli/recreated_buckets.h"

#include <algorithm>

#include "base/log.h"
#include "gateway/versions/version_keys.h"

namespace kaskade {
namespace {

constexpr size_t kMaxDeferredDeleteCount = 32'768;  // With keys of 1 KiB they still fit a cursor file.
constexpr size_t kMaxReadCount = 1024;

bool IsReady(const std::future<Result<ObjectInfo>>& read) {
  return read.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

bool IsS3Change(const Change& change) { return change.object.key.starts_with(gateway::kObjectPrefix); }

bool IsS3Put(const Change& change) { return change.kind == Change::Kind::kPut && IsVisibleS3Object(change.object); }

}  // namespace

std::optional<gateway::ObjectRecord> DecodeS3Record(const ObjectInfo& info) {
  if (!gateway::HasRecord(info)) return std::nullopt;
  return Decode<gateway::ObjectRecord>(info.metadata.at(gateway::kRecordName));
}

bool IsVisibleS3Object(const ObjectInfo& info) {
  const std::optional<gateway::ObjectRecord> record = DecodeS3Record(info);
  return !(record && record->placeholder);
}

RecreatedBuckets::RecreatedBuckets(Client& client, const State& state) : client_(client) {
  for (const gateway::BucketIdentity& bucket : state.buckets) AddBucket(bucket);
  for (const std::string& native_key : state.deferred_keys) DeferDelete(native_key);
}

void RecreatedBuckets::DeferDeletes(std::vector<Change>& changes) {
  std::vector<Change> kept_changes;
  for (Change& change : changes) {
    if (IsS3Change(change)) {
      const auto [bucket, key] = gateway::ParseObjectKey(change.object.key);
      // The result of an earlier read may be older than this change.
      key_reads_.erase({bucket.name, key});
      deferred_deletes_.erase({bucket.name, key});
      if (IsS3Put(change)) {
        AddBucket(bucket);
      } else if (const auto ids = bucket_ids_.find(bucket.name);
                 ids != bucket_ids_.end() && ids->second.size() > ids->second.count(bucket.id)) {
        DeferDelete(change.object.key);
        continue;
      }
    }
    kept_changes.push_back(std::move(change));
  }
  changes = std::move(kept_changes);
}

Status RecreatedBuckets::PollReads(std::vector<Change>& changes) {
  PollBucketReads();
  Status last_error;
  for (auto reads = key_reads_.begin(); reads != key_reads_.end();) {
    if (!std::ranges::all_of(reads->second, IsReady)) {
      ++reads;
      continue;
    }
    const auto deferred = deferred_deletes_.find(reads->first);
    const auto& [name, bucket_id] = *deferred;
    const std::string native_key = gateway::BucketIdentity{name.first, bucket_id}.GetObjectKey(name.second);
    bool is_superseded = false;
    Status error;
    for (HeadFuture& read : reads->second) {
      const Result<ObjectInfo> info = read.get();
      is_superseded |= info.ok() && IsVisibleS3Object(*info);
      if (!info.ok() && info.code() != StatusCode::kNotFound) error = info.status();
    }
    reads = key_reads_.erase(reads);
    if (!is_superseded && !error.ok()) {
      last_error = error.AddContext("the successor of " + EscapeText(native_key));
      continue;
    }
    if (!is_superseded) changes.push_back({Change::Kind::kDelete, {native_key}});
    deferred_deletes_.erase(deferred);
  }
  StartKeyReads();
  return last_error;
}

bool RecreatedBuckets::IsFull() const { return deferred_deletes_.size() >= kMaxDeferredDeleteCount; }

RecreatedBuckets::State RecreatedBuckets::GetState() const {
  State state;
  for (const auto& [name, ids] : bucket_ids_) {
    for (const std::string& id : ids) state.buckets.push_back({name, id});
  }
  for (const auto& [name, id] : deferred_deletes_)
    state.deferred_keys.push_back(gateway::BucketIdentity{name.first, id}.GetObjectKey(name.second));
  return state;
}

RecreatedBuckets::HeadFuture RecreatedBuckets::StartHead(const std::string& key) {
  const auto promise = std::make_shared<std::promise<Result<ObjectInfo>>>();
  HeadFuture future = promise->get_future();
  client_.Head(key, [promise](Result<ObjectInfo> info) { promise->set_value(std::move(info)); });
  return future;
}

void RecreatedBuckets::AddBucket(const gateway::BucketIdentity& bucket) {
  std::set<std::string>& ids = bucket_ids_[bucket.name];
  if (ids.insert(bucket.id).second && ids.size() > 1 && !bucket_reads_.contains(bucket.name))
    bucket_reads_[bucket.name] = {ids, StartHead(gateway::GetBucketKey(bucket.name))};
}

void RecreatedBuckets::DeferDelete(const std::string& native_key) {
  const auto [bucket, key] = gateway::ParseObjectKey(native_key);
  deferred_deletes_[{bucket.name, key}] = bucket.id;
}

// A failed read only leaves further reads to the deletes, and the next run repeats it.
void RecreatedBuckets::PollBucketReads() {
  for (auto read = bucket_reads_.begin(); read != bucket_reads_.end();) {
    if (!IsReady(read->second.record)) {
      ++read;
      continue;
    }
    const Result<ObjectInfo> info = read->second.record.get();
    const std::optional<gateway::BucketRecord> record =
        info.ok() && gateway::HasRecord(*info) ? Decode<gateway::BucketRecord>(info->metadata.at(gateway::kRecordName))
                                               : std::nullopt;
    for (const std::string& id : read->second.earlier_ids) {
      if (record && id != record->id) bucket_ids_[read->first].erase(id);
    }
    read = bucket_reads_.erase(read);
  }
}

// It continues after the previous call's last name, so that repeated reads of unavailable keys starve no others.
void RecreatedBuckets::StartKeyReads() {
  auto deferred = deferred_deletes_.upper_bound(last_read_name_);
  for (; key_reads_.size() < std::min(deferred_deletes_.size(), kMaxReadCount); ++deferred) {
    if (deferred == deferred_deletes_.end()) deferred = deferred_deletes_.begin();
    const auto& [name, bucket_id] = *deferred;
    const auto [reads, is_new] = key_reads_.try_emplace(name);
    if (!is_new) continue;
    last_read_name_ = name;
    for (const std::string& id : bucket_ids_[name.first]) {
      if (id != bucket_id)
        reads->second.push_back(StartHead(gateway::BucketIdentity{name.first, id}.GetObjectKey(name.second)));
    }
  }
}

}  // namespace kaskade
