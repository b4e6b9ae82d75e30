#include "monitor/placement/split_policy.h"

#include <algorithm>

#include "monitor/placement/group_split.h"

namespace kaskade {
namespace {

// What a split takes of each voter's time: a term change, and about twice the CPU time of separating the records.
constexpr Duration kTimePerSplit = 100ms;
constexpr Duration kTimePerObject = 20us;

std::vector<uint32_t> CountCopies(const EpochBuilder& builder) {
  std::vector<uint32_t> counts(builder.GetNodes().size());
  for (const GroupId group : builder.GetGroupIds()) {
    for (const Member voter : builder.GetRow(group).voters) ++counts[voter.node];
  }
  return counts;
}

}  // namespace

bool SplitPolicy::IsEnabled(const ClusterSettings& settings) const {
  return options_.splits_automatically && settings.GetVersion() >= ClusterVersion::kUpgradedClients &&
         !settings.maintenance;
}

size_t SplitPolicy::ComputeNeededCount(const std::vector<NodeRecord>& nodes) const {
  const size_t node_count = std::ranges::count_if(nodes, &NodeRecord::in);
  return node_count > options_.initial_node_count ? node_count * options_.groups_per_node : 0;
}

// A split cannot divide the objects of one hash, so it must pay off for the others.
bool SplitPolicy::HasTooManyObjects(GroupId group) const {
  const GroupUsage* usage = reports_.GetUsage().Find(group);
  const uint64_t limit = options_.max_group_object_count;
  return usage != nullptr && usage->object_count > limit &&
         usage->object_count - std::min(usage->largest_hash_object_count, usage->object_count) > limit / 2;
}

bool SplitPolicy::IsSettled(const MonitorState& state) const {
  return !IsEnabled(state.map.settings) ||
         (!has_pending_split_ && planned_count_ == ComputeNeededCount(state.map.nodes));
}

void SplitPolicy::PlanSplits(EpochBuilder& builder) {
  const GroupTree tree = builder.GetBase().map.groups.GetTree();
  if (!IsEnabled(builder.GetSettings()) || tree.root_count == 0 || clock_.now < next_time_) return;
  next_time_ = clock_.now + options_.split_interval;
  planned_count_ = ComputeNeededCount(builder.GetNodes());
  has_pending_split_ = false;
  epoch_split_count_ = 0;

  // All groups reach `full_depth`, and as many as are then lacking go one deeper. So a group that is not ready now
  // keeps its turn, and no group ends up more than twice as wide as another.
  int full_depth = 0;
  while (tree.GetWidth(full_depth + 1) <= planned_count_) ++full_depth;
  size_t expected_count = 0;
  for (const GroupId group : builder.GetGroupIds()) {
    expected_count += size_t{1} << std::max(full_depth - tree.GetDepth(group), 0);
  }
  std::vector<uint32_t> copy_counts;
  SplitSpace space(builder.GetBase().map, reports_);
  // Ascending IDs have descending widths.
  for (const GroupId group : builder.GetGroupIds()) {
    const int depth = tree.GetDepth(group);
    const bool is_extra = depth == full_depth && expected_count < planned_count_;
    if (depth >= full_depth && !is_extra && !HasTooManyObjects(group)) continue;
    if (copy_counts.empty()) copy_counts = CountCopies(builder);
    if (!RequestSplit(builder, group, copy_counts, space)) continue;
    has_pending_split_ = true;
    if (is_extra && builder.IsSplit(group)) ++expected_count;
  }
}

bool SplitPolicy::RequestSplit(EpochBuilder& builder, GroupId group, std::vector<uint32_t>& copy_counts,
                               SplitSpace& space) {
  const VoterSet voters = builder.GetRow(group).voters;
  // After a large addition this keeps the splits just ahead of the moves.
  const auto has_room = [&](Member voter) {
    return copy_counts[voter.node] < options_.max_copies_for_split && !builder.GetNode(voter.node).full;
  };
  if (!builder.GetBase().map.groups.GetTree().CanSplit(group) || !std::ranges::all_of(voters, has_room)) return false;

  busy_until_.resize(builder.GetNodes().size(), TimePoint::min());
  const auto has_time = [&](Member voter) { return busy_until_[voter.node] < clock_.now + options_.split_interval; };
  const GroupUsage* usage = reports_.GetUsage().Find(group);
  if (epoch_split_count_ == options_.splits_per_epoch || usage == nullptr || builder.IsRowEdited(group) ||
      !std::ranges::all_of(voters, has_time) || !CheckReadyForSplit(builder, reports_, group).ok()) {
    return true;
  }
  if (!space.ReserveSpace(group).ok()) return false;
  SplitGroup(builder, reports_, group);
  ++epoch_split_count_;
  const auto object_count = static_cast<int64_t>(std::min(usage->object_count, 100 * options_.max_group_object_count));
  for (const Member voter : voters) {
    ++copy_counts[voter.node];
    busy_until_[voter.node] =
        std::max(busy_until_[voter.node], clock_.now) + kTimePerSplit + kTimePerObject * object_count;
  }
  return true;
}

}  // namespace kaskade
