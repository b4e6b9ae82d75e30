// Rule F6 of docs/feed-protocol.md: one cursor follows one group through a restore of the whole site. See README.md.

#include <compare>

#include "../search.h"

namespace {

using Byte = uint8_t;
constexpr int kMaxLogSize = 7;

// A refusal is a request without a record, as is a request of the sibling after a split.
enum Kind : Byte { kNoop, kPut, kDelete, kOtherPut, kRefusal };

struct Position {
  Byte term, index;

  auto operator<=>(const Position&) const = default;
};

// The committed entries. Log index i is element i - 1, and unused elements are 0.
struct History {
  Byte size;
  Byte terms[kMaxLogSize];
  Kind kinds[kMaxLogSize];

  Position GetPosition(int index) const { return index == 0 ? Position() : Position{terms[index - 1], Byte(index)}; }
  bool Contains(Position position) const { return position.index <= size && GetPosition(position.index) == position; }
  void Append(int term, Kind kind) {
    terms[size] = term;
    kinds[size++] = kind;
  }
  // Returns the newest index through `index` whose kind is in `kind_mask`, or 0.
  int FindNewest(int index, unsigned kind_mask) const {
    while (index > 0 && !HasBit(kind_mask, kinds[index - 1])) --index;
    return index;
  }
  int FindChange(int index) const { return FindNewest(index, 1 << kPut | 1 << kDelete); }
  // Like FindChange, but returns 0 for a tombstone through `purge_horizon`.
  int FindRecord(int index, int purge_horizon) const {
    index = FindChange(index);
    return index != 0 && index <= purge_horizon && kinds[index - 1] == kDelete ? 0 : index;
  }
  Position GetVersion(int index) const {
    index = FindChange(index);
    return index != 0 && kinds[index - 1] == kPut ? GetPosition(index) : Position();
  }
  Position GetLastRequest(int index) const { return GetPosition(FindNewest(index, ~(1U << kNoop))); }
};

struct Cursor {
  Position version;  // The consumer's copy of the observed key.
  Position source, last_request;
  Byte position, start_index;
};

struct State {
  History history;
  Byte used_terms;  // A bit for each term of any history.
  Byte restore_count;
  Cursor cursor;
  Byte has_false_loss;
};

// clang-format off
#define MUTANTS(X) \
  X(none) X(accept_unchecked_page) X(ignore_term_ends) X(ignore_requests_of_lower_term) X(ignore_records_before_source) \
  X(ignore_contradiction) X(ignore_shorter_pair) X(confirm_undecided_pair) X(decide_by_applied_term) X(check_source_position) \
  X(ignore_purge_after_request) X(accept_unknown_request) X(accept_dropped_ends_without_request)
// clang-format on
#define DECLARE(name) name,
#define QUOTE(name) #name,
enum class Mutant { MUTANTS(DECLARE) };
constexpr const char* kMutantNames[] = {MUTANTS(QUOTE)};

Mutant mutant = Mutant::none;
#define MUTATED(name) (mutant == Mutant::name)

// FeedCursor::Contradicts.
bool Contradicts(Position source, Position applied) {
  if (source.index == 0 || applied.term == source.term || MUTATED(ignore_contradiction)) return false;
  return applied.term > source.term ? applied.index <= source.index : applied.index >= source.index;
}

// FeedPageServer::CheckSource, on a voter that has applied `applied_index`. It knows the last request of each term
// after `dropped_term`, and the newest record of each key, apart from a tombstone through `purge_horizon`.
bool HasForked(const History& history, int applied_index, int purge_horizon, int dropped_term, const Cursor& cursor) {
  const Position request = MUTATED(check_source_position) ? cursor.source : cursor.last_request;
  bool is_present = request.index == 0 || MUTATED(ignore_term_ends);
  is_present |= request.term <= dropped_term && MUTATED(accept_unknown_request);
  bool has_unseen_request = request.index == 0 && dropped_term != 0 && !MUTATED(accept_dropped_ends_without_request);
  for (int index = 1; index <= applied_index; ++index) {
    if (index != applied_index && history.terms[index] == history.terms[index - 1]) continue;
    const Position end = history.GetLastRequest(index);
    if (end.term <= dropped_term) continue;
    is_present |= end.term == request.term && end.index >= request.index;
    has_unseen_request |= end.index > request.index && end.term < cursor.source.term;
  }
  if (!is_present || (has_unseen_request && !MUTATED(ignore_requests_of_lower_term))) return true;
  for (int index = request.index + 1; index <= cursor.source.index; ++index) {
    if (index != history.FindRecord(applied_index, purge_horizon) &&
        index != history.FindNewest(applied_index, 1 << kOtherPut))
      continue;
    return history.terms[index - 1] > cursor.source.term && !MUTATED(ignore_records_before_source);
  }
  return false;
}

void ResetAfterLoss(State& state) {
  state.has_false_loss |= state.history.Contains(state.cursor.source);
  state.cursor = {};
}

// FeedCursor::HandlePage. A pushed page is not checked.
void HandlePage(State& state, int applied_index, int through_index, int purge_horizon, bool is_pushed,
                int dropped_term = 0) {
  const History& history = state.history;
  Cursor& cursor = state.cursor;
  const Position applied = history.GetPosition(applied_index);
  const Position last_request = history.GetLastRequest(applied_index);
  const bool needs_check = cursor.source.index != 0 && applied.term > cursor.source.term;
  if (Contradicts(cursor.source, applied) ||
      (needs_check && !is_pushed && HasForked(history, applied_index, purge_horizon, dropped_term, cursor))) {
    if (dropped_term != 0) cursor = {};  // The loss may be false.
    if (dropped_term == 0) ResetAfterLoss(state);
    return;
  }
  if (needs_check && is_pushed && last_request != cursor.last_request && !MUTATED(accept_unchecked_page)) return;
  if (applied < cursor.source) return;
  if (cursor.position == 0) cursor.start_index = applied_index;
  int max_horizon = std::max(cursor.position, cursor.start_index);
  if (needs_check && cursor.position != 0 && last_request != cursor.last_request &&
      !MUTATED(ignore_purge_after_request))
    max_horizon = std::min<int>(max_horizon, cursor.last_request.index);
  cursor.source = applied;
  cursor.last_request = last_request;
  if (purge_horizon > max_horizon) {
    cursor = {.source = applied, .last_request = last_request};
    return;
  }
  const int record_index = history.FindRecord(applied_index, purge_horizon);
  if (record_index > cursor.position && record_index <= through_index)
    cursor.version = history.GetVersion(record_index);
  cursor.position = std::max<int>(cursor.position, through_index);
}

// Whether a pair confirms the cursor (rule I2). One voter holds the whole history, and both have an entry of its last
// term. `applied_index` is the higher of their applied indexes, which decides each condition.
bool IsConfirmed(const State& state, int applied_index) {
  const History& history = state.history;
  const Cursor& cursor = state.cursor;
  const Position applied = history.GetPosition(applied_index);
  if (cursor.position < cursor.source.index || cursor.position < applied_index) return false;
  if (Contradicts(cursor.source, applied)) return false;
  if (history.size < cursor.source.index) return MUTATED(ignore_shorter_pair);
  // FeedCursor::IsUndecidedBy.
  const bool has_other_term = MUTATED(decide_by_applied_term)
                                  ? applied.term < cursor.source.term
                                  : history.GetPosition(history.size).term != cursor.source.term;
  return applied_index >= cursor.source.index || !has_other_term || MUTATED(confirm_undecided_pair);
}

struct RestoreModel {
  using State = ::State;

  State MakeInitialState() const {
    State state{.used_terms = 1 << 1};
    state.history.Append(1, kNoop);
    return state;
  }

  void VisitSuccessors(const State& state, const auto& visit) const {
    const auto step = [&](Action action, auto change) {
      State next = state;
      change(next);
      if (!has_purges) next.cursor.start_index = 0;  // Only a purge reads it.
      visit(next, action);
    };
    const History& history = state.history;
    for (const Kind kind : {kPut, kDelete, kOtherPut, kRefusal}) {
      if (history.size == entry_count || (kind == kDelete && history.GetVersion(history.size).index == 0)) continue;
      constexpr const char* kNames[] = {"", "put", "delete", "put_other_key", "refuse"};
      step({kNames[kind]}, [&](State& next) { next.history.Append(history.terms[history.size - 1], kind); });
    }
    // A new term keeps all entries, or those of a backup. It may be below the terms that a restore abandons.
    for (int kept_count = state.restore_count < restore_count ? 1 : history.size;
         kept_count <= history.size && kept_count < entry_count; ++kept_count) {
      for (int term = history.terms[kept_count - 1] + 1; term <= term_count; ++term) {
        if (HasBit(state.used_terms, term)) continue;
        step({"start_term(%d) after index %d", Byte(term), Byte(kept_count)}, [&](State& next) {
          next.history = {};
          for (int index = 0; index < kept_count; ++index)
            next.history.Append(history.terms[index], history.kinds[index]);
          next.history.Append(term, kNoop);
          next.used_terms |= 1 << term;
          next.restore_count += kept_count != history.size;
        });
      }
    }
    for (int applied_index = 1; applied_index <= history.size; ++applied_index) {
      step({"push_page(%d)", Byte(applied_index)}, [&](State& next) {
        HandlePage(next, applied_index, applied_index, /*purge_horizon=*/0, /*is_pushed=*/true);
      });
      for (int dropped_term = 1; drops_term_ends && dropped_term < history.terms[applied_index - 1]; ++dropped_term) {
        step({"query_page(%d) without the term ends through %d", Byte(applied_index), Byte(dropped_term)},
             [&](State& next) {
               HandlePage(next, applied_index, applied_index, /*purge_horizon=*/0, /*is_pushed=*/false, dropped_term);
             });
      }
      for (int through_index = 0; through_index <= applied_index; ++through_index) {
        for (int purge_horizon = 0; purge_horizon <= (has_purges ? applied_index : 0); ++purge_horizon) {
          step(
              {"query_page(%d) through %d, purged through %d", Byte(applied_index), Byte(through_index),
               Byte(purge_horizon)},
              [&](State& next) { HandlePage(next, applied_index, through_index, purge_horizon, /*is_pushed=*/false); });
        }
      }
    }
    if (history.size < state.cursor.source.index) step({"poll_shorter_pair"}, ResetAfterLoss);
  }

  const char* FindViolation(const State& state) const {
    if (state.has_false_loss) return "false_loss";
    const History& history = state.history;
    // Rule I3: a key in a tail past the cursor is read.
    if (history.FindChange(history.size) > state.cursor.position) return nullptr;
    if (state.cursor.version == history.GetVersion(history.size)) return nullptr;
    for (int applied_index = 0; applied_index <= history.size; ++applied_index) {
      if (IsConfirmed(state, applied_index)) return "stale_row";
    }
    return nullptr;
  }

  int entry_count, term_count, restore_count;
  bool has_purges, drops_term_ends;
};

}  // namespace

int main(int argument_count, char** argument_values) {
  Arguments arguments(argument_count, argument_values);
  const RestoreModel model{std::min(arguments.TakeInteger("entries", 4), kMaxLogSize),
                           arguments.TakeInteger("terms", 3), arguments.TakeInteger("restores", 1),
                           arguments.TakeInteger("purge", 0) != 0, arguments.TakeInteger("drop", 0) != 0};
  for (size_t index = 0; index < std::size(kMutantNames); ++index) {
    if (arguments.TakeMutant(kMutantNames[index])) mutant = Mutant(index);
  }
  arguments.RejectUnknown();
  return SearchStates(model, 60'000'000);
}
