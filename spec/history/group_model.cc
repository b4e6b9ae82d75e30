// One placement group under rules B, W, P, T, V, O and X, with rules E6 and Q of docs/protocol.md. See README.md.
//
// It uses the result of witness_model.cc: within the fault model, only the newest certified epoch can be extended.
// A `fork` extends an older one, as after a restore of the site or a false confirmation.

#include "../search.h"

namespace {

constexpr int kMaxNodeCount = 4;
constexpr int kMaxRecordCount = 8;
constexpr int kMaxSnapshotCount = 2;
constexpr uint8_t kNone = 255;
constexpr uint8_t kBallotCount = 4;  // A term is kBallotCount * record index + ballot.

struct Record {
  uint8_t rank;       // Position in the numeric order of all epochs.
  uint8_t ancestors;  // Mask of records, itself included.
  uint8_t voters, primary, term, version, lineage;
  uint8_t given_up_nodes;
  uint8_t incarnations[kMaxNodeCount];
  uint8_t boot_counts[kMaxNodeCount];
};

// A log is named by its last position. `writes` is the mask of the writes that it contains.
struct Log {
  uint8_t lineage, term, index, writes;  // `lineage` is kNone in a diverged copy.
  bool operator==(const Log&) const = default;
};

struct Disk {
  Log log;
  uint8_t epoch_mark, boot_count, has_proof, quarantined_writes;
  uint8_t reported_writes;  // Those of `quarantined_writes` that never expire.
  uint8_t is_damaged;       // It has its position, but is no source.
  uint8_t has_returned;     // After it was given up. It only learns the log then.
};

struct Process {
  uint8_t incarnation;  // kNone while booting.
  uint8_t version, term, primary, pending_voters;
  uint8_t is_trusted, has_caught_up, is_admitted;
  uint8_t is_serving, matched_nodes, marked_nodes;
};

struct Snapshot {
  uint8_t node;  // kNone once it is restored.
  Disk disk;
};

enum Budget {
  kWrites,
  kAppointments,
  kBallots,
  kChanges,
  kCrashes,
  kBoots,
  kRollbacks,
  kForks,
  kPowerCuts,
  kReleases,
  kWipes,
  kSalvages,
  kDeclarations,
  kBudgetCount
};
constexpr const char* kBudgetNames[] = {"writes", "appointments", "ballots",     "changes",    "crashes",
                                        "boots",  "rollbacks",    "forks",       "power_cuts", "releases",
                                        "wipes",  "salvages",     "declarations"};

class GroupModel {
 public:
  struct State {
    Record records[kMaxRecordCount];
    Disk disks[kMaxNodeCount];
    Process processes[kMaxNodeCount];
    Snapshot snapshots[kMaxSnapshotCount];
    uint8_t budgets[kBudgetCount];
    uint8_t record_count, snapshot_count, newest_record;
    uint8_t request_version, request_voters;  // The latest swap request. It may arrive at any later time.
    // Ghost variables.
    uint8_t acknowledged_writes;
    uint8_t rolled_back_writes;  // Those that one disk has lost by a rollback or a wipe.
    uint8_t required_writes;     // Those that every read must return.
    uint8_t has_rolled_back, has_false_confirmation, has_decreasing_terms;
  };

  explicit GroupModel(Arguments& arguments)
      : node_count_(arguments.TakeInteger("nodes", 3)),
        initial_voters_(arguments.TakeInteger("voters", 7)),
        new_voters_(arguments.TakeInteger("new_voters", 0)),
        rollback_nodes_(arguments.TakeInteger("rollback_nodes", 15)),
        skips_certification_(arguments.TakeMutant("skip_certification")),
        trusts_without_proof_(arguments.TakeMutant("trust_without_proof")),
        ignores_boot_count_(arguments.TakeMutant("ignore_boot_count")),
        keeps_late_history_(arguments.TakeMutant("keep_late_history")),
        erases_other_lineage_(arguments.TakeMutant("erase_other_lineage")),
        erases_truncated_entries_(arguments.TakeMutant("erase_truncated_entries")),
        empty_disk_ends_wait_(arguments.TakeMutant("empty_disk_ends_wait")),
        damaged_copy_ends_wait_(arguments.TakeMutant("newer_damaged_copy_ends_wait")),
        hides_returned_writes_(arguments.TakeMutant("hide_returned_writes")) {
    for (int budget = 0; budget < kBudgetCount; ++budget)
      budgets_[budget] = arguments.TakeInteger(kBudgetNames[budget], 0);
  }

  State MakeInitialState() const {
    State state{};
    state.records[0] = {.ancestors = 1, .voters = initial_voters_};
    state.record_count = 1;
    state.request_version = kNone;
    std::memcpy(state.budgets, budgets_, kBudgetCount);
    for (int node = 0; node < node_count_; ++node) {
      state.processes[node] = {.is_trusted = 1, .has_caught_up = 1, .is_admitted = 1};
    }
    state.processes[0].is_serving = 1;
    return state;
  }

  const char* FindViolation(const State& state) const {
    if (state.has_decreasing_terms) return "log_terms_decrease";
    if ((state.acknowledged_writes & ~ListStoredWrites(state, &Disk::quarantined_writes)) != 0)
      return "last_copy_erased";
    const bool checks_reports = budgets_[kSalvages] != 0 || budgets_[kDeclarations] != 0;
    if (checks_reports && (state.acknowledged_writes & ~ListStoredWrites(state, &Disk::reported_writes)) != 0)
      return "loss_unreported";
    for (int first = 0; first < node_count_; ++first) {
      for (int second = 0; second < first; ++second) {
        const unsigned writes = state.disks[first].log.writes | state.disks[second].log.writes;
        if ((state.required_writes & ~writes) != 0 && AnswersPairRead(state, first, second)) return "stale_read";
      }
    }
    return nullptr;
  }

  template <typename Visitor>
  void VisitSuccessors(const State& state, const Visitor& visit) const {
    for (uint8_t node = 0; node < node_count_; ++node) {
      InjectFaults(state, node, visit);
      if (!IsRunning(state, node)) continue;
      ApplyMaps(state, node, visit);
      PeerAsAppointed(state, node, visit);
      WinBallots(state, node, visit);
      if (state.processes[node].is_serving) ActAsPrimary(state, node, visit);
    }
    if (state.record_count == kMaxRecordCount) std::abort();  // The budgets allow too many epochs.
    if (State next = state; TakeBudget(next, kPowerCuts)) {
      for (int node = 0; node < node_count_; ++node) next.processes[node] = {.incarnation = kNone};
      visit(next, {"all nodes lose power"});
    }
    CommitEpochs(state, state.newest_record, visit);
    for (uint8_t base = 0; base < state.newest_record; ++base) {
      if (State next = state; TakeBudget(next, kForks)) CommitEpochs(AbandonHistory(next, base), base, visit);
    }
  }

 private:
  static bool TakeBudget(State& state, Budget budget) { return state.budgets[budget] != 0 && state.budgets[budget]--; }
  static bool IsValidVoterSet(unsigned voters) { return CountBits(voters) == 2 || CountBits(voters) == 3; }
  static bool IsBlockingSet(unsigned nodes, unsigned voters) {
    return CountBits(nodes & voters) >= CountBits(voters) - 1;
  }
  static bool ContainsPair(unsigned nodes, unsigned voters) { return CountBits(nodes & voters) >= 2; }
  static bool IsRunning(const State& state, int node) { return state.processes[node].incarnation != kNone; }
  static int GetRank(const State& state, int record) { return state.records[record].rank; }
  static int GetTermRank(const State& state, int term) {
    return GetRank(state, term / kBallotCount) * kBallotCount + term % kBallotCount;
  }
  static int GetPositionRank(const State& state, const Log& log) {
    return GetTermRank(state, log.term) * 16 + log.index;
  }
  static const Record& GetRow(const State& state, int node) { return state.records[state.processes[node].version]; }
  static bool HasHistory(const State& state, int node) {
    return state.disks[node].log.lineage == GetRow(state, node).lineage && !state.disks[node].is_damaged;
  }

  int GetLogRank(const State& state, int node) const {
    const Log& log = state.disks[node].log;
    if (log.lineage == kNone) return -1;
    return GetRank(state, log.lineage) * 1024 + GetPositionRank(state, log);
  }

  // Returns the node of `nodes` with the highest log, or kNone.
  uint8_t FindHighestLog(const State& state, unsigned nodes) const {
    uint8_t best = kNone;
    for (int node = 0; node < node_count_; ++node) {
      if (HasBit(nodes, node) && (best == kNone || GetLogRank(state, node) > GetLogRank(state, best))) best = node;
    }
    return best;
  }

  unsigned ListStoredWrites(const State& state, uint8_t Disk::* quarantine) const {
    unsigned writes = 0;
    for (int node = 0; node < node_count_; ++node)
      writes |= state.disks[node].log.writes | state.disks[node].*quarantine;
    return writes;
  }

  static bool AnswersPairRead(const State& state, int first, int second) {
    const unsigned pair = 1 << first | 1 << second;
    for (const int node : {first, second}) {
      const Process& process = state.processes[node];
      if (!IsRunning(state, node) || !process.has_caught_up || state.disks[node].log.term != process.term) return false;
      if (!ContainsPair(pair, GetRow(state, node).voters) || !HasHistory(state, node)) return false;
      if (process.pending_voters != 0 && !ContainsPair(pair, process.pending_voters)) return false;
    }
    return state.processes[first].version == state.processes[second].version &&
           state.processes[first].term == state.processes[second].term;
  }

  // The operator has confirmed something false. Earlier writes then need only keep a copy.
  void RecordFalseConfirmation(State& state) const {
    state.has_false_confirmation = 1;
    state.required_writes = 0;
  }

  // The processes that know an epoch after `base` have ended. The others keep running.
  const State& AbandonHistory(State& state, int base) const {
    if (!skips_certification_) state.required_writes = 0;
    const unsigned history = state.records[base].ancestors;
    for (int node = 0; node < node_count_; ++node) {
      const Process& process = state.processes[node];
      if (!IsRunning(state, node) || (HasBit(history, process.incarnation) && HasBit(history, process.version)))
        continue;
      state.processes[node] = {.incarnation = kNone};
    }
    return state;
  }

  static void MergeRow(State& state, int node, uint8_t version, uint8_t term, uint8_t primary) {
    Process& process = state.processes[node];
    if (GetRank(state, version) > GetRank(state, process.version)) {
      process.version = version;
      process.pending_voters = process.marked_nodes = 0;
    }
    if (GetTermRank(state, term) <= GetTermRank(state, process.term)) return;
    process.term = term;
    process.primary = primary;
    process.pending_voters = process.is_serving = process.matched_nodes = process.marked_nodes = 0;
    process.is_admitted |= GetRank(state, term / kBallotCount) >= GetRank(state, process.incarnation);
  }

  // Returns false if `receiver` has a higher term than `sender`. A ballot at the end of its log counts as promised.
  static bool DeliverRow(State& state, int sender, int receiver) {
    const Process source = state.processes[sender];
    MergeRow(state, receiver, source.version, source.term, source.primary);
    const uint8_t last_term = state.disks[receiver].log.term;
    const bool has_promise = last_term / kBallotCount == source.term / kBallotCount && last_term > source.term;
    return state.processes[receiver].term == source.term && !has_promise;
  }

  // Rule Q. The epoch mark precedes each mutation.
  void ReplaceLog(State& state, int node, Log log) const {
    Disk& disk = state.disks[node];
    disk.is_damaged = 0;
    if (disk.log == log) return;
    const bool is_other_lineage = disk.log.lineage != log.lineage;
    if (is_other_lineage ? !erases_other_lineage_ : !erases_truncated_entries_) {
      disk.quarantined_writes |= disk.log.writes & ~log.writes;
    }
    if (is_other_lineage || (disk.has_returned && !hides_returned_writes_))
      disk.reported_writes |= disk.log.writes & ~log.writes;
    disk.log = log;
    const uint8_t version = state.processes[node].version;
    if (GetRank(state, version) > GetRank(state, disk.epoch_mark)) disk.epoch_mark = version;
  }

  void AppendEntry(State& state, int node, Log previous, unsigned writes) const {
    Process& process = state.processes[node];
    state.has_decreasing_terms |= GetTermRank(state, previous.term) > GetTermRank(state, process.term);
    ReplaceLog(
        state, node,
        {GetRow(state, node).lineage, process.term, uint8_t(previous.index + 1), uint8_t(previous.writes | writes)});
    process.matched_nodes = 1 << node;
    process.is_serving = process.is_trusted = process.has_caught_up = process.is_admitted = 1;
  }

  void AdvanceCommit(State& state, int node) const {
    const Process& process = state.processes[node];
    const unsigned voters = GetRow(state, node).voters;
    const unsigned pending_voters = process.pending_voters;
    if (!process.is_serving) return;
    if (pending_voters != 0 && ContainsPair(process.matched_nodes, pending_voters) &&
        (pending_voters & ~voters & ~process.matched_nodes) == 0 && IsBlockingSet(process.marked_nodes, voters)) {
      state.request_version = process.version;
      state.request_voters = pending_voters;
    }
    if (!ContainsPair(process.matched_nodes, voters)) return;
    if (pending_voters != 0 && !ContainsPair(process.matched_nodes, pending_voters)) return;
    const unsigned new_writes = state.disks[node].log.writes & ~state.acknowledged_writes;
    state.acknowledged_writes |= new_writes;
    if (!state.has_false_confirmation) state.required_writes |= new_writes;
  }

  template <typename Visitor>
  void InjectFaults(const State& state, uint8_t node, const Visitor& visit) const {
    const auto end_process = [&](State& next) { next.processes[node] = {.incarnation = kNone}; };
    for (uint8_t has_proof = 0; IsRunning(state, node) && has_proof <= state.processes[node].is_trusted; ++has_proof) {
      State next = state;
      if (!TakeBudget(next, kCrashes)) break;
      end_process(next);
      next.disks[node].has_proof = has_proof;
      visit(next, {"node %d stops; has_proof=%d", node, has_proof});
    }
    if (State next = state; !IsRunning(state, node) && TakeBudget(next, kSalvages)) {
      next.disks[node].is_damaged = 1;
      next.disks[node].has_proof = 0;
      visit(next, {"node %d salvages its store", node});
    }
    const unsigned stored_writes = state.disks[node].log.writes | state.disks[node].quarantined_writes;
    if (State next = state; (stored_writes & state.rolled_back_writes) == 0 && TakeBudget(next, kWipes)) {
      end_process(next);
      next.disks[node] = {.log = {.lineage = kNone}};
      next.rolled_back_writes |= stored_writes;
      next.has_rolled_back = 1;
      visit(next, {"the disk of node %d is destroyed and replaced", node});
    }
    if (state.snapshot_count < budgets_[kRollbacks] && HasBit(rollback_nodes_, node)) {
      State next = state;
      next.snapshots[next.snapshot_count++] = {node, state.disks[node]};
      visit(next, {"the disk of node %d is copied, with any proof", node});
    }
    for (int index = 0; index < state.snapshot_count; ++index) {
      if (state.snapshots[index].node != node) continue;
      const Disk& copy = state.snapshots[index].disk;
      const unsigned lost_writes = stored_writes & ~copy.log.writes;
      if ((lost_writes & state.rolled_back_writes) != 0) continue;  // The fault model: one disk for each write.
      State next = state;
      end_process(next);
      next.disks[node] = copy;
      next.snapshots[index] = {kNone};
      next.rolled_back_writes |= lost_writes;
      next.has_rolled_back = 1;
      visit(next, {"the disk of node %d is restored from its copy", node});
    }
  }

  template <typename Visitor>
  void ApplyMaps(const State& state, uint8_t node, const Visitor& visit) const {
    for (uint8_t index = 0; index < state.record_count; ++index) {
      const Record& record = state.records[index];
      if (!HasBit(state.records[state.newest_record].ancestors, index)) continue;
      if (record.incarnations[node] != state.processes[node].incarnation) continue;
      if (!HasBit(record.ancestors, state.processes[node].version)) continue;
      State next = state;
      MergeRow(next, node, record.version, record.term, record.primary);
      AdvanceCommit(next, node);
      visit(next, {"node %d applies epoch %d", node, index});
    }
  }

  // Rules P and O.
  template <typename Visitor>
  void PeerAsAppointed(const State& state, uint8_t node, const Visitor& visit) const {
    const Process& process = state.processes[node];
    if (process.primary != node || process.is_serving || process.term % kBallotCount != 0) return;
    if (GetRank(state, process.term / kBallotCount) < GetRank(state, process.incarnation)) return;
    const unsigned voters = GetRow(state, node).voters;
    unsigned awaited = voters & ~GetRow(state, node).given_up_nodes;
    for (int voter = 0; voter < node_count_ && empty_disk_ends_wait_; ++voter) {
      if (!IsRunning(state, voter)) awaited &= ~(1 << voter);  // Its node may run on an empty directory.
    }
    for (uint8_t reporters = 1; reporters < 1 << node_count_; ++reporters) {
      if ((reporters & ~awaited) != 0 || !HasBit(reporters, node)) continue;
      State next = state;
      unsigned reached = 0, with_history = 0, trusted = 0;
      for (int voter = 0; voter < node_count_; ++voter) {
        if (!HasBit(reporters, voter) || !IsRunning(state, voter) || state.disks[voter].has_returned) continue;
        if (!DeliverRow(next, node, voter)) continue;
        reached |= 1 << voter;
        with_history |= HasHistory(next, voter) << voter;
        trusted |= (HasHistory(next, voter) && next.processes[voter].is_trusted) << voter;
      }
      if (reached != reporters || with_history == 0) continue;
      const uint8_t source = FindHighestLog(next, with_history);
      unsigned counted = with_history;
      bool has_all_reports = reporters == awaited;
      for (int voter = 0; voter < node_count_; ++voter) {
        const Disk& disk = next.disks[voter];
        if (!HasBit(reporters, voter) || !disk.is_damaged || disk.log.lineage != GetRow(next, node).lineage) continue;
        const bool is_newer = GetLogRank(next, voter) > GetLogRank(next, source);
        counted |= !is_newer << voter;
        has_all_reports &= !is_newer || damaged_copy_ends_wait_;
      }
      if (!IsBlockingSet(has_all_reports ? counted : trusted, voters)) continue;
      AppendEntry(next, node, next.disks[source].log, 0);
      visit(next, {"node %d peers in the term of epoch %d with node mask %d", node,
                   uint8_t(process.term / kBallotCount), reporters});
    }
  }

  // Rule T.
  template <typename Visitor>
  void WinBallots(const State& state, uint8_t winner, const Visitor& visit) const {
    const auto is_eligible = [&](int node) {
      const Process& process = state.processes[node];
      const unsigned voters = GetRow(state, node).voters;
      return CountBits(voters) == 3 && HasBit(voters, node) && process.has_caught_up && process.pending_voters == 0 &&
             HasHistory(state, node);
    };
    if (state.budgets[kBallots] == 0 || !is_eligible(winner)) return;
    for (uint8_t offerer = 0; offerer < node_count_; ++offerer) {
      if (offerer == winner || !IsRunning(state, offerer) || !is_eligible(offerer)) continue;
      if (state.processes[offerer].version != state.processes[winner].version) continue;
      State next = state;
      TakeBudget(next, kBallots);
      const uint8_t term = std::max(state.processes[winner].term, state.processes[offerer].term) + 1;
      for (const int node : {winner, offerer}) MergeRow(next, node, state.processes[node].version, term, winner);
      AppendEntry(next, winner, state.disks[FindHighestLog(state, 1 << winner | 1 << offerer)].log, 0);
      visit(next, {"node %d wins a ballot with the offer of node %d", winner, offerer});
    }
  }

  // Rules W and V, and admission by the confirmation of the third voter.
  template <typename Visitor>
  void ActAsPrimary(const State& state, uint8_t node, const Visitor& visit) const {
    const Process& primary = state.processes[node];
    const unsigned voters = GetRow(state, node).voters;
    if (State next = state; TakeBudget(next, kWrites)) {
      AppendEntry(next, node, state.disks[node].log, 1 << next.budgets[kWrites]);
      visit(next, {"node %d appends a write", node});
    }
    for (uint8_t pending_voters = 1; state.budgets[kChanges] != 0 && pending_voters < 1 << node_count_;
         ++pending_voters) {
      if (primary.pending_voters != 0 || primary.term % kBallotCount != 0 || pending_voters == voters) continue;
      if (!IsValidVoterSet(pending_voters) || !HasBit(pending_voters, node)) continue;
      if (new_voters_ != 0 && pending_voters != new_voters_) continue;
      State next = state;
      TakeBudget(next, kChanges);
      next.processes[node].pending_voters = pending_voters;
      next.processes[node].marked_nodes = 1 << node;
      AppendEntry(next, node, state.disks[node].log, 0);
      visit(next, {"node %d marks voter mask %d as pending", node, pending_voters});
    }
    for (uint8_t member = 0; member < node_count_; ++member) {
      State next = state;
      if (member == node || !IsRunning(state, member) || !DeliverRow(next, node, member)) continue;
      Process& follower = next.processes[member];
      if (!follower.is_admitted && CountBits(voters) == 3 && HasBit(voters, member)) {
        const int third = __builtin_ctz(voters & ~(1 << node | 1 << member));
        const Process& confirmer = state.processes[third];
        if (!IsRunning(state, third) || !confirmer.is_admitted || confirmer.term != primary.term) continue;
      }
      ReplaceLog(next, member, state.disks[node].log);
      if (next.disks[member].has_returned) {
        visit(next, {"node %d replicates to the returned node %d", node, member});
        continue;
      }
      follower.is_trusted = follower.has_caught_up = follower.is_admitted = 1;
      next.processes[node].matched_nodes |= 1 << member;
      if (primary.pending_voters != 0 && follower.version == primary.version) {
        follower.pending_voters = primary.pending_voters;
        next.processes[node].marked_nodes |= 1 << member;
      }
      AdvanceCommit(next, node);
      visit(next, {"node %d replicates to node %d; acknowledged_writes=%d", node, member, next.acknowledged_writes});
    }
  }

  static Record& AppendRecord(State& state, int base, int rank) {
    const int index = state.newest_record = state.record_count++;
    state.records[index] = state.records[base];
    state.records[index].ancestors |= 1 << index;
    InsertRank(state.records, index, rank);
    return state.records[index];
  }

  static void StartTerm(State& state, int primary) {
    Record& record = state.records[state.newest_record];
    record.version = state.newest_record;
    record.term = state.newest_record * kBallotCount;
    record.primary = primary;
  }

  // Registers a new process of `node` in the newest record.
  static void RegisterNode(State& state, int node, bool is_trusted) {
    Record& record = state.records[state.newest_record];
    Disk& disk = state.disks[node];
    record.incarnations[node] = disk.epoch_mark = state.newest_record;
    record.boot_counts[node] = disk.boot_count = std::max(disk.boot_count, record.boot_counts[node]) + 1;
    disk.has_proof = 0;
    disk.has_returned = HasBit(record.given_up_nodes, node);
    state.processes[node] = {.incarnation = state.newest_record,
                             .version = record.version,
                             .term = record.term,
                             .primary = record.primary,
                             .is_trusted = is_trusted,
                             .is_admitted = record.term / kBallotCount == state.newest_record};
  }

  // Rule X. Requires: `source` runs, and the newest record has the new voters.
  void StartLineage(State& state, int source) const {
    StartTerm(state, source);
    const Record& record = state.records[state.newest_record];
    state.records[state.newest_record].lineage = state.newest_record;
    MergeRow(state, source, record.version, record.term, record.primary);
    AppendEntry(state, source, state.disks[source].log, 0);
  }

  // A new epoch is either just above its base or above all others.
  template <typename Visitor>
  void CommitEpochs(const State& state, uint8_t base, const Visitor& visit) const {
    const Record& row = state.records[base];
    for (const int rank : {row.rank + 1, int{state.record_count}}) {
      State prepared = state;
      AppendRecord(prepared, base, rank);
      const uint8_t epoch = prepared.newest_record;
      if (state.request_version == row.version) {
        State next = prepared;
        next.records[epoch].voters = state.request_voters;
        next.records[epoch].version = epoch;
        visit(next, {"epoch %d on base %d sets voter mask %d", epoch, base, state.request_voters});
      }
      for (uint8_t node = 0; node < node_count_; ++node) {
        if (State next = prepared; HasBit(row.voters, node) && TakeBudget(next, kAppointments)) {
          StartTerm(next, node);
          visit(next, {"epoch %d on base %d appoints node %d", epoch, base, node});
        }
        if (State next = prepared; !IsRunning(state, node) && TakeBudget(next, kDeclarations)) {
          RecordFalseConfirmation(next);
          next.records[epoch].given_up_nodes |= 1 << node;
          StartTerm(next, (node + 1) % node_count_);
          visit(next, {"epoch %d on base %d gives up the disk of node %d", epoch, base, node});
        }
        if (State next = prepared; !IsRunning(state, node) || MustRestart(state, node, base)) {
          if (!TakeBudget(next, kBoots)) continue;
          Disk& disk = next.disks[node];
          if (!HasBit(row.ancestors, disk.epoch_mark) && !keeps_late_history_) disk.log.lineage = kNone;
          const bool is_latest_boot = disk.boot_count == row.boot_counts[node] || ignores_boot_count_;
          RegisterNode(next, node, (disk.has_proof || trusts_without_proof_) && is_latest_boot);
          visit(next, {"epoch %d on base %d registers node %d", epoch, base, node});
        }
      }
      if (state.budgets[kReleases] != 0) ReleaseGroups(prepared, base, visit);
    }
  }

  static bool MustRestart(const State& state, int node, int record) {
    return state.records[record].incarnations[node] != state.processes[node].incarnation;
  }

  // `trust-disks`: fences a pair of voters, and restarts the group from the higher log.
  template <typename Visitor>
  void ReleaseGroups(const State& state, uint8_t base, const Visitor& visit) const {
    const Record& row = state.records[base];
    unsigned waiting_voters = 0;
    for (int node = 0; node < node_count_; ++node) {
      if (!HasBit(row.voters, node) || MustRestart(state, node, base)) continue;
      if (state.processes[node].version != row.version || !HasHistory(state, node)) continue;
      waiting_voters |= (state.disks[node].log.term != state.processes[node].term) << node;
    }
    for (uint8_t pair = 1; pair < 1 << node_count_; ++pair) {
      if (CountBits(pair) != 2 || (pair & ~waiting_voters) != 0) continue;
      State next = state;
      TakeBudget(next, kReleases);
      if (state.has_rolled_back) RecordFalseConfirmation(next);
      const uint8_t source = FindHighestLog(state, pair);
      next.records[next.newest_record].voters = pair;
      StartLineage(next, source);
      DeliverRow(next, source, __builtin_ctz(pair & ~(1 << source)));
      visit(next, {"epoch %d: the operator releases the group on node mask %d from node %d", next.newest_record, pair,
                   source});
    }
  }

  const int node_count_;
  const uint8_t initial_voters_, new_voters_, rollback_nodes_;
  const bool skips_certification_, trusts_without_proof_, ignores_boot_count_, keeps_late_history_;
  const bool erases_other_lineage_, erases_truncated_entries_;
  const bool empty_disk_ends_wait_, damaged_copy_ends_wait_, hides_returned_writes_;
  uint8_t budgets_[kBudgetCount];
};

}  // namespace

int main(int argument_count, char** argument_values) {
  Arguments arguments(argument_count, argument_values);
  const GroupModel model(arguments);
  const size_t max_state_count = size_t{1000000} * arguments.TakeInteger("max_million_states", 40);
  arguments.RejectUnknown();
  return SearchStates(model, max_state_count);
}
