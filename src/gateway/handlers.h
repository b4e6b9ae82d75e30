#pragma once

// One function for each S3 operation. They throw S3Error.

#include "gateway/auth/authorization.h"
#include "gateway/buckets/configuration_cache.h"
#include "gateway/multipart/multipart.h"
#include "gateway/request_body.h"

namespace kaskade::gateway {

// An authorized request, and the stores that serve it.
struct Context {
  const S3Request& request;
  const ObjectName name;
  RequestBody& body;
  Storage& storage;
  BucketCatalog& buckets;
  MultipartStore& uploads;
  PutSequencer* put_sequencer = nullptr;
  ConfigurationCache* configurations = nullptr;
  const S3Credential* credential = nullptr;  // Null for an unsigned request.
  ObjectCache* cache = nullptr;              // Only for a read, and until the object is replaced during an attempt.
  std::vector<std::string> deleted_keys;     // Set by DeleteObjects; see RequestRecord.
};

// bucket_handlers.cc
Task<HttpResponse> HandleListBuckets(Context& context);
Task<HttpResponse> HandleCreateBucket(Context& context);
Task<HttpResponse> HandleHeadBucket(Context& context);
Task<HttpResponse> HandleDeleteBucket(Context& context);
Task<HttpResponse> HandleGetBucketLocation(Context& context);
Task<HttpResponse> HandleGetBucketVersioning(Context& context);
Task<HttpResponse> HandlePutBucketVersioning(Context& context);

// configuration_handlers.cc
Task<HttpResponse> HandleGetBucketPolicy(Context& context);
Task<HttpResponse> HandlePutBucketPolicy(Context& context);
Task<HttpResponse> HandleDeleteBucketPolicy(Context& context);
Task<HttpResponse> HandleGetBucketCors(Context& context);
Task<HttpResponse> HandlePutBucketCors(Context& context);
Task<HttpResponse> HandleDeleteBucketCors(Context& context);
Task<HttpResponse> HandleGetBucketLifecycle(Context& context);
Task<HttpResponse> HandlePutBucketLifecycle(Context& context);
Task<HttpResponse> HandleDeleteBucketLifecycle(Context& context);
Task<HttpResponse> HandlePreflight(Context& context);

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
Task<HttpResponse> HandlePostObject(Context& context);  // For the request of a FormUpload.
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

}  // namespace kaskade::gateway
