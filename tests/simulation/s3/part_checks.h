#pragma once

#include <map>
#include <set>
#include <string>

#include "simulation/s3/cluster_model.h"

namespace kaskade::simulation::s3 {

// Watches the native writes for deletions of live parts, and for the one way in which a part may leak.
class PartChecks final : public ClusterModel::Observer {
 public:
  PartChecks(Environment& environment, const ClusterModel& cluster) : environment_(environment), cluster_(cluster) {}

  // Throws Failure if `write` has deleted the bytes of a part of an object or of an open upload.
  void HandleWrite(uint32_t caller, const ClusterModel::Write& write, TimePoint start_time) override;
  void HandleFault(uint32_t caller) override { fault_times_[caller] = environment_.GetTime(); }

  // Whether the bytes at `key` were written a grace period after their upload had ended, by a gateway that then met a
  // fault. They may stay until their bucket is deleted.
  bool MayLeak(const std::string& key) const;
  // Whether a key of release 0.2.0 was written when a pass of the conversion may have listed its range already.
  bool HasLegacyWriteAfterConversion() const {
    return conversion_start_time_ && legacy_write_time_ >= *conversion_start_time_;
  }
  void RecordConversionPass(TimePoint earliest_start_time) {
    conversion_start_time_ = conversion_start_time_.value_or(earliest_start_time);
  }

 private:
  struct LateWrite {
    uint32_t caller = 0;
    TimePoint start_time;
  };

  // Returns the key of a record that needs the bytes at `data_key`, or an empty string.
  std::string FindReference(const std::string& data_key) const;

  Environment& environment_;
  const ClusterModel& cluster_;
  std::set<std::string> deleted_bucket_ids_;
  std::map<std::string, TimePoint> end_times_;  // By the prefix of an upload's data keys.
  std::map<std::string, LateWrite> late_writes_;
  std::optional<TimePoint> conversion_start_time_;
  TimePoint legacy_write_time_;
  std::map<uint32_t, TimePoint> fault_times_;  // The last one of each gateway.
};

}  // namespace kaskade::simulation::s3
