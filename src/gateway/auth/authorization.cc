#include "gateway/auth/authorization.h"

#include "gateway/operations.h"

namespace kaskade::gateway {
namespace {

[[noreturn]] void DenyPublicRead(const ObjectName& name) {
  throw S3Error(kAccessDenied, "'{}/{}' is not public, and the request is not signed by a key that reaches it.",
                name.bucket, name.key);
}

ObjectName AuthorizeUnsignedRequest(const Operation& operation, const S3Request& request) {
  if (operation.access != Access::kReadableObject) throw S3Error(kAccessDenied, "The request is not signed.");
  for (const Field& parameter : request.parameters) {
    // As in S3. Otherwise anyone could link to an uploaded image as a page of this site.
    if (parameter.name.starts_with("response-")) {
      throw S3Error(kInvalidRequest, "An unsigned request cannot have the parameter {}.", parameter.name);
    }
  }
  return {request.bucket, request.key};
}

Task<std::unique_ptr<ObjectReader>> OpenPublicObject(Context& context, const ObjectName& name,
                                                     std::optional<ExpectedRange> expected_range) {
  // As in S3, s3:GetObject does not allow this. Otherwise a deleted object would stay public.
  if (name.version_id) throw S3Error(kAccessDenied, "A version ID needs an access key that reaches the object.");
  std::unique_ptr<ObjectReader> reader =
      co_await ObjectReader::Open(context.storage, context.buckets, name, expected_range, context.cache);
  const std::string public_key = co_await AuthorizePublicRead(*context.configurations, name);
  if (public_key != reader->GetObjectKey()) DenyPublicRead(name);
  co_return reader;
}

}  // namespace

std::optional<ObjectName> AuthorizeRequest(const S3Credential* credential, const Operation& operation,
                                           const S3Request& request) {
  if (operation.access == Access::kAnyone) return std::nullopt;
  if (credential == nullptr) return AuthorizeUnsignedRequest(operation, request);
  if (operation.IsWrite() && credential->read_only) throw S3Error(kAccessDenied, "The access key is read-only.");
  if (credential->IsUnlimited()) return std::nullopt;
  const auto require = [&](bool is_allowed, std::string_view requirement) {
    if (is_allowed) return;
    throw S3Error(kAccessDenied, "{} of '{}' needs an access key for {}.", operation.name, request.bucket, requirement);
  };
  std::optional<ObjectName> read_object;
  switch (operation.access) {
    case Access::kAllBuckets:
      require(false, "all buckets");
      break;
    case Access::kWholeBucket:
      require(credential->CoversPrefix(request.bucket, ""), "the whole bucket");
      break;
    case Access::kPrefix:
      require(credential->CoversPrefix(request.bucket, request.FindParameter("prefix").value_or("")),
              "all objects with the requested prefix");
      break;
    case Access::kObject:
      AuthorizeObject(*credential, request.bucket, request.key);
      break;
    case Access::kReadableObject:
      read_object = {request.bucket, request.key};
      break;
    case Access::kBucketPart:
      require(credential->OverlapsBucket(request.bucket), "that bucket");
      break;
    case Access::kAnyKey:
    case Access::kAnyone:
      break;
  }
  if (const auto source = request.FindHeader("x-amz-copy-source"); source && !read_object) {
    read_object = ParseCopySource(*source);
  }
  if (read_object && credential->CoversPrefix(read_object->bucket, read_object->key)) read_object.reset();
  return read_object;
}

void AuthorizeObject(const S3Credential& credential, std::string_view bucket, std::string_view key) {
  if (!credential.CoversPrefix(bucket, key)) {
    throw S3Error(kAccessDenied, "The access key does not reach '{}/{}'.", bucket, key);
  }
}

Task<std::string> AuthorizePublicRead(ConfigurationCache& configurations, const ObjectName& name) {
  const auto configuration = co_await configurations.Get(name.bucket);
  if (!configuration->policy.AllowsRead(name.key)) DenyPublicRead(name);
  co_return configuration->bucket.GetObjectKey(name.key);
}

Task<std::unique_ptr<ObjectReader>> OpenAuthorizedObject(Context& context, const ObjectName& name,
                                                         std::optional<ExpectedRange> expected_range) {
  if (context.credential == nullptr || !context.credential->CoversPrefix(name.bucket, name.key)) {
    return OpenPublicObject(context, name, expected_range);
  }
  return ObjectReader::Open(context.storage, context.buckets, name, expected_range, context.cache);
}

}  // namespace kaskade::gateway
