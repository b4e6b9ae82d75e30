#include "gateway/request_memory.h"

#include <algorithm>

#include "gateway/operations.h"
#include "gateway/xml.h"

namespace kaskade::gateway {
namespace {

constexpr size_t kKibibyte = 1024;
// A page of 1,000 long keys with metadata, as native objects and as XML.
constexpr size_t kListingMemorySize = 4096 * kKibibyte;
constexpr size_t kPartListingMemorySize = 1024 * kKibibyte;
// The replicas of the index of 4,000 buckets. HandleListBuckets corrects it once it knows their number.
constexpr size_t kBucketIndexMemorySize = 2048 * kKibibyte;
// The coroutine frames and the native requests of kMaxConcurrency steps, or of the replicas of a bucket's records.
constexpr size_t kConcurrentStepsMemorySize = 128 * kKibibyte;

// The frames and the native request of one running delete, apart from the copies of its key.
constexpr size_t kMemorySizePerDelete = 6 * kKibibyte;
constexpr size_t kCopiesPerDeletedKey = 8;
constexpr size_t kMinDeleteElementSize = std::string_view("<Object><Key/></Object>").size();
// As requested, as a native record, and in the manifest.
constexpr size_t kMemorySizePerCompletedPart = kKibibyte;
constexpr size_t kMinPartElementSize = std::string_view("<Part><PartNumber>1</PartNumber><ETag/></Part>").size();

// A request for a bucket's document holds that of each replica, and those that it parses and formats.
constexpr size_t kCopiesPerDocument = 12;
constexpr size_t kPolicyMemorySize = kCopiesPerDocument * 20 * kKibibyte;
constexpr size_t kCorsMemorySize = kCopiesPerDocument * 64 * kKibibyte;
constexpr size_t kLifecycleMemorySize = kCopiesPerDocument * 512 * kKibibyte;

RequestMemory ClassifyBySize(size_t size) { return {ClassifyReservation(size), size}; }

}  // namespace

RequestMemory EstimateRequestMemory(const Operation& operation, std::optional<uint64_t> body_size) {
  const auto is_any_of = [&](auto... handlers) { return ((operation.handler == handlers) || ...); };
  const size_t text_size =
      operation.body == Body::kRead ? std::min<uint64_t>(body_size.value_or(kMaxXmlSize), kMaxXmlSize) : 0;
  // The text, what is parsed from it, and the connection's buffer.
  const size_t document_size = (2 * text_size) + GetBodyBufferSize(text_size);

  if (is_any_of(HandleListObjects, HandleListObjectsV2, HandleListObjectVersions, HandleListMultipartUploads)) {
    return {MemoryClass::kListing, kListingMemorySize};
  }
  if (is_any_of(HandleDeleteBucket, HandlePutBucketVersioning)) {
    return {MemoryClass::kListing, document_size + kConcurrentStepsMemorySize};
  }
  if (is_any_of(HandleListParts)) return {MemoryClass::kPartListing, kPartListingMemorySize};
  if (is_any_of(HandleListBuckets)) return {MemoryClass::kBucketMetadata, kBucketIndexMemorySize};
  // These read no stored text. They hold their memory while a client sends the body, so ListBuckets must not share it.
  if (is_any_of(HandlePutBucketLifecycle, HandlePutBucketCors)) {
    const size_t copies_size = std::min(kCopiesPerDocument * text_size, kLifecycleMemorySize);
    return ClassifyBySize(document_size + copies_size + kConcurrentStepsMemorySize);
  }
  if (is_any_of(HandleGetBucketLifecycle, HandleDeleteBucketLifecycle)) {
    return {MemoryClass::kBucketMetadata, document_size + kLifecycleMemorySize};
  }
  if (is_any_of(HandleGetBucketCors, HandleDeleteBucketCors)) {
    return {MemoryClass::kBucketMetadata, document_size + kCorsMemorySize};
  }
  if (is_any_of(HandleGetBucketPolicy, HandlePutBucketPolicy, HandleDeleteBucketPolicy)) {
    return ClassifyBySize(std::max(document_size, kPolicyMemorySize));
  }
  if (is_any_of(HandleCreateBucket, HandleAbortMultipartUpload)) {
    return ClassifyBySize(document_size + kConcurrentStepsMemorySize);
  }
  if (is_any_of(HandleDeleteObjects)) {
    const size_t key_count = std::min(text_size / kMinDeleteElementSize, kMaxDeletedKeyCount);
    return ClassifyBySize((kCopiesPerDeletedKey * text_size) + (kMemorySizePerDelete * key_count));
  }
  if (is_any_of(HandleCompleteMultipartUpload)) {
    const size_t part_count = std::min<size_t>(text_size / kMinPartElementSize, kMaxPartNumber);
    return ClassifyBySize(document_size + (kMemorySizePerCompletedPart * part_count));
  }
  return {};
}

}  // namespace kaskade::gateway
