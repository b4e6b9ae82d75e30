#include "simulation/s3/history.h"

#include <algorithm>

#include "base/text.h"
#include "gateway/layout.h"
#include "gateway/objects/digest.h"

namespace kaskade::simulation::s3 {

bool Lifetime::Covers(const Operation& operation) const {
  return start < operation.start_time && operation.end_time < end;
}

bool Lifetime::Overlaps(const Operation& operation) const {
  return start <= operation.end_time && operation.start_time <= end;
}

bool History::HasVersionsDuring(const Operation& operation) const {
  const uint32_t bucket = GetBucketIndex(operation.request.object);
  const auto overlaps = [&](Lifetime lifetime) { return lifetime.Overlaps(operation); };
  return std::ranges::any_of(versioned_periods.at(bucket), overlaps) &&
         std::ranges::any_of(versions, [&](const StoredVersion& version) {
           return GetBucketIndex(version.object) == bucket && overlaps(version.lifetime);
         });
}

bool History::IsUploadDamaged(uint32_t upload) const {
  const std::string& id = uploads.at(upload)->response.upload_id;
  return std::ranges::any_of(lost_objects, [&](const auto& item) { return item.first.find(id) != std::string::npos; });
}

bool History::HasLostPart(uint32_t object) const {
  return std::ranges::any_of(operations, [&](const Operation& operation) {
    const Request& request = operation.request;
    const auto is_part = [&](const auto& item) {
      return item.first.find(request.upload_id) != std::string::npos &&
             item.second.data.view().starts_with(kDataMarker);
    };
    return request.action == Action::kCompleteUpload && request.object == object &&
           operation.interval.start <= loss_position && std::ranges::any_of(lost_objects, is_part);
  });
}

bool HasObjectRecord(const std::map<std::string, Object>& native_objects, uint32_t object) {
  return std::ranges::any_of(native_objects,
                             [&](const auto& item) { return item.first.ends_with(GetKeyName(object)); });
}

std::string ComputeEtag(std::string_view data) {
  return EncodeHex(gateway::ComputeDigest(gateway::Algorithm::kMd5, data));
}

std::string ComputeEtag(const std::map<uint32_t, std::string>& part_etags) {
  std::string digests;
  for (const auto& [number, etag] : part_etags) digests += DecodeHex(etag).value_or("");
  return ComputeEtag(digests) + "-" + std::to_string(part_etags.size());
}

}  // namespace kaskade::simulation::s3
