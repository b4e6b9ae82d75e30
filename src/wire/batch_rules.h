#pragma once

// What clients and nodes agree on about batches (rule G).

#include <optional>
#include <string_view>

#include "map/record_metadata.h"
#include "wire/client_messages.h"

namespace kaskade {

// Each record of a request may add a garbage key to its entry.
inline constexpr size_t kMaxEntrySideRecordCount = (2 * kMaxSideRecordCount) + 1;

// A result names the condition of a batch that has failed, so that a retry gets the same answer (rule D).
inline constexpr uint8_t kFirstFailedConditionResult = 64;

inline StatusCode MakeFailedConditionResult(size_t index) {
  return static_cast<StatusCode>(kFirstFailedConditionResult + index);
}

inline std::optional<uint8_t> ParseFailedCondition(StatusCode result) {
  const auto value = static_cast<uint8_t>(result);
  if (value < kFirstFailedConditionResult) return std::nullopt;
  return value - kFirstFailedConditionResult;
}

// Returns the garbage key in the `metadata` of `key`. It is empty if there is no valid one.
std::string_view FindGarbageKey(std::string_view key, std::string_view metadata);

// Returns the key whose payload `request` moves, or an empty one. A move is a put whose kMoveSourceMetadataName names a
// key that its batch replaces or deletes, and requires a version of. It needs cluster version 4.
std::string_view FindMoveSource(const WriteRequest& request);

// Whether a listing of `prefix` omits `key`, which starts with it, because the key is of a reserved kind.
bool IsKeyHidden(const ClusterMap& map, std::string_view key, std::string_view prefix);

// Whether `request` has a routed, a group-local or a garbage key.
bool UsesReservedNames(const WriteRequest& request);

// These return the first rule that `request` violates, or null. The first applies from cluster version 3. The second
// requires a batch.
const char* FindReservedNameViolation(const WriteRequest& request);
const char* FindBatchViolation(const WriteRequest& request);

// Requires: `entry.side_records` is set.
bool HasValidSideRecords(const LogEntry& entry);

}  // namespace kaskade
