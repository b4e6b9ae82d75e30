#include "gateway/operations.h"

#include <set>

#include "gateway/text.h"
#include "gateway/unsupported_operations.h"

namespace kaskade::gateway {
namespace {

using enum Resource;

constexpr std::string_view kReadParameters =
    "versionId partNumber response-cache-control response-content-disposition response-content-encoding "
    "response-content-language response-content-type response-expires";
constexpr std::string_view kListingParameters = "prefix delimiter encoding-type";

constexpr std::string_view kReadConditions = "if-match if-unmodified-since";
constexpr std::string_view kWriteConditions = "if-match if-none-match";
constexpr std::string_view kCopySource =
    "x-amz-copy-source x-amz-copy-source-if-match x-amz-copy-source-if-none-match x-amz-copy-source-if-modified-since "
    "x-amz-copy-source-if-unmodified-since";
constexpr std::string_view kChecksumAlgorithm = "x-amz-checksum-algorithm x-amz-sdk-checksum-algorithm";
constexpr std::string_view kChecksum =
    "x-amz-checksum-algorithm x-amz-sdk-checksum-algorithm x-amz-checksum-crc32 x-amz-checksum-crc32c "
    "x-amz-checksum-crc64nvme x-amz-checksum-sha1 x-amz-checksum-sha256";
constexpr std::string_view kListingHeaders = "x-amz-optional-object-attributes";

// The first match wins.
// clang-format off
constexpr auto kOperations = std::to_array<Operation>({
    {"GetObjectAttributes", "GET", kObject, Access::kObject, "attributes", "", HandleGetObjectAttributes, {"versionId"},
     {"x-amz-object-attributes x-amz-max-parts x-amz-part-number-marker"}},
    {"GetObjectTagging", "GET", kObject, Access::kObject, "tagging", "", HandleGetObjectTagging, {"versionId"}},
    {"ListParts", "GET", kObject, Access::kObject, "uploadId", "", HandleListParts, {"max-parts part-number-marker"}},
    {"GetObject", "GET", kObject, Access::kReadableObject, "", "", HandleGetObject, {kReadParameters},
     {kReadConditions}},
    {"HeadObject", "HEAD", kObject, Access::kReadableObject, "", "", HandleGetObject, {kReadParameters},
     {kReadConditions}},
    {"UploadPartCopy", "PUT", kObject, Access::kObject, "uploadId", "x-amz-copy-source", HandleUploadPartCopy,
     {"partNumber"},
     {kCopySource, "x-amz-copy-source-range"}},
    {"UploadPart", "PUT", kObject, Access::kObject, "uploadId", "", HandleUploadPart,
     {"partNumber"}, {kChecksum, "x-amz-trailer"},
     Body::kRead},
    {"CopyObject", "PUT", kObject, Access::kObject, "", "x-amz-copy-source", HandleCopyObject, {},
     {kCopySource, kWriteConditions, kChecksumAlgorithm,
      "x-amz-meta-* x-amz-metadata-directive x-amz-tagging-directive"}},
    {"PutObject", "PUT", kObject, Access::kObject, "", "", HandlePutObject, {},
     {kChecksum, kWriteConditions, "x-amz-trailer x-amz-meta-*"}, Body::kRead},
    {"CreateMultipartUpload", "POST", kObject, Access::kObject, "uploads", "", HandleCreateMultipartUpload, {},
     {kChecksumAlgorithm, "x-amz-meta-* x-amz-checksum-type"}},
    {"CompleteMultipartUpload", "POST", kObject, Access::kObject, "uploadId", "", HandleCompleteMultipartUpload, {},
     {kChecksum, kWriteConditions, "x-amz-checksum-type x-amz-mp-object-size"}, Body::kRead},
    {"AbortMultipartUpload", "DELETE", kObject, Access::kObject, "uploadId", "", HandleAbortMultipartUpload},
    {"DeleteObject", "DELETE", kObject, Access::kObject, "", "", HandleDeleteObject, {"versionId"},
     {"if-match x-amz-if-match-size x-amz-if-match-last-modified-time"}},
    {"Preflight", "OPTIONS", kObject, Access::kAnyone, "", "", HandlePreflight, {}, {}, Body::kIgnored},
    {"Preflight", "OPTIONS", kBucket, Access::kAnyone, "", "", HandlePreflight, {}, {}, Body::kIgnored},
    {"GetBucketPolicy", "GET", kBucket, Access::kWholeBucket, "policy", "", HandleGetBucketPolicy},
    {"PutBucketPolicy", "PUT", kBucket, Access::kAllBuckets, "policy", "", HandlePutBucketPolicy, {},
     {kChecksum, "x-amz-trailer x-amz-confirm-remove-self-bucket-access"}, Body::kRead},
    {"DeleteBucketPolicy", "DELETE", kBucket, Access::kAllBuckets, "policy", "", HandleDeleteBucketPolicy},
    {"GetBucketCors", "GET", kBucket, Access::kWholeBucket, "cors", "", HandleGetBucketCors},
    {"PutBucketCors", "PUT", kBucket, Access::kAllBuckets, "cors", "", HandlePutBucketCors, {},
     {kChecksum, "x-amz-trailer"}, Body::kRead},
    {"DeleteBucketCors", "DELETE", kBucket, Access::kAllBuckets, "cors", "", HandleDeleteBucketCors},
    {"GetBucketLifecycleConfiguration", "GET", kBucket, Access::kWholeBucket, "lifecycle", "", HandleGetBucketLifecycle},
    {"PutBucketLifecycleConfiguration", "PUT", kBucket, Access::kAllBuckets, "lifecycle", "", HandlePutBucketLifecycle, {},
     {kChecksum, "x-amz-trailer x-amz-transition-default-minimum-object-size"}, Body::kRead},
    {"DeleteBucketLifecycle", "DELETE", kBucket, Access::kAllBuckets, "lifecycle", "", HandleDeleteBucketLifecycle},
    {"GetBucketLocation", "GET", kBucket, Access::kBucketPart, "location", "", HandleGetBucketLocation},
    {"GetBucketVersioning", "GET", kBucket, Access::kBucketPart, "versioning", "", HandleGetBucketVersioning},
    {"PutBucketVersioning", "PUT", kBucket, Access::kAllBuckets, "versioning", "", HandlePutBucketVersioning, {},
     {kChecksum, "x-amz-trailer"}, Body::kRead},
    {"ListMultipartUploads", "GET", kBucket, Access::kPrefix, "uploads", "", HandleListMultipartUploads,
     {kListingParameters, "max-uploads key-marker upload-id-marker"}},
    {"ListObjectVersions", "GET", kBucket, Access::kPrefix, "versions", "", HandleListObjectVersions,
     {kListingParameters, "max-keys key-marker version-id-marker"}, {kListingHeaders}},
    {"ListObjectsV2", "GET", kBucket, Access::kPrefix, "list-type", "", HandleListObjectsV2,
     {kListingParameters, "max-keys continuation-token start-after fetch-owner"}, {kListingHeaders}},
    {"ListObjects", "GET", kBucket, Access::kPrefix, "", "", HandleListObjects, {kListingParameters, "max-keys marker"},
     {kListingHeaders}},
    {"HeadBucket", "HEAD", kBucket, Access::kBucketPart, "", "", HandleHeadBucket},
    {"CreateBucket", "PUT", kBucket, Access::kWholeBucket, "", "", HandleCreateBucket,
     {}, {kChecksum, "x-amz-trailer"}, Body::kRead},
    {"DeleteObjects", "POST", kBucket, Access::kBucketPart, "delete", "", HandleDeleteObjects,
     {}, {kChecksum, "x-amz-trailer"},
     Body::kRead},
    {"PostObject", "POST", kBucket, Access::kObject, "", "", HandlePostObject, {}, {kChecksum, "x-amz-meta-*"},
     Body::kForm},
    {"DeleteBucket", "DELETE", kBucket, Access::kWholeBucket, "", "", HandleDeleteBucket},
    {"ListBuckets", "GET", kService, Access::kAnyKey, "", "", HandleListBuckets,
     {"prefix max-buckets continuation-token bucket-region"}},
});
// clang-format on

// Headers that any request may have: the signature, the body's framing, and those that ask for nothing in a store
// without billing or retention, or that kValueRules limits to what the gateway does anyway.
constexpr std::string_view kCommonHeaders =
    "x-amz-date x-amz-content-sha256 x-amz-algorithm x-amz-credential x-amz-expires x-amz-signedheaders "
    "x-amz-signature x-amz-decoded-content-length x-amz-checksum-mode x-amz-user-agent x-amz-api-version x-amz-te "
    "x-amz-cf-id x-amz-request-payer x-amz-bypass-governance-retention x-amz-acl x-amz-storage-class "
    "x-amz-object-ownership x-amz-bucket-object-lock-enabled x-amz-tagging";

// If a read ignores these, HTTP defines its complete response as correct. Caches add them to any request.
constexpr std::string_view kOptionalReadHeaders = "range if-range if-none-match if-modified-since";

// These choose among the behaviors of particular operations. On any other they ask for nothing, and S3 ignores them.
constexpr std::string_view kSelectorHeaders =
    "x-amz-metadata-directive x-amz-tagging-directive x-amz-checksum-algorithm x-amz-sdk-checksum-algorithm "
    "x-amz-checksum-type x-amz-object-attributes x-amz-max-parts x-amz-part-number-marker "
    "x-amz-optional-object-attributes";

// These describe an object to create. Tools with a list of default headers also send them on reads and deletes.
constexpr std::string_view kCreationHeaders =
    "x-amz-meta-* x-amz-acl x-amz-grant-* x-amz-storage-class x-amz-tagging x-amz-website-redirect-location";

// Names that mean something in the S3 API without being in kOperations, in lowercase.
constexpr std::string_view kOtherParameters =
    "abac accelerate acl analytics annotation* encryption intelligent-tiering inventory legal-hold "
    "logging max-annotation-results max-directory-buckets metadataconfiguration metadataannotationtable "
    "metadatainventorytable metadatajournaltable metadatatable metrics notification object-lock ownershipcontrols "
    "policystatus publicaccessblock renameobject replication requestpayment restore retention select select-type "
    "session torrent website response-* range if-*";

struct ValueRule {
  std::string_view name;
  std::string_view values;  // Separated by spaces.
  ErrorCode error;          // For any other value.
};

constexpr auto kValueRules = std::to_array<ValueRule>({
    {"x-amz-acl", "private bucket-owner-full-control", kNotImplemented},
    {"x-amz-storage-class", "STANDARD", kNotImplemented},
    {"x-amz-object-ownership", "BucketOwnerEnforced", kNotImplemented},
    {"x-amz-bucket-object-lock-enabled", "false False", kNotImplemented},
    {"x-amz-tagging", "", kNotImplemented},
    {"x-amz-tagging-directive", "COPY REPLACE", kInvalidArgument},
    {"x-amz-checksum-type", "COMPOSITE FULL_OBJECT", kInvalidRequest},
    {"x-amz-checksum-mode", "ENABLED", kInvalidArgument},
    {"x-amz-optional-object-attributes", "RestoreStatus", kInvalidArgument},
    {"fetch-owner", "true True false False", kInvalidArgument},
    {"encoding-type", "url", kInvalidArgument},
    {"list-type", "2", kInvalidArgument},
});

bool ContainsName(std::string_view names, std::string_view name) {
  while (!names.empty()) {
    const std::string_view pattern = TakeToken(names, ' ');
    if (pattern.ends_with('*') ? name.starts_with(pattern.substr(0, pattern.size() - 1)) : name == pattern) return true;
  }
  return false;
}

bool ContainsName(const NameLists& lists, std::string_view name) {
  return std::ranges::any_of(lists, [name](std::string_view names) { return ContainsName(names, name); });
}

// `first_value` is the value that a handler would read for the name of `field`.
void CheckValue(const Field& field, std::optional<std::string_view> first_value) {
  if (first_value != field.value) throw S3Error(kInvalidArgument, "{} has several different values.", field.name);
  const auto* rule = std::ranges::find(kValueRules, field.name, &ValueRule::name);
  if (rule == kValueRules.end() || rule->values == field.value || ContainsName(rule->values, field.value)) return;
  throw S3Error(rule->error, "The value '{}' of {} is not supported; expected '{}'.", field.value, field.name,
                fmt::join(SplitList(rule->values, ' '), "' or '"));
}

bool IsApiParameter(std::string_view lowercase_name) {
  static const std::string kNames = [] {
    std::string names(kOtherParameters);
    for (const Operation& operation : kOperations) {
      names += fmt::format(" {} {}", operation.required_parameter, fmt::join(operation.parameters, " "));
    }
    return ConvertToLowercase(names);
  }();
  return ContainsName(kNames, lowercase_name);
}

// Returns whether `parameter` only labels the request for a log or a cache.
bool IsLabel(const Operation& operation, const Field& parameter) {
  const std::string name = ConvertToLowercase(parameter.name);
  if (name.starts_with("x-")) return true;  // S3 reserves these for its access log.
  if (operation.IsWrite()) return false;
  if (name == "_" || name.starts_with("utm_")) return true;
  // Players and caches add arbitrary parameters to an object's URL. A subresource is a word without a value.
  const bool may_be_subresource = parameter.value.empty() && name.find_first_of("0123456789") == std::string::npos;
  return operation.handler == HandleGetObject && !may_be_subresource && !IsApiParameter(name);
}

void RefuseUnsupportedOperation(const S3Request& request) {
  if (const auto name = FindUnsupportedOperation(request))
    throw S3Error(kNotImplemented, "{} is not supported.", *name);
}

void CheckParameter(const Operation& operation, const S3Request& request, const Field& parameter) {
  const std::string& name = parameter.name;
  if (name == "x-id") {
    // SDKs name the operation here. A copy that has lost its header must not store an empty object.
    if (parameter.value == operation.name || (parameter.value == "GetObject" && operation.name == "HeadObject")) return;
    RefuseUnsupportedOperation(request);
    throw S3Error(kInvalidRequest, "x-id is '{}', but the request is a {}.", parameter.value, operation.name);
  }
  if ((!name.empty() && name == operation.required_parameter) || ContainsName(operation.parameters, name)) {
    return CheckValue(parameter, request.FindParameter(name));
  }
  if (!IsLabel(operation, parameter)) {
    RefuseUnsupportedOperation(request);
    throw S3Error(kNotImplemented, "The parameter '{}' is not supported for {}.", name, operation.name);
  }
}

void CheckHeader(const Operation& operation, const S3Request& request, const Field& header) {
  const std::string_view name = header.name;
  // Nearly every request has these two, and only the query could contradict them.
  if (request.query_headers.empty() && (name == "x-amz-date" || name == "x-amz-content-sha256")) return;
  if (!name.starts_with("x-amz-") && !name.starts_with("if-") && name != "range" && name != "content-range") return;
  if (operation.method != "PUT" && operation.method != "POST" && name.starts_with("x-amz-") &&
      ContainsName(kCreationHeaders, name))
    return;
  if (!ContainsName(kCommonHeaders, name) && !ContainsName(operation.headers, name) &&
      (operation.IsWrite() || !ContainsName(kOptionalReadHeaders, name))) {
    if (ContainsName(kSelectorHeaders, name)) return;
    throw S3Error(kNotImplemented, "The header {} is not supported for {}.", name, operation.name);
  }
  CheckValue(header, request.FindHeader(name));
}

Resource GetResource(const S3Request& request) {
  if (!request.key.empty()) return kObject;
  return request.bucket.empty() ? kService : kBucket;
}

}  // namespace

const Operation* MatchOperation(const S3Request& request) {
  const Resource resource = GetResource(request);
  const auto* operation = std::ranges::find_if(kOperations, [&](const Operation& candidate) {
    return candidate.resource == resource && candidate.method == request.http.method &&
           (candidate.required_parameter.empty() || request.FindParameter(candidate.required_parameter)) &&
           (candidate.required_header.empty() || request.FindHeader(candidate.required_header));
  });
  return operation == kOperations.end() ? nullptr : operation;
}

void ValidateRequest(const Operation& operation, const S3Request& request) {
  if (operation.access == Access::kAnyone) return;  // A preflight has the URL of any other request.
  for (const Field& parameter : request.parameters) CheckParameter(operation, request, parameter);
  for (const Field& header : request.http.headers) CheckHeader(operation, request, header);
  for (const Field& header : request.query_headers) CheckHeader(operation, request, header);
}

void RefuseUnmatchedRequest(const S3Request& request) {
  RefuseUnsupportedOperation(request);
  // S3 has further POST requests for objects.
  const std::string& method = request.http.method;
  const bool may_be_in_api = GetResource(request) == kObject && method == "POST";
  throw S3Error(may_be_in_api ? kNotImplemented : kMethodNotAllowed, "This {} request is not supported.", method);
}

std::string ListAllowedMethods(const S3Request& request) {
  std::set<std::string_view> methods;
  for (const Operation& operation : kOperations) {
    if (operation.resource == GetResource(request)) methods.insert(operation.method);
  }
  return fmt::format("{}", fmt::join(methods, ", "));
}

std::string_view GetOperationName(const S3Request& request) {
  const Operation* operation = MatchOperation(request);
  return FindUnsupportedOperation(request).value_or(operation != nullptr ? operation->name : kUnknownOperation);
}

}  // namespace kaskade::gateway
