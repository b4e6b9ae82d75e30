#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <limits>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/clock.h"
#include "simulation/s3/request.h"

namespace kaskade::simulation::s3 {

// Positions in the total order of all requests and responses of a run.
struct Interval {
  static constexpr uint32_t kUnbounded = std::numeric_limits<uint32_t>::max();

  bool Precedes(const Interval& other) const { return end < other.start; }

  uint32_t start = 0;
  uint32_t end = 0;
};

struct Operation {
  bool MayHaveSucceeded() const { return response.IsOk() || response.IsOutcomeUnknown(); }
  // Returns when the request may take effect.
  Interval GetEffectInterval() const {
    return {interval.start, response.IsOutcomeUnknown() ? Interval::kUnbounded : interval.end};
  }

  size_t index = 0;
  Request request;
  Response response;
  Interval interval;
  TimePoint start_time;  // True time, which no gateway can read.
  TimePoint end_time;
  bool is_synthetic = false;  // No client has sent it.
};

// What the clients sent and received.
struct History {
  // Returns true if a loss under load took any native key of `upload`.
  bool IsUploadDamaged(uint32_t upload) const;
  // Returns true if a loss under load took the bytes of a part, after a completion for `object` had started to use
  // them.
  bool HasLostPart(uint32_t object) const;
  // Returns true if the bucket of `operation` was versioned, and had a version or a delete marker, during it.
  bool HasVersionsDuring(const Operation& operation) const;

  std::deque<Operation> operations;
  std::vector<const Operation*> uploads;        // The successful CreateUpload requests.
  std::map<std::string, std::string> contents;  // The bytes that belong to each ETag.
  std::map<std::string, Object> lost_objects;   // Native ones.
  uint32_t loss_position = 0;
  std::set<std::string> lost_keys;     // Of a loss in an idle cluster.
  std::deque<StoredVersion> versions;  // Only in a scenario with versioning.
  std::array<std::vector<Lifetime>, kMaxBucketCount> versioned_periods;
};

inline std::string Describe(const Operation& operation) {
  return "#" + std::to_string(operation.index) + " " + Describe(operation.request) + " -> " +
         Describe(operation.response);
}

bool HasObjectRecord(const std::map<std::string, Object>& native_objects, uint32_t object);

// Returns the ETag of an object or a part that one request stored.
std::string ComputeEtag(std::string_view data);
// Returns the ETag of an object with these parts.
std::string ComputeEtag(const std::map<uint32_t, std::string>& part_etags);

}  // namespace kaskade::simulation::s3
