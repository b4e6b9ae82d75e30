#pragma once

#include <optional>
#include <string>
#include <vector>

#include "gateway/bucket_catalog.h"
#include "gateway/object_writer.h"

namespace kaskade::gateway {

inline constexpr uint64_t kMaxPartNumber = 10'000;
inline constexpr uint64_t kMinPartSize = uint64_t{5} << 20;  // Except for the last part.

struct StoredUpload {
  std::string id;
  UploadRecord record;
  Version version;
  uint64_t modified_unix_us = 0;
  Bytes payload;
};

// A part as CompleteMultipartUpload names it.
struct RequestedPart {
  uint64_t number = 0;
  std::string etag;
  Algorithm checksum_algorithm = Algorithm::kNone;
  std::string checksum;
};

struct CompletionRequest {
  std::vector<RequestedPart> parts;  // Not empty.
  WriteCondition condition;
  std::optional<uint64_t> size;
  Algorithm checksum_algorithm = Algorithm::kNone;
  std::string checksum;
  std::optional<bool> composite_checksum;
};

// The life of a multipart upload (journal/s3-multipart.md). Any gateway may take any step, and may stop at any point.
// Not thread-safe. Throws S3Error.
//
// Every change of phase is a compare-and-swap on the upload's record. A completion first records the version of the
// object that it replaces, and then writes the object conditional on that version. Whoever finds an upload in that
// phase tries the same write; afterwards the version is gone, so a delayed write can never apply.
class MultipartStore {
 public:
  MultipartStore(Storage& storage, BucketCatalog& buckets, uint64_t min_part_size = kMinPartSize)
      : storage_(storage), buckets_(buckets), min_part_size_(min_part_size) {}

  // `object` has the headers and the kind of checksum. Returns the upload ID.
  Task<std::string> Create(const ObjectName& name, ObjectRecord object);
  // Throws NoSuchUpload unless `upload_id` is an unfinished upload of `name`.
  Task<StoredUpload> GetActive(const ObjectName& name, std::string upload_id);
  Task<Content> WritePart(const StoredUpload& upload, uint32_t number, const ContentSource& source);
  // Repeating a successful completion succeeds, and writes nothing.
  Task<ObjectRecord> Complete(const ObjectName& name, std::string upload_id, const CompletionRequest& request);
  Task<> Abort(const ObjectName& name, std::string upload_id);

  // The steps that the sweeper takes too. Discard and SetPhase return false if the upload changed meanwhile.
  Task<std::optional<StoredUpload>> Find(std::string upload_id);
  // Finishes another request's completion, or reopens the upload. Requires: phase kCompleting.
  Task<> ResumeCompletion(StoredUpload upload);
  // Requires: phase kOpen.
  Task<bool> Discard(StoredUpload upload);
  // Also updates `upload`.
  Task<bool> SetPhase(StoredUpload& upload, UploadPhase phase);
  Task<bool> IsReferenced(std::string object_key, std::string upload_id);
  // Always safe: a completion that depends on the placeholder starts again.
  Task<> DeletePlaceholder(const UploadRecord& upload);

 private:
  Task<StoredUpload> Get(const ObjectName& name, std::string upload_id);
  // Validates `request`, and sets the object and the manifest of `upload`.
  Task<> BuildObject(StoredUpload& upload, const CompletionRequest& request);
  // Returns the version that a completion is to replace, or nothing after a conflict.
  Task<std::optional<Version>> PrepareTarget(const UploadRecord& upload, const WriteCondition& condition);
  // Leaves phase kCompleting. Returns the version of the object, or nothing if no object refers to the upload.
  Task<std::optional<Version>> PublishObject(StoredUpload& upload);
  Task<> DeleteRemains(const StoredUpload& upload, bool with_parts);

  Storage& storage_;
  BucketCatalog& buckets_;
  const uint64_t min_part_size_;
};

}  // namespace kaskade::gateway
