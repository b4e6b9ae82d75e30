// Follows one key through up to two splits of its group, beside rules W, P, T, V, R, D, B and O. See README.md.

#include <algorithm>
#include <cstdlib>

#include "split_search.h"

namespace {

constexpr int kNodeCount = 4;  // Node 3 is a learner or stand-in. It takes part only if voter changes are allowed.
constexpr int kMaxRowCount = 5;
constexpr int kMaxTermCount = 2 * kMaxRowCount;
constexpr int kMaxLogLength = 8;

// A term is 2 * (the index of the row that appointed it) + its ballot, which is 0 or 1.
int GetBallot(int term) { return term % 2; }

struct Row {
  Byte depth, term, voters;
};

// Every log is a prefix of the log of its last term's primary.
struct Position {
  Byte term, length;
};

struct Entry {
  Byte term;
  Byte request;  // 0 for a no-op, a barrier or a write of the sibling's range.
  Byte row;      // Of the append that carries it.
};

struct Term {
  Byte primary, depth, has_peered, is_leading;
  Entry log[kMaxLogLength];
  Byte length, first_length, commit_length;
  Byte acknowledged[kNodeCount];
  Byte reporters;
  Position reports[kNodeCount];
  Byte offer_row;
  Byte pending_voters, pending_row, barrier_length;
};

struct Node {
  Byte row, term, promise;
  Position log;
  Byte durable_row;                          // At its latest sync. A later fork is not durable.
  Byte mark;                                 // The pending voters.
  Byte may_answer;                           // It has accepted an append of `term` since its boot.
  Byte untrusted_below;                      // While not 0, it is untrusted, and only terms from this one on admit it.
  Byte parent_row, parent_term, has_parent;  // For the mutants that keep the parent after a fork.
};

struct Answer {
  Byte is_present, node, row, term, mark, is_primary;
  Position record;  // The newest write in the answering log; length 0 means that the key is absent.
};

struct Budget {
  Byte splits, writes, ballots, appointments, voter_changes, crashes, rollbacks, reads;
};

struct ProtocolModel {
  struct State {
    Row rows[kMaxRowCount];
    Byte row_count;
    Term terms[kMaxTermCount];
    Node nodes[kNodeCount];
    Byte requested_voters, request_row;
    Budget budget;
    Entry committed[kMaxLogLength];  // Specification variable: the key's history, across all splits.
    Byte committed_length, has_replaced_entry;
    Answer first_answer;
    Byte read_floor;  // The length through the newest committed write when the running read began.
  };

  Budget budget;
  int node_count;

  State MakeInitialState() const {
    State state{.rows = {{0, 0, 0b0111}}, .row_count = 1, .budget = budget, .committed_length = 1};
    state.terms[0] = {.has_peered = 1,
                      .is_leading = 1,
                      .length = 1,
                      .first_length = 1,
                      .commit_length = 1,
                      .acknowledged = {1, 1, 1}};
    for (int node = 0; node < 3; ++node) state.nodes[node] = {.log = {0, 1}, .may_answer = 1};
    return state;
  }

  // The number by which logs compare.
  static int GetTermNumber(const State& state, int term) {
    if (!IS_MUTANT("child_reuses_term")) return term;
    int row = term / 2;
    while (row > 0 && state.rows[row].depth != state.rows[row - 1].depth) row = state.rows[row - 1].term / 2;
    return 2 * row + GetBallot(term);
  }

  static Position FindNewestWrite(const Entry* log, int length) {
    while (length > 0 && log[length - 1].request == 0) --length;
    return {length > 0 ? log[length - 1].term : Byte{0}, static_cast<Byte>(length)};
  }

  static bool IsLeading(const State& state, int node) {
    const Term& term = state.terms[state.nodes[node].term];
    return term.is_leading && term.primary == node;
  }

  static void StopLeading(State& state, int node) {
    if (!IsLeading(state, node)) return;
    Term& term = state.terms[state.nodes[node].term];
    term.is_leading = term.commit_length = 0;
    std::memset(term.acknowledged, 0, sizeof(term.acknowledged));
  }

  static void SendReport(State& state, int node, int term_index) {
    Term& term = state.terms[term_index];
    if (term.has_peered || state.nodes[node].untrusted_below != 0) return;
    term.reporters |= 1 << node;
    term.reports[node] = state.nodes[node].log;
  }

  // Rule Y3. The log stays as it is: the entries of the sibling's range already count as no-ops here.
  static void ForkMember(State& state, int node_index, int depth_increase) {
    Node& node = state.nodes[node_index];
    if (IS_MUTANT("parent_accepts_appends") || IS_MUTANT("parent_confirms_reads")) {
      node.parent_row = node.row;
      node.parent_term = node.term;
      node.has_parent = node.may_answer && node.promise == node.term;
    }
    const bool is_voter = HasBit(state.rows[node.row].voters, node_index);
    if (IS_MUTANT("fork_drops_tail") && !IsLeading(state, node_index) && node.log.length > 1) node.log = {0, 1};
    if (IS_MUTANT("fork_only_one_level") && depth_increase > 1) node.log = {};
    if (IS_MUTANT("learner_starts_empty") && !is_voter) node.log = {};
    if (IS_MUTANT("fork_resets_trust")) node.untrusted_below = 0;
  }

  static void ApplyRow(State& state, int node_index, int row_index) {
    Node& node = state.nodes[node_index];
    const Row& row = state.rows[row_index];
    const int depth_increase = row.depth - state.rows[node.row].depth;
    if (depth_increase > 0) ForkMember(state, node_index, depth_increase);
    node.row = row_index;
    node.mark = 0;
    if (row.term <= node.term) return;
    StopLeading(state, node_index);
    node.term = node.promise = row.term;
    node.may_answer = 0;
    if (HasBit(row.voters, node_index)) SendReport(state, node_index, row.term);
  }

  static void AppendEntry(State& state, int node_index, int request) {
    Node& node = state.nodes[node_index];
    Term& term = state.terms[node.term];
    if (term.length == kMaxLogLength) std::abort();
    term.log[term.length++] = {node.term, static_cast<Byte>(request), node.row};
    node.log = {node.term, term.length};
    node.durable_row = node.row;
    term.acknowledged[node_index] = term.length;
  }

  static void AddRow(State& state, Row row, int primary) {
    if (state.row_count == kMaxRowCount) std::abort();
    if (primary >= 0) {
      row.term = 2 * state.row_count;
      state.terms[row.term].primary = primary;
      state.terms[row.term].depth = state.terms[row.term + 1].depth = row.depth;
    }
    state.rows[state.row_count++] = row;
  }

  template <typename Visitor>
  void VisitMonitorSteps(const State& state, Visitor& visit) const {
    const Row& row = state.rows[state.row_count - 1];
    Row child = row;
    ++child.depth;
    if (IS_MUTANT("child_has_earlier_voters")) child.voters = state.rows[0].voters;
    if (IS_MUTANT("child_has_target_voters")) child.voters = 0b1011;
    for (int primary = 0; primary < node_count; ++primary) {
      if (state.budget.splits != 0 && HasBit(child.voters, primary)) {
        State next = state;
        --next.budget.splits;
        AddRow(next, child, primary);
        visit(next, MakeAction("monitor splits, appoints %d", primary));
      }
      if (state.budget.appointments != 0 && HasBit(row.voters, primary)) {
        State next = state;
        --next.budget.appointments;
        AddRow(next, row, primary);
        visit(next, MakeAction("monitor appoints %d", primary));
      }
    }
    const bool is_current = state.request_row == state.row_count - 1 ||
                            (IS_MUTANT("swap_applies_to_child") && state.request_row == state.row_count - 2 &&
                             state.rows[state.request_row].depth < row.depth);
    if (state.requested_voters != 0 && is_current && HasBit(state.requested_voters, state.terms[row.term].primary)) {
      State next = state;
      AddRow(next, {row.depth, row.term, state.requested_voters}, -1);
      next.requested_voters = next.request_row = 0;
      visit(next, MakeAction("monitor swaps voters"));
    }
  }

  template <typename Visitor>
  void VisitPeeringSteps(const State& state, int node_index, Visitor& visit) const {
    const Node& node = state.nodes[node_index];
    const Term& term = state.terms[node.term];
    if (term.has_peered || term.primary != node_index || !HasBit(term.reporters, node_index)) return;
    const bool skips_peering =
        IS_MUTANT("child_skips_peering") && node.term == 2 * node.row && state.rows[node.row - 1].depth < term.depth;
    for (int other = 0; other < node_count; ++other) {
      const bool has_report =
          other != node_index && HasBit(term.reporters, other) && HasBit(state.rows[node.row].voters, other);
      if (!has_report && !(skips_peering && other == node_index)) continue;
      const auto get_rank = [&](Position position) {
        return GetTermNumber(state, position.term) * 16 + position.length;
      };
      const Position adopted = get_rank(term.reports[other]) > get_rank(node.log) ? term.reports[other] : node.log;
      State next = state;
      Term& started = next.terms[node.term];
      std::copy_n(state.terms[adopted.term].log, adopted.length, started.log);
      for (Entry& entry : started.log) entry.row = 0;
      started.length = adopted.length;
      started.first_length = adopted.length + 1;
      started.has_peered = started.is_leading = 1;
      started.reporters = started.offer_row = 0;
      std::memset(started.reports, 0, sizeof(started.reports));
      AppendEntry(next, node_index, 0);
      next.nodes[node_index].may_answer = 1;
      visit(next, MakeAction("peer, with the report of %d %d", node_index, other));
    }
  }

  template <typename Visitor>
  void VisitPrimarySteps(const State& state, int node_index, Visitor& visit) const {
    const Node& node = state.nodes[node_index];
    const Term& term = state.terms[node.term];
    const int voters = state.rows[node.row].voters;
    const auto list_holders = [&](int length) {
      int holders = 0;
      for (int other = 0; other < node_count; ++other) holders |= (term.acknowledged[other] >= length) << other;
      return holders;
    };
    // Request 1 may be retried at any primary; request 2 is a second write.
    for (int request = 1; request <= 2 && state.budget.writes != 0; ++request) {
      const bool is_duplicate = std::any_of(term.log, term.log + term.length, [&](const Entry& entry) {
        return entry.request == request &&
               !(IS_MUTANT("fork_drops_results") && state.terms[entry.term].depth < term.depth);
      });
      if (is_duplicate || (request == 2 && state.budget.writes == budget.writes)) continue;
      State next = state;
      --next.budget.writes;
      AppendEntry(next, node_index, request);
      visit(next, MakeAction("write request %d %d", node_index, request));
    }
    for (int length = term.length; length > term.commit_length && length >= term.first_length; --length) {
      const int holders = list_holders(length);
      if (CountBits(holders & voters) < 2 || (node.mark != 0 && CountBits(holders & node.mark) < 2)) continue;
      State next = state;
      next.terms[node.term].commit_length = length;
      for (int index = 0; index < length; ++index) {
        const Entry entry{term.log[index].term, term.log[index].request, 0};
        if (index < state.committed_length && std::memcmp(&entry, &state.committed[index], sizeof(entry)) != 0) {
          next.has_replaced_entry = 1;
        }
        next.committed[index] = entry;
      }
      next.committed_length = std::max<int>(length, state.committed_length);
      visit(next, MakeAction("commit length %d %d", node_index, length));
      break;
    }
    if (state.budget.voter_changes != 0 && GetBallot(node.term) == 0) {
      for (int removed = 0; removed < 3; ++removed) {
        if (removed == node_index) continue;
        State next = state;
        --next.budget.voter_changes;
        AppendEntry(next, node_index, 0);
        Term& changed = next.terms[node.term];
        changed.pending_voters = next.nodes[node_index].mark = 0b1111 & ~(1 << removed);
        changed.pending_row = node.row;
        changed.barrier_length = changed.length;
        visit(next, MakeAction("start a voter change, remove %d %d", node_index, removed));
      }
    }
    const int marked = list_holders(term.barrier_length);
    if (node.mark != 0 && state.requested_voters == 0 && HasBit(marked, 3) && CountBits(marked & voters) >= 2) {
      State next = state;
      next.requested_voters = node.mark;
      next.request_row = node.row;
      visit(next, MakeAction("request the swap %d", node_index));
    }
  }

  // An append may be delayed for any time, also past the end of its primary's term.
  template <typename Visitor>
  void VisitAppendSteps(const State& state, int node_index, Visitor& visit) const {
    const Node& node = state.nodes[node_index];
    for (int term_index = node.promise; term_index <= (node.term | 1); ++term_index) {
      const Term& term = state.terms[term_index];
      if (!term.has_peered || term.primary == node_index || term_index < node.untrusted_below) continue;
      const int known_length = node.log.term == term_index ? node.log.length + node.may_answer : 0;
      for (int length = std::max<int>(term.first_length, known_length); length <= term.length; ++length) {
        if (term.log[length - 1].row > node.row) break;
        State next = state;
        Node& follower = next.nodes[node_index];
        if (term_index != node.term) StopLeading(next, node_index);
        follower.term = follower.promise = term_index;
        follower.log = {static_cast<Byte>(term_index), static_cast<Byte>(length)};
        follower.durable_row = node.row;
        follower.may_answer = 1;
        follower.untrusted_below = 0;
        if (term.pending_voters != 0 && length >= term.barrier_length && node.row == term.pending_row) {
          follower.mark = term.pending_voters;
        }
        if (term.is_leading) next.terms[term_index].acknowledged[node_index] = length;
        visit(next, MakeAction("accept length %d %d", node_index, length));
      }
    }
    const Term& parent = state.terms[node.parent_term];
    if (IS_MUTANT("parent_accepts_appends") && node.has_parent && parent.is_leading) {
      State next = state;
      next.terms[node.parent_term].acknowledged[node_index] = parent.length;
      visit(next, MakeAction("accept in the parent %d", node_index));
    }
  }

  template <typename Visitor>
  void VisitBallotSteps(const State& state, int node_index, Visitor& visit) const {
    const Node& node = state.nodes[node_index];
    const int voters = state.rows[node.row].voters;
    if (GetBallot(node.promise) != 0 || node.mark != 0 || node.untrusted_below != 0 || !HasBit(voters, node_index))
      return;
    const int ballot_index = node.term + 1;
    const Term& ballot = state.terms[ballot_index];
    if (ballot.has_peered) return;
    if (ballot.reporters != 0) {
      if (ballot.primary != node_index || ballot.offer_row != node.row) return;
      State next = state;
      StopLeading(next, node_index);
      next.nodes[node_index].term = next.nodes[node_index].promise = ballot_index;
      next.nodes[node_index].may_answer = 0;
      SendReport(next, node_index, ballot_index);
      return visit(next, MakeAction("win the ballot %d", node_index));
    }
    if (state.budget.ballots == 0 || state.terms[node.term].primary == node_index) return;
    for (int owner = 0; owner < node_count; ++owner) {
      if (owner == node_index || !HasBit(voters, owner)) continue;
      State next = state;
      --next.budget.ballots;
      next.nodes[node_index].promise = ballot_index;
      next.terms[ballot_index].primary = owner;
      next.terms[ballot_index].offer_row = node.row;
      SendReport(next, node_index, ballot_index);
      visit(next, MakeAction("offer a ballot to %d %d", node_index, owner));
    }
  }

  // The promise of a ballot survives a restart here, which stands for step 5 of rule T.
  template <typename Visitor>
  void VisitRestartSteps(const State& state, int node_index, Visitor& visit) const {
    for (const bool is_rollback : {false, true}) {
      if ((is_rollback ? state.budget.rollbacks : state.budget.crashes) == 0) continue;
      State next = state;
      --(is_rollback ? next.budget.rollbacks : next.budget.crashes);
      Node& node = next.nodes[node_index];
      StopLeading(next, node_index);
      for (Term& term : next.terms) {
        if (term.primary == node_index) term.reporters &= ~(1 << node_index);
      }
      node.may_answer = node.mark = 0;
      if (is_rollback) {
        node.log = {0, 1};
        node.untrusted_below = 2 * state.row_count;
      }
      if (node.durable_row < node.row && state.rows[node.durable_row].depth < state.rows[node.row].depth &&
          IS_MUTANT("boot_skips_fork")) {
        node.row = node.durable_row;
        node.term = node.promise = node.log.term;
      } else {
        const Byte mark = state.nodes[node_index].mark;
        const bool keeps_row = node.row == state.row_count - 1;
        ApplyRow(next, node_index, state.row_count - 1);
        if (keeps_row) node.mark = mark;  // The first append to the new incarnation carries it.
        if (next.terms[node.term].primary == node_index) next.terms[node.term].reporters &= ~(1 << node_index);
      }
      visit(next, MakeAction(is_rollback ? "restart with a rolled-back disk %d" : "crash and restart %d", node_index));
    }
  }

  // Rule R. A request names the group at the depth of `row`, so answers with equal rows are of the same group.
  static Answer MakeAnswer(const State& state, int node_index) {
    const Node& node = state.nodes[node_index];
    if (!node.may_answer || !HasBit(state.rows[node.row].voters, node_index)) return {};
    const Position record = FindNewestWrite(state.terms[node.log.term].log, node.log.length);
    const Term& term = state.terms[node.term];
    const bool is_primary =
        IsLeading(state, node_index) && term.commit_length >= std::max(record.length, term.first_length);
    return {1, static_cast<Byte>(node_index), node.row, node.term, node.mark, is_primary, record};
  }

  static bool IsStalePair(const State& state, const Answer& first, const Answer& second, int floor) {
    if (!first.is_present || !second.is_present || first.node == second.node) return false;
    if (first.row != second.row || first.term != second.term) return false;
    for (const int mark : {first.mark, second.mark}) {
      if (mark != 0 && !(HasBit(mark, first.node) && HasBit(mark, second.node))) return false;
    }
    if (first.is_primary || second.is_primary) return (first.is_primary ? first : second).record.length < floor;
    const Position newer = first.record.length > second.record.length ? first.record : second.record;
    return newer.length < floor;  // The client accepts at most this record.
  }

  static int GetReadFloor(const State& state) {
    return FindNewestWrite(state.committed, state.committed_length).length;
  }

  template <typename Visitor>
  void VisitSuccessors(const State& state, Visitor visitor) const {
    // `durable_row` matters only before a crash, so clearing it merges equivalent states.
    auto visit = [&](State next, Action step) {
      if (!IS_MUTANT("boot_skips_fork")) {
        for (Node& node : next.nodes) node.durable_row = 0;
      }
      visitor(next, step);
    };
    VisitMonitorSteps(state, visit);
    for (int node = 0; node < node_count; ++node) {
      for (int row = state.nodes[node].row + 1; row < state.row_count; ++row) {
        State next = state;
        ApplyRow(next, node, row);
        visit(next, MakeAction("apply row %d %d", node, row));
      }
      VisitPeeringSteps(state, node, visit);
      if (IsLeading(state, node)) VisitPrimarySteps(state, node, visit);
      VisitAppendSteps(state, node, visit);
      VisitBallotSteps(state, node, visit);
      VisitRestartSteps(state, node, visit);
      if (const Answer answer = MakeAnswer(state, node); answer.is_present && state.budget.reads != 0) {
        State next = state;
        --next.budget.reads;
        next.first_answer = answer;
        next.read_floor = GetReadFloor(state);
        visit(next, MakeAction("first answer of a read %d", node));
      }
    }
  }

  const char* FindViolation(const State& state) const {
    if (state.has_replaced_entry) return "replaced_entry";
    int requests = 0;
    for (int index = 0; index < state.committed_length; ++index) {
      const int request = state.committed[index].request;
      if (request != 0 && HasBit(requests, request)) return "repeated_request";
      requests |= 1 << request;
    }
    const int floor = GetReadFloor(state);
    Answer answers[kNodeCount];
    for (int node = 0; node < node_count; ++node) answers[node] = MakeAnswer(state, node);
    for (int node = 0; node < node_count; ++node) {
      if (IsStalePair(state, state.first_answer, answers[node], state.read_floor)) return "stale_read";
      for (int other = 0; other < node_count; ++other) {
        Answer answer = answers[other];
        const Node& member = state.nodes[other];
        if (IS_MUTANT("parent_confirms_reads") && member.has_parent && answers[node].is_primary) {
          answer = {1, static_cast<Byte>(other), member.parent_row, member.parent_term};
        }
        if (IsStalePair(state, answers[node], answer, floor)) return "stale_read";
      }
    }
    return nullptr;
  }

  // All splits have happened, and the deepest group has committed a log with a write.
  bool IsGoal(const State& state) const {
    const Entry& last = state.committed[state.committed_length - 1];
    return state.terms[last.term].depth == budget.splits && GetReadFloor(state) != 0;
  }
};

}  // namespace

int main(int argument_count, char** argument_values) {
  Arguments arguments(argument_count, argument_values);
  const auto take_limit = [&](const char* name) { return static_cast<Byte>(arguments.TakeInteger(name, 0)); };
  const Budget budget{take_limit("splits"),       take_limit("writes"),        take_limit("ballots"),
                      take_limit("appointments"), take_limit("voter_changes"), take_limit("crashes"),
                      take_limit("rollbacks"),    take_limit("reads")};
  return SearchSplitModel(ProtocolModel{budget, budget.voter_changes != 0 ? 4 : 3}, arguments);
}
