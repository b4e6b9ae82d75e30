#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "gateway/layout.h"
#include "gateway/storage.h"

namespace kaskade::gateway {

// The value of a fence. Its lineage keeps it rising although a group may lose its fence.
struct FenceValue {
  auto operator<=>(const FenceValue&) const = default;

  uint64_t lineage = 0;
  uint64_t count = 0;
};

// What a gateway had seen before it read a bucket's record.
struct KnownFence {
  FenceValue value;         // The highest of the bucket's fence in any group.
  uint64_t lineage = 0;     // The highest of any group. One with a higher lineage may have lost its fence since.
  uint64_t read_count = 0;  // The number of reads that had found a new lower value in a group.
};

// The fences that tell a write, in its own group, that the gateway's copy of a bucket's record may be outdated
// (journal/s3-bucket-fence.md). Each group has at most kSlotCount of them, which the buckets share by the hash of their
// name. Not thread-safe. Throws S3Error.
class BucketFences {
 public:
  static constexpr size_t kSlotCount = 1024;

  // Each `name_prefix` has its own fences.
  explicit BucketFences(Storage& storage, std::string_view name_prefix = kFenceNamePrefix)
      : storage_(storage), name_prefix_(name_prefix) {}

  static size_t GetSlot(std::string_view bucket_name);
  // Returns what this gateway has seen. That may be from before a restore of the site, which lowers fences and lineages
  // without a new lineage.
  KnownFence GetKnown(std::string_view bucket_name) const;
  // The same, but first reads a value again unless it is recent, and forgets it if that fails. A lower value is always
  // safe, and only this result may admit writes.
  Task<KnownFence> ConfirmKnown(std::string bucket_name);
  // Returns the value that the group of `hash` is expected to have, among those that were read before `known`.
  Task<FenceValue> GetExpectedValue(std::string bucket_name, uint64_t hash, KnownFence known);
  // Returns the condition, for a write of keys with `hash`, that the fence has `value` or is absent. After a restore of
  // the site, a raise can write a value below a known one.
  static KeyCondition RequireValue(std::string_view bucket_name, uint64_t hash, FenceValue value);
  // The same, that the fence has not passed `value`.
  static KeyCondition RequireAtMost(std::string_view bucket_name, uint64_t hash, FenceValue value,
                                    std::string_view name_prefix = kFenceNamePrefix);
  // The same, that the group has not restarted with a lineage above `lineage`, which may have lost a fence.
  static KeyCondition RequireLineageAtMost(uint64_t hash, uint64_t lineage);

  // Each returns what it finds in the group of `hash`, and makes that known. The second sends no request.
  Task<FenceValue> ReadFence(std::string bucket_name, uint64_t hash);
  Task<uint64_t> ReadLineage(uint64_t hash);

  // Writes `value` in the group of `hash`, unless the fence has passed `limit` there. Returns whether it did.
  Task<bool> WriteFence(std::string bucket_name, uint64_t hash, FenceValue limit, FenceValue value);
  // Raises the fence in every group above all values that any gateway knew before the call.
  Task<> Raise(std::string bucket_name);

 private:
  enum class PassResult : uint8_t { kRaisedAll, kFoundHigher, kLineageChanged };

  struct Observation {
    FenceValue value;
    uint64_t hash = 0;  // Selects the group that had `value`.
    TimePoint expiry_time = TimePoint::min();
  };

  // The value of a group that an interrupted or concurrent raise has left below the others.
  struct LowerValue {
    FenceValue value;
    uint64_t read_number = 0;  // Of the first read that has found it, counted from 1.
  };

  // Writes a value above `highest` into each group that has not passed it, and raises `highest` to the others' values.
  Task<PassResult> RunPass(const std::string& bucket_name, FenceValue& highest);

  Storage& storage_;
  const std::string_view name_prefix_;
  std::map<size_t, Observation> observations_;                      // By slot.
  std::map<std::pair<size_t, uint64_t>, LowerValue> lower_values_;  // By slot, and the last hash of the group.
  uint64_t read_count_ = 0;
  uint64_t lineage_ = 0;
  uint64_t lineage_hash_ = 0;  // Selects the group that had `lineage_`.
};

}  // namespace kaskade::gateway
