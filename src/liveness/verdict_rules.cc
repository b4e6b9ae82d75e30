#include "liveness/verdict_rules.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"

namespace kaskade::liveness {
namespace {

// The lag of other nodes counts up to this multiple of the current round trip, or up to the minimum.
constexpr int kSharedLagLimitFactor = 4;
constexpr Duration kMinSharedLagLimit = 25ms;
// Long round trips mean full queues, which drop packets before any stall has ended and been measured.
constexpr int kCongestionFactor = 16;

}  // namespace

Verdict VerdictRules::JudgeNode(NodeId node, Duration shared_lag) const {
  const Evidence& evidence = state_.nodes[node].evidence;
  const Duration stretch = ComputeSilenceStretch(node, shared_lag);
  if (HasCrashed(node)) {
    KASKADE_COVER("liveness.verdict_crashed");
    return Verdict::kCrashed;
  }
  // A timeout that stretches later does not undo the verdict; only an answer does.
  const bool stays_silent =
      evidence.verdict == Verdict::kSilent &&
      evidence.probe.GetSilence(state_.GetTime()) >= state_.options.probe_timeout &&
      std::ranges::any_of(evidence.witnesses, [&](const Witness& witness) { return IsCredible(witness, false); });
  if (stays_silent || IsSilent(evidence, state_.options.probe_timeout + stretch, kSilenceWitnessCount)) {
    KASKADE_COVER("liveness.verdict_silent");
    return Verdict::kSilent;
  }
  if (const Duration timeout = state_.options.partition_timeout + stretch; IsSilent(evidence, timeout, 1)) {
    // Either all other domains have failed, or this monitor is cut off with the witness. In the second case, another
    // monitor marks the witness down within `cut_off_timeout`.
    const bool hears_one_domain = state_.GetTime() - state_.other_domain_heartbeat_time > timeout / 2;
    const bool is_deferred = hears_one_domain && state_.defers_to_other_monitors &&
                             evidence.probe.GetSilence(state_.GetTime()) < state_.options.cut_off_timeout + stretch;
    return is_deferred ? Verdict::kDeferred : Verdict::kSilent;
  }
  return JudgePartition(node, shared_lag);
}

Duration VerdictRules::ComputeSilenceStretch(NodeId node, Duration shared_lag) const {
  const Duration limit = kSharedLagLimitFactor * state_.round_trip_times.GetCurrentValue(state_.GetTime());
  return ComputeStretch(node, shared_lag, std::max(limit, kMinSharedLagLimit));
}

bool VerdictRules::IsCredible(const Witness& witness, bool is_alone) const {
  if (2 * state_.up_count <= state_.used_count) return true;
  return state_.nodes[witness.node].evidence.up && !(is_alone && state_.MayHaveStaleConnections(witness.node));
}

Duration VerdictRules::ComputeStretch(NodeId node, Duration shared_lag, Duration limit) const {
  const NodeState& state = state_.nodes[node];
  const TimePoint now = state_.GetTime();
  const Duration lag_of_others =
      std::min(limit, std::max(shared_lag, state_.round_trip_times.GetLocalValue(node, state.domain, now)));
  const Duration lag = std::max({lag_of_others, state_.lag_meter.GetRecentLag(), state.lag,
                                 state_.round_trip_times.GetOwnValue(node, state.domain, now)});
  const bool is_booting = state.heard_incarnation != state.evidence.incarnation;
  return state_.options.lag_factor * lag + (is_booting ? state_.options.boot_timeout : Duration{});
}

Verdict VerdictRules::JudgePartition(NodeId node, Duration shared_lag) const {
  // Each further loss on a connection doubles its stall.
  const Duration stretch = ComputeStretch(node, shared_lag, Duration::max()) +
                           state_.options.lag_factor * state_.loss_estimator.GetStallTime(state_.GetTime());
  // With a large stretch, single connections stall for as long without any fault of the node.
  if (stretch < state_.options.lone_partition_timeout &&
      IsCutOffAlone(node, state_.options.lone_partition_timeout + stretch)) {
    KASKADE_COVER("liveness.verdict_cut_off_alone");
    return Verdict::kPartitioned;
  }
  const Duration timeout =
      state_.options.partition_timeout + stretch + kCongestionFactor * state_.cluster_round_trip_time;
  return IsPartitioned(state_.nodes[node].evidence, timeout) ? Verdict::kPartitioned : Verdict::kNone;
}

bool VerdictRules::HasCrashed(NodeId node) const {
  const Evidence& evidence = state_.nodes[node].evidence;
  if (state_.MayHaveStaleConnections(node) && evidence.disconnect_count < 2) return false;
  // A dying process closes its oldest connections, those to the monitors, last; so two fresh resets suffice.
  if (evidence.disconnect_count == 0) {
    return std::ranges::count_if(evidence.witnesses, [&](const Witness& witness) {
             return witness.disconnected && state_.nodes[witness.node].evidence.up &&
                    !state_.IsUnresponsive(witness.node) && !state_.MayHaveStaleConnections(witness.node) &&
                    !evidence.probe.HasAnsweredProbeSentAfter(witness.first_time);
           }) >= 2;
  }
  const auto witness_count = std::ranges::count_if(evidence.witnesses, &Witness::disconnected);
  if (evidence.disconnect_count == 1) return witness_count >= 2;
  return witness_count >= 1 || (state_.up_count == state_.suspects.size() && state_.LacksHeartbeats(evidence));
}

bool VerdictRules::IsSilent(const Evidence& evidence, Duration timeout, size_t witness_count) const {
  const TimePoint now = state_.GetTime();
  const Duration silence = evidence.probe.GetSilence(now);
  // The control probe must be recent, or it could have passed just before this monitor was cut off.
  const auto has_answered = [&](const Witness& witness) {
    const TimePoint since = std::max(witness.first_time, now - timeout / 2);
    return IsCredible(witness, witness_count == 1) &&
           state_.nodes[witness.node].evidence.probe.HasAnsweredProbeSentAfter(since);
  };
  return silence >= timeout &&
         std::cmp_greater_equal(std::ranges::count_if(evidence.witnesses, has_answered), witness_count);
}

bool VerdictRules::MayMarkPartitioned() const { return 3 * state_.up_count > 2 * state_.used_count; }

bool VerdictRules::IsCutOffAlone(NodeId node, Duration timeout) const {
  const auto is_conclusive = [&](const Witness& witness) {
    const Evidence& about_witness = state_.nodes[witness.node].evidence;
    // A retraction would have come before that answer, on the same connection.
    return !witness.disconnected && about_witness.up &&
           about_witness.probe.HasAnsweredProbeSentAfter(witness.first_time + timeout) &&
           std::ranges::all_of(about_witness.witnesses, [&](const Witness& other) { return other.node == node; });
  };
  const std::vector<Witness>& witnesses = state_.nodes[node].evidence.witnesses;
  return MayMarkPartitioned() && std::ranges::count_if(witnesses, is_conclusive) >= (state_.domain_count > 3 ? 3 : 2);
}

bool VerdictRules::IsPartitioned(const Evidence& evidence, Duration timeout) const {
  if (!MayMarkPartitioned()) return false;
  const TimePoint now = state_.GetTime();
  return std::ranges::count_if(evidence.witnesses, [&](const Witness& witness) {
           const Evidence& about_witness = state_.nodes[witness.node].evidence;
           return witness.last_time - witness.first_time >= timeout && about_witness.up &&
                  about_witness.probe.HasAnsweredProbeSentAfter(now - timeout / 2) &&
                  about_witness.witnesses.size() < evidence.witnesses.size();
         }) >= 2;
}

}  // namespace kaskade::liveness
