#include "gateway/operations.h"

namespace kaskade::gateway {
namespace {

using enum Resource;

// The first match wins.
constexpr auto kOperations = std::to_array<Operation>({
    {"GetObjectAttributes", "GET", kObject, "attributes", "", HandleGetObjectAttributes, "versionId",
     "x-amz-object-attributes x-amz-max-parts x-amz-part-number-marker"},
    {"GetObjectTagging", "GET", kObject, "tagging", "", HandleGetObjectTagging, "versionId"},
    {"ListParts", "GET", kObject, "uploadId", "", HandleListParts, "max-parts part-number-marker"},
    {"GetObject", "GET", kObject, "", "", HandleGetObject, "*"},
    {"HeadObject", "HEAD", kObject, "", "", HandleGetObject, "*"},
    {"UploadPartCopy", "PUT", kObject, "uploadId", "x-amz-copy-source", HandleUploadPartCopy, "partNumber",
     "x-amz-copy-source x-amz-copy-source-range x-amz-copy-source-if-*"},
    {"UploadPart", "PUT", kObject, "uploadId", "", HandleUploadPart, "partNumber"},
    {"CopyObject", "PUT", kObject, "", "x-amz-copy-source", HandleCopyObject, "",
     "x-amz-meta-* x-amz-copy-source x-amz-copy-source-if-* x-amz-metadata-directive x-amz-tagging-directive "
     "if-match if-none-match"},
    {"PutObject", "PUT", kObject, "", "", HandlePutObject, "", "x-amz-meta-* if-match if-none-match"},
    {"CreateMultipartUpload", "POST", kObject, "uploads", "", HandleCreateMultipartUpload, "",
     "x-amz-meta-* x-amz-checksum-type"},
    {"CompleteMultipartUpload", "POST", kObject, "uploadId", "", HandleCompleteMultipartUpload, "",
     "x-amz-checksum-type x-amz-mp-object-size if-match if-none-match"},
    {"AbortMultipartUpload", "DELETE", kObject, "uploadId", "", HandleAbortMultipartUpload},
    {"DeleteObject", "DELETE", kObject, "", "", HandleDeleteObject, "versionId",
     "if-match x-amz-if-match-size x-amz-if-match-last-modified-time"},
    {"GetBucketLocation", "GET", kBucket, "location", "", HandleGetBucketLocation},
    {"GetBucketVersioning", "GET", kBucket, "versioning", "", HandleGetBucketVersioning},
    {"ListMultipartUploads", "GET", kBucket, "uploads", "", HandleListMultipartUploads,
     "prefix delimiter encoding-type max-uploads key-marker upload-id-marker"},
    {"ListObjectVersions", "GET", kBucket, "versions", "", HandleListObjectVersions,
     "prefix delimiter encoding-type max-keys key-marker version-id-marker"},
    {"ListObjectsV2", "GET", kBucket, "list-type", "", HandleListObjectsV2,
     "prefix delimiter encoding-type max-keys continuation-token start-after fetch-owner"},
    {"ListObjects", "GET", kBucket, "", "", HandleListObjects, "prefix delimiter encoding-type max-keys marker"},
    {"HeadBucket", "HEAD", kBucket, "", "", HandleHeadBucket},
    {"CreateBucket", "PUT", kBucket, "", "", HandleCreateBucket},
    {"DeleteObjects", "POST", kBucket, "delete", "", HandleDeleteObjects},
    {"DeleteBucket", "DELETE", kBucket, "", "", HandleDeleteBucket},
    {"ListBuckets", "GET", kService, "", "", HandleListBuckets, "prefix max-buckets continuation-token bucket-region"},
});

// As in S3, GetObject ignores unknown parameters, which players and caches add. These name other operations.
constexpr std::string_view kOtherObjectSubresources =
    "acl attributes legal-hold restore retention select tagging torrent uploadId uploads";

// Headers that any request may have. The last two ask for nothing in a store without billing or retention.
constexpr std::string_view kCommonHeaders =
    "x-amz-date x-amz-content-sha256 x-amz-algorithm x-amz-credential x-amz-expires x-amz-signedheaders "
    "x-amz-signature x-amz-decoded-content-length x-amz-trailer x-amz-sdk-checksum-algorithm x-amz-checksum-algorithm "
    "x-amz-checksum-mode x-amz-checksum-crc32 x-amz-checksum-crc32c x-amz-checksum-crc64nvme x-amz-checksum-sha1 "
    "x-amz-checksum-sha256 x-amz-user-agent x-amz-api-version x-amz-te x-amz-cf-id x-amz-request-payer "
    "x-amz-bypass-governance-retention";

// Headers that are accepted with a value that describes what the gateway does anyway.
constexpr auto kFixedHeaders = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"x-amz-acl", "private"},
    {"x-amz-acl", "bucket-owner-full-control"},
    {"x-amz-storage-class", "STANDARD"},
    {"x-amz-object-ownership", "BucketOwnerEnforced"},
    {"x-amz-bucket-object-lock-enabled", "false"},
    {"x-amz-bucket-object-lock-enabled", "False"},
    {"x-amz-tagging", ""},
});

bool ContainsName(std::string_view names, std::string_view name) {
  while (!names.empty()) {
    const std::string_view pattern = TakeToken(names, ' ');
    if (pattern.ends_with('*') ? name.starts_with(pattern.substr(0, pattern.size() - 1)) : name == pattern) return true;
  }
  return false;
}

void CheckParameter(const Operation& operation, const std::string& name) {
  if (name == operation.required_parameter || name == "x-id" || ConvertToLowercase(name).starts_with("x-amz-")) return;
  if (!ContainsName(operation.parameters, name) || ContainsName(kOtherObjectSubresources, name)) {
    throw S3Error(kNotImplemented, "The parameter '{}' is not supported.", name);
  }
}

void CheckHeader(const Operation& operation, const Field& header) {
  const std::string_view name = header.name;
  const bool changes_write = operation.IsWrite() && (name.starts_with("if-") || name == "content-range");
  if (!name.starts_with("x-amz-") && !changes_write) return;
  if (ContainsName(kCommonHeaders, name) || ContainsName(operation.headers, name)) return;
  if (std::ranges::count(kFixedHeaders, std::pair<std::string_view, std::string_view>(name, header.value)) != 0) return;
  throw S3Error(kNotImplemented, "The header {}, or its value, is not supported for {}.", name, operation.name);
}

}  // namespace

const Operation& FindOperation(const S3Request& request) {
  Resource resource = kObject;
  if (request.key.empty()) resource = request.bucket.empty() ? kService : kBucket;
  for (const Operation& operation : kOperations) {
    if (operation.resource != resource || operation.method != request.http.method ||
        (!operation.required_parameter.empty() && !request.FindParameter(operation.required_parameter)) ||
        (!operation.required_header.empty() && !request.FindHeader(operation.required_header))) {
      continue;
    }
    for (const Field& parameter : request.parameters) CheckParameter(operation, parameter.name);
    for (const Field& header : request.http.headers) CheckHeader(operation, header);
    for (const Field& header : request.query_headers) CheckHeader(operation, header);
    return operation;
  }
  throw S3Error(kNotImplemented, "This {} request is not supported.", request.http.method);
}

}  // namespace kaskade::gateway
