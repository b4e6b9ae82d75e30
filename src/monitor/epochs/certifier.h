#pragma once

#include <functional>
#include <map>
#include <optional>
#include <random>
#include <vector>

#include "monitor/epochs/acceptor_table.h"
#include "monitor/epochs/epoch_claims.h"
#include "witness/acceptor.h"

namespace kaskade {

// Rules E2, E3 and E5: a monitor's proposer and acceptor for the successor of its state, the *base*. It also brings the
// other acceptors to the base. All but the constructor, GetStatus and StoreBase require that the base has witnesses.
class Certifier {
 public:
  Certifier(const MonitorOptions& options, const Clock& clock, const MonitorState& state, const EpochClaims& claims,
            const AcceptorTable& acceptors, Network& network);

  // Of this monitor's acceptor.
  WitnessStatus GetStatus() const { return acceptor_.GetStatus(); }
  // Call after `record` has changed the base. `is_own` says that this process created it, and so may use ballot 0.
  void StoreBase(StateRecord record, bool is_own);

  // Answers another monitor. The records of `request` are ignored: only StoreBase changes the base.
  void HandleRequest(PeerId sender, WitnessRequest request);
  // Call after `acceptors` has its status.
  void HandleReply(PeerId sender, const WitnessReply& reply);
  // Repeats the current request to a witness that has just connected.
  void HandleStatus(PeerId sender);

  // Whether a quorum has confirmed that the base has no successor, or this process may use ballot 0.
  bool IsPrepared() const { return phase_ == Phase::kPrepared; }
  bool IsProposing() const { return phase_ == Phase::kAccepting; }
  // Requires: IsPrepared, and etcd has held `record`, a successor of the base.
  void Propose(StateRecord record);
  // Returns the successor of the base once a quorum has accepted it, or a process has reported its epoch. Or else null.
  const StateRecord* FindCertifiedRecord() const;

  // Rule E5. While it is on, each phase also ends after the witness timeout, with the replies that it has by then.
  void SetOverride(bool is_on);
  // Returns for how long the current phase and those that it repeats have lacked a quorum.
  Duration GetWaitTime() const { return wait_start_time_ ? clock_.now - *wait_start_time_ : Duration(); }
  // Whether this monitor leads, and the witnesses that answer it without a sync would be a quorum for the current
  // phase.
  bool AwaitsSyncs() const;
  // Returns the witnesses that have not voted on the current phase.
  std::vector<NodeId> ListMissingWitnesses() const;

  // Only a leader calls this. Prepares a ballot unless it has one, and repeats requests. Returns when to call it again.
  TimePoint Lead();
  void StopLeading() { wait_start_time_.reset(); }

 private:
  enum class Phase : uint8_t { kIdle, kPreparing, kPrepared, kAccepting, kCertified };

  struct Vote {
    WitnessStatus status;
    bool is_granted = false;
  };

  bool IsWaiting() const { return phase_ == Phase::kPreparing || phase_ == Phase::kAccepting; }
  // Rule E2: those of the base, whichever the proposal names.
  std::vector<Witness> ListVotingWitnesses() const;
  // Returns the request of the current phase, or a kStore if there is none.
  WitnessRequest MakeRequest() const;
  void StartPhase(Phase phase);
  void SendToMissingAcceptors();
  void CountReply(PeerId sender, const WitnessReply& reply);
  bool HasGranted(PeerId peer) const { return votes_.contains(peer) && votes_.at(peer).is_granted; }
  // `find_vote` returns the status with which a witness counts, or null.
  WitnessTally CountWitnesses(const std::function<const WitnessStatus*(PeerId)>& find_vote) const;
  // With `counts_refusals`, both say what a higher ballot would achieve.
  WitnessTally CountVotes(bool counts_refusals) const;
  // Whether the base names a process with this monitor's index.
  bool IsIndexNamed() const;
  // Returns the latest status of monitor `index`, which may be this one.
  std::optional<WitnessStatus> FindMonitorStatus(uint32_t index) const;
  // Returns the indexes of the named monitor processes whose successors hold the base, and so have outlived them.
  std::vector<uint32_t> ListEndedMonitors() const;
  // Whether the named monitors complete a quorum with `tally`.
  bool HasQuorumWithMonitors(const WitnessTally& tally, bool counts_refusals) const;
  bool HasQuorum(bool counts_refusals) const;
  void FinishPhaseOnQuorum();
  // Repeats the current request with the records that an acceptor at `epoch` lacks, if it may take them.
  void SendMissingRecords(PeerId peer, Epoch epoch);
  void UpdateIdleAcceptors();
  WitnessRequest MakeSnapshotRequest(Epoch replaced_epoch) const;

  const MonitorOptions& options_;
  const Clock& clock_;
  const MonitorState& state_;
  const EpochClaims& claims_;
  const AcceptorTable& acceptors_;
  Network& network_;
  std::mt19937_64 random_;
  Acceptor acceptor_;

  Phase phase_ = Phase::kIdle;
  WitnessBallot ballot_;
  uint64_t highest_round_ = 0;
  std::optional<StateRecord> record_;  // The proposal, or while preparing the reported record with the highest ballot.
  WitnessBallot record_ballot_;        // That ballot.
  std::map<PeerId, Vote> votes_;       // On the current phase. A monitor's counts only after those of a majority.
  std::vector<uint32_t> ended_monitors_;  // ListEndedMonitors before the first request of the current phase.
  bool are_monitors_asked_ = false;
  bool is_override_on_ = false;
  TimePoint phase_start_time_;
  std::optional<TimePoint> wait_start_time_;
  TimePoint next_prepare_time_;  // kNever unless the phase is kIdle, or an acceptor has promised a higher ballot.
  Duration backoff_{};
  TimePoint next_send_time_;
  std::map<PeerId, TimePoint> next_transfer_times_;  // Of the acceptors to which records are in flight.
};

}  // namespace kaskade
