#pragma once

#include <optional>
#include <string>

#include "gateway/storage.h"

namespace kaskade::gateway {

// The stored position of a job that lists keys, through which gateways take turns. Not thread-safe. Throws S3Error.
class SweepCursor {
 public:
  SweepCursor(Storage& storage, std::string_view key, Duration interval)
      : storage_(storage), key_(key), interval_(interval) {}

  // Returns the last key that the cluster's pass has handled, if this gateway has seen that unchanged for the interval.
  // It is empty between passes.
  Task<std::optional<std::string>> FindIfDue();
  // Returns false if another gateway has taken the turn.
  Task<bool> Save(std::string cursor);

 private:
  Storage& storage_;
  const std::string key_;
  const Duration interval_;
  std::optional<Version> version_;
  TimePoint seen_time_;  // When this gateway first read or wrote `version_`.
};

}  // namespace kaskade::gateway
