#pragma once

#include <memory>
#include <vector>

#include "map/cluster_map.h"
#include "node/data/control_plane.h"
#include "node/data/takeover_starter.h"
#include "replication/election/disk_trust.h"
#include "replication/options.h"
#include "store/store.h"
#include "wire/network.h"

namespace kaskade {

// The data path of a node: its groups, their client requests and recovery. Does no I/O; not thread-safe.
//
// It handles the messages in client_messages.h and group_messages.h, except SuspicionHint, MapRequest and MapUpdate.
// It answers InspectRequest through Inspect.
class DataService : public Actor, public TakeoverStarter {
 public:
  // Loads the `recovered_groups` of `store`. All references must outlive the result. The caller keeps `map` and the
  // addresses in `network` current. Requires (rule B): the node's boot is committed in epoch `incarnation` as `self`,
  // and `map.epoch >= incarnation`.
  static std::unique_ptr<DataService> Create(const GroupOptions& options, Member self, Incarnation incarnation,
                                             const Clock& clock, const ClusterMap& map, Store& store,
                                             DiskTrust& disk_trust, std::vector<StoredGroup> recovered_groups,
                                             Network& network, ControlPlane& control_plane);

  // Call after each delta or snapshot is applied to the map. It needs only the rows that name this node or whose group
  // it holds, and the map's other rows may be old.
  virtual void HandleMapDelta(const MapDelta& delta) = 0;
  virtual bool HoldsGroup(GroupId group) const = 0;
  // Whether `delta`, which is not applied yet, would take the map past a row that a group has, without that row or
  // a newer one. Then etcd has lost that row.
  virtual bool SkipsKnownRow(const MapDelta& delta) const = 0;

  // Returns the health of the groups that this node leads, in group order.
  virtual std::vector<GroupHealth> CollectHealth() const = 0;
  // Returns the index of the last applied entry of `group`, if this node leads it.
  virtual std::optional<LogIndex> FindAppliedIndex(GroupId group) const = 0;
  // Rule C: the tombstones of `group` follow this index. Requires: this node holds it.
  virtual LogIndex GetPurgeHorizon(GroupId group) const = 0;
  // Returns an upper bound on the age of the commits that a complete copy in CollectHealth lacks.
  virtual Duration GetCopyLag() const = 0;

  // Rule Q: returns the number of quarantined versions that `status` reports.
  virtual uint64_t GetQuarantinedCount() const = 0;
  // Returns the number of copies whose versions may yet raise that number.
  virtual uint64_t CountUncheckedCopies() const = 0;
  // See Quarantine::SetOverrideEpoch.
  virtual void SetOverrideEpoch(Epoch epoch) = 0;

  // Covers the groups that this node leads, in group order.
  virtual std::vector<AwaitedNodes> ListAwaitedNodes() const = 0;

  // Returns the nodes that share a group with this one, to which it keeps connections open.
  virtual std::vector<NodeId> ListPeers() const = 0;

  virtual InspectReply Inspect(const InspectRequest& request) = 0;
};

}  // namespace kaskade
