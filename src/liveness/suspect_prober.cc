#include "liveness/suspect_prober.h"

#include <algorithm>
#include <vector>

#include "base/instrumentation.h"

namespace kaskade::liveness {
namespace {

constexpr size_t kMaxControlProbes = 3;      // Witnesses of one suspect that the monitor probes.
constexpr size_t kRecruitedWitnesses = 2;    // Nodes asked at a time to probe a suspect that nobody has reported.
constexpr size_t kMaxRecruitAttempts = 256;  // Node IDs may be consecutive in each rack.

}  // namespace

void SuspectProber::SendProbe(NodeId node) {
  network_.Send(MakeNodePeer(node), state_.nodes[node].evidence.probe.MakeProbe(state_.GetTime(), map_.epoch));
}

void SuspectProber::SendProbeIfDue(NodeId node, Duration interval) {
  const ProbeState& probe = state_.nodes[node].evidence.probe;
  // TCP repeats a lone lost segment only after 200 ms, but at once when a later one is acknowledged.
  const bool is_early = probe.GetSilence(state_.GetTime()) < state_.options.probe_timeout;
  const Duration retry_interval = is_early ? state_.options.probe_timeout / 4 : state_.options.report_interval;
  if (state_.GetTime() >= probe.GetNextSendTime(interval, retry_interval)) SendProbe(node);
}

void SuspectProber::SuspectDomain(uint32_t domain) {
  TimePoint& next_time = next_domain_probe_times_[domain];
  if (state_.GetTime() < next_time) return;
  next_time = state_.GetTime() + state_.options.evidence_lifetime;
  for (NodeId node = 0; node < state_.nodes.size(); ++node) {
    if (state_.nodes[node].domain != domain || !state_.nodes[node].evidence.up) continue;
    SendProbeIfDue(node, state_.options.probe_interval);
    state_.suspects.insert(node);
  }
}

void SuspectProber::ProbeWitnesses(NodeId node, size_t min_count) {
  Evidence& evidence = state_.nodes[node].evidence;
  size_t control_count = 0;
  for (const Witness& witness : evidence.witnesses) {
    SendProbeIfDue(witness.node, state_.options.probe_timeout / 4);
    if (!state_.IsUnresponsive(witness.node) && rules_.IsCredible(witness, false) &&
        ++control_count == kMaxControlProbes)
      break;
  }
  const bool missed = state_.IsUnresponsive(node) || evidence.disconnect_count > 1;
  if (control_count < min_count && missed && state_.GetTime() >= evidence.next_recruit_time) {
    evidence.next_recruit_time = state_.GetTime() + state_.options.report_interval;
    RecruitWitnesses(node);
  }
}

void SuspectProber::RecruitWitnesses(NodeId suspect) {
  std::vector<uint32_t> domains = {state_.nodes[suspect].domain};
  for (const Witness& witness : state_.nodes[suspect].evidence.witnesses) {
    if (!state_.IsUnresponsive(witness.node)) domains.push_back(state_.nodes[witness.node].domain);
  }
  size_t recruited_count = 0;
  for (size_t attempt = 0; attempt < std::min(kMaxRecruitAttempts, state_.nodes.size()); ++attempt) {
    recruit_cursor_ = (recruit_cursor_ + 1) % state_.nodes.size();
    const NodeState& recruit = state_.nodes[recruit_cursor_];
    if (!recruit.evidence.up || Contains(domains, recruit.domain) || state_.IsUnresponsive(recruit_cursor_)) continue;
    KASKADE_COVER("liveness.witness_recruited");
    network_.Send(MakeNodePeer(recruit_cursor_), SuspicionHint{suspect});
    domains.push_back(recruit.domain);
    if (++recruited_count == kRecruitedWitnesses) return;
  }
}

}  // namespace kaskade::liveness
