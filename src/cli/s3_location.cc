#include "cli/s3_location.h"

#include <future>

#include "base/status.h"
#include "client/library/client_loop.h"
#include "gateway/buckets/bucket_records.h"

namespace kaskade {
namespace {

using gateway::Bucket;

// Asks for all records of the bucket at once, since the command is used while groups are unavailable.
Result<Bucket> FindBucket(const std::string& config_path, const std::string& name, Duration timeout) {
  // The callbacks use these until the client is destroyed.
  std::promise<Result<Bucket>> result;
  size_t pending_count = gateway::kBucketCopyCount + 1;
  Status failure = MakeError(StatusCode::kNotFound, "the bucket '{}' does not exist", name);
  const auto handle_record = [&](const Result<ObjectInfo>& info) {
    if (pending_count == 0) return;
    if (!info.ok() && info.code() != StatusCode::kNotFound) failure = info.status().AddContext("bucket " + name);
    std::optional<Bucket> bucket;
    try {
      if (info.ok()) bucket = gateway::BucketRecords::DecodeBucket(name, *info);
    } catch (const gateway::S3Error& error) {
      failure = Status(StatusCode::kCorrupted, error.what());
    }
    pending_count = bucket ? 0 : pending_count - 1;
    if (pending_count == 0) result.set_value(bucket ? Result<Bucket>(*bucket) : failure);
  };
  const Result<std::unique_ptr<Client>> client =
      OpenClientAs({Role::kAdmin}, config_path, {.timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout)});
  if (!client.ok()) return client.status();
  std::future<Result<Bucket>> future = result.get_future();
  (*client)->Head(gateway::GetBucketKey(name), handle_record);
  for (size_t copy = 0; copy < gateway::kBucketCopyCount; ++copy) {
    (*client)->Head(gateway::GetBucketCopyKey(name, copy), handle_record);
  }
  return future.get();
}

}  // namespace

Result<std::string> ResolveS3Url(const std::string& config_path, std::string_view url, Duration timeout) {
  const Result<S3Name> name = ParseS3Url(url);
  if (!name.ok()) return name.status();
  const Result<Bucket> bucket = FindBucket(config_path, name->bucket.name, timeout);
  if (!bucket.ok()) return bucket.status();
  return bucket->GetObjectKey(name->key);
}

}  // namespace kaskade
