#include "monitor/epochs/map_history.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "base/instrumentation.h"
#include "map/ballot.h"

namespace kaskade {
namespace {

Epoch GetRunRadius(Epoch epoch) { return kMinEpochSkip / 2 * (GetFollowingEpoch(epoch) - epoch); }

Epoch FindOldestKnownAncestor(const MonitorState& state) {
  Epoch epoch = state.gaps.empty() ? state.map.epoch : state.gaps.front().before;
  for (const GroupRow& row : state.map.groups) epoch = std::min(epoch, row.term.value());
  return epoch;
}

// Each node counts for the candidates that have the highest of its epochs that any candidate has.
std::vector<size_t> CountFollowers(std::span<const CandidateState> candidates,
                                   const std::vector<std::vector<Epoch>>& epochs_by_node) {
  std::vector<Epoch> oldest_ancestors;
  for (const CandidateState& candidate : candidates) {
    oldest_ancestors.push_back(FindOldestKnownAncestor(*candidate.state));
  }
  std::vector<size_t> follower_counts(candidates.size());
  for (const std::vector<Epoch>& epochs : epochs_by_node) {
    std::vector<Epoch> common_epochs(candidates.size());
    for (size_t index = 0; index < candidates.size(); ++index) {
      const MonitorState& state = *candidates[index].state;
      for (const Epoch epoch : epochs) {
        const bool is_ancestor = epoch >= oldest_ancestors[index] && MayDescendFrom(state, epoch);
        if (is_ancestor || AreInSameRun(epoch, state.map.epoch)) {
          common_epochs[index] = std::max(common_epochs[index], epoch);
        }
      }
    }
    const Epoch highest_epoch = std::ranges::max(common_epochs);
    for (size_t index = 0; index < candidates.size(); ++index) {
      if (highest_epoch != 0 && common_epochs[index] == highest_epoch) ++follower_counts[index];
    }
  }
  return follower_counts;
}

}  // namespace

bool AreInSameRun(Epoch first, Epoch second) {
  const auto [lower, higher] = std::minmax(first, second);
  return higher - lower <= GetRunRadius(lower);
}

bool MayDescendFrom(const MonitorState& state, Epoch epoch) {
  return epoch <= state.map.epoch && !state.IsSkipped(epoch);
}

bool DescendsFrom(const MonitorState& state, Epoch epoch) {
  return MayDescendFrom(state, epoch) && epoch >= FindOldestKnownAncestor(state);
}

bool IsLostEpochClaim(const MonitorState& state, NodeId node, Epoch epoch) {
  const NodeRecord& record = state.map.GetNode(node);
  // Another history may have reused the ID of a removed node. Release 0244dab records no gaps, so an `epoch` without
  // ballots may be that of the removed store itself, and counts only if the gaps up to the upgrade are lost too.
  const bool has_lost_gaps = !state.gaps.empty() && AllowsBallots(state.gaps.front().before);
  const bool is_unused_id =
      record.generation == 0 || (record.address.empty() && (AllowsBallots(epoch) || has_lost_gaps));
  const bool is_unknown_node = epoch != 0 && epoch <= state.map.epoch && is_unused_id;
  return state.IsSkipped(epoch) || (is_unknown_node && !DescendsFrom(state, epoch));
}

std::vector<EpochGap> MakeRebuiltGaps(std::vector<EpochGap> gaps, Epoch continued_epoch,
                                      const std::vector<Epoch>& merged_epochs, Epoch epoch) {
  gaps.push_back({continued_epoch + GetRunRadius(continued_epoch), epoch});
  for (const Epoch merged_epoch : merged_epochs) {
    if (!IsInGap(gaps, merged_epoch)) continue;
    auto position = std::ranges::upper_bound(gaps, merged_epoch, {}, &EpochGap::after);
    const EpochGap gap = *position;
    const Epoch radius = GetRunRadius(merged_epoch);
    position = gaps.erase(position);
    if (merged_epoch + radius < gap.after) position = gaps.insert(position, {merged_epoch + radius, gap.after});
    if (gap.before + radius < merged_epoch) gaps.insert(position, {gap.before, merged_epoch - radius});
  }
  return gaps;
}

const CandidateState& ChooseBaseState(std::span<const CandidateState> candidates,
                                      const std::vector<std::vector<Epoch>>& epochs_by_node) {
  if (KASKADE_PLANTED_BUG("rebuild_from_diverged_map")) {
    return *std::ranges::max_element(candidates, {}, [](const auto& candidate) { return candidate.state->map.epoch; });
  }
  const std::vector<size_t> follower_counts = CountFollowers(candidates, epochs_by_node);
  const auto get_rank = [&](size_t index) {
    return std::tuple(!candidates[index].state->map.groups.empty(), follower_counts[index]);
  };
  size_t best = std::ranges::max(std::views::iota(size_t{0}, candidates.size()), {}, get_rank);
  for (size_t index = best + 1; index < candidates.size(); ++index) {
    const MonitorState& state = *candidates[index].state;
    const Epoch best_epoch = candidates[best].state->map.epoch;
    if (get_rank(index) == get_rank(best) && state.map.epoch > best_epoch && !state.IsSkipped(best_epoch)) best = index;
  }
  return candidates[best];
}

}  // namespace kaskade
