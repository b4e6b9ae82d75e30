#include "store/scrub/scrub_coverage.h"

#include <algorithm>
#include <utility>

namespace kaskade {

void ScrubCoverage::StartPass(const StoreState& state) {
  running = {.start_unix_us = ReadSystemClock().unix_us};
  for (const auto& [id, group] : state.groups) {
    const GroupSnapshot& snapshot = group->header.snapshot;
    const bool has_history = snapshot.lineage != kNoLineage && snapshot.lineage != kDamagedLineage;
    if (has_history && group->records.counts().missing_count == 0)
      running.groups.push_back({group->header.instance, snapshot.lineage, snapshot.applied.index});
  }
}

void ScrubCoverage::FinishPass() { finished = std::exchange(running, {}); }

LogIndex ScrubCoverage::GetScrubbedIndex(const StoreState& state, GroupId group, uint64_t now_unix_us) const {
  const auto storage = state.groups.find(group);
  const uint64_t lifetime_us = 2 * ToMicroseconds(state.context.options.scrub_period);
  if (storage == state.groups.end() || now_unix_us > finished.start_unix_us + lifetime_us) return 0;
  const auto& header = storage->second->header;
  const auto found = std::ranges::find(finished.groups, header.instance, &Group::instance);
  return found != finished.groups.end() && found->lineage == header.snapshot.lineage ? found->applied_index : 0;
}

}  // namespace kaskade
