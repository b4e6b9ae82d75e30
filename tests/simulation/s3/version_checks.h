#pragma once

#include <map>
#include <set>
#include <string>

#include "simulation/s3/cluster_model.h"
#include "simulation/s3/s3_client.h"

namespace kaskade::simulation::s3 {

// Records in the history when each version exists, from the native writes. The linearizability model has only the
// current version of each object, so the delete of the newest version enters it as a write of the next one.
class VersionObserver {
 public:
  VersionObserver(Environment& environment, S3Client& client) : environment_(environment), client_(client) {}

  // `objects` are those of the group that has just applied `write`. Throws Failure if a version has ended without a
  // request or a rule, or if the object's key does not have the newest version.
  void HandleWrite(const ClusterModel::Write& write, const gateway::NativeObjects& objects);

 private:
  using Versions = std::map<Version, StoredVersion>;  // By ID.

  void HandleBucketWrite(const ClusterModel::Write& write);
  void CheckRemoval(const ClusterModel::Write& write, const StoredVersion& removed, const Versions& remaining,
                    Version version_id) const;

  Environment& environment_;
  S3Client& client_;
  std::set<std::string> versioned_bucket_ids_;
  std::set<std::string> deleted_bucket_ids_;
  std::map<std::pair<std::string, uint32_t>, std::map<Version, StoredVersion*>>
      live_versions_;  // By bucket ID, object.
};

// Compares the responses that have or name versions with `history.versions`. Throws Failure.
void CheckVersions(const History& history);

}  // namespace kaskade::simulation::s3
