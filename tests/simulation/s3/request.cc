#include "simulation/s3/request.h"

#include <fmt/format.h>

#include <array>

#include "gateway/buckets/bucket_fences.h"

namespace kaskade::simulation::s3 {

std::string Describe(const Request& request) {
  static constexpr std::array<std::string_view, static_cast<size_t>(Action::kCount)> kNames = {
      "CreateBucket", "DeleteBucket",     "HeadBucket",   "ListBuckets",    "PutObject",   "GetObject",
      "HeadObject",   "CopyObject",       "DeleteObject", "DeleteObjects",  "ListObjects", "CreateUpload",
      "UploadPart",   "UploadPartCopy",   "ListParts",    "CompleteUpload", "AbortUpload", "ListUploads",
      "SetLifecycle", "EnableVersioning", "GetVersion",   "DeleteVersion",  "ListVersions"};
  const Action action = request.action;
  std::string text =
      fmt::format("{} {}", kNames.at(static_cast<size_t>(action)), GetBucketName(GetBucketIndex(request.object)));
  if (action > Action::kListBuckets && action != Action::kListObjects && action != Action::kListUploads) {
    text += "/" + GetKeyName(request.object);
  }
  if (action == Action::kCopyObject || action == Action::kUploadPartCopy) text += " from " + GetKeyName(request.source);
  if (!request.upload_id.empty()) text += " upload " + request.upload_id;
  if (!request.version_id.empty()) text += " version " + request.version_id;
  if (request.part_number != 0) text += fmt::format(" part {}", request.part_number);
  for (const auto& [number, etag] : request.part_etags) text += fmt::format(" {}={:.6}", number, etag);
  if (!request.etag.empty()) text += fmt::format(" etag {:.6}", request.etag);
  if (request.tag != 0) text += fmt::format(" tag {}", request.tag);
  if (!request.if_match.empty()) text += fmt::format(" if-match {:.6}", request.if_match);
  if (request.day_count != 0)
    text += fmt::format(" {} days{}", request.day_count, request.covers_bucket ? " for all keys" : "");
  if (request.if_none_match) text += " if-none-match";
  if (request.range) text += fmt::format(" range {}+{}", request.range->offset, request.range->length);
  return text;
}

std::string Describe(const Response& response) {
  if (!response.IsOk()) return fmt::format("{} ({})", response.error, response.message);
  std::string text = "OK";
  if (!response.etag.empty()) text += fmt::format(" etag {:.6}", response.etag);
  if (response.tag != 0) text += fmt::format(" tag {}", response.tag);
  if (!response.upload_id.empty()) text += " upload " + response.upload_id;
  if (!response.version_id.empty()) text += " version " + response.version_id;
  for (const StoredVersion& version : response.versions)
    text += fmt::format(" {}:{}={:.6}", version.object, version.id, version.etag);
  for (const auto& [name, etag] : response.entries) text += fmt::format(" {}={:.6}", name, etag);
  return text;
}

std::string GetBucketName(uint32_t bucket) {
  static const auto kNames = [] {
    std::array<std::string, kMaxBucketCount> names;
    for (size_t index = 0, suffix = 0; index < names.size(); ++suffix) {
      names.at(index) = fmt::format("bucket-{}-{}", index, suffix);
      if (gateway::BucketFences::GetSlot(names.at(index)) == 0) ++index;
    }
    return names;
  }();
  return kNames.at(bucket);
}

}  // namespace kaskade::simulation::s3
