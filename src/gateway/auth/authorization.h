#pragma once

// Decides what an access key, or an unsigned request, may do (journal/s3-access-keys.md). Each function throws
// AccessDenied in the same way whether or not the bucket and the object exist.

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "gateway/auth/credentials.h"
#include "gateway/objects/object_reader.h"
#include "gateway/s3_request.h"

namespace kaskade::gateway {

class ConfigurationCache;
struct Context;
struct Operation;

// What the scopes of an access key must cover for an operation. The source of a copy is checked as kReadableObject.
enum class Access : uint8_t {
  kAllBuckets,      // The key has no scopes.
  kWholeBucket,     // Every object of the request's bucket.
  kPrefix,          // Every object that starts with the parameter `prefix`.
  kObject,          // The request's object.
  kReadableObject,  // The same, unless the bucket's policy makes the object public: then no key is needed.
  kBucketPart,      // Any part of the request's bucket. The handler calls AuthorizeObject for each key in the body.
  kAnyKey,          // Nothing. The handler omits the buckets for which OverlapsBucket is false.
  kAnyone,          // No key is needed, and a signature is ignored.
};

// Checks all that needs no read from the cluster; `credential` is null for an unsigned request. If it returns an
// object, the request also needs AuthorizePublicRead of that.
[[nodiscard]] std::optional<ObjectName> AuthorizeRequest(const S3Credential* credential, const Operation& operation,
                                                         const S3Request& request);
void AuthorizeObject(const S3Credential& credential, std::string_view bucket, std::string_view key);
// Yields the native key of the public object.
Task<std::string> AuthorizePublicRead(ConfigurationCache& configurations, const ObjectName& name);

// ObjectReader::Open. If the request depends on a policy, checks that again afterwards: the read may have waited past
// a revocation, or found another bucket of the same name.
Task<std::unique_ptr<ObjectReader>> OpenAuthorizedObject(Context& context, const ObjectName& name,
                                                         std::optional<ExpectedRange> expected_range);

}  // namespace kaskade::gateway
