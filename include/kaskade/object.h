#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

namespace kaskade {

inline constexpr size_t kMaxKeySize = 2048;                    // A key is 1 to 2,048 arbitrary bytes.
inline constexpr size_t kMaxMetadataSize = 8192;               // Names plus values, plus 4 bytes for each pair.
inline constexpr uint64_t kMaxObjectSize = uint64_t{5} << 30;  // 5 GiB.

// Identifies one write of a key. Of two versions of one key, the later compares greater.
struct Version {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const Version&) const = default;
};

// The precondition of a put or a delete.
struct Condition {
  enum class Kind : uint8_t { kNone, kAbsent, kVersionEquals };

  Kind kind = Kind::kNone;
  Version version;  // For kVersionEquals.
};

using Metadata = std::map<std::string, std::string>;

// A full disk admits a conditional put whose first metadata entry has this name and an empty value, within the limits
// of docs/client.md. It is for records that must change before space can be freed.
inline constexpr const char* kReclaimMetadataName = ".reclaim";
// The value of that entry for puts whose number has no bound, such as delete markers. They get a smaller share.
inline constexpr const char* kBulkReclaimValue = "bulk";
// A put whose metadata has this name with an empty value gets no earlier modification time than the key had before.
inline constexpr const char* kMonotonicTimeMetadataName = ".time";

struct ObjectInfo {
  std::string key;
  Version version;
  uint64_t size = 0;
  uint32_t crc32c = 0;
  uint64_t modified_unix_us = 0;
  Metadata metadata;
};

}  // namespace kaskade
