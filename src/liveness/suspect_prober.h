#pragma once

#include <map>

#include "liveness/arbiter_state.h"
#include "liveness/verdict_rules.h"
#include "map/cluster_map.h"
#include "wire/network.h"

namespace kaskade::liveness {

// Sends a monitor's probes to suspects and their witnesses, and recruits further witnesses.
class SuspectProber {
 public:
  SuspectProber(ArbiterState& state, const VerdictRules& rules, const ClusterMap& map, Network& network)
      : state_(state), rules_(rules), map_(map), network_(network) {}

  void SendProbe(NodeId node);
  void SendProbeIfDue(NodeId node, Duration interval);
  // Racks fail as a whole, so one silent node is a reason to probe its neighbours before any request misses them.
  void SuspectDomain(uint32_t domain);
  // The answers to these control probes show that neither the witnesses of `node` nor this monitor are cut off.
  // Recruits more witnesses while fewer than `min_count` respond.
  void ProbeWitnesses(NodeId node, size_t min_count);

 private:
  // Asks responsive nodes in domains that have no responsive witness.
  void RecruitWitnesses(NodeId suspect);

  ArbiterState& state_;
  const VerdictRules& rules_;
  const ClusterMap& map_;
  Network& network_;
  NodeId recruit_cursor_ = 0;
  std::map<uint32_t, TimePoint> next_domain_probe_times_;
};

}  // namespace kaskade::liveness
