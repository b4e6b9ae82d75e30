#include "map/ballot.h"

#include "base/instrumentation.h"

namespace kaskade {
namespace {

void SetTerm(GroupRow& row, Term term, Member primary) {
  row.term = term;
  row.primary = primary;
  row.version = AddToBallot(RemoveBallot(row.version), GetBallot(term));
}

}  // namespace

GroupRow MakeBallotRow(const GroupRow& row, Term term) {
  GroupRow ballot_row = row;
  SetTerm(ballot_row, term, GetBallotOwner(row, term));
  return ballot_row;
}

void MergeRow(GroupRow& row, const GroupRow& other) {
  const bool has_newer_members = RoundDownToEpoch(other.version) > RoundDownToEpoch(row.version);
  const bool takes_term = other.term > row.term || (has_newer_members && KASKADE_PLANTED_BUG("map_row_resets_ballot"));
  const Term term = takes_term ? other.term : row.term;
  const Member primary = takes_term ? other.primary : row.primary;
  if (has_newer_members) row = other;
  SetTerm(row, term, primary);
}

}  // namespace kaskade
