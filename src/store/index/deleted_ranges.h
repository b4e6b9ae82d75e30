#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace kaskade {

// Ranges of one group's keys that hold no put. Scans find them among tombstones and deletion markers, and later scans
// seek past them (journal/listing-cost.md). Only in memory; forgetting a range costs one more pass over its keys.
class DeletedRanges {
 public:
  static constexpr size_t kMaxRangeCount = 64;
  // Passing fewer keys is cheaper than a seek.
  static constexpr uint64_t kMinKeyCount = 16;

  // The keys [`begin`, `end`).
  struct Range {
    std::string begin;
    std::string end;
    uint64_t key_count = 0;  // An estimate of its deleted keys.
  };

  // Returns the first range that ends after `key`, or null. It is valid until the next change.
  const Range* FindRangeFrom(std::string_view key) const;

  // Records that `range` holds no put. Its `key_count` omits the keys of known ranges, with which it is merged.
  void AddRange(Range range);
  // Call for each key that gets a put.
  void ExcludeKey(std::string_view key) {
    if (!ranges_.empty()) SplitRange(key);
  }

 private:
  void SplitRange(std::string_view key);
  // Replaces the smallest range if there are too many, so that a new one can always grow.
  void InsertRange(Range range);

  std::map<std::string, Range, std::less<>> ranges_;  // By their end. They neither overlap nor touch.
};

// Returns the lowest key above `key`.
inline std::string MakeSuccessorKey(std::string_view key) { return std::string(key) + '\0'; }

}  // namespace kaskade
