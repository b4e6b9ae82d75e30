#pragma once

#include "liveness/arbiter_state.h"

namespace kaskade::liveness {

// One witness may be in the monitor's own rack, and cut off together with it.
inline constexpr size_t kSilenceWitnessCount = 2;

// Decides whether a suspect has failed (docs/failure-detection.md). It sends nothing and changes no state.
class VerdictRules {
 public:
  explicit VerdictRules(const ArbiterState& state) : state_(state) {}

  Verdict JudgeNode(NodeId node, Duration shared_lag) const;
  // Witnesses are probed throughout a suspicion. If all answer quickly, an earlier overload of other nodes is over.
  Duration ComputeSilenceStretch(NodeId node, Duration shared_lag) const;
  // Nodes that were cut off together with this monitor accuse all others, also for a while after the partition heals.
  bool IsCredible(const Witness& witness, bool is_alone) const;

 private:
  // Returns what is added to a timeout for `node`. The lag of other nodes counts up to `limit`.
  Duration ComputeStretch(NodeId node, Duration shared_lag, Duration limit) const;
  Verdict JudgePartition(NodeId node, Duration shared_lag) const;
  bool HasCrashed(NodeId node) const;
  bool IsSilent(const Evidence& evidence, Duration timeout, size_t witness_count) const;
  bool MayMarkPartitioned() const;
  // Whether peers in three domains, or in both others, cannot reach `node`, and no other node accuses them. An overload
  // or a lossy network spreads accusations over many nodes, so this case needs less time than IsPartitioned.
  bool IsCutOffAlone(NodeId node, Duration timeout) const;
  // Whether peers in two domains cannot reach a node that this monitor may still reach. If the accusations are mutual,
  // the side with more accusers loses.
  bool IsPartitioned(const Evidence& evidence, Duration timeout) const;

  const ArbiterState& state_;
};

}  // namespace kaskade::liveness
