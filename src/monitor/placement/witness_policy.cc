#include "monitor/placement/witness_policy.h"

#include <algorithm>
#include <map>
#include <random>
#include <ranges>
#include <set>
#include <tuple>

#include "base/instrumentation.h"
#include "monitor/upgrade_policy.h"

namespace kaskade {
namespace {

using Selection = std::vector<WitnessCandidate>;

enum class LimitedDomain : uint8_t { kNone, kHost, kRack };

// A candidate with the numbers of better ones in its domains.
struct RankedCandidate {
  WitnessCandidate candidate;
  size_t host_turn = 0;
  size_t rack_turn = 0;
};

auto GetHostKey(const WitnessCandidate& candidate) {
  return std::tuple(candidate.rack, candidate.host, candidate.host.empty() ? candidate.node : 0);
}

// Takes `candidates` from their racks and hosts in turn, and returns the longest prefix of which no `domain` holds over
// a third.
Selection TakeFromDomainsInTurn(const Selection& candidates, LimitedDomain domain) {
  std::vector<RankedCandidate> ranked;
  for (const WitnessCandidate& candidate : candidates) ranked.push_back({candidate});
  const auto get_rank = [](const RankedCandidate& entry) {
    const WitnessCandidate& candidate = entry.candidate;
    return std::tuple(candidate.is_failed, entry.host_turn, !candidate.is_witness, !candidate.is_running,
                      candidate.node);
  };
  std::ranges::sort(ranked, {}, get_rank);
  std::map<decltype(GetHostKey({})), size_t> host_sizes;
  for (RankedCandidate& entry : ranked) entry.host_turn = host_sizes[GetHostKey(entry.candidate)]++;
  std::ranges::sort(ranked, {}, get_rank);
  std::map<std::string_view, size_t> rack_sizes;
  for (RankedCandidate& entry : ranked) entry.rack_turn = rack_sizes[entry.candidate.rack]++;
  const auto get_turn = [&](const RankedCandidate& entry) {
    return domain == LimitedDomain::kHost ? entry.host_turn : entry.rack_turn;
  };
  std::ranges::stable_sort(ranked, {},
                           [&](const RankedCandidate& entry) { return std::pair(get_turn(entry), entry.rack_turn); });
  Selection selection;
  size_t valid_count = 0;
  for (const RankedCandidate& entry : ranked | std::views::take(kMaxWitnessCount)) {
    selection.push_back(entry.candidate);
    const size_t count = selection.size();
    const size_t turn = get_turn(entry);
    if (domain == LimitedDomain::kNone || 3 * (turn + 1) <= count || (count == 5 && turn == 1)) valid_count = count;
  }
  selection.resize(valid_count);
  return selection;
}

LimitedDomain ChooseLimitedDomain(const Selection& candidates) {
  std::set<std::string_view> racks;
  for (const WitnessCandidate& candidate : candidates) racks.insert(candidate.rack);
  if (racks.size() >= 3) return LimitedDomain::kRack;
  std::set<decltype(GetHostKey({}))> hosts;
  for (const WitnessCandidate& candidate : candidates) hosts.insert(GetHostKey(candidate));
  return hosts.size() >= 3 ? LimitedDomain::kHost : LimitedDomain::kNone;
}

// Returns how many more witnesses may fail before a majority is lost.
ptrdiff_t CountToleratedFailures(const Selection& selection) {
  return std::ranges::count(selection, false, &WitnessCandidate::is_failed) -
         static_cast<ptrdiff_t>(GetWitnessMajority(selection.size()));
}

}  // namespace

std::vector<NodeId> SelectWitnesses(const std::vector<WitnessCandidate>& candidates, bool is_in_maintenance) {
  const LimitedDomain domain = ChooseLimitedDomain(candidates);
  Selection selection = TakeFromDomainsInTurn(candidates, domain);
  if (std::ranges::any_of(selection, &WitnessCandidate::is_failed)) {
    Selection healthy = candidates;
    std::erase_if(healthy, [](const WitnessCandidate& candidate) { return candidate.is_failed; });
    healthy = TakeFromDomainsInTurn(healthy, domain);
    if (healthy.size() >= kMinWitnessCount && CountToleratedFailures(healthy) > CountToleratedFailures(selection)) {
      selection = std::move(healthy);
    }
  }
  // Five is the only smaller number that keeps the rack limit.
  if (selection.size() == 6 && CountToleratedFailures(selection) <= 0 && !is_in_maintenance)
    selection.erase(std::ranges::find_if(selection, &WitnessCandidate::is_failed));
  std::vector<NodeId> nodes(selection.size());
  std::ranges::transform(selection, nodes.begin(), &WitnessCandidate::node);
  std::ranges::sort(nodes);
  return nodes;
}

bool WitnessPolicy::MayNameWitnesses() const {
  const MonitorState& state = log_.GetState();
  if (state.HasWitnesses() || state.map.epoch == 0) return true;
  if (!ListOutdatedServers(options_, log_, arbiter_).empty()) return false;
  // A full disk may have no room for its first witness file, and no node could then boot after a restart of the site.
  const std::vector<NodeId> nodes = ChooseNodes(EpochBuilder(state));
  const size_t writable_count =
      std::ranges::count_if(nodes, [&](NodeId node) { return !state.map.GetNode(node).full; });
  return writable_count >= GetRestartQuorum(nodes.size());
}

void WitnessPolicy::UpdateWitnesses(EpochBuilder& builder) const {
  if (!MayNameWitnesses()) return;
  const MonitorState& base = builder.GetBase();
  WitnessSet witnesses{.history_id = base.witnesses.history_id, .monitors = ListMonitors()};
  if (witnesses.history_id == 0) witnesses.history_id = std::mt19937_64(options_.seed ^ builder.GetEpoch())() | 1;
  std::vector<NodeId> absent_nodes;
  for (const NodeId node : ChooseNodes(builder)) {
    // Any process that has started by now will have seen all that its node is asked about this epoch.
    const WitnessStatus* status = acceptors_.FindStatus(MakeNodePeer(node));
    const Witness* named = base.FindWitness(MakeNodePeer(node));
    Witness witness = named != nullptr ? *named : Witness{node};
    if (status != nullptr) witness = {node, status->file_id, status->process_nonce};
    witnesses.nodes.push_back(witness);
    if (IsAbsent(builder, node)) absent_nodes.push_back(node);
  }
  if (witnesses.nodes.empty()) return;
  if (!absent_nodes.empty()) witnesses.absent_nodes.emplace() = std::move(absent_nodes);
  if (base.HasWitnesses() &&
      !std::ranges::equal(witnesses.nodes, base.witnesses.nodes, {}, &Witness::node, &Witness::node))
    KASKADE_COVER("monitor: witnesses changed");
  if (!base.HasWitnesses()) RaiseVersionForWitnesses(builder);
  builder.SetWitnesses(std::move(witnesses));
}

bool WitnessPolicy::HasTimedOut(const EpochBuilder& builder, NodeId node) const {
  return !builder.GetNode(node).up && !builder.GetBase().map.GetNode(node).up &&
         reports_.GetTimeSinceChange(node) >= options_.witness_replacement_delay;
}

// A paused witness keeps its connection, and is certain when it resumes. As an absent one it would also need monitors.
bool WitnessPolicy::IsAbsent(const EpochBuilder& builder, NodeId node) const {
  const MonitorState& base = builder.GetBase();
  const PeerId peer = MakeNodePeer(node);
  if (!base.map.HasVersion(ClusterVersion::kServersAfter030) || builder.GetNode(node).up ||
      acceptors_.IsAnswering(peer))
    return false;
  return base.witnesses.IsAbsent(node) || acceptors_.FindStatus(peer) == nullptr || HasTimedOut(builder, node);
}

std::vector<NodeId> WitnessPolicy::ChooseNodes(const EpochBuilder& builder) const {
  const MonitorState& base = builder.GetBase();
  const bool is_override = log_.IsOverriding();
  const std::vector<NodeId> silent_witnesses =
      is_override ? log_.GetCertifier().ListMissingWitnesses() : std::vector<NodeId>();
  Selection candidates;
  Selection out_candidates;
  std::vector<NodeId> running_nodes;
  for (NodeId node = 0; node < builder.GetNodes().size(); ++node) {
    const NodeRecord& record = builder.GetNode(node);
    const PeerId peer = MakeNodePeer(node);
    if (record.address.empty()) continue;
    const bool is_reachable = acceptors_.FindStatus(peer) != nullptr && !acceptors_.HasOtherHistoryId(peer) &&
                              (arbiter_.IsHeard(node) || acceptors_.IsAnswering(peer));
    const bool is_booting = record.incarnation == Incarnation(builder.GetEpoch()) && record.up;
    const NodeStatus* status = reports_.FindStatus(node);
    const bool may_sync = !Contains(silent_witnesses, node) && (status == nullptr || !status->slow);
    const bool is_running = is_booting || (is_reachable && may_sync && (record.up || is_override));
    const bool is_witness = base.FindWitness(peer) != nullptr;
    // Without its file ID a new witness would count as empty, and so use up a tolerated loss.
    if (!is_witness && acceptors_.FindStatus(peer) == nullptr && !KASKADE_PLANTED_BUG("name_unknown_witness")) continue;
    const bool is_failed = !is_running && (is_override || HasTimedOut(builder, node) || record.evicted);
    (record.in ? candidates : out_candidates)
        .push_back({node, record.rack, is_witness, is_running, is_failed, record.GetHost()});
    if (is_running) running_nodes.push_back(node);
  }
  std::ranges::sort(out_candidates, {}, [](const WitnessCandidate& candidate) {
    return std::tuple(!candidate.is_running, !candidate.is_witness, candidate.node);
  });
  for (const WitnessCandidate& candidate : out_candidates) {
    if (candidates.size() < kMinWitnessCount) candidates.push_back(candidate);
  }
  std::vector<NodeId> nodes = SelectWitnesses(candidates, base.map.settings.maintenance);
  const size_t running_count =
      std::ranges::count_if(nodes, [&](NodeId node) { return std::ranges::binary_search(running_nodes, node); });
  if (nodes.size() >= kMinWitnessCount && running_count >= GetWitnessMajority(nodes.size())) return nodes;
  // Rule E5: an override ends with witnesses that can certify, however few and in whichever racks.
  // Too few then grow with each node that starts.
  const size_t base_count = base.witnesses.nodes.size();
  const bool may_grow = base.HasWitnesses() && base_count < kMinWitnessCount && running_nodes.size() > base_count;
  if ((is_override && !running_nodes.empty()) || may_grow) {
    running_nodes.resize(std::min(running_nodes.size(), kMaxWitnessCount));
    return running_nodes;
  }
  nodes.resize(base.witnesses.nodes.size());
  std::ranges::transform(base.witnesses.nodes, nodes.begin(), &Witness::node);
  return nodes;
}

std::vector<NamedMonitor> WitnessPolicy::ListMonitors() const {
  const size_t heard_count = 1 + std::ranges::count_if(MakeMonitorPeers(options_.monitor_count),
                                                       [&](PeerId peer) { return acceptors_.IsAnswering(peer); });
  // Leaders that are cut off from each other would drop each other in turn.
  const Duration drop_delay =
      2 * heard_count > options_.monitor_count ? options_.monitor_drop_delay : options_.witness_replacement_delay;
  std::vector<NamedMonitor> monitors;
  for (uint32_t index = 0; index < options_.monitor_count; ++index) {
    const WitnessStatus* status = acceptors_.FindStatus(MakeMonitorPeer(index));
    const NamedMonitor* named = log_.GetState().FindMonitor(index);
    if (index == options_.index) {
      monitors.push_back({index, log_.GetCertifier().GetStatus().process_nonce});
    } else if (acceptors_.GetSilence(MakeMonitorPeer(index)) >= drop_delay) {
      continue;
    } else if (status != nullptr && acceptors_.IsAnswering(MakeMonitorPeer(index))) {
      monitors.push_back({index, status->process_nonce});
    } else if (named != nullptr) {
      monitors.push_back(*named);
    }
  }
  return monitors;
}

}  // namespace kaskade
