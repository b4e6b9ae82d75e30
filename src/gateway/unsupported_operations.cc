#include "gateway/unsupported_operations.h"

#include <array>
#include <span>

namespace kaskade::gateway {
namespace {

// The operations that a query parameter selects, by method.
struct Subresource {
  std::string_view parameter;
  std::string_view get_name;
  std::string_view put_name;
  std::string_view delete_name;
  std::string_view list_name;  // A GET without the parameter `id`.
  std::string_view post_name;
};

constexpr auto kBucketSubresources = std::to_array<Subresource>({
    {"accelerate", "GetBucketAccelerateConfiguration", "PutBucketAccelerateConfiguration"},
    {"acl", "GetBucketAcl", "PutBucketAcl"},
    {"analytics", "GetBucketAnalyticsConfiguration", "PutBucketAnalyticsConfiguration",
     "DeleteBucketAnalyticsConfiguration", "ListBucketAnalyticsConfigurations"},
    {"encryption", "GetBucketEncryption", "PutBucketEncryption", "DeleteBucketEncryption"},
    {"intelligent-tiering", "GetBucketIntelligentTieringConfiguration", "PutBucketIntelligentTieringConfiguration",
     "DeleteBucketIntelligentTieringConfiguration", "ListBucketIntelligentTieringConfigurations"},
    {"inventory", "GetBucketInventoryConfiguration", "PutBucketInventoryConfiguration",
     "DeleteBucketInventoryConfiguration", "ListBucketInventoryConfigurations"},
    {"logging", "GetBucketLogging", "PutBucketLogging"},
    {"metrics", "GetBucketMetricsConfiguration", "PutBucketMetricsConfiguration", "DeleteBucketMetricsConfiguration",
     "ListBucketMetricsConfigurations"},
    {"notification", "GetBucketNotificationConfiguration", "PutBucketNotificationConfiguration"},
    {"object-lock", "GetObjectLockConfiguration", "PutObjectLockConfiguration"},
    {"ownershipControls", "GetBucketOwnershipControls", "PutBucketOwnershipControls", "DeleteBucketOwnershipControls"},
    {"policyStatus", "GetBucketPolicyStatus"},
    {"publicAccessBlock", "GetPublicAccessBlock", "PutPublicAccessBlock", "DeletePublicAccessBlock"},
    {"replication", "GetBucketReplication", "PutBucketReplication", "DeleteBucketReplication"},
    {"requestPayment", "GetBucketRequestPayment", "PutBucketRequestPayment"},
    {"tagging", "GetBucketTagging", "PutBucketTagging", "DeleteBucketTagging"},
    {"website", "GetBucketWebsite", "PutBucketWebsite", "DeleteBucketWebsite"},
});

constexpr auto kObjectSubresources = std::to_array<Subresource>({
    {"acl", "GetObjectAcl", "PutObjectAcl"},
    {"legal-hold", "GetObjectLegalHold", "PutObjectLegalHold"},
    {"renameObject", "", "RenameObject"},
    {.parameter = "restore", .post_name = "RestoreObject"},
    {"retention", "GetObjectRetention", "PutObjectRetention"},
    {.parameter = "select", .post_name = "SelectObjectContent"},
    {"tagging", "", "PutObjectTagging", "DeleteObjectTagging"},
    {"torrent", "GetObjectTorrent"},
});

std::string_view GetName(const Subresource& subresource, const S3Request& request) {
  const std::string& method = request.http.method;
  if (method == "PUT") return subresource.put_name;
  if (method == "DELETE") return subresource.delete_name;
  if (method == "POST") return subresource.post_name;
  if (method != "GET") return {};
  return subresource.list_name.empty() || request.FindParameter("id") ? subresource.get_name : subresource.list_name;
}

}  // namespace

std::optional<std::string_view> FindUnsupportedOperation(const S3Request& request) {
  if (request.bucket.empty()) return std::nullopt;
  using Table = std::span<const Subresource>;
  for (const Subresource& subresource : request.key.empty() ? Table(kBucketSubresources) : Table(kObjectSubresources)) {
    if (!request.FindParameter(subresource.parameter)) continue;
    if (const std::string_view name = GetName(subresource, request); !name.empty()) return name;
  }
  return std::nullopt;
}

}  // namespace kaskade::gateway
