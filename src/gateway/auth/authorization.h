#pragma once

// Decides what an access key may do (journal/s3-access-keys.md).

#include <cstdint>
#include <string_view>

#include "gateway/auth/credentials.h"
#include "gateway/s3_request.h"

namespace kaskade::gateway {

struct Operation;

// What the scopes of an access key must cover for an operation. A copy needs its source as well.
enum class Access : uint8_t {
  kAllBuckets,   // The key has no scopes.
  kWholeBucket,  // Every object of the request's bucket.
  kPrefix,       // Every object that starts with the parameter `prefix`.
  kObject,       // The request's object.
  kBucketPart,   // Any part of the request's bucket. The handler calls AuthorizeObject for each key in the body.
  kNone,         // The handler omits the buckets for which OverlapsBucket is false.
};

// Both throw AccessDenied. They read nothing from the cluster, so a denial reveals nothing about it.
void AuthorizeRequest(const S3Credential& credential, const Operation& operation, const S3Request& request);
void AuthorizeObject(const S3Credential& credential, std::string_view bucket, std::string_view key);

}  // namespace kaskade::gateway
