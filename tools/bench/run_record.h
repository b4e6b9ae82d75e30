#pragma once

// What a generator observes during a run. The report is computed from this alone. Times are nanoseconds on the
// generator's monotonic clock.

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/types.h"
#include "history/operation.h"
#include "map/group_tree.h"
#include "testbed/cold_start.h"
#include "testbed/fault.h"

namespace kaskade {

inline constexpr uint64_t kNeverNs = UINT64_MAX;

inline uint64_t ReadClockNs() { return std::chrono::steady_clock::now().time_since_epoch() / 1ns; }
inline TimePoint ToTimePoint(uint64_t time_ns) { return TimePoint(std::chrono::nanoseconds(time_ns)); }
inline uint64_t ToNanoseconds(double seconds) { return static_cast<uint64_t>(seconds * 1e9); }

// One request.
struct Sample {
  // kCreate, kMultipartCreate and kRangeRead are part of the load.
  // kRepeatedWrite is an attempt with an unknown outcome, which only the history needs.
  // kListing and kFinalListing ask for the page that starts with the key. The first is measured apart from the load.
  // The history gets `RunRecord::listed_keys` in their place.
  enum class Purpose : uint8_t {
    kPreload,
    kLoad,
    kCreate,
    kProbe,
    kFinalRead,
    kRepeatedWrite,
    kListing,
    kRangeRead,
    kMultipartCreate,
    kFinalListing
  };

  uint64_t GetScheduledNs() const { return operation.start_ns - uint64_t{lag_us} * 1000; }
  bool IsCreation() const { return purpose == Purpose::kCreate || purpose == Purpose::kMultipartCreate; }
  bool IsLoad() const { return purpose == Purpose::kLoad || purpose == Purpose::kRangeRead || IsCreation(); }
  bool IsListing() const { return operation.type == Operation::Type::kList; }
  bool IsMeasured() const { return IsLoad() || purpose == Purpose::kProbe; }
  bool HasFailed() const {
    return purpose != Purpose::kRepeatedWrite &&
           (operation.outcome == Operation::Outcome::kFailed || operation.outcome == Operation::Outcome::kUnknown);
  }

  Operation operation;
  uint32_t lag_us = 0;        // From its scheduled start to its submission.
  uint32_t range_offset = 0;  // For kRangeRead.
  Term term = 0;              // In which an acknowledged write was applied; 0 through S3.
  GroupId group = 0;          // At ClusterRecord::max_group_depth. Filled in after the run.
  Purpose purpose = Purpose::kLoad;
  StatusCode code = StatusCode::kOk;
  uint16_t generator = 0;  // Filled in by the merge.
};

struct AffectedGroup {
  GroupId group = 0;
  std::vector<NodeId> members;  // Voters and targets, by the map before the fault.
  bool probed = false;
  std::vector<NodeId> voters;
  NodeId primary = kNoNode;
};

struct FaultRecord {
  uint64_t planned_ns = 0;  // Faults with the same value share one measurement window.
  uint64_t injected_ns = 0;
  Fault fault;
  std::vector<NodeId> nodes;
  std::vector<AffectedGroup> groups;
  // For an action that ends a fault: when `nodes` had every entry that was committed before it.
  uint64_t metadata_current_ns = kNeverNs;
};

// A change of a node's state in the map, at the time of its commit.
struct NodeEvent {
  enum class Kind : uint8_t { kDown, kBoot, kUp, kDiskState };

  uint64_t time_ns = 0;
  NodeId node = 0;
  Kind kind = Kind::kDown;
};

// A new term of a group, at the time of its commit.
struct TermEvent {
  uint64_t time_ns = 0;
  GroupId group = 0;
  Term term = 0;
  bool primary_changed = false;
  bool probed = false;  // Probes ran from the commit on, so its first write shows when the group served.
};

// New targets of a group that differ in `replica_count` nodes, at the time of their commit.
struct MoveEvent {
  uint64_t time_ns = 0;
  HashRange range;
  uint32_t replica_count = 0;
};

struct PlacedRange {
  HashRange range;
  std::vector<NodeId> targets;
};

// A node as the monitors describe it.
struct DiskRecord {
  std::string rack;  // Empty if the ID is unused.
  std::string host;
  uint64_t weight = 0;  // 0 if it is out.
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
};

struct HealthSample {
  uint64_t time_ns = 0;
  bool clean = false;
};

// Those counters of a node that the report uses.
struct NodeCounters {
  uint64_t recovery_bytes = 0;
  uint64_t takeovers = 0;    // Ballots that it won from another primary.
  uint64_t depositions = 0;  // Terms that it lost to another voter's ballot.
};

// The growth of a node's counters between two readings.
struct CounterEvent {
  uint64_t previous_time_ns = 0;
  uint64_t time_ns = 0;
  NodeId node = 0;
  NodeCounters growth;
};

// During the load. Node and monitor figures are 0 unless the cluster is local.
struct ResourceUsage {
  uint64_t client_cpu_us = 0;
  uint64_t node_cpu_us = 0;
  uint64_t monitor_cpu_us = 0;
  uint64_t etcd_cpu_us = 0;
  uint64_t gateway_cpu_us = 0;
  uint64_t index_cpu_us = 0;
  uint64_t mean_node_resident_bytes = 0;  // At the end.
  uint64_t max_node_resident_bytes = 0;
  std::vector<DeviceUsage> devices;  // Of each node, if they have modeled ones.
};

// Generator `peer` read `peer_ns` from its clock before this generator read `own_ns` from its own.
struct ClockObservation {
  uint32_t peer = 0;
  uint64_t peer_ns = 0;
  uint64_t own_ns = 0;
};

// What generator 0 observes of the cluster.
struct ClusterRecord {
  uint32_t node_count = 0;
  uint32_t group_count = 0;  // At the start.
  GroupTree tree;
  uint32_t max_group_depth = 0;  // At the end.
  uint8_t serial_steps = 0;
  bool faults_inferred = false;     // `faults` were derived from the map.
  std::vector<FaultRecord> faults;  // This and the following are in time order.
  std::vector<uint64_t> epoch_times_ns;
  std::vector<NodeEvent> node_events;
  std::vector<TermEvent> term_events;
  std::vector<MoveEvent> move_events;
  std::vector<HealthSample> health;
  std::vector<CounterEvent> counter_events;
  std::vector<std::string> unexpected_exits;  // One description for each process that ended without a fault.
  // At the end of a run that has added nodes.
  std::vector<PlacedRange> final_ranges;
  std::vector<DiskRecord> final_disks;
};

struct RunRecord {
  std::string workload_text;
  uint32_t run_id = 0;
  uint32_t generator_index = 0;
  uint32_t generator_count = 1;
  uint32_t client_count = 0;
  bool primary_reads = false;
  std::string native_key_prefix;  // Of the bucket, if the requests go through S3.
  uint64_t load_start_ns = 0;
  uint64_t load_end_ns = 0;
  ClusterRecord cluster;
  ResourceUsage usage;
  uint64_t restarted_transfer_count = 0;
  std::vector<std::string> errors;  // Of the first failed requests.
  std::vector<ClockObservation> clock_observations;
  std::vector<Sample> samples;
  std::vector<Operation> listed_keys;  // See ListingRecorder.
};

}  // namespace kaskade
