#pragma once

// A restored store lets the map fork, so a higher epoch is not always a newer one. Each leader commits a run of
// consecutive epochs at a random distance from the last, so the gaps of a state tell which epochs it descends from.

#include <span>
#include <string>
#include <vector>

#include "monitor/state.h"

namespace kaskade {

// The least number of epochs that a new leader skips.
inline constexpr Epoch kMinEpochSkip = Epoch{1} << 20;

// The epochs without ballots are divided into eras (see EraPolicy). The skips of 1,024 new leaders fit into half an
// era.
inline constexpr Epoch kEraLength = Epoch{1} << 43;
constexpr Epoch GetEraStart(Epoch epoch) { return epoch - epoch % kEraLength; }

// Whether two epochs are so close that one leader has committed both.
bool AreInSameRun(Epoch first, Epoch second);

// Whether `state` is at `epoch`, or follows it as far as its gaps show.
bool MayDescendFrom(const MonitorState& state, Epoch epoch);
// Like MayDescendFrom, but false for an `epoch` that is older than all that the gaps and terms of `state` show. Old
// gaps are dropped, and a rebuild by release 0244dab or from a node's map keeps none.
bool DescendsFrom(const MonitorState& state, Epoch epoch);

// Whether `node` proves with `epoch`, the newest that it has seen, that `state` lacks epochs below its own. A node gets
// no epoch before its first boot, so this is also known where the gaps of `state` are incomplete.
bool IsLostEpochClaim(const MonitorState& state, NodeId node, Epoch epoch);

// Returns the gaps of a state that is rebuilt at `epoch` from one with `gaps`. It descends from the epochs through
// `continued_epoch` that are not in `gaps`, and from the run of each of `merged_epochs`.
std::vector<EpochGap> MakeRebuiltGaps(std::vector<EpochGap> gaps, Epoch continued_epoch,
                                      const std::vector<Epoch>& merged_epochs, Epoch epoch);

// A state from which a rebuild may start.
struct CandidateState {
  const MonitorState* state = nullptr;
  std::string source;  // Such as "etcd".
};

// Returns the newest of `candidates` in the history that most nodes are in; of several such histories, the first.
// `epochs_by_node` has the epochs that each node is known to have seen. Requires: `candidates` is not empty.
const CandidateState& ChooseBaseState(std::span<const CandidateState> candidates,
                                      const std::vector<std::vector<Epoch>>& epochs_by_node);

}  // namespace kaskade
