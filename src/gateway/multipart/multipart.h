#pragma once

#include <optional>
#include <string>
#include <vector>

#include "gateway/multipart/upload_records.h"
#include "gateway/objects/object_writer.h"

namespace kaskade::gateway {

inline constexpr uint64_t kMaxPartNumber = 10'000;
inline constexpr uint64_t kMinPartSize = uint64_t{5} << 20;  // Except for the last part.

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

// The requests of a multipart upload (journal/s3-multipart.md). Every change of phase is a compare-and-swap on the
// upload's record. Not thread-safe. Throws S3Error. It runs tasks in the background, so it must outlive the client.
class MultipartStore {
 public:
  MultipartStore(Storage& storage, BucketCatalog& buckets, uint64_t min_part_size = kMinPartSize)
      : storage_(storage), buckets_(buckets), min_part_size_(min_part_size) {}

  // `object` has the headers and the kind of checksum. Returns the upload ID.
  Task<std::string> Create(const ObjectName& name, ObjectRecord object);
  // Throws NoSuchUpload unless `upload_id` is an unfinished upload of `name`.
  Task<StoredUpload> GetActive(const ObjectName& name, std::string upload_id);
  Task<WrittenContent> WritePart(const StoredUpload& upload, uint32_t number, const ContentSource& source);
  // Repeating a successful completion succeeds, and writes nothing.
  Task<ObjectRecord> Complete(const ObjectName& name, std::string upload_id, const CompletionRequest& request);
  Task<> Abort(const ObjectName& name, std::string upload_id);

  // Settles a running completion first, so the phase is kCompleting only if the disks are too full for that.
  Task<std::optional<StoredUpload>> Find(std::string upload_id);

  // The steps that the sweeper takes too.

  // Ends an active upload. Returns false if its record has changed.
  Task<bool> Discard(StoredUpload upload);
  // Writes the record of `upload` anew from `object`, which refers to it, after the record was lost or rolled back.
  Task<> RestoreRecord(StoredUpload upload, ObjectInfo object);
  // Always safe: a completion that depends on the placeholder starts again.
  Task<> DeletePlaceholder(const UploadRecord& upload);

 private:
  // Returns the record as it is stored.
  Task<StoredUpload> Get(const ObjectName& name, std::string upload_id);
  Task<StoredUpload> Settle(StoredUpload upload);
  Task<std::optional<StoredUpload>> SettleUnlessFull(std::optional<StoredUpload> upload);
  // Returns whether `part`, whose record was written where there was none, counts as uploaded before the upload ended.
  // Throws if that is unknown.
  Task<bool> ConfirmPart(std::string upload_id, const PartRecord& part);
  // Replaces the stored record of `part.number`. Returns nothing after a conflict, or if there is none.
  Task<std::optional<Version>> ReplacePart(std::string upload_id, const PartRecord& part);
  // Reads a part for a completion, and cancels a running replacement of it.
  Task<std::optional<PartRecord>> ReadStablePart(std::string upload_id, uint64_t number);
  // Validates `request`, and sets the object and the manifest of `upload`.
  Task<> BuildObject(StoredUpload& upload, const CompletionRequest& request);
  // Returns the version that a completion is to replace, or nothing after a conflict.
  Task<std::optional<Version>> PrepareTarget(const UploadRecord& upload, const WriteCondition& condition);
  // Returns whether `attempt`, counted from 0, has taken effect; if not, it never will. Requires: phase kOpen.
  Task<bool> AttemptCompletion(StoredUpload& upload, const CompletionRequest& request, int attempt);
  // Sets `intent_object_key` if it writes an intent record, which the caller deletes.
  Task<ObjectRecord> RetryCompletion(const ObjectName& name, std::string upload_id, const CompletionRequest& request,
                                     std::optional<std::string>& intent_object_key);
  Task<> DeleteRemains(StoredUpload upload, bool with_parts);

  Storage& storage_;
  BucketCatalog& buckets_;
  const uint64_t min_part_size_;
};

}  // namespace kaskade::gateway
