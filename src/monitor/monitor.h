#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "map/cluster_map.h"
#include "monitor/epochs/epoch_builder.h"
#include "monitor/epochs/epoch_store.h"
#include "monitor/options.h"
#include "monitor/state.h"
#include "wire/network.h"

namespace kaskade {

// Counts of groups by what their primaries have reported under the current map.
struct GroupCounts {
  size_t total = 0;
  size_t serving = 0;  // Includes the clean ones.
  size_t clean = 0;
  uint64_t missing_objects = 0;
  size_t unreported = 0;  // See ReportTable::IsReportPending.
  size_t incomplete = 0;  // See ReportTable::MayLackObjects.
};

enum class MapStoreState : uint8_t { kOk, kUnavailable, kNoSpace, kCorrupted, kBehind, kNoQuorum };
inline constexpr std::array kMapStoreStateNames = {"ok", "unavailable", "no_space", "corrupted", "behind", "no_quorum"};

// No epoch can be committed unless `state` is kOk.
struct MapStoreHealth {
  MapStoreState state = MapStoreState::kOk;
  std::string cause;  // Empty for kOk.
};

// Computes, commits and publishes the cluster map. Does no I/O; not thread-safe. Any number of monitors may act as the
// leader at once, since each epoch is a compare-and-swap that the witnesses certify.
class Monitor : public Actor {
 public:
  // All references must outlive the result, and `store` must run no callback after the result is destroyed.
  static std::unique_ptr<Monitor> Create(const MonitorOptions& options, const Clock& clock, Network& network,
                                         EpochStore& store);

  // The newest certified map that this monitor knows.
  virtual const ClusterMap& GetMap() const = 0;
  virtual bool IsLeader() const = 0;
  // Whether a monitor that this one does not hear may lead with a better view.
  virtual bool MayBeIsolated() const = 0;
  virtual GroupCounts CountGroups() const = 0;
  // See WaitingGroupTable.
  virtual std::map<NodeId, std::vector<GroupId>> ListGroupsByAwaitedNode() const = 0;
  // Returns what the admin command "health" returns.
  virtual ClusterHealth GetHealth() = 0;
  virtual MapStoreHealth GetMapStoreHealth() const = 0;
  virtual const MonitorState& GetState() const = 0;

  // Whether GetMap has been the newest, and no process reports a newer epoch. Only such a map replaces a backup.
  virtual bool IsMapVerified() const = 0;
  // Offers a snapshot that was saved outside the store (rule E4). Call it before the first Poll.
  virtual void SetBackup(const EpochRecord& snapshot) = 0;
  // For tests. Queues `edit` like an operator's command. It is dropped unless this monitor leads and can commit it
  // soon.
  virtual void SubmitEdit(std::function<Status(EpochBuilder&)> edit) = 0;
};

}  // namespace kaskade
