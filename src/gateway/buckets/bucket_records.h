#pragma once

#include <bitset>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gateway/buckets/bucket_fences.h"
#include "gateway/buckets/bucket_index.h"

namespace kaskade::gateway {

struct Bucket : BucketIdentity {
  bool IsVersioned() const { return versioning == Versioning::kEnabled; }
  // Whether a change is revoking the copies and raising the fence. Such a record is neither copied nor cached.
  bool IsFlagged() const { return record.deleting || versioning == Versioning::kEnabling; }

  BucketRecord record;
  // Of the primary record. Unset if this was read from a copy, which implies that it is not flagged.
  std::optional<Version> version;
  BucketState state = BucketState::kAdopted;
  bool is_suspect = false;  // It was read from a copy whose revocation may have been lost.
  KnownFence known_fence;   // Set by BucketCatalog. It admits writes only unless the record is flagged.
  Versioning versioning = Versioning::kOff;
  uint32_t reply_epoch_count = 0;  // Set by BucketCatalog: KeyLocation's, before the lookup.
};

// The native objects of a bucket (journal/s3-bucket-copies.md). Not thread-safe. Throws S3Error.
//
// The primary record decides every change, by compare-and-swap. Requests read any one of its copies. The invariant: if
// a copy holds the record, then no deletion has got past RevokeCopies. So a copy proves that the bucket exists, and
// that any deletion has yet to raise its fence. A record that is older than a loss in its group proves
// nothing by itself.
class BucketRecords {
 public:
  // What the lookups of one bucket share.
  struct LookupState {
    size_t next_copy = 0;
    std::bitset<kBucketCopyCount> unanswered_copies;  // Not asked again, so an unavailable group delays one lookup.
    bool publishing = false;
  };

  explicit BucketRecords(Storage& storage) : storage_(storage), index_(storage) {}

  BucketIndex& GetIndex() { return index_; }

  // Reads a copy, or the primary record if no copy answers with the bucket. Linearizable.
  Task<std::optional<Bucket>> Lookup(std::string name, std::shared_ptr<LookupState> state);
  // Reads the primary record, and restores it from a copy or the index if it was lost, and its versioning if that was.
  // It may be in state kCreating.
  Task<std::optional<Bucket>> ReadPrimary(std::string name);
  // Writes `bucket` if its primary record still has `bucket.version`, or is absent if that is unset.
  Task<std::optional<Version>> WritePrimary(const Bucket& bucket);
  // If `bucket` is in state kCreating, adds it to the index, and then makes it exist. Also ends state kUnindexed.
  Task<> FinishCreation(Bucket bucket);
  // Adds `bucket` to the index, and writes its missing copies. Waits for most of them.
  Task<> Publish(BucketIdentity bucket);

  // Records a completed enabling of versioning in keys that no change revokes. Every failure is an InternalError.
  Task<> WriteVersioningMarkers(BucketIdentity bucket);
  // Whether a native key starts with `prefix`. Needs every group.
  Task<bool> HasKeys(std::string prefix);

  // The steps of a deletion, after `record.deleting` is set. CommitDeletion returns false if the record has changed.
  Task<> RevokeCopies(std::string name);
  Task<bool> CommitDeletion(const Bucket& bucket);
  // If the primary record says "deleted", moves that proof to the bucket's tombstone, which frees the name.
  Task<> FinishDeletion(std::string name);
  Task<> WriteTombstone(BucketIdentity bucket);
  // Whether the tombstone or the primary record of `bucket` says that it is deleted. A missing record may have been
  // lost.
  Task<bool> IsDeleted(const BucketIdentity& bucket);

  // Returns the bucket that the native object of a primary record or a copy holds, if any.
  static std::optional<Bucket> DecodeBucket(std::string name, const ObjectInfo& info);

 private:
  struct LookupResult {
    std::optional<Bucket> bucket;
    std::vector<Bucket> suspect_copies;
    bool decided = false;
    bool lacks_copy = false;
    size_t intact_group_count = 0;  // Of the answers, those from groups that have never lost data.
    std::exception_ptr failure;     // Of the read of the primary record.
  };

  Task<std::optional<Bucket>> ReadAnyRecord(std::string name, std::shared_ptr<LookupState> state);
  Task<> ReadCopy(std::string name, size_t copy, std::shared_ptr<LookupResult> result);
  Task<> ReadCopyAndLineage(std::string name, size_t copy, std::shared_ptr<LookupResult> result);
  Task<> LookupCopy(std::string name, size_t copy, std::shared_ptr<LookupState> state,
                    std::shared_ptr<LookupResult> result);
  Task<> LookupPrimary(std::string name, std::shared_ptr<LookupResult> result);
  Task<std::optional<Bucket>> FindSurvivingCopy(std::string name);
  // Whether `bucket`, whose primary record may have been rolled back, has a tombstone or a successor.
  Task<bool> HasEnded(const Bucket& bucket);
  // Whether an enabling of versioning has completed for `bucket`, whose primary record may have lost that.
  Task<bool> WasVersioningEnabled(const Bucket& bucket);
  // Returns the bucket that the index names, if the group of its primary record has lost data and it has no tombstone.
  Task<std::optional<Bucket>> FindLostBucket(std::string name);
  Task<> AddToIndex(const BucketIdentity& bucket);
  Task<> Republish(BucketIdentity bucket, std::shared_ptr<LookupState> state);
  Task<> WriteCopy(BucketIdentity indexed, size_t copy);

  Storage& storage_;
  BucketIndex index_;
};

}  // namespace kaskade::gateway
