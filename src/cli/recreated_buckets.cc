#include "cli/recreated_buckets.h"

#include <future>

#include "base/log.h"
#include "gateway/versions/version_keys.h"

namespace kaskade {
namespace {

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

RecreatedBuckets::RecreatedBuckets(const std::vector<NewestBucket>& buckets) {
  for (const NewestBucket& bucket : buckets) buckets_[bucket.identity.name] = bucket;
}

Status RecreatedBuckets::RemoveSupersededDeletes(Client& client, std::vector<Change>& changes) {
  std::map<size_t, std::future<Result<ObjectInfo>>> reads;  // By index in `changes`.
  for (size_t index = 0; index < changes.size(); ++index) {
    const Change& change = changes[index];
    if (!IsS3Change(change)) continue;
    const auto [bucket, key] = gateway::ParseObjectKey(change.object.key);
    if (IsS3Put(change)) {
      NewestBucket& newest = buckets_[bucket.name];
      if (change.object.modified_unix_us >= newest.modified_unix_us) newest = {bucket, change.object.modified_unix_us};
    } else if (const auto newest = buckets_.find(bucket.name);
               newest != buckets_.end() && newest->second.identity != bucket) {
      const auto promise = std::make_shared<std::promise<Result<ObjectInfo>>>();
      reads[index] = promise->get_future();
      client.Head(newest->second.identity.GetObjectKey(key),
                  [promise](Result<ObjectInfo> info) { promise->set_value(std::move(info)); });
    }
  }
  if (reads.empty()) return {};
  std::vector<Change> kept_changes;
  for (size_t index = 0; index < changes.size(); ++index) {
    if (const auto read = reads.find(index); read != reads.end()) {
      const Result<ObjectInfo> info = read->second.get();
      if (info.ok() && IsVisibleS3Object(*info)) continue;
      if (!info.ok() && info.code() != StatusCode::kNotFound) {
        return info.status().AddContext("the successor of " + EscapeText(changes[index].object.key));
      }
    }
    kept_changes.push_back(changes[index]);
  }
  changes = std::move(kept_changes);
  return {};
}

std::vector<RecreatedBuckets::NewestBucket> RecreatedBuckets::ListBuckets() const {
  std::vector<NewestBucket> buckets;
  buckets.reserve(buckets_.size());
  for (const auto& [name, bucket] : buckets_) buckets.push_back(bucket);
  return buckets;
}

}  // namespace kaskade
