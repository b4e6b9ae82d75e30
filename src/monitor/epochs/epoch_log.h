#pragma once

#include <functional>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <span>
#include <vector>

#include "monitor/epochs/certifier.h"
#include "monitor/epochs/epoch_store.h"

namespace kaskade {

// Rule E (docs/protocol.md): keeps a monitor's state at the newest certified epoch that it can learn from the store,
// the witnesses, the other monitors or a backup. Commits new epochs, and repairs a store that lacks the state.
//
// A state without witnesses is that of a new cluster, or of one at cluster version 1. The store alone then certifies.
class EpochLog {
 public:
  // Runs after each certified record is applied, whichever monitor committed it. A snapshot may be of another history
  // than the previous state.
  using Listener = std::function<void(const EpochRecord& record)>;

  EpochLog(const MonitorOptions& options, const Clock& clock, Network& network, EpochStore& store, Listener listener);

  const MonitorState& GetState() const { return state_; }
  const AcceptorTable& GetAcceptors() const { return acceptors_; }
  const Certifier& GetCertifier() const { return certifier_; }
  const EpochClaims& GetClaims() const { return claims_; }

  // Whether the store has been read at least once.
  bool IsLoaded() const { return successful_read_ != 0; }
  // Of the latest read.
  const Status& GetStoreStatus() const { return store_status_; }
  // Whether the store lacks a certified epoch: it was lost, damaged or restored.
  bool IsStoreBehind() const;
  // Whether the state has been the newest at some time since this monitor started, or last adopted a snapshot.
  bool IsConfirmed() const { return is_confirmed_; }
  // Whether this monitor leads, and the witnesses have formed no quorum for the witness timeout.
  bool LacksQuorum() const { return certifier_.GetWaitTime() >= options_.witness_timeout; }

  bool HasUncertifiedRecord() const { return stored_successor_.has_value(); }

  bool CanCommit() const;
  // Whether the leader must commit an epoch, even an empty one.
  bool NeedsEpoch() const { return is_store_repaired_ || IsOverriding() || claims_.HasOpenClaim(); }
  // Rule E4: whether the next epoch may only name witnesses and monitors. Its base may be a restored one, and a monitor
  // that is offered the base's former successor abandons this epoch, unless another has followed it.
  bool NeedsNamingEpoch() const;
  // Returns the epoch of the next commit, which is above `min_epoch` and every reported one. It follows the current one
  // directly only if this process committed that, so that no two records share an epoch.
  Epoch GetNextEpoch(Epoch min_epoch) const;
  // Appends `record` to the store, has it certified, applies it and passes it to the other monitors. Then calls `done`:
  // with kConditionFailed if `record` will never be certified, and with another error if that is unknown.
  // Requires: CanCommit, and `record` has the epoch of GetNextEpoch.
  void Commit(EpochRecord record, EpochStore::DoneCallback done);

  // Rule E5. Continues without the silent witnesses until this monitor has committed an epoch, and then calls `done`.
  // Fails if it stops leading before, or at `deadline`. Requires: not IsOverriding.
  void StartOverride(TimePoint deadline, EpochStore::DoneCallback done);
  bool IsOverriding() const { return override_done_ != nullptr; }

  // Returns the number of a read of the store that starts after this call, as soon as possible.
  uint64_t RequestRead();
  bool HasFinishedRead(uint64_t read) const { return finished_read_count_ >= read; }
  // Whether a read that began after an earlier call with `epoch` has ended below it. A client's epoch is no claim.
  bool CheckEpochIsAbsent(Epoch epoch);

  // Handles `message` and returns true if it is a witness message or an EpochNotice.
  bool HandleMessage(PeerId sender, Message& message);
  void HandleDisconnect(PeerId peer) { acceptors_.HandleDisconnect(peer); }
  void HandleBeacon(PeerId sender, const MonitorBeacon& beacon);
  // Notes that `node` has seen `epoch`. `is_store_new` says that its store has seen none, and is unknown to the state.
  void HandleNodeClaim(NodeId node, Epoch epoch, bool is_store_new = false);
  // Offers a snapshot, which is considered after the store's state.
  void SetBackup(const EpochRecord& snapshot) { backup_ = MakeStateRecord(snapshot); }

  // Both return when to call them again at the latest. Only a leader certifies epochs and repairs the store.
  TimePoint Poll();
  TimePoint Lead();
  void StopLeading();

 private:
  void HandleAcceptorStatus(PeerId sender, const WitnessStatus& status);
  void HandleClaim(Epoch epoch);

  // Applies the certified and consecutive `records` if they descend from the state, or in any case with `may_abandon`.
  void AdoptRecords(std::span<const StateRecord> records, bool may_abandon = false);
  // Like AdoptRecords, for `records` from another source than the store.
  void AdoptOffer(std::span<const StateRecord> records);
  void ReplaceState(const MonitorState& state);
  // Returns false unless `encoded` is a valid successor of the state.
  bool ApplySuccessor(StateRecord encoded, uint64_t commit_unix_us = 0);
  void ApplyCertifiedRecord();
  // Applies a record that this monitor has seen become certified, and passes it to the other monitors.
  void PublishSuccessor(StateRecord record);
  void HandleStateChange(const EpochRecord& record, StateRecord encoded, bool is_own);
  void FinishCommit(const Status& status);
  void FinishOverride(const Status& status);

  bool CanAppend() const { return IsLoaded() && !is_appending_ && successful_read_ >= required_read_; }
  void AppendRecord(Epoch expected_head, const StateRecord& record, EpochStore::DoneCallback done);
  void RepairStore();
  // Counts the nodes that are in or up, and are not in `reporting_nodes`.
  size_t CountSilentNodes(const std::set<NodeId>& reporting_nodes) const;
  // Whether the nodes' reports show that a state without witnesses is the newest.
  bool IsConfirmedByNodes() const;
  // Whether the store may hold another certified history, which only a read of all its records shows.
  bool NeedsFullRead() const;
  uint64_t GetNextRead() const { return finished_read_count_ + (is_reading_ ? 2 : 1); }
  void StartRead();
  Status HandleStoredRecords(Epoch known_epoch, const EpochRange& range);
  void CompactStore();

  const MonitorOptions& options_;
  const Clock& clock_;
  Network& network_;
  EpochStore& store_;
  const Listener listener_;

  MonitorState state_;
  EpochClaims claims_{state_};
  AcceptorTable acceptors_;
  Certifier certifier_;
  std::optional<StateRecord> backup_;
  std::set<NodeId> reporting_nodes_;     // Since the start, or the loss of the store. They replace absent witnesses.
  std::set<NodeId> nodes_with_history_;  // Those of them whose stores are not new.
  bool is_confirmed_ = false;
  TimePoint next_status_time_;

  std::mt19937_64 random_;
  uint64_t skip_draw_ = random_();
  Epoch created_epoch_ = 0;  // Of the latest Commit.
  bool has_seen_commit_ = false;
  EpochStore::DoneCallback commit_done_;
  EpochStore::DoneCallback override_done_;
  TimePoint override_deadline_;
  Epoch override_start_epoch_ = 0;  // `created_epoch_` at that time.

  Status store_status_;
  Epoch store_head_ = 0;                         // As last read.
  std::optional<StateRecord> stored_successor_;  // Of the state. The store has held it, but it may be uncertified.
  bool lacks_state_ = false;                     // `store_head_` does not descend from the state.
  bool is_store_repaired_ = false;               // Until the next commit, which shows that the state is the newest.
  bool is_state_offered_ = false;                // AdoptOffer has changed it, and the store has not held it since.
  Epoch fully_read_head_ = 0;                    // `store_head_` at the latest read of all records.
  std::map<Epoch, uint64_t> reads_by_checked_epoch_;
  uint64_t finished_read_count_ = 0;
  uint64_t successful_read_ = 0;
  uint64_t required_read_ = 0;  // No append starts before this read has succeeded.
  uint64_t append_count_ = 0;
  size_t uncompacted_count_ = 0;
  TimePoint next_read_time_;
  bool is_reading_ = false;
  bool is_appending_ = false;
  bool is_compacting_ = false;
};

}  // namespace kaskade
