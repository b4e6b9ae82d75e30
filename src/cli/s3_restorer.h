#pragma once

#include "cli/s3_object_restorer.h"

namespace kaskade {

// Restores quarantined S3 records as the buckets, objects and versions that they belong to (journal/s3-restore.md).
class S3Restorer {
 public:
  S3Restorer(QuarantineClient& quarantine, GatewaySession& session, RestoreOptions options)
      : quarantine_(quarantine), session_(session), options_(std::move(options)) {}

  // Returns no outcome for the records that no object needs, and for superseded ones.
  RestoreOutcomes RestoreRecords(S3RecordSpan records);

 private:
  // Returns the bucket with the name of `lost`. If `restores`, it first brings back what the fork has taken of `lost`:
  // its creation, unless a bucket of that name was deleted since, and its versioning. `record` is a
  // quarantined primary record or copy of `lost`, if one is known.
  std::optional<gateway::Bucket> FindBucket(const gateway::Bucket& lost, bool restores,
                                            const ObjectRecord* record = nullptr);
  // Whether a bucket with `name` has been deleted, and `record` does not prove that this was before the fork.
  bool MayBeDeletedSinceFork(const std::string& name, const ObjectRecord* record);
  RestoreOutcome RestoreBucket(const gateway::Bucket& lost, const ObjectRecord& record);
  // `records` are those of one S3 key.
  void RestoreKey(const std::vector<const QuarantinedS3Record*>& records);
  void RestoreParts(S3RecordSpan records);
  // For RestoreOptions::target_key.
  void CopyNewestObject(S3RecordSpan records);
  Result<RestoreOutcome> CopyToNativeKey(const QuarantinedS3Record& record);

  QuarantineClient& quarantine_;
  GatewaySession& session_;
  const RestoreOptions options_;
  RestoreOutcomes outcomes_;
};

}  // namespace kaskade
