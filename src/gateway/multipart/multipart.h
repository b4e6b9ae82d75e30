#pragma once

#include <optional>
#include <string>
#include <vector>

#include "gateway/multipart/completion_request.h"
#include "gateway/multipart/upload_records.h"

namespace kaskade::gateway {

inline constexpr uint64_t kMaxPartNumber = 10'000;
inline constexpr uint64_t kMinPartSize = uint64_t{5} << 20;  // Except for the last part.

// What a request names, whether or not the upload exists.
struct UploadTarget {
  std::string GetOpenKey() const { return keys.GetOpenKey(object_key); }

  UploadKeys keys;
  std::string object_key;  // The S3 key.
  // The object of a completion that an earlier release has recorded, until the converter gets to that record.
  std::optional<ObjectRecord> legacy_result;
  Bucket bucket;  // As this request has read it.
};

struct OpenUpload : UploadTarget {
  OpenUploadRecord record;
  Version version;  // It changes whenever a part is replaced.
};

struct CompletedObject : ObjectRecord {
  std::optional<Version> version_id;  // Set in a versioned bucket.
};

// The requests of a multipart upload (journal/s3-batch-uploads.md). Each takes effect in one batch in the group of the
// upload's object. Not thread-safe. Throws S3Error. It runs tasks in the background, so it must outlive the client.
class MultipartStore {
 public:
  // Yields the content of a part, once its upload is known to be open.
  using SourceFunction = std::function<Task<ContentSource>(const OpenUpload&)>;

  MultipartStore(Storage& storage, BucketCatalog& buckets, uint64_t min_part_size = kMinPartSize)
      : storage_(storage), buckets_(buckets), min_part_size_(min_part_size) {}

  // `object` has the headers and the kind of checksum. Returns the upload ID.
  Task<std::string> Create(const ObjectName& name, ObjectRecord object);
  // Throws NoSuchUpload unless `upload_id` is an unfinished upload of `name`.
  Task<OpenUpload> GetOpen(const ObjectName& name, std::string upload_id);
  Task<WrittenContent> WritePart(const ObjectName& name, std::string upload_id, uint32_t number,
                                 const SourceFunction& open_source);
  // Returns the records of at most `limit` parts after the number `marker`.
  Task<ListPage> ListParts(const OpenUpload& upload, uint64_t marker, uint32_t limit);
  // Repeating a successful completion succeeds, and writes nothing. Once its result has expired, it is an
  // InternalError.
  Task<CompletedObject> Complete(const ObjectName& name, std::string upload_id, const CompletionRequest& request);
  Task<> Abort(const ObjectName& name, std::string upload_id);

 private:
  // Converts the upload if it is one of an earlier release.
  Task<UploadTarget> FindTarget(const ObjectName& name, std::string upload_id);
  // Sends no request if the bucket is cached. That may be an old one, and the upload may need a conversion.
  Task<UploadTarget> GuessTarget(const ObjectName& name, std::string upload_id);
  Task<std::optional<OpenUpload>> FindOpen(const UploadTarget& target);
  // Whether `upload` is still open, so that none of its records has been deleted as garbage. Throws if its bucket is
  // gone.
  Task<bool> IsStillOpen(const OpenUpload& upload);
  // Throws NoSuchUpload unless IsStillOpen.
  Task<> CheckStillOpen(const OpenUpload& upload);
  // Returns the object that completed the upload, if any. Requires: the upload has been seen not to be open.
  Task<std::optional<CompletedObject>> FindResult(const UploadTarget& target);
  // Throws NoSuchUpload or NoSuchBucket, with the same requirement.
  Task<> RefuseEndedUpload(const UploadTarget& target);

  // Returns nothing if the upload is not open.
  Task<std::optional<Version>> WriteAttempt(const UploadTarget& target, const std::string& data_id);
  // Makes `part`, which is an attempt with its data, the current one of its number. Returns nothing if the upload has
  // ended; then the attempt has never been a part.
  Task<std::optional<Version>> CommitPart(const OpenUpload& upload, const PartRecord& part);
  Task<Manifest> ReadManifest(const OpenUpload& upload, const CompletionRequest& request);
  // Returns nothing if a condition has failed, which includes a replacement of a part, or if the bucket has changed.
  Task<std::optional<CompletedObject>> AttemptCompletion(const OpenUpload& upload, const CompletionRequest& request);

  Storage& storage_;
  BucketCatalog& buckets_;
  const uint64_t min_part_size_;
};

}  // namespace kaskade::gateway
