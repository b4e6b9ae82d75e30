#pragma once

// Group IDs and the ranges of key hashes that they name (docs/protocol.md, "Splits"). A cluster is created with G root
// groups of equal ranges. The children of group g, which halve its range, are G + 2g and G + 2g + 1.

#include <array>
#include <bit>
#include <compare>
#include <cstdint>
#include <optional>

#include "base/types.h"

namespace kaskade {

// Values of the upper 32 bits of a key's hash, from `first` through `last`. The default is all of them.
struct HashRange {
  bool Contains(HashRange other) const { return first <= other.first && other.last <= last; }
  // `hash` has all 64 bits.
  bool ContainsHash(uint64_t hash) const { return first <= hash >> 32 && hash >> 32 <= last; }
  bool Overlaps(HashRange other) const { return first <= other.last && other.first <= last; }
  auto operator<=>(const HashRange&) const = default;

  uint32_t first = 0;
  uint32_t last = UINT32_MAX;
};

// Returns the range with the number `index` of `count` equal ones. Requires: `index < count <= 2^32`.
inline HashRange MakeEqualRange(uint64_t index, uint64_t count) {
  const auto compute_first_hash = [&](uint64_t number) { return ((number << 32) + count - 1) / count; };
  return {static_cast<uint32_t>(compute_first_hash(index)),
          index + 1 == count ? UINT32_MAX : static_cast<uint32_t>(compute_first_hash(index + 1) - 1)};
}

// All functions require a positive `root_count`, and all but IsValid require valid IDs.
struct GroupTree {
  // One depth has at most this many IDs, so every range has hashes, and all IDs stay below the reserved ones.
  static constexpr uint64_t kMaxWidth = uint64_t{1} << 30;

  bool IsValid(GroupId group) const { return GetWidth(GetDepth(group)) <= kMaxWidth; }
  bool CanSplit(GroupId group) const { return GetWidth(GetDepth(group) + 1) <= kMaxWidth; }
  bool IsRoot(GroupId group) const { return group < root_count; }
  // `side` is 0 for the lower half of the range, and 1 for the upper. Requires: CanSplit.
  GroupId GetChild(GroupId group, uint32_t side) const { return root_count + (2 * group) + side; }
  std::array<GroupId, 2> GetChildren(GroupId group) const { return {GetChild(group, 0), GetChild(group, 1)}; }
  // Requires: not IsRoot.
  GroupId GetParent(GroupId group) const { return (group - root_count) / 2; }
  // 0 for a root.
  int GetDepth(GroupId group) const { return static_cast<int>(std::bit_width(uint64_t{group / root_count} + 1)) - 1; }
  // Returns the number of IDs at `depth`.
  uint64_t GetWidth(int depth) const { return uint64_t{root_count} << depth; }

  bool IsAncestorOrSelf(GroupId ancestor, GroupId group) const {
    while (group > ancestor && !IsRoot(group)) group = GetParent(group);
    return group == ancestor;
  }
  // Whether the ranges of the two overlap.
  bool AreRelated(GroupId left, GroupId right) const {
    return IsAncestorOrSelf(left, right) || IsAncestorOrSelf(right, left);
  }

  HashRange GetRange(GroupId group) const {
    const uint64_t width = GetWidth(GetDepth(group));
    return MakeEqualRange(group - (width - root_count), width);
  }
  // `hash` has all 64 bits.
  GroupId GetGroupAtDepth(uint64_t hash, int depth) const {
    const uint64_t width = GetWidth(depth);
    return static_cast<GroupId>(width - root_count + (((hash >> 32) * width) >> 32));
  }
  bool ContainsHash(GroupId group, uint64_t hash) const { return GetGroupAtDepth(hash, GetDepth(group)) == group; }
  // Returns the group whose range is `range`, if there is one.
  std::optional<GroupId> FindGroupOfRange(HashRange range) const {
    for (int depth = 0; GetWidth(depth) <= kMaxWidth; ++depth) {
      const GroupId group = GetGroupAtDepth(uint64_t{range.first} << 32, depth);
      if (GetRange(group) == range) return group;
    }
    return std::nullopt;
  }

  bool operator==(const GroupTree&) const = default;

  uint32_t root_count = 0;
};

}  // namespace kaskade
