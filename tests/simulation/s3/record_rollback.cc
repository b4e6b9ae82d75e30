#include "simulation/s3/record_rollback.h"

#include <set>

#include "base/instrumentation.h"
#include "gateway/layout.h"

namespace kaskade::simulation::s3 {
namespace {

bool IsBucketRecord(std::string_view key) {
  return key.starts_with(gateway::kBucketPrefix) || key.starts_with(gateway::kBucketCopyPrefix) ||
         key.starts_with(gateway::kDocumentPrefix);
}

// Returns the buckets that a record in `groups` shows as versioned.
std::set<std::string> FindVersionedBuckets(const ClusterModel& cluster, const std::vector<GroupId>& groups) {
  std::set<std::string> names;
  for (const GroupId group : groups) {
    for (const auto& [key, object] : cluster.groups[group].objects) {
      if (!IsBucketRecord(key)) continue;
      const auto versioning = gateway::FindRecord<gateway::Versioning>(object.info, gateway::kVersioningName);
      if (versioning == gateway::Versioning::kEnabled || key.find("/versioning/") != std::string::npos)
        names.insert(gateway::ExtractBucketName(key));
    }
  }
  return names;
}

}  // namespace

void RecordRollback::SaveRecords() {
  saved_records_.clear();
  for (const ClusterModel::Group& group : cluster_.groups) {
    for (const auto& item : group.objects) {
      if (IsBucketRecord(item.first)) saved_records_.insert(item);
    }
  }
}

void RecordRollback::RestartGroups() {
  std::vector<GroupId> restarted_groups;
  std::vector<GroupId> intact_groups;
  for (const GroupId group : cluster_.ListLeaves()) {
    (environment_.random.DrawFlag(0.5) ? restarted_groups : intact_groups).push_back(group);
  }
  if (FindVersionedBuckets(cluster_, intact_groups) != FindVersionedBuckets(cluster_, cluster_.ListLeaves())) return;
  for (const GroupId group : restarted_groups) {
    KASKADE_COVER("s3_bucket_records_roll_back");
    KASKADE_TRACE(environment_, "FAULT group {} restarts; only the following records of buckets are lost", group);
    gateway::NativeObjects objects = cluster_.groups[group].objects;
    std::erase_if(objects, [](const auto& item) { return IsBucketRecord(item.first); });
    std::erase_if(cluster_.groups[group].objects, [](const auto& item) { return !IsBucketRecord(item.first); });
    cluster_.LoseGroup(group);
    for (const auto& item : saved_records_) {
      if (cluster_.Locate(item.first).group == group) objects.insert(item);
    }
    cluster_.groups[group].objects = std::move(objects);
  }
}

}  // namespace kaskade::simulation::s3
