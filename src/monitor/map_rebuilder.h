#pragma once

#include <optional>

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

  // Makes progress with the rebuild, and calls `done` now or after the commit. kUnavailable means: call it again.
  // Unless `force` is set, it refuses while some node that may hold a newer map is silent.
  void RebuildMap(bool force, EpochStore::DoneCallback done);

 private:
  Status CheckNodesAgree(const ClusterMap& map) const;
  EpochRecord MakeSnapshot(const ClusterMap& map) const;

  const Clock& clock_;
  EpochLog& log_;
  const ReportTable& reports_;
  Network& network_;
  MonitorState backup_;
  ClusterMap fetched_map_;
};

}  // namespace kaskade
