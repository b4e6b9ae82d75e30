#pragma once

#include <functional>
#include <map>
#include <optional>
#include <random>
#include <vector>

#include "monitor/epochs/epoch_store.h"
#include "monitor/options.h"
#include "monitor/state.h"
#include "wire/network.h"

namespace kaskade {

// Keeps a monitor's copy of the state equal to the committed epochs in the store, and commits new ones.
class EpochLog {
 public:
  // Runs after each committed record is applied, whichever monitor committed it.
  using Listener = std::function<void(const EpochRecord& record)>;

  // `handle_replacement` runs when a read after the first has brought a map with groups that is not known to descend
  // from an earlier one with groups. What was confirmed about the earlier map says nothing about that one.
  EpochLog(const MonitorOptions& options, const Clock& clock, Network& network, EpochStore& store, Listener listener,
           std::function<void()> handle_replacement);

  const MonitorState& GetState() const { return state_; }
  // Whether the store has been read at least once.
  bool IsLoaded() const { return is_loaded_; }
  // Whether the latest store call succeeded.
  bool IsStoreAvailable() const { return store_status_.ok(); }
  const Status& GetStoreStatus() const { return store_status_; }
  // Whether the store lacks an epoch that was once committed: it was lost, damaged, or restored from a snapshot.
  bool IsStoreBehind() const { return is_store_behind_ || !lost_epoch_claims_.empty(); }
  // Returns what the store holds in place of GetState, or null. It is empty if the store is empty or damaged.
  const MonitorState* FindForeignState() const { return foreign_state_ ? &*foreign_state_ : nullptr; }
  // Whether FindForeignState is yet to be read.
  bool IsLoadingForeignState() const { return is_loading_foreign_state_; }
  // Returns the epochs that the store or another process is known to have, and that GetState may lack.
  std::vector<Epoch> ListClaimedEpochs() const;
  // The nodes that have seen an epoch which the stored history has skipped, each with that epoch.
  const std::map<NodeId, Epoch>& GetLostEpochClaims() const { return lost_epoch_claims_; }
  // When IsStoreBehind last became true, or else when the monitor started.
  TimePoint GetStoreLossTime() const { return store_loss_time_; }
  // The newest epoch that this monitor has, or has heard of.
  Epoch GetNewestEpoch() const { return std::max(claimed_epoch_, state_.map.epoch); }
  bool IsCommitting() const { return is_committing_; }
  // Whether the state is believed to be the head of the store, and no commit is in flight.
  bool CanCommit() const;
  // Returns the epoch of the next commit. It follows the current one directly only if this process committed that.
  // Otherwise the store may have lost the successors without any sign, so each leader takes a range of its own.
  // That includes the first epoch, since an empty store may have lost a whole history.
  // With `enables_ballots` it is at least kFirstBallotEpoch.
  Epoch GetNextEpoch(bool enables_ballots) const;
  // Returns an epoch that is a random distance after `epoch`, so far that it is near no epoch that the store has lost:
  // up to 2^44 epochs, and fewer as the numbers are used up. The distance changes with each commit.
  Epoch SkipLostEpochs(Epoch epoch) const;

  // Appends `record`, applies it and passes it to the other monitors. Then calls `done`, with an error if the record
  // was not committed or the outcome is unknown. Requires: CanCommit, or IsStoreBehind, not IsCommitting, and `record`
  // is a snapshot that is newer than every epoch ever committed.
  void Commit(EpochRecord record, EpochStore::DoneCallback done);

  // Returns the number of a read of the store that starts after this call, as soon as possible.
  uint64_t RequestRead();
  bool HasFinishedRead(uint64_t read) const { return finished_read_count_ >= read; }
  // Returns the number of the latest read that succeeded.
  uint64_t GetSuccessfulRead() const { return successful_read_; }
  // Returns the EpochRange::connection_id of that read, and its session_id.
  uint64_t GetConnectionId() const { return connection_id_; }
  uint64_t GetSessionId() const { return session_id_; }

  // Whether a read that began after an earlier call with `epoch` has ended below it. A client's epoch is no claim.
  bool CheckEpochIsAbsent(Epoch epoch);

  void HandleNotice(const EpochNotice& notice);
  // Notes that a node or a monitor knows `epoch` as committed.
  void HandleEpochClaim(Epoch epoch) { claimed_epoch_ = std::max(claimed_epoch_, epoch); }
  void HandleNodeClaim(NodeId node, Epoch epoch);

  // Returns when to call it again at the latest.
  TimePoint Poll();

 private:
  void ApplyRecord(const EpochRecord& record);
  bool MayApply(const EpochRecord& record) const;
  void HandleRead(Epoch known_epoch, Epoch newest_epoch_at_start, const Result<EpochRange>& range);
  Status ApplyStoredRecords(Epoch known_epoch, const EpochRange& range);
  void AdoptRecords(const std::vector<EpochRecord>& records);
  void CheckNodeClaim(NodeId node, Epoch epoch);
  uint64_t GetNextRead() const { return finished_read_count_ + (is_reading_ ? 2 : 1); }
  void CompactStore();
  // Returns an epoch that is at least kMinEpochSkip, and less than `max_skip`, epochs after `epoch`.
  Epoch SkipEpochs(Epoch epoch, Epoch max_skip) const;

  const MonitorOptions& options_;
  const Clock& clock_;
  Network& network_;
  EpochStore& store_;
  const Listener listener_;
  const std::function<void()> handle_replacement_;

  MonitorState state_;
  std::optional<MonitorState> foreign_state_;
  Status store_status_;
  Epoch store_head_ = 0;  // As last read.
  Epoch claimed_epoch_ = 0;
  Epoch checked_claim_ = 0;               // The claim for which a read was last scheduled.
  std::map<NodeId, Epoch> early_claims_;  // Those above the state's epoch when they arrived.
  std::map<NodeId, Epoch> lost_epoch_claims_;
  std::map<Epoch, uint64_t> reads_by_checked_epoch_;
  std::mt19937_64 random_;
  uint64_t skip_draw_ = random_();
  Epoch loaded_epoch_ = 0;     // The head of the store at the first read, or at its replacement.
  Epoch committed_epoch_ = 0;  // The newest that this process has committed.
  uint64_t finished_read_count_ = 0;
  uint64_t successful_read_ = 0;
  uint64_t connection_id_ = 0;
  uint64_t session_id_ = 0;
  size_t uncompacted_count_ = 0;
  TimePoint next_read_time_;
  TimePoint store_loss_time_;
  bool is_loaded_ = false;
  bool is_store_behind_ = false;
  bool is_outcome_unknown_ = false;  // A commit failed, and no read that began after it has finished.
  bool is_loading_foreign_state_ = false;
  bool is_reading_ = false;
  bool is_read_outdated_ = false;  // The store was rebuilt while the current read was in flight.
  bool is_committing_ = false;
  bool is_compacting_ = false;
};

}  // namespace kaskade
