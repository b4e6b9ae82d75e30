#pragma once

#include <map>
#include <string>

#include "simulation/s3/cluster_model.h"

namespace kaskade::simulation::s3 {

// Restarts groups from a copy that has missed changes of the buckets' records and documents, but no other write. So no
// answer may change, and at most the lifecycle rules stop. Requires: no bucket is ever deleted.
class RecordRollback {
 public:
  RecordRollback(Environment& environment, ClusterModel& cluster) : environment_(environment), cluster_(cluster) {}

  void SaveRecords();
  // Returns some groups to the saved records, unless that would leave no trace of a bucket's versioning.
  void RestartGroups();

 private:
  Environment& environment_;
  ClusterModel& cluster_;
  std::map<std::string, Object> saved_records_;
};

}  // namespace kaskade::simulation::s3
