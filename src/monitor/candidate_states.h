#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "monitor/epochs/epoch_log.h"
#include "monitor/epochs/leadership.h"
#include "monitor/epochs/map_history.h"

namespace kaskade {

// Gathers the states from which a rebuild may start: that of the store, and each monitor's own state and backup.
class CandidateStates {
 public:
  CandidateStates(const MonitorOptions& options, const Clock& clock, const EpochLog& log, const Leadership& leadership,
                  Network& network)
      : options_(options), clock_(clock), log_(log), leadership_(leadership), network_(network) {}

  void SetBackup(const EpochRecord& snapshot) { backup_.ApplyRecord(snapshot); }
  const MonitorState& GetBackup() const { return backup_; }
  Epoch GetHighestOwnEpoch() const { return std::max(backup_.map.epoch, log_.GetState().map.epoch); }

  // Answers the MapRequest that CollectStates sends.
  void HandleRequest(uint64_t monitor_index);
  void HandleStates(uint64_t monitor_index, const KnownStates& states);

  // Fails with kUnavailable, and asks them, until all monitors that are alive have sent their states after
  // `request_time`. The result is valid until the next message or epoch.
  Result<std::vector<CandidateState>> CollectStates(TimePoint request_time);
  // Whether every other monitor has told CollectStates that its own state, not only its backup, is at `epoch`.
  bool AreAllPeersAtEpoch(Epoch epoch) const;

 private:
  struct PeerStates {
    MonitorState current;
    MonitorState backup;
    TimePoint time;
  };

  const MonitorOptions& options_;
  const Clock& clock_;
  const EpochLog& log_;
  const Leadership& leadership_;
  Network& network_;
  MonitorState backup_;
  std::map<uint64_t, PeerStates> peers_;
};

}  // namespace kaskade
