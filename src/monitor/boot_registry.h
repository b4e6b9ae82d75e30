#pragma once

#include <map>
#include <vector>

#include "map/map_limits.h"
#include "monitor/epochs/epoch_log.h"
#include "monitor/options.h"
#include "monitor/sequence_table.h"
#include "monitor/state.h"
#include "wire/network.h"

namespace kaskade {

Status ValidateBootRequest(const BootRequest& request);
// Returns the newest epoch that the store of `request` has seen.
Epoch FindNewestEpoch(const BootRequest& request);

// Whether `request` states that the node's previous disks are destroyed. Only the stores before a replacement are, so
// its later return states nothing. `ledger` is from before the boot.
bool IsFirstBootOfReplacement(const BootRequest& request, const NodeLedger& ledger);

// Judges BootRequests by rules B and O, and keeps those that wait for an epoch.
class BootRegistry {
 public:
  BootRegistry(const MonitorOptions& options, const Clock& clock, const EpochLog& log, const SequenceTable& sequences,
               Network& network);

  void HandleRequest(BootRequest&& request);
  // Notes that a process which has booted as `node` is running.
  void HandleStatus(NodeId node);

  // Judges the waiting requests against the current state. Replies to and forgets those that need no epoch, and returns
  // the others that may be registered now, in node order. Requires: the state and the sequences are loaded.
  std::vector<BootRequest> EvaluateRequests(bool is_leader);

  // Changes whenever a request with new content arrives.
  uint64_t GetVersion() const { return version_; }
  size_t CountRequests() const { return waiting_.size(); }
  bool HasRequest(NodeId node) const { return waiting_.contains(node); }
  // When the oldest and the newest of the waiting processes first asked. Requires: one is waiting.
  std::ranges::minmax_result<TimePoint> GetArrivalTimes() const;

  // Whether a node has just asked for a reply that only the leader sends, and that lets it boot.
  bool HasWithheldReply() const { return clock_.now < withheld_reply_expiry_; }

 private:
  struct WaitingBoot {
    BootRequest request;
    TimePoint first_time;
    TimePoint last_time;
    TimePoint status_time;  // Of the latest NodeStatus under its ID.
  };

  // Returns the reply, or nothing if the request must wait or be registered.
  std::optional<BootReply> EvaluateRequest(const WaitingBoot& boot) const;
  bool IsUpElsewhere(const WaitingBoot& boot) const;
  // Rule E4: whether the store is known to be in the history of the state.
  bool IsInHistory(const BootRequest& request) const;

  const MonitorOptions& options_;
  const Clock& clock_;
  const EpochLog& log_;
  const MonitorState& state_;
  const SequenceTable& sequences_;
  Network& network_;
  std::map<NodeId, WaitingBoot> waiting_;
  uint64_t version_ = 0;
  TimePoint withheld_reply_expiry_;
};

}  // namespace kaskade
