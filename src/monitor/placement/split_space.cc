#include "monitor/placement/split_space.h"

#include <algorithm>

#include "base/status.h"

namespace kaskade {
namespace {

constexpr double kMinSpareBytes = 256 << 10;  // The maintenance reserve of a full store holds these.

}  // namespace

// Until a child is reported, it has all group-local records of its nearest reported ancestor.
double SplitSpace::EstimateForkBytes(GroupId group) const {
  const GroupTree tree = map_.groups.GetTree();
  while (reports_.FindUsage(group) == nullptr && !tree.IsRoot(group)) group = tree.GetParent(group);
  const GroupUsage* usage = reports_.FindUsage(group);
  return usage != nullptr && usage->fork_bytes ? static_cast<double>(*usage->fork_bytes) : 0;
}

Status SplitSpace::ReserveSpace(GroupId group) {
  if (fork_bytes_.empty()) {
    fork_bytes_.resize(map_.nodes.size());
    for (const GroupId leaf : map_.groups.GetIds()) {
      for (const Member voter : map_.groups[leaf].voters) fork_bytes_[voter.node] += EstimateForkBytes(leaf);
    }
  }
  const double bytes = EstimateForkBytes(group);
  for (const Member voter : map_.groups[group].voters) {
    const NodeStatus* status = reports_.FindStatus(voter.node);
    if (status == nullptr ||
        fork_bytes_[voter.node] + bytes <= std::max(static_cast<double>(status->available_bytes) / 2, kMinSpareBytes))
      continue;
    return MakeError(StatusCode::kNoSpace,
                     "node {} lacks the space to copy the group-local records to the children of group {}", voter.node,
                     group);
  }
  for (const Member voter : map_.groups[group].voters) fork_bytes_[voter.node] += bytes;
  return {};
}

}  // namespace kaskade
