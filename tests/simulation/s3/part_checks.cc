#include "simulation/s3/part_checks.h"

#include "base/instrumentation.h"
#include "gateway/legacy/legacy_layout.h"
#include "gateway/multipart/upload_records.h"
#include "gateway/versions/version_keys.h"

namespace kaskade::simulation::s3 {
namespace {

using gateway::UploadKeys;

bool IsPartData(const std::string& key) {
  return key.starts_with(gateway::kPartDataPrefix) ||
         (key.starts_with(gateway::legacy::kUploadPrefix) && !gateway::legacy::ExtractDataId(key).empty());
}

// Returns the keys of the upload and the parts that `object` needs, if it is a multipart object or an open upload.
std::pair<UploadKeys, gateway::Manifest> ListNeededParts(const gateway::NativeObjects& group, const Object& object) {
  const std::string& key = object.info.key;
  const bool is_version = key.starts_with(gateway::kVersionPrefix) && !gateway::IsDeleteMarker(object.info);
  if (is_version || (key.starts_with(gateway::kObjectPrefix) && !gateway::IsPointer(object.info))) {
    const auto record = gateway::DecodeRecord<gateway::ObjectRecord>(object.info);
    const auto [bucket, name] = gateway::ParseObjectKey(is_version ? GetRoutedKeyName(key) : key);
    if (record.part_count != 0) return {{bucket, record.upload_id}, gateway::DecodeManifest(object.data)};
  }
  if (!key.starts_with(gateway::kOpenUploadPrefix)) return {};
  const UploadKeys keys = UploadKeys::Parse(key);
  gateway::Manifest parts;
  for (auto item = group.lower_bound(keys.GetPartPrefix());
       item != group.end() && item->first.starts_with(keys.GetPartPrefix()); ++item) {
    parts.push_back(gateway::FindPartRecord(item->second.info).value());
  }
  return {keys, parts};
}

}  // namespace

void PartChecks::HandleWrite(const ClusterModel::Write& write) {
  const TimePoint now = environment_.GetTime();
  const std::string deleted_id = gateway::GetMetadataValue(write.options.metadata, gateway::kDeletedBucketName);
  if (!deleted_id.empty()) deleted_bucket_ids_.insert(Decode<std::string>(deleted_id).value());
  std::vector<SideRecord> records = write.options.batch.side_records;
  records.push_back({write.key, !write.data});
  for (const SideRecord& record : records) {
    if (!record.is_delete || !record.key.starts_with(gateway::kOpenUploadPrefix)) continue;
    end_times_.try_emplace(UploadKeys::Parse(record.key).GetDataKey(""), now);
  }
  if (!IsPartData(write.key)) return;
  if (write.data) {
    const auto end = end_times_.find(write.key.substr(0, write.key.size() - gateway::kDataIdSize));
    if (end == end_times_.end() || now < end->second + environment_.scenario.sweep.reader_grace_period) return;
    KASKADE_COVER("s3_part_data_follows_the_grace_period");
  } else if (const std::string reference = FindReference(write.key); !reference.empty()) {
    throw Failure("live part deleted: {:?} needs {:?}", reference, write.key);
  }
}

std::string PartChecks::FindReference(const std::string& data_key) const {
  for (const ClusterModel::Group& group : cluster_.groups) {
    for (const auto& [key, object] : group.objects) {
      const auto [keys, parts] = ListNeededParts(group.objects, object);
      for (const gateway::PartRecord& part : parts) {
        if (keys.GetDataKey(part.data_id) == data_key && !deleted_bucket_ids_.contains(keys.bucket.id)) return key;
      }
    }
  }
  return {};
}

}  // namespace kaskade::simulation::s3
