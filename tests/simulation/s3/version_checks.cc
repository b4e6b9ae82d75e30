#include "simulation/s3/version_checks.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "gateway/buckets/bucket_records.h"
#include "gateway/versions/version_keys.h"
#include "simulation/s3/http_codec.h"

namespace kaskade::simulation::s3 {
namespace {

StoredVersion DecodeVersion(uint32_t object, Version version_id, const ObjectInfo& info) {
  StoredVersion version{object, gateway::FormatVersionId(version_id)};
  if (gateway::IsDeleteMarker(info)) return version;
  const auto record = gateway::DecodeRecord<gateway::ObjectRecord>(info);
  version.etag = gateway::FormatEtag(record.content, record.part_count);
  std::erase(version.etag, '"');
  version.tag = std::stoul(std::string(gateway::FindField(record.headers, kTagHeader).value_or("0")));
  return version;
}

std::map<Version, StoredVersion> ReadVersions(const gateway::NativeObjects& objects, const gateway::VersionKeys& keys,
                                              uint32_t object) {
  std::map<Version, StoredVersion> versions;
  const std::string prefix = keys.GetVersionPrefix();
  for (auto item = objects.lower_bound(prefix); item != objects.end() && item->first.starts_with(prefix); ++item) {
    const Version version_id = ParseKeyVersion(item->first);
    versions[version_id] = DecodeVersion(object, version_id, item->second.info);
  }
  const Object* current = gateway::FindObject(objects, keys.GetObjectKey());
  std::optional<Version> current_id;
  if (current != nullptr) current_id = gateway::FindVersionId(current->info).value_or(gateway::kNullVersionId);
  if (current != nullptr && !gateway::IsPointer(current->info)) {
    versions[gateway::kNullVersionId] = DecodeVersion(object, gateway::kNullVersionId, current->info);
  }
  const bool has_current = !versions.empty() && !versions.rbegin()->second.etag.empty();
  if (current_id != (has_current ? std::optional(versions.rbegin()->first) : std::nullopt)) {
    throw Failure("wrong current version: {} does not have its newest one", GetKeyName(object));
  }
  return versions;
}

// Returns whether the version `id` of `object` existed during all of `operation`.
bool ExistsThroughout(const History& history, uint32_t object, const std::string& id, const Operation& operation) {
  return std::ranges::any_of(history.versions, [&](const StoredVersion& version) {
    return version.object == object && version.id == id && version.lifetime.Covers(operation);
  });
}

// Returns whether that version had `etag`, which is empty for a delete marker, at some time during `operation`.
bool ExistsDuring(const History& history, uint32_t object, const std::string& id, const std::string& etag,
                  const Operation& operation) {
  return std::ranges::any_of(history.versions, [&](const StoredVersion& version) {
    return version.object == object && version.id == id && version.etag == etag && version.lifetime.Overlaps(operation);
  });
}

bool IsListingCorrect(const History& history, const Operation& operation) {
  const uint32_t bucket = GetBucketIndex(operation.request.object);
  const std::vector<StoredVersion>& listed = operation.response.versions;
  const auto exists = [&](const StoredVersion& version) {
    return ExistsDuring(history, version.object, version.id, version.etag, operation);
  };
  const auto is_missing = [&](const StoredVersion& version) {
    const auto count = std::ranges::count_if(
        listed, [&](const StoredVersion& other) { return other.object == version.object && other.id == version.id; });
    return GetBucketIndex(version.object) == bucket && version.lifetime.Covers(operation) && count != 1;
  };
  return std::ranges::all_of(listed, exists) &&
         (operation.response.is_truncated || std::ranges::none_of(history.versions, is_missing));
}

bool IsResponseCorrect(const History& history, const Operation& operation) {
  const Request& request = operation.request;
  const Response& response = operation.response;
  const std::vector<Lifetime>& versioned_periods = history.versioned_periods.at(GetBucketIndex(request.object));
  if (request.action == Action::kGetVersion && (response.IsOk() || response.error == "MethodNotAllowed")) {
    return ExistsDuring(history, request.object, request.version_id, response.etag, operation);
  }
  if (request.action == Action::kGetVersion && response.error.starts_with("NoSuch")) {
    return !ExistsThroughout(history, request.object, request.version_id, operation);
  }
  if (!response.IsOk()) return true;
  switch (request.action) {
    case Action::kEnableVersioning:
      return std::ranges::any_of(versioned_periods, [&](Lifetime period) { return period.Overlaps(operation); });
    case Action::kDeleteVersion:
      return !ExistsThroughout(history, request.object, request.version_id, operation);
    case Action::kListVersions:
      return IsListingCorrect(history, operation);
    case Action::kCompleteUpload:  // A repeated one returns the version of the first.
      return response.version_id.empty() || std::ranges::any_of(history.versions, [&](const StoredVersion& version) {
               return version.id == response.version_id && version.etag == response.etag;
             });
    case Action::kPutObject:
    case Action::kCopyObject:
    case Action::kDeleteObject:
    case Action::kDeleteObjects:
      if (response.version_id.empty()) {
        return operation.is_synthetic ||
               std::ranges::none_of(versioned_periods, [&](Lifetime period) { return period.Covers(operation); });
      }
      [[fallthrough]];
    case Action::kGetObject:
    case Action::kHeadObject:
      return response.version_id.empty() ||
             ExistsDuring(history, request.object, response.version_id, response.etag, operation);
    default:
      return true;
  }
}

}  // namespace

void VersionObserver::HandleBucketWrite(const ClusterModel::Write& write) {
  const std::string name = gateway::ExtractBucketName(write.key);
  const ObjectInfo info{.key = write.key, .metadata = write.options.metadata};
  std::vector<Lifetime>& periods = client_.history.versioned_periods.at(name == GetBucketName(0) ? 0 : 1);
  const std::optional<gateway::Bucket> bucket = gateway::BucketRecords::DecodeBucket(name, info);
  if (bucket && bucket->IsVersioned() && versioned_bucket_ids_.insert(bucket->id).second) {
    periods.push_back({environment_.GetTime()});
  }
  const auto deleted_id = gateway::FindRecord<std::string>(info, gateway::kDeletedBucketName);
  if (!deleted_id) return;
  deleted_bucket_ids_.insert(*deleted_id);
  if (versioned_bucket_ids_.contains(*deleted_id)) periods.back().end = environment_.GetTime();
  for (const auto& [key, versions] : live_versions_) {
    if (key.first == *deleted_id && !versions.empty()) throw Failure("bucket with versions deleted: {}", name);
  }
}

void VersionObserver::HandleWrite(const ClusterModel::Write& write, const gateway::NativeObjects& objects) {
  if (write.key.starts_with(gateway::kBucketPrefix)) return HandleBucketWrite(write);
  const bool is_version = write.key.starts_with(gateway::kVersionPrefix);
  if (!is_version && !write.key.starts_with(gateway::kObjectPrefix)) return;
  const auto [bucket, key] =
      is_version ? gateway::VersionKeys::ParseName(write.key) : gateway::ParseObjectKey(write.key);
  if (deleted_bucket_ids_.contains(bucket.id)) return;
  const uint32_t object = *std::ranges::find(environment_.scenario.objects, key, GetKeyName);
  const Versions versions = ReadVersions(objects, gateway::VersionKeys(bucket, key), object);
  std::map<Version, StoredVersion*>& live = live_versions_[{bucket.id, object}];
  const bool is_requested_delete = !write.data && !write.is_expiry && !write.options.batch.side_records.empty();
  if (is_requested_delete && !live.empty() && !versions.contains(live.rbegin()->first)) {
    KASKADE_COVER("s3_newest_version_is_deleted");
    const StoredVersion next = versions.empty() ? StoredVersion() : versions.rbegin()->second;
    client_.RecordCurrentValue(object, next.etag, next.tag);
  }
  std::erase_if(live, [&, bucket_id = bucket.id](const auto& item) {
    const auto found = versions.find(item.first);
    if (found != versions.end() && found->second.etag == item.second->etag && found->second.tag == item.second->tag)
      return false;
    if (versioned_bucket_ids_.contains(bucket_id)) CheckRemoval(write, *item.second, versions, item.first);
    item.second->lifetime.end = environment_.GetTime();
    return true;
  });
  for (const auto& [version_id, version] : versions) {
    if (live.contains(version_id)) continue;
    live[version_id] = &client_.history.versions.emplace_back(version);
    live[version_id]->lifetime.start = environment_.GetTime();
  }
}

void VersionObserver::CheckRemoval(const ClusterModel::Write& write, const StoredVersion& removed,
                                   const Versions& remaining, Version version_id) const {
  const History& history = client_.history;
  const auto justifies_removal = [&](const Operation& operation) {
    const Request& request = operation.request;
    if (!write.is_expiry) {
      return request.action == Action::kDeleteVersion && request.object == removed.object &&
             request.version_id == removed.id && !write.data &&
             (operation.interval.end == 0 || operation.response.IsOutcomeUnknown());
    }
    if (request.day_count == 0 || !(request.covers_bucket || request.object == removed.object)) return false;
    const TimePoint max_start_time = environment_.GetTime() - request.day_count * environment_.scenario.day_length;
    if (remaining.empty()) return removed.etag.empty() && removed.lifetime.start <= max_start_time;
    return request.expires_versions && std::ranges::any_of(history.versions, [&](const StoredVersion& newer) {
             return newer.object == removed.object && newer.lifetime.end == kNever &&
                    gateway::ParseVersionId(newer.id) > version_id && newer.lifetime.start <= max_start_time;
           });
  };
  if (write.is_expiry) KASKADE_COVER("s3_version_expires");
  if (std::ranges::none_of(history.operations, justifies_removal)) {
    throw Failure("version lost: {} of {}", removed.id, GetKeyName(removed.object));
  }
}

void CheckVersions(const History& history) {
  for (const Operation& operation : history.operations) {
    if (!IsResponseCorrect(history, operation)) throw Failure("wrong versions: {}", Describe(operation));
  }
}

}  // namespace kaskade::simulation::s3
