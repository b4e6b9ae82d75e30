// Rules E2 to E5 of docs/protocol.md, message by message. See README.md.

#include "../search.h"

namespace {

constexpr int kMaxNodeCount = 6;
constexpr int kMaxMonitorCount = 3;
constexpr int kMaxRecordCount = 6;  // FindProgressFailure appends one.
constexpr int kMaxRoundCount = 4;
constexpr int kMaxSnapshotCount = 3;
constexpr uint8_t kNone = 255;
constexpr uint8_t kRecoveryBallot = 100;  // Above every ballot of the search.

struct Record {
  uint8_t base;
  uint8_t ancestors;  // Mask of records, itself included.
  uint8_t witnesses;
  uint8_t certain_nodes;     // The process that the record names is still running.
  uint8_t known_stores;      // The node still has the store that the record names.
  uint8_t certain_monitors;  // As `certain_nodes`. Every record names the monitors in `named_monitors_`.
  uint8_t owner;             // The monitor that may use ballot 0 for the successor, or kNone.
  uint8_t is_certified;
};

// On disk for a node, in memory for a monitor.
struct Acceptor {
  uint8_t base = kNone;  // The newest certified state.
  uint8_t promised_ballot = 0;
  uint8_t accepted_ballot = 0;
  uint8_t accepted_record = kNone;
};

struct Replies {
  uint8_t nodes, certain_nodes, empty_nodes, monitors;
  uint8_t ended_monitors;  // The named processes that had ended when the phase began.
};

enum Phase : uint8_t { kPrepare, kAccept, kFinished };

struct Round {
  uint8_t phase, monitor, base, ballot, is_forced;
  uint8_t record;         // In kPrepare, the accepted record with the highest ballot among the replies.
  uint8_t record_ballot;  // That ballot.
  Replies replies;
  uint8_t is_monitor_unnamed;  // The base names no process with the index of the proposer.
};

class WitnessModel {
 public:
  struct State {
    Record records[kMaxRecordCount];
    Acceptor nodes[kMaxNodeCount];
    Acceptor monitors[kMaxMonitorCount];
    Acceptor snapshots[kMaxSnapshotCount];  // Of the first nodes.
    Round rounds[kMaxRoundCount];
    uint8_t record_count, round_count, restore_count, has_lost_disk_state;
  };

  explicit WitnessModel(Arguments& arguments)
      : node_count_(arguments.TakeInteger("nodes", 3)),
        monitor_count_(arguments.TakeInteger("monitors", 0)),
        named_monitors_(arguments.TakeInteger("named_monitors", (1 << monitor_count_) - 1)),
        absent_nodes_(arguments.TakeInteger("absent_nodes", 0)),
        initial_witnesses_(arguments.TakeInteger("witnesses", (1 << node_count_) - 1)),
        next_witnesses_(arguments.TakeInteger("next_witnesses", initial_witnesses_)),
        max_record_count_(1 + arguments.TakeInteger("records", 2)),
        max_depth_(arguments.TakeInteger("depth", 1)),
        max_round_count_(arguments.TakeInteger("rounds", 2)),
        max_restore_count_(arguments.TakeInteger("restores", 1)),
        rollback_node_count_(arguments.TakeInteger("rollback_nodes", 0)),
        wiped_nodes_(arguments.TakeInteger("wiped_nodes", 0)),
        restarted_nodes_(arguments.TakeInteger("restarted_nodes", 0)),
        tolerated_loss_count_(arguments.TakeInteger("f", 1)),
        min_forced_count_(arguments.TakeInteger("min_forced_replies", kNone)),
        forces_falsely_(arguments.TakeInteger("force_falsely", 0)),
        wipes_only_after_certification_(arguments.TakeInteger("wipe_after_certification", 0)),
        checks_progress_(arguments.TakeInteger("progress", 0)),
        half_certifies_(arguments.TakeMutant("half_certifies")),
        shrinks_restart_quorum_(arguments.TakeMutant("shrink_restart_quorum")),
        restarted_node_is_certain_(arguments.TakeMutant("restarted_node_is_certain")),
        counts_all_empty_stores_(arguments.TakeMutant("count_all_empty_stores")),
        skips_acceptance_sync_(arguments.TakeMutant("skip_acceptance_sync")),
        skips_promise_sync_(arguments.TakeMutant("skip_promise_sync")),
        new_witnesses_certify_(arguments.TakeMutant("new_witnesses_certify")),
        extends_uncertified_base_(arguments.TakeMutant("extend_uncertified_base")),
        accepts_older_base_(arguments.TakeMutant("accept_older_base")),
        deletes_retired_state_(arguments.TakeMutant("delete_retired_state")),
        ignores_accepted_record_(arguments.TakeMutant("ignore_accepted_record")),
        ignores_promise_(arguments.TakeMutant("ignore_promise")),
        shares_ballot_zero_(arguments.TakeMutant("share_ballot_zero")),
        asks_monitors_first_(arguments.TakeMutant("ask_monitors_first")),
        omits_one_monitor_(arguments.TakeMutant("omit_one_monitor")),
        restarted_monitor_answers_(arguments.TakeMutant("restarted_monitor_answers")),
        skips_own_acceptor_(arguments.TakeMutant("skip_own_acceptor")),
        monitors_certify_alone_(arguments.TakeMutant("monitors_certify_alone")),
        unnamed_monitor_uses_majority_(arguments.TakeMutant("unnamed_monitor_uses_majority")),
        absent_witness_needs_no_monitors_(arguments.TakeMutant("absent_witness_needs_no_monitors")),
        counts_monitor_that_ended_later_(arguments.TakeMutant("count_monitor_that_ended_later")),
        skips_blocking_set_(arguments.TakeMutant("skip_blocking_set")),
        half_of_monitors_blocks_(arguments.TakeMutant("half_of_monitors_blocks")),
        lacks_blocking_quorum_(arguments.TakeMutant("no_blocking_quorum")),
        skips_etcd_(arguments.TakeMutant("skip_etcd")),
        accepts_only_once_(arguments.TakeMutant("accept_only_once")),
        stores_only_epoch_(arguments.TakeMutant("store_only_epoch")),
        booting_node_is_silent_(arguments.TakeMutant("booting_node_is_silent")),
        empty_store_is_silent_(arguments.TakeMutant("empty_store_is_silent")),
        lacks_monitor_quorum_(arguments.TakeMutant("no_monitor_quorum")),
        restart_needs_all_(arguments.TakeMutant("restart_needs_all")) {}

  State MakeInitialState() const {
    State state{};
    state.records[0] = MakeRecord(kNone, 1, initial_witnesses_, 0);
    state.records[0].is_certified = state.record_count = 1;
    for (int node = 0; node < node_count_; ++node) {
      if (HasBit(initial_witnesses_, node)) state.nodes[node].base = 0;
      if (node < rollback_node_count_) state.snapshots[node] = state.nodes[node];
    }
    for (int monitor = 0; monitor < monitor_count_; ++monitor) state.monitors[monitor].base = 0;
    return state;
  }

  const char* FindViolation(const State& state) const {
    if (FindNewestRecord(state) == kNone) return "map_forked";
    return checks_progress_ ? FindProgressFailure(state) : nullptr;
  }

  template <typename Visitor>
  void VisitSuccessors(const State& state, const Visitor& visit_normalized) const {
    const auto visit = [&](const State& next, const Action& action) { visit_normalized(NormalizeState(next), action); };
    for (uint8_t base = 0; base < state.record_count; ++base) {
      if (!state.records[base].is_certified && !extends_uncertified_base_) continue;
      if (state.round_count < max_round_count_ && IsExtensible(state.records[base])) StartRounds(state, base, visit);
      if (state.records[base].is_certified) PublishRecord(state, base, visit);
    }
    for (uint8_t index = 0; index < state.round_count; ++index) {
      if (state.rounds[index].phase != kFinished) AdvanceRound(state, index, visit);
    }
    InjectFaults(state, visit);
  }

 private:
  bool IsExtensible(const Record& record) const { return CountBits(record.ancestors) <= max_depth_; }

  // Sorts the rounds, and clears the fields that no later step reads.
  State NormalizeState(State state) const {
    for (int last = 1; last < state.round_count; ++last) {
      for (Round* round = state.rounds + last;
           round != state.rounds && std::memcmp(round, round - 1, sizeof(Round)) < 0; --round) {
        std::swap(round[0], round[-1]);
      }
    }
    for (int index = 0; index < state.record_count; ++index) {
      Record& record = state.records[index];
      if (state.round_count == max_round_count_ || !IsExtensible(record)) record.owner = kNone;
      if (IsExtensible(record) || checks_progress_) continue;
      record.certain_nodes = record.known_stores = record.certain_monitors = 0;
    }
    return state;
  }

  static bool DescendsFrom(const State& state, int record, int ancestor) {
    return HasBit(state.records[record].ancestors, ancestor);
  }

  // Returns the certified record that descends from all certified records, or kNone.
  static uint8_t FindNewestRecord(const State& state) {
    uint8_t newest = 0;
    for (uint8_t index = 1; index < state.record_count; ++index) {
      if (!state.records[index].is_certified) continue;
      if (!DescendsFrom(state, index, newest)) return kNone;
      newest = index;
    }
    return newest;
  }

  Record MakeRecord(uint8_t base, uint8_t ancestors, uint8_t witnesses, uint8_t owner) const {
    const uint8_t named_nodes = new_witnesses_certify_ ? (1 << node_count_) - 1 : witnesses;
    return {base, ancestors, witnesses, named_nodes, named_nodes, named_monitors_, owner, 0};
  }

  uint8_t AppendRecord(State& state, uint8_t base, uint8_t witnesses, uint8_t owner) const {
    const uint8_t index = state.record_count++;
    state.records[index] = MakeRecord(base, state.records[base].ancestors | 1 << index, witnesses, owner);
    return index;
  }

  unsigned GetWitnesses(const State& state, const Round& round) const {
    return state.records[new_witnesses_certify_ && round.phase == kAccept ? round.record : round.base].witnesses;
  }

  bool IsMajority(unsigned nodes, unsigned witnesses) const {
    return 2 * CountBits(nodes) + half_certifies_ > CountBits(witnesses);
  }

  // Rules E3 and E5.
  bool HasQuorum(const State& state, const Round& round) const {
    const Replies& replies = round.replies;
    const unsigned witnesses = GetWitnesses(state, round);
    if (round.is_forced) {
      const bool is_confirmation_true = state.restore_count == 0 && !state.has_lost_disk_state;
      return CountBits(replies.nodes) >= min_forced_count_ && (is_confirmation_true || forces_falsely_);
    }
    const int named_count = CountBits(named_monitors_);
    if (IsMajority(replies.certain_nodes, witnesses) && !round.is_monitor_unnamed) {
      if (IsMajority(replies.certain_nodes & ~absent_nodes_, witnesses) || absent_witness_needs_no_monitors_)
        return true;
      const unsigned ended_monitors =
          counts_monitor_that_ended_later_ ? GetEndedMonitors(state, round.base) : replies.ended_monitors;
      if (2 * CountBits(replies.monitors | ended_monitors) >= named_count) return true;
    }
    const int empty_count = CountBits(replies.empty_nodes);
    const int excess_empty_count = counts_all_empty_stores_ ? 0 : std::max(0, empty_count - tolerated_loss_count_);
    const int restart_quorum = restart_needs_all_
                                   ? CountBits(witnesses)
                                   : (CountBits(witnesses) + 1) / 2 + tolerated_loss_count_ - shrinks_restart_quorum_;
    if (CountBits(replies.nodes) - excess_empty_count >= restart_quorum) return true;
    if (monitor_count_ == 0 || lacks_monitor_quorum_) return false;
    if (!IsMajority(replies.nodes, witnesses) && !monitors_certify_alone_) return false;
    if (CountBits(replies.monitors) >= named_count - omits_one_monitor_) return true;
    return !lacks_blocking_quorum_ && 2 * CountBits(replies.monitors) + half_of_monitors_blocks_ > named_count &&
           (BlocksCertainQuorums(replies.certain_nodes, witnesses) || skips_blocking_set_);
  }

  bool BlocksCertainQuorums(unsigned certain_nodes, unsigned witnesses) const {
    return !IsMajority(witnesses & ~absent_nodes_ & ~certain_nodes, witnesses);
  }

  // Only a quorum with an absent witness needs them.
  uint8_t GetEndedMonitors(const State& state, uint8_t base) const {
    return absent_nodes_ == 0 ? 0 : named_monitors_ & ~state.records[base].certain_monitors;
  }

  // Returns false if `acceptor` has a newer state than `base`, or one of another history.
  bool StoreBase(const State& state, Acceptor& acceptor, uint8_t base) const {
    if (acceptor.base == base) return true;
    if (acceptor.base != kNone && !DescendsFrom(state, base, acceptor.base) && !accepts_older_base_) return false;
    acceptor = {.base = base};
    return true;
  }

  // Rule E2. Returns false if `acceptor` refuses the current request of `round`.
  bool HandleRequest(const State& state, Acceptor& acceptor, Round& round) const {
    if (!StoreBase(state, acceptor, round.base)) return false;
    if (round.ballot < acceptor.promised_ballot && !(ignores_promise_ && round.phase == kAccept)) return false;
    acceptor.promised_ballot = std::max(acceptor.promised_ballot, round.ballot);
    const bool has_record = acceptor.accepted_record != kNone;
    if (round.phase == kAccept) {
      if (accepts_only_once_ && has_record && acceptor.accepted_record != round.record) return false;
      acceptor.accepted_ballot = round.ballot;
      acceptor.accepted_record = round.record;
    } else if (has_record && !ignores_accepted_record_ &&
               (round.record == kNone || acceptor.accepted_ballot > round.record_ballot)) {
      round.record = acceptor.accepted_record;
      round.record_ballot = acceptor.accepted_ballot;
    }
    return true;
  }

  bool AskNode(State& state, Round& round, int node) const {
    const Record& base = state.records[round.base];
    const bool is_certain = HasBit(base.certain_nodes, node), is_empty = !HasBit(base.known_stores, node);
    if (!HasBit(GetWitnesses(state, round), node) || HasBit(round.replies.nodes, node)) return false;
    if ((booting_node_is_silent_ && !is_certain) || (empty_store_is_silent_ && is_empty)) return false;
    if (!HandleRequest(state, state.nodes[node], round)) return false;
    round.replies.nodes |= 1 << node;
    round.replies.certain_nodes |= (is_certain || (restarted_node_is_certain_ && !is_empty)) << node;
    round.replies.empty_nodes |= is_empty << node;
    return true;
  }

  bool AskMonitor(State& state, Round& round, int monitor) const {
    const bool may_ask =
        IsMajority(round.replies.nodes, GetWitnesses(state, round)) || asks_monitors_first_ || monitors_certify_alone_;
    if (!may_ask || HasBit(round.replies.monitors, monitor)) return false;
    if (!HasBit(state.records[round.base].certain_monitors, monitor) && !restarted_monitor_answers_) return false;
    if (!HandleRequest(state, state.monitors[monitor], round)) return false;
    round.replies.monitors |= 1 << monitor;
    return true;
  }

  // A monitor handles its own request before it sends it. With `monitors=0`, proposers are anonymous and have no
  // memory.
  bool AskOwnAcceptor(State& state, Round& round) const {
    if (monitor_count_ == 0) return true;
    round.replies.ended_monitors = GetEndedMonitors(state, round.base);
    round.is_monitor_unnamed = !HasBit(named_monitors_, round.monitor) && !unnamed_monitor_uses_majority_;
    return skips_own_acceptor_ || HandleRequest(state, state.monitors[round.monitor], round);
  }

  bool StartAcceptPhase(State& state, Round& round, uint8_t record) const {
    round = {kAccept, round.monitor, round.base, round.ballot, round.is_forced, record};
    const bool is_accepted = AskOwnAcceptor(state, round);
    round.monitor = kNone;  // Its requests may arrive after it has ended.
    return is_accepted;
  }

  // Starts the accept phase of round `index` with each record that it may propose: the one that a reply has reported,
  // or else any successor that etcd has held, or a new one. The compare-and-swap admits a second successor only after a
  // restore.
  template <typename Visitor>
  void ProposeRecords(const State& state, uint8_t index, const Visitor& visit) const {
    const Round& round = state.rounds[index];
    bool has_successor = false;
    for (uint8_t record = 1; record < state.record_count; ++record) {
      if (state.records[record].base != round.base) continue;
      has_successor = true;
      State next = state;
      if ((round.record != kNone && round.record != record) || !StartAcceptPhase(next, next.rounds[index], record))
        continue;
      visit(next, {"monitor %d proposes record %d in ballot %d", round.monitor, record, round.ballot});
    }
    const bool needs_restore = has_successor && !skips_etcd_;
    if (round.record != kNone || state.record_count == max_record_count_) return;
    if (needs_restore && state.restore_count == max_restore_count_) return;
    for (const uint8_t witnesses : {initial_witnesses_, next_witnesses_}) {
      State next = state;
      next.restore_count += needs_restore;
      const uint8_t record = AppendRecord(next, round.base, witnesses, round.monitor);
      if (!StartAcceptPhase(next, next.rounds[index], record)) continue;
      visit(next, {needs_restore ? "etcd is restored; the new record %d, with witness mask %d, is proposed in ballot %d"
                                 : "the new record %d, with witness mask %d, is proposed in ballot %d",
                   record, witnesses, round.ballot});
    }
  }

  template <typename Visitor>
  void StartRounds(const State& state, uint8_t base, const Visitor& visit) const {
    unsigned used_ballots = 0;
    for (int index = 0; index < state.round_count; ++index) {
      if (state.rounds[index].base == base) used_ballots |= 1 << state.rounds[index].ballot;
    }
    for (uint8_t monitor = 0; monitor < std::max(monitor_count_, 1); ++monitor) {
      for (uint8_t ballot = 1; ballot <= max_round_count_; ++ballot) {
        for (uint8_t is_forced = 0; is_forced <= (min_forced_count_ != kNone); ++is_forced) {
          State next = state;
          Round& round = next.rounds[next.round_count++] = {kPrepare, monitor, base, ballot, is_forced, kNone};
          if (HasBit(used_ballots, ballot) || !AskOwnAcceptor(next, round)) continue;
          visit(next,
                {is_forced ? "monitor %d forces ballot %d on base %d" : "monitor %d prepares ballot %d on base %d",
                 monitor, ballot, base});
        }
      }
      if (state.records[base].owner != monitor && !shares_ballot_zero_) continue;
      State next = state;
      next.rounds[next.round_count++] = {kPrepare, monitor, base, 0, 0, kNone};
      next.records[base].owner = kNone;
      ProposeRecords(next, state.round_count, visit);
    }
  }

  template <typename Visitor>
  void AdvanceRound(const State& state, uint8_t index, const Visitor& visit) const {
    const Round& round = state.rounds[index];
    const auto visit_reply = [&](State& next, const Action& action) {
      Round& next_round = next.rounds[index];
      if (round.phase == kAccept && HasQuorum(next, next_round)) {
        next.records[round.record].is_certified = 1;
        next_round = {kFinished, kNone, round.base, round.ballot};
      }
      visit(next, action);
    };
    if (State next = state; round.is_forced) visit_reply(next, {"the override of ballot %d proceeds", round.ballot});
    for (uint8_t node = 0; node < node_count_; ++node) {
      if (State next = state; AskNode(next, next.rounds[index], node)) {
        visit_reply(next,
                    {round.phase == kPrepare ? "node %d promises ballot %d" : "node %d accepts ballot %d, record %d",
                     node, round.ballot, round.record});
      }
    }
    for (uint8_t monitor = 0; monitor < monitor_count_; ++monitor) {
      if (State next = state; AskMonitor(next, next.rounds[index], monitor)) {
        visit_reply(next, {round.phase == kPrepare ? "monitor %d promises ballot %d"
                                                   : "monitor %d accepts ballot %d, record %d",
                           monitor, round.ballot, round.record});
      }
    }
    if (round.phase == kPrepare && HasQuorum(state, round)) ProposeRecords(state, index, visit);
  }

  template <typename Visitor>
  void PublishRecord(const State& state, uint8_t record, const Visitor& visit) const {
    for (uint8_t node = 0; record != 0 && node < node_count_; ++node) {
      const uint8_t base = state.nodes[node].base;
      if (base != kNone && !DescendsFrom(state, record, base)) continue;
      State next = state;
      StoreBase(next, next.nodes[node], record);
      if (deletes_retired_state_ && !HasBit(state.records[record].witnesses, node)) next.nodes[node] = {};
      visit(next, {"node %d stores the certified record %d", node, record});
    }
  }

  void RestartNode(State& state, int node) const {
    for (Record& record : state.records) record.certain_nodes &= ~(1 << node);
    Acceptor& acceptor = state.nodes[node];
    if (skips_promise_sync_) acceptor.promised_ballot = acceptor.accepted_ballot;
    if (skips_acceptance_sync_) acceptor = {.base = acceptor.base, .promised_ballot = acceptor.promised_ballot};
  }

  // Each fault may occur any number of times.
  template <typename Visitor>
  void InjectFaults(const State& state, const Visitor& visit) const {
    const uint8_t tracks_losses = min_forced_count_ != kNone;
    for (uint8_t node = 0; node < node_count_; ++node) {
      State restarted = state;
      RestartNode(restarted, node);
      if (HasBit(restarted_nodes_, node)) visit(restarted, {"node %d restarts", node});
      restarted.has_lost_disk_state = tracks_losses;
      if (HasBit(wiped_nodes_, node) && (!wipes_only_after_certification_ || FindNewestRecord(state) != 0)) {
        State next = restarted;
        next.nodes[node] = {};
        for (Record& record : next.records) record.known_stores &= ~(1 << node);
        visit(next, {"node %d restarts on an empty store", node});
      }
      if (node >= rollback_node_count_) continue;
      State copied = state;
      copied.snapshots[node] = state.nodes[node];
      visit(copied, {"the disk of node %d is copied", node});
      restarted.nodes[node] = state.snapshots[node];
      for (Record& record : restarted.records) record.known_stores |= record.witnesses & 1 << node;
      visit(restarted, {"node %d restarts on the copy of its disk", node});
    }
    for (uint8_t monitor = 0; monitor < monitor_count_; ++monitor) {
      State next = state;
      next.monitors[monitor] = {};
      for (int index = 0; index < next.record_count; ++index) {
        next.records[index].certain_monitors &= ~(1 << monitor);
        if (next.records[index].owner == monitor) next.records[index].owner = kNone;
      }
      for (int index = 0; index < next.round_count; ++index) {
        Round& round = next.rounds[index];
        if (round.monitor == monitor) round = {kFinished, kNone, round.base, round.ballot};
      }
      visit(next, {"monitor %d restarts", monitor});
    }
  }

  // The availability that rule E3 promises for `record`, if exactly `running_nodes` and the named monitors run.
  bool IsProgressPromised(const Record& record, unsigned running_nodes) const {
    const int count = CountBits(record.witnesses);
    const unsigned running = running_nodes & record.witnesses;
    const int empty_count = CountBits(running & ~record.known_stores);
    const bool have_monitors_run = monitor_count_ != 0 && record.certain_monitors == named_monitors_;
    const bool have_most_monitors_run = 2 * CountBits(record.certain_monitors) > CountBits(named_monitors_);
    const bool is_blocking = BlocksCertainQuorums(running & record.certain_nodes, record.witnesses);
    return 2 * CountBits(running & record.certain_nodes) > count ||
           (CountBits(running) >= (count + 1) / 2 + tolerated_loss_count_ && empty_count <= tolerated_loss_count_) ||
           ((have_monitors_run || (have_most_monitors_run && is_blocking)) && 2 * CountBits(running) > count);
  }

  // Faults end in `state`, and all requests in flight are lost. For each promised set of running nodes and each content
  // of etcd, one monitor must certify a new epoch that descends from all certified ones. Witnesses of records before
  // the base of the newest may all be gone.
  const char* FindProgressFailure(const State& state) const {
    const uint8_t newest = FindNewestRecord(state);
    for (unsigned running_nodes = 1; running_nodes < 1u << node_count_; ++running_nodes) {
      bool is_promised = true;
      for (int index = 0; index < state.record_count; ++index) {
        const bool is_needed = index == state.records[newest].base || DescendsFrom(state, index, newest);
        is_promised &= !is_needed || IsProgressPromised(state.records[index], running_nodes);
      }
      for (int etcd_record = -1; is_promised && etcd_record < state.record_count; ++etcd_record) {
        if (!CertifiesNewEpoch(state, running_nodes, etcd_record, newest)) return "no_progress";
      }
    }
    return nullptr;
  }

  // Rule E4. `etcd_record` is the head of etcd, which only proves that its base is certified, or -1 if etcd is empty.
  bool CertifiesNewEpoch(State state, unsigned running_nodes, int etcd_record, uint8_t newest) const {
    uint8_t base = kNone;
    const auto offer_state = [&](uint8_t offer) {
      if (offer != kNone && (base == kNone || DescendsFrom(state, offer, base))) base = offer;
    };
    if (etcd_record >= 0) offer_state(etcd_record == 0 ? 0 : state.records[etcd_record].base);
    for (int monitor = 0; monitor < monitor_count_; ++monitor) {
      if (HasBit(named_monitors_, monitor)) offer_state(state.monitors[monitor].base);
    }
    for (int node = 0; node < node_count_; ++node) {
      if (HasBit(running_nodes, node) && !stores_only_epoch_) offer_state(state.nodes[node].base);
    }
    const auto run_phase = [&](Round& round) {
      for (int node = 0; node < node_count_; ++node) {
        if (HasBit(running_nodes, node)) AskNode(state, round, node);
      }
      for (int monitor = 0; monitor < monitor_count_; ++monitor) AskMonitor(state, round, monitor);
      return HasQuorum(state, round);
    };
    const uint8_t new_record = state.record_count;
    while (base != kNone && base != new_record) {
      Round round = {kPrepare, 0, base, kRecoveryBallot, 0, kNone};
      if (!AskOwnAcceptor(state, round) || !run_phase(round)) return false;
      uint8_t record = round.record;
      if (record == kNone && etcd_record > 0 && state.records[etcd_record].base == base) record = etcd_record;
      if (record == kNone) record = AppendRecord(state, base, state.records[base].witnesses, 0);
      if (!StartAcceptPhase(state, round, record) || !run_phase(round)) return false;
      base = record;
    }
    return base != kNone && DescendsFrom(state, base, newest);
  }

  const int node_count_, monitor_count_;
  const uint8_t named_monitors_, absent_nodes_, initial_witnesses_, next_witnesses_;
  const int max_record_count_, max_depth_, max_round_count_, max_restore_count_, rollback_node_count_;
  const unsigned wiped_nodes_, restarted_nodes_;
  const int tolerated_loss_count_, min_forced_count_;
  const bool forces_falsely_, wipes_only_after_certification_, checks_progress_;
  const bool half_certifies_, shrinks_restart_quorum_, restarted_node_is_certain_, counts_all_empty_stores_;
  const bool skips_acceptance_sync_, skips_promise_sync_, new_witnesses_certify_, extends_uncertified_base_;
  const bool accepts_older_base_, deletes_retired_state_, ignores_accepted_record_, ignores_promise_;
  const bool shares_ballot_zero_, asks_monitors_first_, omits_one_monitor_, restarted_monitor_answers_;
  const bool skips_own_acceptor_, monitors_certify_alone_, unnamed_monitor_uses_majority_;
  const bool absent_witness_needs_no_monitors_, counts_monitor_that_ended_later_, skips_blocking_set_;
  const bool half_of_monitors_blocks_, lacks_blocking_quorum_, skips_etcd_;
  const bool accepts_only_once_, stores_only_epoch_, booting_node_is_silent_, empty_store_is_silent_;
  const bool lacks_monitor_quorum_, restart_needs_all_;
};

}  // namespace

int main(int argument_count, char** argument_values) {
  Arguments arguments(argument_count, argument_values);
  const WitnessModel model(arguments);
  const size_t max_state_count = size_t{1000000} * arguments.TakeInteger("max_million_states", 40);
  arguments.RejectUnknown();
  return SearchStates(model, max_state_count);
}
