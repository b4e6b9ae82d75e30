#pragma once

// What an index server stores in its RowStore (docs/formats.md). Values are encoded with base/codec.h.

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "client/feed/feed_cursor.h"
#include "kaskade/batch.h"

namespace kaskade {

// A server deletes a store of another version, and copies its slice again.
inline constexpr uint32_t kIndexFormatVersion = 2;

// The first byte of a key.
inline constexpr std::string_view kCursorSpace = "c";    // And the encoded hash range; a StoredCursor.
inline constexpr std::string_view kHeaderKey = "h";      // An IndexHeader.
inline constexpr std::string_view kObjectSpace = "o";    // And the object's key; see EncodeObjectRow.
inline constexpr std::string_view kUsageSpace = "u";     // And the bucket's name; a StoredUsage.
inline constexpr std::string_view kWriteCountKey = "n";  // The number of the latest write.
// Rule I1. Each write adds the *mark* with its encoded number, and deletes the previous one. So a store that has lost
// some writes and kept a later one has two marks, or lacks the origin, which only its first write adds.
inline constexpr std::string_view kWriteMarkSpace = "w";
inline constexpr std::string_view kOriginKey = kWriteMarkSpace;

// Rule I1. Each reset of a cursor starts a new generation of the whole store.
using Generation = uint64_t;

struct IndexHeader {
  uint32_t format_version = kIndexFormatVersion;
  std::string cluster_id;
  Generation swept_generation = 0;  // No stale row remains of the resets through this one.
};

struct StoredCursor {
  FeedCursor cursor;
  Generation first_generation = 0;  // The rows of its range with a lower one are stale.
};

struct StoredUsage {
  uint64_t row_count = 0;
  uint64_t object_count = 0;
  uint64_t byte_count = 0;
};

// The hash ranges that have rows which a scan must skip.
class StaleRanges {
 public:
  static constexpr Generation kAllGenerations = UINT64_MAX;

  // Requires: `range` is above the earlier ones.
  void AddRange(HashRange range, Generation first_generation) { ranges_.push_back({range, first_generation}); }

  bool IsEmpty() const { return ranges_.empty(); }
  bool IsStale(std::string_view key, Generation generation) const {
    if (ranges_.empty()) return false;
    const auto hash = static_cast<uint32_t>(GetKeyHash(key) >> 32);
    const auto found = std::ranges::lower_bound(ranges_, hash, {}, [](const Entry& entry) { return entry.range.last; });
    return found != ranges_.end() && found->range.first <= hash && generation < found->first_generation;
  }

 private:
  struct Entry {
    HashRange range;
    Generation first_generation = 0;
  };

  std::vector<Entry> ranges_;
};

inline std::string MakeRowKey(std::string_view space, std::string_view name) {
  std::string key;
  key.reserve(space.size() + name.size());
  return std::move(key.append(space).append(name));
}

// Returns the lowest key that is above all keys with `prefix`. Requires: `prefix` has a byte other than 0xFF.
inline std::string MakePrefixEnd(std::string prefix) {
  prefix.resize(prefix.find_last_not_of('\xFF') + 1);
  ++prefix.back();
  return prefix;
}

// Requires: `record.key` is empty.
inline std::string EncodeObjectRow(Generation generation, const ObjectRecord& record) {
  std::string value;
  Encoder encoder(value);
  encoder.Write(generation);
  encoder.Write(record);
  return value;
}

struct ObjectRow {
  explicit ObjectRow(std::string_view value) {
    Decoder decoder(value);
    decoder.Read(generation);
    encoded_record = decoder.remaining();
  }

  Generation generation = 0;
  std::string_view encoded_record;
};

}  // namespace kaskade
