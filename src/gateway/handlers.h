#pragma once

// One function for each S3 operation. They throw S3Error.

#include <memory>
#include <string>
#include <vector>

#include "gateway/multipart.h"
#include "gateway/request_body.h"
#include "gateway/xml.h"

namespace kaskade::gateway {

// An authenticated and authorized request, and the stores that serve it.
struct Context {
  const S3Request& request;
  const ObjectName name;
  RequestBody& body;
  Storage& storage;
  BucketCatalog& buckets;
  MultipartStore& uploads;
};

// bucket_handlers.cc
Task<HttpResponse> HandleListBuckets(Context& context);
Task<HttpResponse> HandleCreateBucket(Context& context);
Task<HttpResponse> HandleHeadBucket(Context& context);
Task<HttpResponse> HandleDeleteBucket(Context& context);
Task<HttpResponse> HandleGetBucketLocation(Context& context);
Task<HttpResponse> HandleGetBucketVersioning(Context& context);

// list_handlers.cc
Task<HttpResponse> HandleListObjects(Context& context);
Task<HttpResponse> HandleListObjectsV2(Context& context);
Task<HttpResponse> HandleListObjectVersions(Context& context);
Task<HttpResponse> HandleListMultipartUploads(Context& context);

// read_handlers.cc
Task<HttpResponse> HandleGetObject(Context& context);  // Also HEAD.
Task<HttpResponse> HandleGetObjectAttributes(Context& context);
Task<HttpResponse> HandleGetObjectTagging(Context& context);

// write_handlers.cc
Task<HttpResponse> HandlePutObject(Context& context);
Task<HttpResponse> HandleCopyObject(Context& context);
Task<HttpResponse> HandleDeleteObject(Context& context);
Task<HttpResponse> HandleDeleteObjects(Context& context);

// multipart_handlers.cc
Task<HttpResponse> HandleCreateMultipartUpload(Context& context);
Task<HttpResponse> HandleUploadPart(Context& context);
Task<HttpResponse> HandleUploadPartCopy(Context& context);
Task<HttpResponse> HandleCompleteMultipartUpload(Context& context);
Task<HttpResponse> HandleAbortMultipartUpload(Context& context);
Task<HttpResponse> HandleListParts(Context& context);

// The rest is shared by handlers (handlers.cc).

// The standard headers that are stored with an object, and that response-* parameters override.
inline constexpr std::array<std::string_view, 6> kStoredHeaderNames = {
    "cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"};
inline constexpr uint64_t kMaxPageSize = 1000;

// Returns the standard headers and the user metadata to store.
std::vector<Field> GetStoredHeaders(const S3Request& request);
// Reads If-Match and If-None-Match.
WriteCondition GetWriteCondition(const S3Request& request);
// Returns the request's body, verified against the digests that the request states.
ContentSource GetBodySource(Context& context);
// Returns the parameter `name`, at most and by default kMaxPageSize.
size_t GetPageSize(const S3Request& request, std::string_view name);
std::optional<uint32_t> FindPartNumber(const S3Request& request);

// Evaluates the headers `prefix` + "if-match" and the like, as RFC 9110 orders them. Throws PreconditionFailed, or
// returns false if the object is "not modified".
bool CheckReadConditions(const S3Request& request, std::string_view prefix, const StoredObject& object);

struct CopySource {
  std::unique_ptr<ObjectReader> reader;
  uint64_t size = 0;
};

// Opens the bytes that the x-amz-copy-source* headers select.
Task<CopySource> OpenCopySource(Context& context);
HttpResponse MakeCopyResponse(std::string_view root_name, const Content& content);

HttpResponse MakeEmptyResponse(int status);
std::string_view GetChecksumTypeName(const Checksum& checksum);
// These do nothing if there is no checksum.
void AddChecksumHeader(HttpResponse& response, const Checksum& checksum, uint32_t part_count = 0);
void AddChecksumElement(XmlWriter& xml, const Checksum& checksum, uint32_t part_count = 0);
// Returns a name such as "ChecksumCRC32C".
std::string GetChecksumElementName(Algorithm algorithm);
// All keys belong to one account.
void AddOwner(XmlWriter& xml, std::string_view element_name = "Owner");

}  // namespace kaskade::gateway
