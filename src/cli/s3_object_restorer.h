#pragma once

#include <map>

#include "cli/quarantined_s3_record.h"
#include "cli/version_restorer.h"
#include "gateway/restore/restored_write.h"

namespace kaskade {

using RestoreOutcomes = std::map<const QuarantineItem*, Result<RestoreOutcome>>;

// Restores the quarantined objects, versions, delete markers and deletes of one S3 key (journal/s3-restore.md).
class S3ObjectRestorer {
 public:
  // `bucket` is the one that has the name of the key's bucket now. Every function throws S3Error.
  S3ObjectRestorer(QuarantineClient& quarantine, GatewaySession& session, const RestoreOptions& options,
                   gateway::Bucket bucket, std::string key);

  // `changes` are puts that have their metadata, and deletes. Catches the errors of single ones.
  void RestoreChanges(std::vector<const QuarantinedS3Record*> changes, RestoreOutcomes& outcomes);
  // Writes the object `record`, of any key, as the newest version of this one.
  RestoreOutcome CopyObject(const QuarantinedS3Record& record);

 private:
  // What a restore will do, from the key's state before its first write.
  struct Plan {
    RestoreOutcome outcome = RestoreOutcome::kRestored;  // Nothing is written for another one.
    gateway::RestoreTarget target;
  };

  Plan PlanPut(const QuarantinedS3Record& record);
  Plan PlanDelete(const QuarantinedS3Record& record);
  // Whether the key's newest version, or its absence, is from before the fork that `record` has lost.
  bool IsKeyUnchanged(const QuarantinedS3Record& record);
  bool IsAbsentSinceFork(const std::string& native_key, const QuarantinedS3Record& record);
  // Whether the live record `live` has the content of `record`, and can be read.
  bool IsCurrent(const ObjectInfo& live, const QuarantinedS3Record& record);
  // Reads the result back.
  RestoreOutcome WriteObject(const QuarantinedS3Record& record, gateway::RestoreTarget target);
  RestoreOutcome WriteDelete(const QuarantinedS3Record& record, const gateway::RestoreTarget& target);

  QuarantineClient& quarantine_;
  GatewaySession& session_;
  VersionRestorer native_;
  const RestoreOptions options_;
  const gateway::Bucket bucket_;
  const std::string key_;
  const gateway::VersionKeys keys_;
  const gateway::KeyHead head_;               // Before the first write.
  std::optional<Version> newest_version_id_;  // That of `head_`, or of a later write of this object.
};

// Returns the list of parts of the object `record`, which is empty for a plain one. Throws S3Error.
gateway::Manifest ReadQuarantinedManifest(QuarantineClient& quarantine, const QuarantinedS3Record& record);
// Returns a function that opens a part of `record`, in a quarantine or else in its group, or with null its own payload.
std::function<ChunkReader(const gateway::PartRecord*)> MakePayloadOpener(QuarantineClient& quarantine, Client& client,
                                                                         const QuarantinedS3Record& record,
                                                                         const gateway::Manifest& parts);

}  // namespace kaskade
