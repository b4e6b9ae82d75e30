#include "gateway/date.h"
#include "gateway/handlers.h"
#include "gateway/key_listing.h"
#include "gateway/responses.h"

namespace kaskade::gateway {
namespace {

constexpr std::string_view kDefaultRegion = "us-east-1";
constexpr uint64_t kMaxBucketPageSize = 10'000;

std::string_view GetRegion(const BucketRecord& bucket) {
  return bucket.location.empty() ? kDefaultRegion : bucket.location;
}

std::string ParseLocation(std::string_view document) {
  std::string location;
  if (document.empty()) return location;
  for (const XmlElement& element : ParseXml(document, "CreateBucketConfiguration")) {
    if (element.name != "LocationConstraint") throw S3Error(kNotImplemented, "<{}> is not supported.", element.name);
    location = element.text;
  }
  if (location.size() > 63 || EncodeUri(location, UriComponent::kQuery) != location) {
    throw S3Error(kInvalidArgument, "LocationConstraint must be a region name of at most 63 characters.");
  }
  return location == kDefaultRegion ? "" : location;
}

}  // namespace

Task<HttpResponse> HandleListBuckets(Context& context) {
  const S3Request& request = context.request;
  KeyQuery query;
  query.native_prefix = kBucketPrefix;
  query.prefix = request.FindParameter("prefix").value_or("");
  query.marker = request.FindParameter("continuation-token").value_or("");
  query.max_count = request.FindNumericParameter("max-buckets").value_or(kMaxBucketPageSize);
  if (query.max_count < 1 || query.max_count > kMaxBucketPageSize) {
    throw S3Error(kInvalidArgument, "max-buckets must be 1 to {}.", kMaxBucketPageSize);
  }
  if (const auto region = request.FindParameter("bucket-region")) {
    query.is_hidden = [region](const ObjectInfo& info) {
      return GetRegion(DecodeRecord<BucketRecord>(info)) != region;
    };
  }
  const KeyPage page = co_await ListKeys(context.storage, query);
  XmlWriter xml("ListAllMyBucketsResult");
  AddOwner(xml);
  xml.Open("Buckets");
  for (const KeyEntry& entry : page.entries) {
    if (!entry.info) continue;
    const auto bucket = DecodeRecord<BucketRecord>(*entry.info);
    xml.Open("Bucket").Add("Name", entry.key).Add("CreationDate", FormatIsoDate(bucket.created_unix_us));
    xml.Add("BucketRegion", GetRegion(bucket)).Close();
  }
  xml.Close();
  if (!query.prefix.empty()) xml.Add("Prefix", query.prefix);
  if (page.truncated) xml.Add("ContinuationToken", page.entries.back().key);
  co_return xml.Finish();
}

Task<HttpResponse> HandleCreateBucket(Context& context) {
  const std::string& name = context.name.bucket;
  if (!IsValidBucketName(name)) {
    throw S3Error(kInvalidBucketName, "'{}' is not a DNS name of 3 to 63 lowercase characters.", name);
  }
  const std::string document = co_await context.body.ReadDocument();
  const std::string location = ParseLocation(document);
  const bool created = co_await context.buckets.Create(name, location);
  // As in S3, creating a bucket again succeeds in us-east-1 only.
  if (!created && !location.empty()) throw S3Error(kBucketAlreadyOwnedByYou, "The bucket '{}' exists.", name);
  HttpResponse response;
  response.AddHeader("Location", "/" + name);
  co_return response;
}

Task<HttpResponse> HandleHeadBucket(Context& context) {
  const Bucket bucket = co_await context.buckets.GetCurrent(context.name.bucket);
  HttpResponse response;
  response.AddHeader("x-amz-bucket-region", GetRegion(bucket.record));
  co_return response;
}

Task<HttpResponse> HandleDeleteBucket(Context& context) {
  co_await context.buckets.Delete(context.name.bucket);
  co_return MakeEmptyResponse(204);
}

Task<HttpResponse> HandleGetBucketLocation(Context& context) {
  const Bucket bucket = co_await context.buckets.GetCurrent(context.name.bucket);
  co_return XmlWriter("LocationConstraint").AddText(bucket.record.location).Finish();
}

Task<HttpResponse> HandleGetBucketVersioning(Context& context) {
  co_await context.buckets.GetCurrent(context.name.bucket);
  co_return XmlWriter("VersioningConfiguration").Finish();
}

}  // namespace kaskade::gateway
