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
  FenceValue value;      // The highest of the bucket's fence in any group.
  uint64_t lineage = 0;  // The highest of any group. One with a higher lineage may have lost its fence since.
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
  KnownFence GetKnown(std::string_view bucket_name) const;
  // Returns the condition, for a write of keys with `hash`, that the fence has not passed `value`.
  static KeyCondition RequireAtMost(std::string_view bucket_name, uint64_t hash, FenceValue value,
                                    std::string_view name_prefix = kFenceNamePrefix);

  // Each returns what it finds in the group of `hash`, and makes that known. The second sends no request.
  Task<FenceValue> ReadFence(std::string bucket_name, uint64_t hash);
  Task<uint64_t> ReadLineage(uint64_t hash);

  // Raises the fence in every group above all values that any gateway knew before the call.
  Task<> Raise(std::string bucket_name);

 private:
  enum class PassResult : uint8_t { kRaisedAll, kFoundHigher, kLineageChanged };

  // Writes a value above the known one into each group that has a lower one, and reads the others.
  Task<PassResult> RunPass(const std::string& bucket_name);

  Storage& storage_;
  const std::string_view name_prefix_;
  std::map<size_t, FenceValue> values_;  // By slot.
  uint64_t lineage_ = 0;
};

}  // namespace kaskade::gateway
