#pragma once

#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/config/config.h"
#include "kaskade/status.h"
#include "map/cluster_map.h"
#include "wire/admin_messages.h"
#include "wire/monitor_messages.h"
#include "wire/network.h"

namespace kaskade {

// A connection to the monitors and nodes with the admin key. It runs its own thread. All methods block and are
// thread-safe; they retry until `timeout` and then fail with kUnavailable.
class AdminClient {
 public:
  // Runs on the client's thread for each delta or snapshot, in epoch order, after `delta` is applied to `map`. It must
  // not call the client.
  using DeltaCallback = std::function<void(const ClusterMap& map, const MapDelta& delta)>;

  // Subscribes to the map at all monitors: at once with `on_delta`, and otherwise when a call needs it. Succeeds even
  // if no monitor runs yet.
  static Result<std::unique_ptr<AdminClient>> Create(const Config& config, DeltaCallback on_delta = {});
  virtual ~AdminClient() = default;

  // Returns a copy of the map once its epoch is at least `min_epoch`.
  virtual Result<ClusterMap> WaitForMap(Epoch min_epoch, Duration timeout) = 0;

  // Sends an AdminRequest ({"command": NAME, ...}) to the leading monitor and returns its result. A command that
  // changes the map fails with kOutcomeUnknown if it may have taken effect, or may still. After any other error it has
  // not and never will.
  virtual Result<nlohmann::json> CallMonitor(const nlohmann::json& request, Duration timeout) = 0;

  // Sends an InspectRequest for the given groups to each node at once. Nodes that do not answer, or are still
  // starting, are left out.
  virtual std::map<NodeId, InspectReply> InspectNodes(const std::map<NodeId, std::vector<GroupId>>& groups_by_node,
                                                      Duration timeout) = 0;

  // Like InspectNodes, with a FenceRequest.
  virtual std::map<NodeId, InspectReply> FenceGroups(const std::map<NodeId, std::vector<GroupId>>& groups_by_node,
                                                     Duration timeout) = 0;

  // Both send each node its request at once, with a new tag. Nodes that do not answer are left out.
  virtual std::map<NodeId, QuarantineReply> CallQuarantines(const std::map<NodeId, QuarantineRequest>& requests,
                                                            Duration timeout) = 0;
  virtual std::map<NodeId, PairCheckReply> CheckPairs(const std::map<NodeId, PairCheckRequest>& requests,
                                                      Duration timeout) = 0;

  // The same for index servers. It does not wait for those to which a connection fails.
  virtual std::map<uint32_t, IndexStatusReply> CallIndexServers(const std::map<uint32_t, IndexStatusRequest>& requests,
                                                                Duration timeout) = 0;

  // Returns one of `nodes` whose process answers, even if it is still starting. Otherwise it waits until the connection
  // to each has failed, for at most 6 s.
  virtual std::optional<NodeId> FindRunningNode(const std::vector<NodeId>& nodes) = 0;

  // Asks each of `servers`, and leaves out those that do not answer.
  virtual std::map<PeerId, std::vector<OutdatedClient>> ListOutdatedClients(const std::vector<PeerId>& servers,
                                                                            Duration timeout) = 0;

  // Returns the error of the last connection to `peer`, unless it has sent a message since.
  virtual Status GetConnectionStatus(PeerId peer) = 0;

  // Returns what the leading monitor knows now. It lags the nodes by a message, and a failure by its detection.
  Result<ClusterHealth> GetHealth(Duration timeout);

  // These wait for the state according to reports that every node that is up has sent after the call began.
  Status WaitUntilServing(Duration timeout);
  Status WaitUntilClean(Duration timeout);
  // Returns the health once it meets `predicate`. The error of a timeout describes the last health.
  Result<ClusterHealth> WaitForHealth(const std::function<bool(const ClusterHealth&)>& predicate, Duration timeout);
};

}  // namespace kaskade
