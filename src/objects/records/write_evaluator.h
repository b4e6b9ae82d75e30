#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "replication/replica.h"

namespace kaskade {

// Whether the primary reads the record that `request` replaces.
bool NeedsReplacedRecord(const WriteRequest& request);

// Returns the key that the ordinary record of `request` has at `position`.
std::string GetWrittenKey(const WriteRequest& request, LogPosition position);

// Rules G and M: what a write does to the newest state of a primary's group, uncommitted entries included.
class WriteEvaluator {
 public:
  explicit WriteEvaluator(Replica& replica) : replica_(replica) {}

  // Returns the key's newest put or tombstone.
  std::optional<ObjectRecord> FindRecord(std::string_view key) const;
  // Like FindRecord, but only a put.
  std::optional<ObjectRecord> FindObject(std::string_view key) const;

  // Returns kOk, kNotFound, kConditionFailed or a MakeFailedConditionResult.
  StatusCode EvaluateConditions(const WriteRequest& request) const;

  // Returns the record whose blob `request` takes over, if that is a move without a payload whose conditions hold. A
  // store tracks two users of a blob, so a blob moves only once.
  std::optional<ObjectRecord> FindMovedBlobRecord(const WriteRequest& request) const;
  // Whether `request`, whose record will have `blob`, is a move that would not have its source's payload in its form.
  bool IsInvalidMove(const WriteRequest& request, std::optional<RequestId> blob) const;

  // Sets the records and the payload or the `blob` of `entry`, which will have `position`. Moves those from `request`.
  void FillEntry(WriteRequest& request, std::optional<RequestId> blob, LogPosition position, LogEntry& entry);

  // Returns a delete of `request.key`, without a position.
  ObjectRecord MakeTombstone(const WriteRequest& request);

  const Replica& replica() const { return replica_; }

 private:
  bool IsConditionTrue(const KeyCondition& condition, std::string_view key) const;
  bool IsUnchangedSince(const std::optional<ObjectRecord>& record, Version version) const;
  // `previous` is the newest record of the key. It is needed only by a delete and by kMonotonicTimeMetadataName.
  uint64_t AssignModificationTime(const WriteRequest& request, const ObjectRecord& record,
                                  const std::optional<ObjectRecord>& previous);

  Replica& replica_;
};

}  // namespace kaskade
