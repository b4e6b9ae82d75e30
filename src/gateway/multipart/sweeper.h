#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <span>
#include <string>

#include "gateway/multipart/multipart.h"
#include "gateway/multipart/sweep_turn.h"

namespace kaskade::gateway {

struct SweepOptions {
  // The time between the end of one pass over the cluster and the start of the next.
  std::chrono::seconds interval = std::chrono::minutes(1);
  // An upload that is unfinished this long after the first pass that saw it is aborted. The record of a completed one
  // moves to kResultPrefix this long after its object is gone.
  std::chrono::seconds upload_lifetime = std::chrono::hours(7 * 24);
  // The parts of a replaced or deleted object stay this long, for downloads in progress.
  std::chrono::seconds reader_grace_period = std::chrono::hours(1);
};

// Deletes the native objects that no S3 object or unfinished upload needs, and finishes interrupted completions. Every
// gateway has one. They take turns through a shared cursor, but running several at once is safe. Not thread-safe.
// It runs tasks in the background, so it must outlive the client.
//
// It deletes data only on proof that it was given up. A missing key is no proof if its group has lost data since.
class Sweeper {
 public:
  Sweeper(Storage& storage, const SweepOptions& options)
      : storage_(storage),
        options_(options),
        buckets_(storage),
        uploads_(storage, buckets_),
        turn_(storage, options.interval) {}

  // Continues the cluster's current pass to its end, once this sweeper has seen no gateway work on it for the interval.
  // Logs failures and throws nothing.
  Task<> RunPassIfDue();

  // Thread-safe.
  uint64_t GetDeletedKeyCount() const { return deleted_key_count_; }

 private:
  Task<> RunPass();
  // Each handles some native keys after `cursor`, and returns the last of them, or nothing at the end of its prefix.
  Task<std::optional<std::string>> SweepUploads(std::string cursor);
  Task<std::optional<std::string>> SweepObjects(std::string cursor);
  Task<std::optional<std::string>> SweepDocuments(std::string cursor);
  Task<std::optional<std::string>> SweepResults(std::string cursor);
  Task<std::optional<std::string>> SweepUploadIndex(std::string cursor);
  // Deletes the keys of deleted buckets under `prefix`, and skips those of other buckets.
  Task<std::optional<std::string>> SweepDeletedBuckets(std::string_view prefix, std::string cursor);
  // Examines one page of objects, after `placeholder_cursor_`.
  Task<> SweepPlaceholders();

  // `entries` are native objects of one upload, but maybe not all of them.
  Task<> SweepUpload(std::string upload_id, std::span<const ObjectInfo> entries);
  Task<> SweepActiveUpload(StoredUpload upload);
  // Detects a deletion that left no tombstone, as in layout s3.v1. It ends uploads, but deletes no object.
  Task<bool> IsAbsentWithoutLoss(const BucketIdentity& bucket);
  Task<> SweepCompletedUpload(StoredUpload upload, std::span<const ObjectInfo> entries);
  Task<> SweepReleasedUpload(StoredUpload upload, std::span<const ObjectInfo> entries);
  // Replaces the record of `upload` with its result, unless the disks are full.
  Task<> MoveResult(const StoredUpload& upload);
  Task<> SweepOrphanedParts(std::string upload_id, std::span<const ObjectInfo> entries);
  // Starts the timer of `upload` if it is not running, and returns whether it has run for `duration`.
  Task<bool> CheckTimer(StoredUpload& upload, Duration duration);
  // Whether the data that the missing `key` referred to is garbage. The key existed in `term` or later.
  Task<bool> IsDeletionProven(std::string key, uint64_t term, const BucketIdentity& bucket);
  Task<> DeleteKey(const std::string& key);
  Task<> DeleteKeys(std::vector<std::string> keys);

  Storage& storage_;
  const SweepOptions options_;
  BucketCatalog buckets_;
  MultipartStore uploads_;
  SweepTurn turn_;
  // By ID, when this sweeper first saw the deletion of a bucket that had lost a record.
  std::map<std::string, TimePoint> deletion_seen_times_;
  std::string placeholder_cursor_;
  bool are_results_refused_ = false;  // In this pass. Full disks refuse each put only after seconds.
  std::atomic<uint64_t> deleted_key_count_ = 0;
};

}  // namespace kaskade::gateway
