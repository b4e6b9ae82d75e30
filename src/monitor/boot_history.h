#pragma once

// Rule E (docs/protocol.md): the proof of an intact disk says nothing about a later boot of its node on another
// machine. Only the map does, and the store may have been restored whenever a monitor connects to it. Any monitor may
// have committed such a boot, so each must confirm that it knows no later epoch.

#include <optional>
#include <set>

#include "liveness/failure_arbiter.h"
#include "monitor/epochs/epoch_log.h"

namespace kaskade {

class BootHistory {
 public:
  BootHistory(const MonitorOptions& options, const Clock& clock, const EpochLog& log, const FailureArbiter& arbiter,
              Network& network)
      : options_(options), clock_(clock), log_(log), arbiter_(arbiter), network_(network) {}

  // Call if the monitor starts with a backup, which stands for the epochs that its earlier processes have committed.
  void HandleBackup() { has_backup_ = true; }
  // A backup keeps these, since it may have been written after the loss of an earlier one.
  const std::set<NodeId>& GetForgottenNodes() const { return forgotten_nodes_; }
  void SetForgottenNodes(const std::set<NodeId>& nodes) { unconfirmed_nodes_ = forgotten_nodes_ = nodes; }
  // Call for each status of the incarnation that the map has for `node`.
  void HandleStatus(NodeId node);
  void HandleRequest(uint64_t monitor_index, const BootHistoryRequest& request);
  void HandleReply(uint64_t monitor_index, const BootHistoryReply& reply);

  // Call after each read of the store, and at least once in each beacon interval. Requires: the map is loaded.
  void Poll();

  // Whether the map may lack the latest boot of `node`, as of the latest successful read.
  bool MayLackBoot(NodeId node) const { return unconfirmed_nodes_.contains(node); }
  // Whether `node` may know an epoch that the map lacks, as far as the replies of the other monitors show.
  bool MayLackEpochOf(NodeId node) const { return !has_all_replies_ || forgotten_nodes_.contains(node); }
  bool AreAllEpochsConfirmed() const { return has_all_replies_ && forgotten_nodes_.empty(); }
  // Whether a boot that has waited since `request_time` still waits for a monitor that may make MayLackBoot false.
  bool AwaitsReplies(TimePoint request_time) const;

 private:
  Duration GetTimeout() const;
  void HandleConnection();
  void ConfirmRunningNodes();
  void ApplyReplies();

  const MonitorOptions& options_;
  const Clock& clock_;
  const EpochLog& log_;
  const FailureArbiter& arbiter_;
  Network& network_;
  std::optional<uint64_t> connection_id_;
  Epoch connection_epoch_ = 0;  // Of the map after the first read on that connection.
  uint64_t tag_ = 0;
  std::set<uint64_t> silent_monitors_;  // They have not replied to `tag_`.
  std::set<NodeId> unconfirmed_nodes_;
  std::set<NodeId> forgotten_nodes_;  // A monitor that has lost its backup may have committed their latest boots.
  TimePoint first_request_time_;      // Since then some monitor has been silent.
  TimePoint
      heartbeat_start_time_;  // From then on, FailureArbiter::IsHeard rests on no heartbeat before the connection.
  TimePoint next_request_time_;
  bool has_all_replies_ = false;  // To `tag_`.
  bool has_backup_ = false;
  bool had_groups_ = false;
};

}  // namespace kaskade
