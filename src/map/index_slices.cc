#include "map/index_slices.h"

namespace kaskade {
namespace {

// A direct listing costs each node a request and each group a read barrier (journal/index-servers.md).
constexpr size_t kMaxDirectNodeCount = 9;
constexpr size_t kMaxDirectGroupCount = 1024;
constexpr size_t kMaxSliceGroupCount = 25'000;

}  // namespace

std::optional<HashRange> GetSliceRange(const ClusterMap& map, uint32_t slice, uint32_t slice_count) {
  // Whole roots, so that no split changes a slice.
  const uint64_t root_count = map.groups.GetTree().root_count;
  const auto first_group = static_cast<GroupId>(slice * root_count / slice_count);
  const auto end_group = static_cast<GroupId>((slice + 1) * root_count / slice_count);
  if (first_group == end_group) return std::nullopt;
  return HashRange{GetGroupRange(map, first_group).first, GetGroupRange(map, end_group - 1).last};
}

uint32_t GetNeededIndexServerCount(size_t node_count, size_t group_count) {
  if (node_count <= kMaxDirectNodeCount && group_count <= kMaxDirectGroupCount) return 0;
  return 2 * std::max<uint32_t>(1, (group_count + kMaxSliceGroupCount - 1) / kMaxSliceGroupCount);
}

}  // namespace kaskade
