#pragma once

#include <map>
#include <set>
#include <string>

#include "simulation/s3/cluster_model.h"

namespace kaskade::simulation::s3 {

// Watches the native writes for deletions of live parts.
class PartChecks final : public ClusterModel::Observer {
 public:
  PartChecks(Environment& environment, const ClusterModel& cluster) : environment_(environment), cluster_(cluster) {}

  // Throws Failure if `write` has deleted the bytes of a part of an object or of an open upload.
  void HandleWrite(const ClusterModel::Write& write) override;

 private:
  // Returns the key of a record that needs the bytes at `data_key`, or an empty string.
  std::string FindReference(const std::string& data_key) const;

  Environment& environment_;
  const ClusterModel& cluster_;
  std::set<std::string> deleted_bucket_ids_;
  std::map<std::string, TimePoint> end_times_;  // By the prefix of an upload's data keys.
};

}  // namespace kaskade::simulation::s3
