#include "gateway/auth/authorization.h"

#include "gateway/operations.h"

namespace kaskade::gateway {

void AuthorizeRequest(const S3Credential& credential, const Operation& operation, const S3Request& request) {
  if (operation.IsWrite() && credential.read_only) throw S3Error(kAccessDenied, "The access key is read-only.");
  if (credential.IsUnlimited()) return;
  const auto require = [&](bool is_allowed, std::string_view requirement) {
    if (is_allowed) return;
    throw S3Error(kAccessDenied, "{} of '{}' needs an access key for {}.", operation.name, request.bucket, requirement);
  };
  switch (operation.access) {
    case Access::kAllBuckets:
      require(false, "all buckets");
      break;
    case Access::kWholeBucket:
      require(credential.CoversPrefix(request.bucket, ""), "the whole bucket");
      break;
    case Access::kPrefix:
      require(credential.CoversPrefix(request.bucket, request.FindParameter("prefix").value_or("")),
              "all objects with the requested prefix");
      break;
    case Access::kObject:
      AuthorizeObject(credential, request.bucket, request.key);
      break;
    case Access::kBucketPart:
      require(credential.OverlapsBucket(request.bucket), "that bucket");
      break;
    case Access::kNone:
      break;
  }
  if (const auto header = request.FindHeader("x-amz-copy-source")) {
    const ObjectName source = ParseCopySource(*header);
    AuthorizeObject(credential, source.bucket, source.key);
  }
}

void AuthorizeObject(const S3Credential& credential, std::string_view bucket, std::string_view key) {
  if (!credential.CoversPrefix(bucket, key)) {
    throw S3Error(kAccessDenied, "The access key does not reach '{}/{}'.", bucket, key);
  }
}

}  // namespace kaskade::gateway
