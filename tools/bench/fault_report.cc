#include "bench/fault_report.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <utility>

#include "bench/fault_state.h"
#include "bench/histogram.h"
#include "bench/key_space.h"
#include "bench/payload.h"
#include "map/cluster_map.h"

namespace kaskade {
namespace {

using Json = nlohmann::ordered_json;

constexpr uint64_t kUnaffectedIntervalNs = 3'000'000'000;
constexpr uint64_t kSettleTimeNs = 1'000'000'000;
constexpr size_t kMaxSlowestGroupCount = 30;
// A down mark this soon after a node's fault has ended still rests on evidence from during the fault.
constexpr uint64_t kLateMarkMarginNs = 1'000'000'000;

// The longest waits in one group; nothing if it had no such request.
struct LongestWaits {
  void Add(bool is_write, uint64_t wait_ns) {
    std::optional<uint64_t>& longest = is_write ? write_ns : read_ns;
    longest = std::max(longest.value_or(0), wait_ns);
  }
  void AddTo(WaitHistograms& histograms) const {
    if (read_ns) histograms.reads.Add(*read_ns);
    if (write_ns) histograms.writes.Add(*write_ns);
  }

  std::optional<uint64_t> read_ns;
  std::optional<uint64_t> write_ns;
};

struct MissedWrites {
  uint64_t key_count = 0;
  uint64_t bytes = 0;
};

// Whether `node` had a fault at some time from `start_ns` to `end_ns`, or just before.
bool IsExplainedByFault(const ClusterRecord& cluster, NodeId node, uint64_t start_ns, uint64_t end_ns) {
  FaultState state;
  uint64_t explained_until_ns = 0;
  for (const FaultRecord& fault : cluster.faults) {
    if (fault.injected_ns > end_ns || !Contains(fault.nodes, node)) continue;
    const bool was_dead = state.IsDead({Component::Kind::kNode, node});
    const bool was_faulted = state.IsFaulted(node);
    state.Apply(fault);
    // A snapshot pauses the node briefly.
    if (was_faulted || fault.fault.action == FaultAction::kSnapshot) {
      explained_until_ns = std::max(explained_until_ns, fault.injected_ns + kLateMarkMarginNs);
    }
    if (!was_dead || fault.fault.action != FaultAction::kRestart) continue;
    // Until its boot is committed, a mark concerns the process that died.
    const auto boot = std::ranges::find_if(cluster.node_events, [&](const NodeEvent& event) {
      return event.node == node && event.kind == NodeEvent::Kind::kBoot && event.time_ns > fault.injected_ns;
    });
    explained_until_ns = std::max(explained_until_ns, boot == cluster.node_events.end() ? kNeverNs : boot->time_ns);
  }
  return state.IsFaulted(node) || start_ns < explained_until_ns;
}

// Computes the report of one fault, over its window: until the next later fault, or the end of the run.
class FaultAnalysis {
 public:
  FaultAnalysis(const Workload& workload, const RunRecord& record, size_t index);
  Json BuildReport();

 private:
  struct Group {
    const AffectedGroup* affected = nullptr;  // Null unless this fault affects it.
    bool affected_by_any = false;             // By this or a simultaneous fault.
    bool excused = false;
    bool was_excused = false;    // Before this fault.
    uint64_t outage_end_ns = 0;  // The latest time, up to this fault, at which it was excused.
    bool peered = false;
    bool had_waiting_write = false;      // At the time of the fault.
    uint64_t first_write_ns = kNeverNs;  // The end of the first successful write after the fault.
    const Sample* slowest_write = nullptr;
    LongestWaits waits;
    LongestWaits probe_waits;
    std::vector<LongestWaits> generator_waits;
    // Its new primaries, each with the end of the first write of that term or a later one.
    std::vector<std::pair<const TermEvent*, std::optional<uint64_t>>> new_primaries;
  };

  bool IsInWindow(uint64_t time_ns) const { return time_ns >= fault_.injected_ns && time_ns < end_ns_; }
  // Applies the faults up to this one, and records which groups they have excused, and until when.
  void ReplayOutages();
  // Returns the index of `group` or of its ancestor.
  size_t FindGroupIndex(GroupId group) const;
  void AddSample(const Sample& sample);
  void AddToNewPrimaries(const Sample& sample);
  // With `generator`, only its requests count.
  Json FormatStall(LongestWaits Group::* waits, Histogram WaitHistograms::* kind,
                   std::optional<uint32_t> generator = {}) const;
  Json FormatGeneratorStalls() const;
  Json FormatSlowestGroups() const;
  Json FormatMapToWrite() const;
  Json FormatResumeTimes() const;
  std::optional<uint64_t> FindMapTime() const;
  std::optional<uint64_t> FindCleanTime() const;
  MissedWrites ComputeMissedWrites() const;
  Json FormatElapsed(std::optional<uint64_t> time_ns, double unit_ms) const;

  const Workload& workload_;
  const RunRecord& record_;
  const ClusterRecord& cluster_;
  const FaultRecord& fault_;
  uint64_t end_ns_ = kNeverNs;
  std::optional<uint64_t> clean_ns_;
  // Those that this, a simultaneous or an earlier fault affects, and last one for all others.
  std::vector<Group> groups_;
  boost::unordered_flat_map<GroupId, size_t> group_indexes_;
  Histogram unaffected_writes_;
  WaitHistograms until_clean_;
  WaitHistograms available_;  // Of the load in all groups that are not excused, from kSettleTimeNs after the fault.
  WaitHistograms settled_;    // Of the affected groups, from kSettleTimeNs after the fault.
};

FaultAnalysis::FaultAnalysis(const Workload& workload, const RunRecord& record, size_t index)
    : workload_(workload), record_(record), cluster_(record.cluster), fault_(cluster_.faults[index]) {
  for (const FaultRecord& other : cluster_.faults) {
    if (other.planned_ns > fault_.planned_ns) {
      end_ns_ = std::min(end_ns_, other.injected_ns);
      continue;
    }
    for (const AffectedGroup& affected : other.groups) {
      if (group_indexes_.try_emplace(affected.group, groups_.size()).second) groups_.emplace_back();
      groups_[FindGroupIndex(affected.group)].affected_by_any |= other.planned_ns == fault_.planned_ns;
    }
  }
  groups_.emplace_back();
  end_ns_ = std::max(end_ns_, fault_.injected_ns);
  for (const AffectedGroup& affected : fault_.groups) {
    Group& group = groups_[FindGroupIndex(affected.group)];
    group.affected = &affected;
    group.generator_waits.resize(record.generator_count);
  }
  ReplayOutages();
  for (const TermEvent& event : cluster_.term_events) {
    Group& group = groups_[FindGroupIndex(event.group)];
    if (group.affected == nullptr || !IsInWindow(event.time_ns)) continue;
    group.peered = true;
    if (event.primary_changed && event.probed && !group.excused) group.new_primaries.emplace_back(&event, std::nullopt);
  }
  clean_ns_ = FindCleanTime();
}

void FaultAnalysis::ReplayOutages() {
  FaultState state;
  for (auto first = cluster_.faults.begin();
       first != cluster_.faults.end() && first->planned_ns <= fault_.planned_ns;) {
    const auto last = std::ranges::upper_bound(cluster_.faults, first->planned_ns, {}, &FaultRecord::planned_ns);
    const std::span simultaneous_faults(std::exchange(first, last), last);
    for (const FaultRecord& fault : simultaneous_faults) state.Apply(fault);
    for (Group& group : groups_) group.was_excused = group.excused;
    for (const FaultRecord& fault : simultaneous_faults) {
      const uint64_t time_ns = fault.planned_ns == fault_.planned_ns ? fault_.injected_ns : fault.injected_ns;
      for (const AffectedGroup& affected : fault.groups) {
        Group& group = groups_[FindGroupIndex(affected.group)];
        group.excused = state.IsExcused(affected.group, affected.members);
        if (group.was_excused) group.outage_end_ns = time_ns;
      }
    }
  }
}

size_t FaultAnalysis::FindGroupIndex(GroupId group) const {
  while (!group_indexes_.contains(group) && !cluster_.tree.IsRoot(group)) group = cluster_.tree.GetParent(group);
  const auto found = group_indexes_.find(group);
  return found != group_indexes_.end() ? found->second : group_indexes_.size();
}

void FaultAnalysis::AddSample(const Sample& sample) {
  const Operation& operation = sample.operation;
  if (!sample.IsMeasured() || operation.end_ns < fault_.injected_ns) return;
  AddToNewPrimaries(sample);
  const uint64_t scheduled_ns = sample.GetScheduledNs();
  Group& group = groups_[FindGroupIndex(sample.group)];
  if (operation.IsWrite()) {
    group.had_waiting_write |= scheduled_ns <= fault_.injected_ns;
    if (!sample.HasFailed()) group.first_write_ns = std::min(group.first_write_ns, operation.end_ns);
  }
  if (scheduled_ns >= end_ns_) return;
  if (sample.IsLoad() && scheduled_ns >= fault_.injected_ns && operation.end_ns < end_ns_) {
    if (scheduled_ns < clean_ns_.value_or(kNeverNs)) until_clean_.Add(sample);
    if (!group.affected_by_any && !group.excused && operation.IsWrite() &&
        scheduled_ns < fault_.injected_ns + kUnaffectedIntervalNs) {
      unaffected_writes_.Add(GetWaitNs(sample));
    }
  }
  // What a request waits after the window belongs to the next fault, and while its group was excused to none.
  const uint64_t start_ns = std::max(scheduled_ns, group.outage_end_ns);
  const uint64_t wait_ns = sample.HasFailed() ? kNeverNs : std::min(operation.end_ns, end_ns_) - start_ns;
  const bool is_settled = !group.excused && scheduled_ns >= fault_.injected_ns + kSettleTimeNs;
  if (is_settled && sample.IsLoad()) (operation.IsWrite() ? available_.writes : available_.reads).Add(wait_ns);
  if (group.affected == nullptr) return;
  if (operation.IsWrite() && wait_ns >= group.waits.write_ns.value_or(0)) group.slowest_write = &sample;
  group.waits.Add(operation.IsWrite(), wait_ns);
  group.generator_waits[sample.generator].Add(operation.IsWrite(), wait_ns);
  if (is_settled) (operation.IsWrite() ? settled_.writes : settled_.reads).Add(wait_ns);
  if (sample.purpose == Sample::Purpose::kProbe) group.probe_waits.Add(operation.IsWrite(), wait_ns);
}

void FaultAnalysis::AddToNewPrimaries(const Sample& sample) {
  if (!sample.operation.IsWrite()) return;
  for (auto& [event, first_write_ns] : groups_[FindGroupIndex(sample.group)].new_primaries) {
    if (!cluster_.tree.IsAncestorOrSelf(event->group, sample.group)) continue;
    if (sample.term >= event->term) {
      first_write_ns = std::min(first_write_ns.value_or(kNeverNs), sample.operation.end_ns);
    } else if (sample.HasFailed() && !first_write_ns) {
      first_write_ns = kNeverNs;
    }
  }
}

// Groups outside the probed sample see few requests and would lower the quantiles, so they count only for the maximum.
Json FaultAnalysis::FormatStall(LongestWaits Group::* waits, Histogram WaitHistograms::* kind,
                                std::optional<uint32_t> generator) const {
  WaitHistograms probed;
  WaitHistograms all;
  for (const Group& group : groups_) {
    if (group.affected == nullptr || group.excused) continue;
    const LongestWaits& longest = generator ? group.generator_waits[*generator] : group.*waits;
    const uint32_t prober = GetProbingGenerator(group.affected->group, record_.generator_count);
    longest.AddTo(all);
    if ((group.affected->probed && generator.value_or(prober) == prober) || cluster_.faults_inferred) {
      longest.AddTo(probed);
    }
  }
  Json summary = (probed.*kind).FormatSummary();
  if (!summary.is_null()) summary["max"] = (all.*kind).FormatQuantileMs(1);
  return summary;
}

Json FaultAnalysis::FormatGeneratorStalls() const {
  Json stalls = Json::array();
  for (uint32_t generator = 0; generator < record_.generator_count; ++generator) {
    stalls.push_back({{"write_stall_ms", FormatStall(&Group::waits, &WaitHistograms::writes, generator)},
                      {"read_stall_ms", FormatStall(&Group::waits, &WaitHistograms::reads, generator)}});
  }
  return stalls;
}

Json FaultAnalysis::FormatSlowestGroups() const {
  std::vector<const Group*> groups;
  for (const Group& group : groups_) {
    if (group.slowest_write != nullptr && !group.excused) groups.push_back(&group);
  }
  std::ranges::stable_sort(groups, std::greater(), [](const Group* group) { return group->waits.write_ns; });
  groups.resize(std::min(groups.size(), kMaxSlowestGroupCount));
  Json reports = Json::array();
  for (const Group* group : groups) {
    const uint64_t scheduled_ns = std::max(group->slowest_write->GetScheduledNs(), record_.load_start_ns);
    reports.push_back({{"group", group->affected->group},
                       {"primary", group->affected->primary},
                       {"voters", group->affected->voters},
                       {"write_stall_ms", ToMilliseconds(group->waits.write_ns.value_or(0))},
                       {"at_s", ToMilliseconds(scheduled_ns - record_.load_start_ns) / 1000},
                       {"generator", group->slowest_write->generator}});
  }
  return reports;
}

Json FaultAnalysis::FormatMapToWrite() const {
  Histogram delays;
  for (const Group& group : groups_) {
    for (const auto& [event, write_ns] : group.new_primaries) {
      if (write_ns) delays.Add(*write_ns == kNeverNs ? kNeverNs : *write_ns - std::min(event->time_ns, *write_ns));
    }
  }
  return delays.FormatSummary();
}

// For the groups whose outage this fault ends. Their stalls also include the time in which their backlog drains.
Json FaultAnalysis::FormatResumeTimes() const {
  Histogram delays;
  for (const Group& group : groups_) {
    if (group.affected == nullptr || !group.was_excused || group.excused || !group.had_waiting_write) continue;
    delays.Add(group.first_write_ns == kNeverNs ? kNeverNs : group.first_write_ns - fault_.injected_ns);
  }
  return delays.FormatSummary();
}

// Returns the commit after which the map showed the fault on the last of its nodes.
std::optional<uint64_t> FaultAnalysis::FindMapTime() const {
  const bool ends_fault = IsRecoveryAction(fault_.fault.action);
  std::map<NodeId, uint64_t> first_times_ns;
  for (const NodeEvent& event : cluster_.node_events) {
    const bool up = event.kind == NodeEvent::Kind::kBoot || event.kind == NodeEvent::Kind::kUp;
    const bool matches = event.kind == NodeEvent::Kind::kDiskState || up == ends_fault;
    if (matches && IsInWindow(event.time_ns) && Contains(fault_.nodes, event.node)) {
      first_times_ns.try_emplace(event.node, event.time_ns);
    }
  }
  std::optional<uint64_t> last_ns;
  for (const auto& [node, time_ns] : first_times_ns) last_ns = std::max(last_ns.value_or(0), time_ns);
  return last_ns;
}

// A clean state right after a fault may only mean that the fault is not detected yet, so an unclean one must precede.
// An unclean one before the map shows the fault may have another cause.
std::optional<uint64_t> FaultAnalysis::FindCleanTime() const {
  const uint64_t detection_ns = FindMapTime().value_or(fault_.injected_ns);
  bool was_unclean = false;
  for (const HealthSample& sample : cluster_.health) {
    if (sample.time_ns >= end_ns_) break;
    if (sample.time_ns < detection_ns) {
      was_unclean = !sample.clean;
    } else if (!sample.clean) {
      was_unclean = true;
    } else if (was_unclean) {
      return sample.time_ns;
    }
  }
  return std::nullopt;
}

// Sums, for each returning node, the newest version of each object of its groups that was written while it was away.
MissedWrites FaultAnalysis::ComputeMissedWrites() const {
  if (!IsRecoveryAction(fault_.fault.action)) return {};
  FaultState state;
  std::map<NodeId, uint64_t> absent_since_ns;
  std::map<NodeId, uint64_t> snapshot_times_ns;
  for (const FaultRecord* other = cluster_.faults.data(); other != &fault_; ++other) {
    state.Apply(*other);
    for (const NodeId node : other->nodes) {
      if (other->fault.action == FaultAction::kSnapshot) snapshot_times_ns[node] = other->injected_ns;
      if (other->fault.action == FaultAction::kRollback) absent_since_ns[node] = snapshot_times_ns[node];
      if (other->fault.action == FaultAction::kWipe) absent_since_ns[node] = 0;
      absent_since_ns.try_emplace(node, other->injected_ns);
      if (state.IsUsable(node) || !Contains(fault_.nodes, node)) absent_since_ns.erase(node);
    }
  }
  const uint64_t return_ns = FindMapTime().value_or(fault_.injected_ns);
  boost::unordered_flat_map<uint32_t, const Sample*> newest_writes;
  for (const Sample& sample : record_.samples) {
    const Operation& operation = sample.operation;
    if (!operation.IsWrite() || operation.outcome != Operation::Outcome::kOk || operation.end_ns > return_ns ||
        groups_[FindGroupIndex(sample.group)].affected == nullptr) {
      continue;
    }
    const Sample*& newest = newest_writes[operation.key];
    if (newest == nullptr || newest->operation.end_ns < operation.end_ns) newest = &sample;
  }
  MissedWrites missed;
  for (const auto& [key, sample] : newest_writes) {
    const Operation& operation = sample->operation;
    for (const NodeId node : groups_[FindGroupIndex(sample->group)].affected->members) {
      const auto absence = absent_since_ns.find(node);
      if (absence == absent_since_ns.end() || absence->second > operation.end_ns) continue;
      ++missed.key_count;
      if (operation.type == Operation::Type::kPut) missed.bytes += workload_.load.sizes[GetSizeClass(operation.value)];
    }
  }
  return missed;
}

Json FaultAnalysis::FormatElapsed(std::optional<uint64_t> time_ns, double unit_ms) const {
  if (!time_ns || !IsInWindow(*time_ns)) return nullptr;
  return ToMilliseconds(static_cast<uint64_t>(static_cast<double>(*time_ns - fault_.injected_ns) / unit_ms));
}

Json FaultAnalysis::BuildReport() {
  for (const Sample& sample : record_.samples) AddSample(sample);
  const bool inferred = cluster_.faults_inferred;
  const bool ends_fault = IsRecoveryAction(fault_.fault.action);
  const uint64_t start_ns = record_.load_start_ns;
  const MissedWrites missed = ComputeMissedWrites();
  const CounterSums counters = SumCounters(cluster_, fault_.injected_ns, end_ns_);
  return {
      {"at_s", ToMilliseconds(std::max(fault_.planned_ns, start_ns) - start_ns) / 1000},
      {"action", inferred ? (ends_fault ? "up" : "down") : GetActionName(fault_.fault.action)},
      {"target", FormatTarget(fault_.fault.target)},
      {"affected_groups", fault_.groups.size()},
      {"excused_groups",
       std::ranges::count_if(groups_, [](const Group& group) { return group.affected != nullptr && group.excused; })},
      {"peered_groups", std::ranges::count(groups_, true, &Group::peered)},
      {"fault_to_map_ms", inferred ? Json() : FormatElapsed(FindMapTime(), 1)},
      {"map_to_write_ms", FormatMapToWrite()},
      {"write_stall_ms", FormatStall(&Group::waits, &WaitHistograms::writes)},
      {"read_stall_ms", FormatStall(&Group::waits, &WaitHistograms::reads)},
      {"unaffected_write_p99_ms", unaffected_writes_.FormatQuantileMs(0.99)},
      {"time_to_clean_s", FormatElapsed(clean_ns_, 1000)},
      {"missed_bytes", missed.bytes},
      {"recovery_bytes", counters.recovery_bytes},
      {"takeovers", counters.takeovers},
      {"false_takeovers", inferred ? Json() : Json(counters.false_takeovers)},
      {"resume_ms", FormatResumeTimes()},
      {"settled_read_p99_ms", settled_.reads.FormatQuantileMs(0.99)},
      {"settled_write_p99_ms", settled_.writes.FormatQuantileMs(0.99)},
      {"available_read_p99_ms", available_.reads.FormatQuantileMs(0.99)},
      {"available_write_p99_ms", available_.writes.FormatQuantileMs(0.99)},
      {"missed_keys", missed.key_count},
      {"target_nodes", fault_.nodes.size()},
      {"probed_groups", std::ranges::count(fault_.groups, true, &AffectedGroup::probed)},
      {"probe_write_stall_ms", FormatStall(&Group::probe_waits, &WaitHistograms::writes)},
      {"probe_read_stall_ms", FormatStall(&Group::probe_waits, &WaitHistograms::reads)},
      {"generators", FormatGeneratorStalls()},
      {"slowest_groups", FormatSlowestGroups()},
      {"injection_delay_ms", ToMilliseconds(fault_.injected_ns - std::min(fault_.planned_ns, fault_.injected_ns))},
      {"epochs", std::ranges::count_if(cluster_.epoch_times_ns, [&](uint64_t time_ns) { return IsInWindow(time_ns); })},
      {"time_to_current_metadata_s", FormatElapsed(fault_.metadata_current_ns, 1000)},
      {"until_clean_read_p99_ms", until_clean_.reads.FormatQuantileMs(0.99)},
      {"until_clean_write_p99_ms", until_clean_.writes.FormatQuantileMs(0.99)},
  };
}

// Gives each fault the stalls of its control: the fault `none` on the same kind of target that is closest in size, and
// then in time.
void AddControls(const std::vector<FaultRecord>& faults, Json& reports) {
  const auto get_distance = [](uint64_t first, uint64_t second) {
    return std::max(first, second) - std::min(first, second);
  };
  std::vector<size_t> controls;
  for (size_t index = 0; index < faults.size(); ++index) {
    if (faults[index].fault.action == FaultAction::kNone) controls.push_back(index);
  }
  for (size_t index = 0; index < faults.size(); ++index) {
    const FaultRecord& fault = faults[index];
    const auto control = std::ranges::min_element(controls, {}, [&](size_t other) {
      return std::tuple(faults[other].fault.target.kind != fault.fault.target.kind,
                        get_distance(faults[other].nodes.size(), fault.nodes.size()),
                        get_distance(faults[other].planned_ns, fault.planned_ns));
    });
    const bool found = control != controls.end() && faults[*control].fault.target.kind == fault.fault.target.kind;
    for (const std::string field : {"write_stall_ms", "read_stall_ms"}) {
      const auto get_control = [&](const std::string& path) {
        return found ? Json(reports[*control][Json::json_pointer(path + "/" + field)]) : Json();
      };
      reports[index]["control_" + field] = get_control("");
      for (size_t generator = 0; generator < reports[index]["generators"].size(); ++generator) {
        reports[index]["generators"][generator]["control_" + field] =
            get_control("/generators/" + std::to_string(generator));
      }
    }
  }
}

}  // namespace

Json BuildFaultReports(const Workload& workload, const RunRecord& record) {
  Json reports = Json::array();
  for (size_t index = 0; index < record.cluster.faults.size(); ++index) {
    reports.push_back(FaultAnalysis(workload, record, index).BuildReport());
  }
  AddControls(record.cluster.faults, reports);
  return reports;
}

CounterSums SumCounters(const ClusterRecord& cluster, uint64_t start_ns, uint64_t end_ns) {
  CounterSums sums;
  for (const auto& [previous_time_ns, time_ns, node, growth] : cluster.counter_events) {
    if (time_ns < start_ns || time_ns >= end_ns) continue;
    sums.recovery_bytes += growth.recovery_bytes;
    sums.takeovers += growth.takeovers;
    if (growth.depositions != 0 && !IsExplainedByFault(cluster, node, previous_time_ns, time_ns)) {
      sums.false_takeovers += growth.depositions;
    }
  }
  return sums;
}

uint64_t CountFalseDownMarks(const ClusterRecord& cluster) {
  return std::ranges::count_if(cluster.node_events, [&](const NodeEvent& event) {
    return event.kind == NodeEvent::Kind::kDown &&
           !IsExplainedByFault(cluster, event.node, event.time_ns, event.time_ns);
  });
}

}  // namespace kaskade
