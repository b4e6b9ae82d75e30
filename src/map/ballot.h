#pragma once

// Rule T: the numbering of epochs, ballots and rows.

#include "map/cluster_map.h"

namespace kaskade {

// Epochs are multiples of a stride, and the numbers between them are ballots. The stride depends only on the number, so
// a term tells by itself how many ballots it has. Below kFirstBallotEpoch the stride is 1.
inline constexpr Epoch kFirstBallotEpoch = Epoch{1} << 48;
inline constexpr Epoch kEpochStride = 1024;
// The monitors jump here once no server of release 34df209 runs, whose skips end near 2^61. The ballots of one term
// last a week at 6.9 a second (journal/ballot-range.md).
inline constexpr Epoch kFirstWideEpoch = Epoch{9} << 58;
inline constexpr Epoch kWideEpochStride = Epoch{1} << 22;

constexpr bool AllowsBallots(Epoch epoch) { return epoch >= kFirstBallotEpoch; }
constexpr bool AllowsBallots(Term term) { return AllowsBallots(term.value()); }

constexpr Epoch GetEpochStride(Epoch epoch) {
  if (epoch >= kFirstWideEpoch) return kWideEpochStride;
  return AllowsBallots(epoch) ? kEpochStride : 1;
}

template <typename T>
concept HasBallot = std::same_as<T, Term> || std::same_as<T, RowVersion>;

constexpr uint64_t GetBallot(HasBallot auto number) { return number.value() & (GetEpochStride(number.value()) - 1); }
constexpr Epoch RoundDownToEpoch(HasBallot auto number) { return number.value() - GetBallot(number); }

// Returns the term or row version as the map has it.
template <HasBallot T>
constexpr T RemoveBallot(T number) {
  return T(RoundDownToEpoch(number));
}
template <HasBallot T>
constexpr T AddToBallot(T number, uint64_t increment) {
  return T(number.value() + increment);
}

constexpr Epoch GetFollowingEpoch(Epoch epoch) { return epoch + GetEpochStride(epoch); }

// Returns the highest ballot of the map term of `term`. The number after it is the term of a lineage's snapshot (rule
// X). Requires: AllowsBallots(term).
constexpr Term GetLastBallotTerm(Term term) { return Term(GetFollowingEpoch(RoundDownToEpoch(term)) - 2); }

// Whether a holder of a row with `row_version` knows the primary of `term`, or a later one.
constexpr bool KnowsTerm(RowVersion row_version, Term term) {
  return RoundDownToEpoch(row_version) >= RoundDownToEpoch(term) && GetBallot(row_version) >= GetBallot(term);
}

// Whether two voters of `row` can replace its primary.
inline bool AllowsTakeover(const GroupRow& row) {
  return AllowsBallots(row.term) && row.voters.size() == kReplicaCount;
}

// The following require AllowsTakeover(row).

inline Member GetBallotOwner(const GroupRow& row, Term term) { return row.voters[GetBallot(term) % kReplicaCount]; }
// The first voter other than the primary. Clients send it their overdue writes.
inline Member GetSuccessor(const GroupRow& row) { return row.voters[row.voters[0] == row.primary ? 1 : 0]; }
// The voter that is neither the primary nor its successor. It starts a takeover.
inline Member GetThirdVoter(const GroupRow& row) { return row.voters[row.voters[2] == row.primary ? 1 : 2]; }

// Returns the row of the ballot with `term`.
GroupRow MakeBallotRow(const GroupRow& row, Term term);

// Whether MergeRow(row, other) would change `row`.
inline bool AddsToRow(const GroupRow& row, const GroupRow& other) {
  return RoundDownToEpoch(other.version) > RoundDownToEpoch(row.version) || other.term > row.term;
}

// Takes the members from the higher map version, and the primary from the higher term. Never lowers the version.
void MergeRow(GroupRow& row, const GroupRow& other);

}  // namespace kaskade
