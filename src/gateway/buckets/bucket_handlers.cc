#include "gateway/handlers.h"
#include "gateway/http/date.h"
#include "gateway/legacy/conversion_pass.h"
#include "gateway/responses.h"

namespace kaskade::gateway {
namespace {

constexpr std::string_view kDefaultRegion = "us-east-1";
constexpr uint64_t kMaxBucketPageSize = 10'000;
constexpr size_t kBucketEntryMemorySize = 512;  // Its names, its record and its XML.
constexpr size_t kLookupBatchSize = 128;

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

void ValidateVersioningConfiguration(std::string_view document) {
  bool is_enabled = false;
  for (const XmlElement& element : ParseXml(document, "VersioningConfiguration")) {
    const std::string setting = fmt::format("{}={}", element.name, element.text);
    if (setting == "Status=Suspended" || setting == "MfaDelete=Enabled") {
      throw S3Error(kNotImplemented, "<{}> with the value {} is not supported.", element.name, element.text);
    }
    if (setting != "Status=Enabled" && setting != "MfaDelete=Disabled") {
      throw S3Error(kMalformedXml, "<{}> is unknown, or cannot have the value '{}'.", element.name, element.text);
    }
    is_enabled = is_enabled || element.name == "Status";
  }
  if (!is_enabled) throw S3Error(kMalformedXml, "<VersioningConfiguration> needs the element <Status>.");
}

// Fits the request's reservation, which is an estimate, to the number of buckets.
Task<std::set<std::string>> ListNamesWithinBudget(Context& context) {
  std::set<std::string> names = co_await context.buckets.ListNames();
  RequestScope* scope = co_await CurrentScope();
  if (scope == nullptr) co_return names;
  Executor& executor = context.storage.GetExecutor();
  const size_t memory_size = (names.size() + kLookupBatchSize) * kBucketEntryMemorySize;
  if (!scope->GetMemory().TryReserve(MemoryClass::kBucketMetadata, memory_size, executor.ReadClock().now)) {
    names.clear();
    co_await ReserveMemory(executor, MemoryClass::kBucketMetadata, memory_size);
    names = co_await context.buckets.ListNames();
  }
  scope->GetMemory().Shrink(memory_size);
  co_return names;
}

}  // namespace

Task<HttpResponse> HandleListBuckets(Context& context) {
  const S3Request& request = context.request;
  const std::string_view prefix = request.FindParameter("prefix").value_or("");
  const std::string_view marker = request.FindParameter("continuation-token").value_or("");
  const auto region = request.FindParameter("bucket-region");
  const uint64_t max_count = request.FindNumericParameter("max-buckets").value_or(kMaxBucketPageSize);
  if (max_count < 1 || max_count > kMaxBucketPageSize) {
    throw S3Error(kInvalidArgument, "max-buckets must be 1 to {}.", kMaxBucketPageSize);
  }
  const std::set<std::string> all_names = co_await ListNamesWithinBudget(context);
  std::vector<std::string> names;
  std::ranges::copy_if(all_names, std::back_inserter(names), [&](const std::string& name) {
    return name > marker && name.starts_with(prefix) && context.credential->OverlapsBucket(name);
  });
  std::map<std::string, BucketRecord> buckets;
  const auto find_bucket = [&](size_t index) -> Task<> {
    const std::optional<Bucket> bucket = co_await context.buckets.Find(names[index]);
    if (bucket && (!region || GetRegion(bucket->record) == region)) buckets[bucket->name] = bucket->record;
  };
  while (!names.empty() && buckets.size() <= max_count) {
    const size_t count = std::min<size_t>(names.size(), kLookupBatchSize);
    co_await RunConcurrently(context.storage.GetExecutor(), count, find_bucket);
    names.erase(names.begin(), names.begin() + static_cast<ptrdiff_t>(count));
  }
  const bool truncated = buckets.size() > max_count;
  while (buckets.size() > max_count) buckets.erase(std::prev(buckets.end()));

  XmlWriter xml("ListAllMyBucketsResult");
  AddOwner(xml);
  xml.Open("Buckets");
  for (const auto& [name, bucket] : buckets) {
    xml.Open("Bucket").Add("Name", name).Add("CreationDate", FormatIsoDate(bucket.created_unix_us));
    xml.Add("BucketRegion", GetRegion(bucket)).Close();
  }
  xml.Close();
  if (!prefix.empty()) xml.Add("Prefix", prefix);
  if (truncated) xml.Add("ContinuationToken", buckets.rbegin()->first);
  co_return xml.Finish();
}

Task<HttpResponse> HandleCreateBucket(Context& context) {
  const std::string& name = context.name.bucket;
  if (!IsValidBucketName(name)) {
    throw S3Error(kInvalidBucketName, "'{}' is not a DNS name of 3 to 63 lowercase characters.", name);
  }
  const std::string document = co_await context.body.ReadDocument(context.storage.GetExecutor());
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
  const Bucket bucket = co_await context.buckets.GetCurrent(context.name.bucket);
  XmlWriter xml("VersioningConfiguration");
  if (bucket.IsVersioned()) xml.Add("Status", "Enabled");
  co_return xml.Finish();
}

Task<HttpResponse> HandlePutBucketVersioning(Context& context) {
  const std::string document = co_await context.body.ReadDocument(context.storage.GetExecutor());
  ValidateVersioningConfiguration(document);
  const Bucket bucket = co_await context.buckets.GetCurrent(context.name.bucket);
  bool has_legacy_uploads = false;
  if (!bucket.IsVersioned()) has_legacy_uploads = co_await legacy::HasUnconvertedUploads(context.storage);
  if (has_legacy_uploads) {
    throw S3Error(kInvalidBucketState,
                  "Versioning is available once the multipart uploads of earlier releases are converted.");
  }
  co_await context.buckets.EnableVersioning(context.name.bucket);
  co_return HttpResponse();
}

}  // namespace kaskade::gateway
