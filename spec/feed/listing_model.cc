// Rules F1 to F5 and I1 to I3 of docs/protocol.md: one group, one index server, one listing. See README.md.

#include "../search.h"

namespace {

using Byte = uint8_t;
constexpr int kMaxLogSize = 6;
constexpr int kMaxNodeCount = 4;

// The listing asks for the observed key. The other key only fills feed pages and log indexes.
enum Kind : Byte { kNoop, kPut, kDelete, kOtherPut };
enum Membership : Byte { kOldVoters, kPendingChange, kNewVoters };  // Old: nodes 0, 1, 2. New: nodes 0, 1, 3.
enum Phase : Byte { kNotStarted, kWaiting };

// An entry is `term * 4 + kind`. A version is `term * 8 + index`, so versions compare as log positions; 0 is "absent".
Byte MakeEntry(int term, Kind kind) { return term * 4 + kind; }
int GetTerm(Byte entry) { return entry / 4; }
Kind GetKind(Byte entry) { return Kind(entry % 4); }
bool ChangesObservedKey(Byte entry) { return GetKind(entry) == kPut || GetKind(entry) == kDelete; }
int GetIndex(Byte version) { return version % 8; }

struct Log {
  Byte size;
  Byte entries[kMaxLogSize];  // Log index i is entries[i - 1]. Unused elements are 0.

  void Append(Byte entry) { entries[size++] = entry; }
  void Truncate(int new_size) {
    while (size > new_size) entries[--size] = 0;
  }
  int GetLastTerm() const { return size == 0 ? 1 : GetTerm(entries[size - 1]); }
  Byte GetPosition(int index) const { return index == 0 ? 0 : GetTerm(entries[index - 1]) * 8 + index; }
  int FindNewestChange(int through_index) const {
    while (through_index > 0 && !ChangesObservedKey(entries[through_index - 1])) --through_index;
    return through_index;
  }
  Byte GetVersion(int through_index) const {
    const int index = FindNewestChange(through_index);
    return index != 0 && GetKind(entries[index - 1]) == kPut ? GetPosition(index) : 0;
  }
  int CountCommonEntries(const Log& other) const {
    int count = 0;
    while (count < size && count < other.size && entries[count] == other.entries[count]) ++count;
    return count;
  }
};

struct Node {
  Log log;
  Byte term, promised_term, is_primary, applied_index, membership, is_untrusted;
};

// The part of a feed reply that a barrier uses.
struct VoterStatus {
  Byte is_fresh;  // The poll was sent after the listing arrived.
  Byte node, is_eligible, row_version, membership;
  Byte tail_position, tail_version;  // Of the observed key's newest unapplied entry, or 0.
  Byte applied_index;
};

struct Reply {
  Byte is_present, lineage, after_index, applied_index, purge_horizon, through_index, record_index, version;
  VoterStatus status;
};

// What the index server writes in one atomic batch.
struct IndexState {
  Byte version;  // The row of the observed key in the current generation.
  Byte lineage, position, start_index, source_index;
};

struct State {
  Node nodes[kMaxNodeCount];
  Log committed;
  Byte max_term, lineage, purge_horizon, split_term, split_index, barrier_index;
  Byte write_count, takeover_count, rollback_count, crash_count;
  IndexState index, stored_index;
  // Any two fresh replies may form the pair, so the model keeps one of them, chosen nondeterministically.
  VoterStatus kept_status;
  Byte is_confirmed;    // A pair has replied.
  Byte required_index;  // The higher of its applied indexes.
  Byte tail_index;      // The highest index of the observed key in its tails, or 0.
  Byte tail_page;       // Mutant list_tail_without_read only: 1 plus the version that the page shows.
  Reply delayed_reply;
  Byte phase, start_commit_index;
};

// The bounds of a search.
struct Scenario {
  int writes = 0, takeovers = 0, rollbacks = 0, crashes = 0;
  bool other_key = false, delay = false, purge = false, loss = false, split = false, voter_change = false;
};

// clang-format off
#define MUTANTS(X) \
  X(none) X(count_earlier_polls) X(count_polls_by_arrival) X(confirm_with_one_voter) X(ignore_row_version) \
  X(ignore_pending_voters) X(count_ineligible_voter) X(ignore_tail_keys) X(list_tail_without_read) \
  X(confirm_incomplete_cursor) X(accept_lagging_source) X(accept_page_after_gap) X(ignore_purge_horizon) \
  X(raise_start_index) X(keep_rows_at_reset) X(ignore_lineage) X(accept_older_lineage) \
  X(store_cursor_without_rows) X(ignore_hash_range) X(split_drops_tombstones) X(confirm_lagging_cursor)
// clang-format on
#define DECLARE(name) name,
#define QUOTE(name) #name,
enum class Mutant { MUTANTS(DECLARE) };
constexpr const char* kMutantNames[] = {MUTANTS(QUOTE)};

Scenario scenario;
Mutant mutant = Mutant::none;
#define MUTATED(name) (mutant == Mutant::name)

int GetNodeCount() { return scenario.voter_change ? 4 : 3; }
bool IsVoter(int node, bool is_new_set) { return node != (is_new_set ? 2 : 3); }

// Rule W: an entry of the primary's term is committed once a pair of each current voter set holds it.
void UpdateCommitted(State& state, int primary_id) {
  const Node& primary = state.nodes[primary_id];
  for (int index = primary.log.size; index > state.committed.size; --index) {
    if (GetTerm(primary.log.entries[index - 1]) != primary.term) return;
    int old_count = 0, new_count = 0;
    for (int id = 0; id < GetNodeCount(); ++id) {
      const Node& node = state.nodes[id];
      if (node.term != primary.term || node.log.CountCommonEntries(primary.log) < index) continue;
      old_count += IsVoter(id, false);
      new_count += IsVoter(id, true);
    }
    if ((primary.membership != kNewVoters && old_count < 2) || (primary.membership != kOldVoters && new_count < 2))
      continue;
    if (primary.log.CountCommonEntries(state.committed) != state.committed.size) {
      std::puts("model error: the primary's log does not extend the committed log");
      std::exit(3);
    }
    state.committed = primary.log;
    state.committed.Truncate(index);
    return;
  }
}

void StartTerm(State& state, int winner_id) {
  Node& winner = state.nodes[winner_id];
  winner.term = winner.promised_term = ++state.max_term;
  winner.is_primary = true;
  winner.log.Append(MakeEntry(winner.term, kNoop));
}

// F1: a page of the compacted log, and the voter's status. With `is_truncated` the page ends after its first record.
bool MakeReply(const State& state, int id, int after_index, bool is_truncated, Reply& reply) {
  const Node& node = state.nodes[id];
  const bool is_split = state.split_term != 0 && node.term >= state.split_term;
  reply = {.is_present = true,
           .lineage = state.lineage,
           .after_index = Byte(after_index),
           .applied_index = node.applied_index,
           .purge_horizon = std::min(state.purge_horizon, node.applied_index)};
  int record_index = node.log.FindNewestChange(node.applied_index);
  const int dropped_index = MUTATED(split_drops_tombstones) && is_split ? state.split_index : reply.purge_horizon;
  if (record_index <= reply.after_index || (node.log.GetVersion(record_index) == 0 && record_index <= dropped_index)) {
    record_index = 0;
  }
  int other_index = is_split ? 0 : node.applied_index;
  while (other_index > 0 && GetKind(node.log.entries[other_index - 1]) != kOtherPut) --other_index;
  int through_index = node.applied_index;
  if (is_truncated) {
    if (record_index == 0 || other_index <= reply.after_index) return false;
    through_index = std::min(record_index, other_index);
  }
  reply.through_index = through_index;
  reply.record_index = record_index <= through_index ? record_index : 0;
  reply.version = reply.record_index != 0 ? node.log.GetVersion(record_index) : 0;

  // A status is consulted only if it is fresh, so any other is left 0 to reduce the state count.
  if (state.phase != kWaiting && !MUTATED(count_earlier_polls) && !MUTATED(count_polls_by_arrival)) return true;
  VoterStatus& status = reply.status;
  status.is_fresh = state.phase == kWaiting || MUTATED(count_earlier_polls);
  status.node = id;
  status.is_eligible = !node.is_untrusted && node.log.GetLastTerm() == node.term;
  status.row_version = node.term * 2 + (node.membership == kNewVoters);
  status.membership = node.membership;
  if (const int index = node.log.FindNewestChange(node.log.size); index > node.applied_index) {
    status.tail_position = node.log.GetPosition(index);
    status.tail_version = node.log.GetVersion(index);
  }
  status.applied_index = node.applied_index;
  return true;
}

void ResetCursor(IndexState& index) {
  index.position = index.start_index = 0;
  if (!MUTATED(keep_rows_at_reset)) index.version = 0;
}

// I2: the conditions of a pair read.
bool IsPair(const VoterStatus& first, const VoterStatus& second) {
  if (first.node == second.node && !MUTATED(confirm_with_one_voter)) return false;
  if (!first.is_fresh || !second.is_fresh) return false;
  if (!(first.is_eligible && second.is_eligible) && !MUTATED(count_ineligible_voter)) return false;
  if (first.row_version != second.row_version && !MUTATED(ignore_row_version)) return false;
  if (!IsVoter(first.node, first.membership == kNewVoters) || !IsVoter(second.node, second.membership == kNewVoters)) {
    return false;
  }
  const bool is_pending = first.membership == kPendingChange || second.membership == kPendingChange;
  return !is_pending || MUTATED(ignore_pending_voters) || (IsVoter(first.node, true) && IsVoter(second.node, true));
}

void HandleStatus(State& state, const VoterStatus& status, bool keeps_status) {
  if (!status.is_fresh || state.is_confirmed) return;
  const VoterStatus kept = state.kept_status;
  if (keeps_status) {
    state.kept_status = status;
  } else if (IsPair(kept, status)) {
    const VoterStatus& newest = kept.tail_position > status.tail_position ? kept : status;
    if (newest.tail_position != 0 && MUTATED(list_tail_without_read)) state.tail_page = 1 + newest.tail_version;
    state.is_confirmed = true;
    state.required_index = std::max(kept.applied_index, status.applied_index);
    state.tail_index = std::max(GetIndex(kept.tail_position), GetIndex(status.tail_position));
    state.kept_status = {};
  }
}

// F2 to F4, as FeedCursor::HandlePage.
void HandlePage(IndexState& index, const Reply& reply) {
  if (reply.lineage < index.lineage && !MUTATED(accept_older_lineage)) return;
  if (reply.lineage > index.lineage) {
    if (!MUTATED(ignore_lineage)) {
      ResetCursor(index);
      index.source_index = 0;
    }
    index.lineage = reply.lineage;
  }
  const int cursor_index = index.position;
  if (reply.applied_index < index.source_index && !MUTATED(accept_lagging_source)) return;
  if (reply.after_index > cursor_index && !MUTATED(accept_page_after_gap)) return;
  index.source_index = reply.applied_index;
  if (cursor_index == 0 || MUTATED(raise_start_index)) index.start_index = reply.applied_index;
  if (reply.purge_horizon > std::max<int>(cursor_index, index.start_index) && !MUTATED(ignore_purge_horizon)) {
    return ResetCursor(index);
  }
  if (reply.record_index > cursor_index) index.version = reply.version;
  index.position = std::max(index.position, reply.through_index);
  if (!scenario.purge || index.start_index <= index.position) index.start_index = 0;  // It has no effect.
}

void HandleReply(State& state, const Reply& reply, bool keeps_status) {
  VoterStatus status = reply.status;
  if (MUTATED(count_polls_by_arrival)) status.is_fresh = state.phase == kWaiting;
  HandleStatus(state, status, keeps_status);
  HandlePage(state.index, reply);
}

// Whether the observed key had `version` at some time between the listing's arrival and now.
bool IsLinearizable(const State& state, Byte version) {
  for (int index = state.start_commit_index; index <= state.committed.size; ++index) {
    if (state.committed.GetVersion(index) == version) return true;
  }
  return false;
}

template <typename Emit>
void ExpandState(const State& state, Emit emit) {
  const auto step = [&](Action action, auto change) {
    State next = state;
    change(next);
    emit(next, action);
  };
  const int node_count = GetNodeCount();
  int min_applied_index = kMaxLogSize;

  for (int id = 0; id < node_count; ++id) {
    const Node& node = state.nodes[id];
    if (id < 3) min_applied_index = std::min<int>(min_applied_index, node.applied_index);
    if (node.applied_index < node.log.CountCommonEntries(state.committed)) {
      step({"apply(%d)", Byte(id)}, [&](State& next) { ++next.nodes[id].applied_index; });
    }
    if (node.is_primary && state.write_count < scenario.writes) {
      const bool is_split = state.split_term != 0 && node.term >= state.split_term;
      const bool exists = node.log.GetVersion(node.log.size) != 0;
      for (const Kind kind : {kPut, kDelete, kOtherPut}) {
        if ((kind == kDelete && !exists) || (kind == kOtherPut && (!scenario.other_key || is_split))) continue;
        step({kind == kPut      ? "put(%d)"
              : kind == kDelete ? "delete(%d)"
                                : "put_other_key(%d)",
              Byte(id)},
             [&](State& next) {
               next.nodes[id].log.Append(MakeEntry(node.term, kind));
               ++next.write_count;
             });
      }
    }
    for (int peer_id = 0; peer_id < node_count; ++peer_id) {
      if (peer_id == id) continue;
      const Node& peer = state.nodes[peer_id];
      if (node.is_primary && peer.promised_term <= node.term && !(node.membership == kNewVoters && peer_id == 2)) {
        step({"replicate(%d, %d)", Byte(id), Byte(peer_id)}, [&](State& next) {
          Node& follower = next.nodes[peer_id];
          follower.term = follower.promised_term = node.term;
          follower.is_primary = false;
          follower.membership = node.membership;
          if (const int count = follower.log.CountCommonEntries(node.log); count < node.log.size) {
            follower.log.Truncate(count);
            follower.log.Append(node.log.entries[count]);
          }
          if (follower.log.size == node.log.size) follower.is_untrusted = false;
          UpdateCommitted(next, id);
        });
      }
      if (state.takeover_count < scenario.takeovers && !node.is_primary) {
        step({"take_over(%d, %d)", Byte(id), Byte(peer_id)}, [&](State& next) {
          if (peer.log.GetPosition(peer.log.size) > node.log.GetPosition(node.log.size)) next.nodes[id].log = peer.log;
          StartTerm(next, id);
          next.nodes[peer_id].promised_term = next.max_term;
          next.nodes[peer_id].is_primary = false;
          ++next.takeover_count;
        });
      }
    }
    if (state.rollback_count < scenario.rollbacks && !node.is_primary) {
      step({"restore_empty_disk(%d)", Byte(id)}, [&](State& next) {
        next.nodes[id].log.Truncate(0);
        next.nodes[id].applied_index = 0;
        next.nodes[id].is_untrusted = true;
        ++next.rollback_count;
      });
    }
    // Rule X: the history restarts from this node's copy. No promise covers a listing that overlaps it.
    if (scenario.loss && state.lineage == 0 && state.phase == kNotStarted) {
      step({"declare_lost(%d)", Byte(id)}, [&](State& next) {
        StartTerm(next, id);
        next.committed = next.nodes[id].log;
        next.nodes[id].applied_index = next.committed.size;
        next.purge_horizon = std::min(next.purge_horizon, node.applied_index);
        for (int other_id = 0; other_id < node_count; ++other_id) {
          next.nodes[other_id] = next.nodes[id];
          next.nodes[other_id].is_primary = other_id == id;
        }
        next.lineage = 1;
      });
    }
    // The page that comes with a status may start anywhere. After a gap, only the status counts.
    for (int after_index = 0; after_index <= node.applied_index; ++after_index) {
      Reply reply;
      MakeReply(state, id, after_index, /*is_truncated=*/false, reply);
      for (const bool keeps_status : {false, true}) {
        step({"push_page(%d, %d)", Byte(id), Byte(after_index)},
             [&](State& next) { HandleReply(next, reply, keeps_status); });
      }
    }
    for (const bool is_truncated : {false, true}) {
      Reply reply;
      if (!MakeReply(state, id, state.index.position, is_truncated, reply)) continue;
      for (const bool keeps_status : {false, true}) {
        step({is_truncated ? "poll_truncated(%d)" : "poll(%d)", Byte(id)},
             [&](State& next) { HandleReply(next, reply, keeps_status); });
      }
      if (scenario.delay && !state.delayed_reply.is_present) {
        step({is_truncated ? "send_delayed_poll_truncated(%d)" : "send_delayed_poll(%d)", Byte(id)},
             [&](State& next) { next.delayed_reply = reply; });
      }
    }
  }

  const Node& first_node = state.nodes[0];
  if (scenario.voter_change && first_node.membership == kOldVoters) {
    step({"mark_voter_change"}, [&](State& next) {
      next.nodes[0].membership = kPendingChange;
      next.nodes[0].log.Append(MakeEntry(1, kNoop));
      next.barrier_index = next.nodes[0].log.size;
    });
  }
  if (first_node.membership == kPendingChange && state.nodes[3].log.size >= state.barrier_index &&
      (state.nodes[1].membership == kPendingChange || state.nodes[2].membership == kPendingChange)) {
    step({"swap_voters"}, [&](State& next) {
      next.nodes[0].membership = kNewVoters;
      UpdateCommitted(next, 0);
    });
  }
  // The observed key's child continues the parent's log under a new row version.
  if (scenario.split && state.split_term == 0 && state.committed.size == first_node.log.size) {
    step({"split"}, [&](State& next) {
      next.split_index = first_node.log.size;
      StartTerm(next, 0);
      next.split_term = next.max_term;
    });
  }
  if (state.split_term != 0 && MUTATED(ignore_hash_range)) {
    step({"poll_sibling_group"}, [&](State& next) {
      const Byte index = state.split_index + 1;
      HandleReply(next, {.is_present = true, .applied_index = index, .through_index = index}, false);
    });
  }
  if (scenario.purge && state.purge_horizon < min_applied_index) {
    step({"purge_tombstones"}, [&](State& next) { ++next.purge_horizon; });
  }
  for (const bool keeps_status : {false, true}) {
    if (!state.delayed_reply.is_present) break;
    step({"receive_delayed_reply"}, [&](State& next) {
      next.delayed_reply = {};
      HandleReply(next, state.delayed_reply, keeps_status);
    });
  }
  if (state.crash_count < scenario.crashes && state.phase == kNotStarted) {
    step({"flush_index"}, [&](State& next) {
      next.stored_index = state.index;
      if (MUTATED(store_cursor_without_rows)) next.stored_index.version = state.stored_index.version;
    });
    step({"crash_index_server"}, [&](State& next) {
      next.index = state.stored_index;
      next.stored_index = {};
      next.delayed_reply = {};
      ++next.crash_count;
    });
  }

  if (state.phase == kNotStarted) {
    step({"start_listing"}, [&](State& next) {
      next.phase = kWaiting;
      next.start_commit_index = state.committed.size;
      next.stored_index = {};
    });
  }
}

struct ListingModel {
  using State = ::State;

  State MakeInitialState() const {
    State state{};
    for (Node& node : state.nodes) node.term = node.promised_term = 1;
    state.nodes[0].is_primary = true;
    state.max_term = 1;
    return state;
  }

  void VisitSuccessors(const State& state, const auto& visit) const { ExpandState(state, visit); }

  const char* FindViolation(const State& state) const {
    if (!state.is_confirmed) return nullptr;
    if (state.tail_page != 0 && !IsLinearizable(state, state.tail_page - 1)) return "uncommitted_row";
    const IndexState& index = state.index;
    const bool covers_pair = index.lineage == state.lineage &&
                             (index.position >= index.source_index || MUTATED(confirm_incomplete_cursor)) &&
                             (index.position >= state.required_index || MUTATED(confirm_lagging_cursor));
    // I3: otherwise an ordinary read follows, which rule R makes linearizable.
    const bool uses_row = state.tail_index <= index.position || MUTATED(ignore_tail_keys);
    return covers_pair && uses_row && !IsLinearizable(state, index.version) ? "stale_row" : nullptr;
  }
};

}  // namespace

int main(int argument_count, char** argument_values) {
  Arguments arguments(argument_count, argument_values);
  const auto take_flag = [&](const char* name) { return arguments.TakeInteger(name, 0) != 0; };
  scenario = {arguments.TakeInteger("writes", 0),
              arguments.TakeInteger("takeovers", 0),
              arguments.TakeInteger("rollbacks", 0),
              arguments.TakeInteger("crashes", 0),
              take_flag("other_key"),
              take_flag("delay"),
              take_flag("purge"),
              take_flag("loss"),
              take_flag("split"),
              take_flag("voter_change")};
  for (size_t index = 0; index < std::size(kMutantNames); ++index) {
    if (arguments.TakeMutant(kMutantNames[index])) mutant = Mutant(index);
  }
  arguments.RejectUnknown();
  return SearchStates(ListingModel(), 60'000'000);
}
