#pragma once

#include <map>

#include "monitor/epoch_log.h"
#include "monitor/report_table.h"

namespace kaskade {

// Refills a store that has lost epochs, from the newest map that a node, this monitor or its backup holds
// (journal/map-rebuild.md).
class MapRebuilder {
 public:
  // How far the rebuilt epoch lies past the newest one known, so that no epoch that anybody may have seen is reused.
  static constexpr Epoch kEpochGap = 1000000;

  MapRebuilder(const Clock& clock, EpochLog& log, const ReportTable& reports, Network& network);

  void SetBackup(const EpochRecord& snapshot);
  // The newer of the monitor's state and its backup.
  const MonitorState& GetNewestState() const;
  // Handles a node's answer to the MapRequest that RebuildMap sends.
  void HandleUpdate(const MapUpdate& update);
  void HandleBootRequest(const BootRequest& request);

  // Makes progress with the rebuild, and calls `done` now or after the commit. kUnavailable means: call it again.
  // With `force`, the nodes that are silent count as destroyed; otherwise it waits for them.
  void RebuildMap(bool force, EpochStore::DoneCallback done);

 private:
  struct ReceivedBoot {
    BootRequest request;
    TimePoint time;
  };

  bool IsBooting(NodeId node) const;
  bool IsRunning(NodeId node) const;
  // Whether each node that is running or booting has had time to say so.
  bool HasWaitedForNodes() const;
  Status CheckRunningNodesAgree(const ClusterMap& map, bool force) const;
  Status RecoverFromStores(MonitorState& state, bool force) const;
  MonitorState AddLedgers(const ClusterMap& map) const;

  const Clock& clock_;
  EpochLog& log_;
  const ReportTable& reports_;
  Network& network_;
  MonitorState backup_;
  ClusterMap fetched_map_;
  std::map<NodeId, ReceivedBoot> boots_;  // The latest of each node while the store is behind.
};

}  // namespace kaskade
