#include "monitor/admin/down_marks.h"

#include <algorithm>

#include "base/status.h"

namespace kaskade {
namespace {

constexpr Epoch kUp = UINT64_MAX;

}  // namespace

void DownMarkTable::HandleDelta(const MapDelta& delta) {
  if (delta.base_epoch == 0) {
    snapshot_epoch_ = delta.epoch;
    down_epochs_.clear();
  }
  for (const auto& [node, record] : delta.nodes) {
    if (node >= down_epochs_.size()) down_epochs_.resize(node + 1, 0);
    down_epochs_[node] = record.up ? kUp : std::min(down_epochs_[node], delta.epoch);
  }
}

Status DownMarkTable::CheckNodeStayedDown(NodeId node, Epoch plan_epoch, TimePoint plan_time) const {
  const auto refuse = [&](const char* cause) {
    return MakeError(StatusCode::kConditionFailed,
                     "node {} {} since the plan was made, and may hold newer writes; try again", node, cause);
  };
  if (snapshot_epoch_ > plan_epoch) return refuse("may have been up in epochs that the monitor has missed");
  if (node < down_epochs_.size() && down_epochs_[node] > plan_epoch) return refuse("has been up");
  if (arbiter_.GetContactTime(node) > plan_time) return refuse("is marked down, but has been running");
  return {};
}

}  // namespace kaskade
