// Rule S: compares the verdicts with every short history, and every snapshot that a copy can get of it.

#include "store/salvage/commit_proofs.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <functional>

namespace kaskade {
namespace {

using enum CommitProofs::Verdict;

constexpr std::array<GroupId, 1> kGroups = {0};
constexpr Epoch kMaxTerm = 4;
constexpr LogIndex kMaxIndex = 8;

// The committed log. The first entry of each term is its no-op, and all others are requests.
using History = std::vector<LogPosition>;

void VisitHistories(History& history, const std::function<void(const History&)>& visit) {
  visit(history);
  for (Epoch term = history.back().term; history.size() < kMaxIndex && term <= kMaxTerm; ++term) {
    history.push_back({term, history.size() + 1});
    VisitHistories(history, visit);
    history.pop_back();
  }
}

// The results through `expired_index` have expired, and left only the ends of their terms.
GroupSnapshot MakeSnapshot(const History& history, LogIndex expired_index) {
  GroupSnapshot snapshot{.applied = history.back()};
  for (size_t offset = 1; offset < history.size(); ++offset) {
    const LogPosition position = history[offset];
    if (position.term != history[offset - 1].term) continue;
    const bool is_term_end = offset + 1 == history.size() || history[offset + 1].term != position.term;
    if (position.index > expired_index) {
      snapshot.results.push_back({.position = position, .request = {1, position.index}});
    } else if (is_term_end) {
      snapshot.results.push_back({.position = position});
    }
  }
  return snapshot;
}

void CheckVerdicts(const History& history, const GroupSnapshot& snapshot) {
  CommitProofs proofs;
  proofs.AddSnapshot(kGroups[0], snapshot);
  proofs.AddTermEnds(kGroups[0], snapshot);
  for (size_t offset = 1; offset < history.size(); ++offset) {
    const LogPosition position = history[offset];
    const Epoch previous_term = history[offset - 1].term;
    if (position.term == previous_term) {
      ASSERT_EQ(proofs.JudgeEntry(kGroups, position), kCommitted) << position.term << ' ' << position.index;
      continue;
    }
    // A no-op has replaced these requests. That is proven if their term has a committed one.
    const bool has_request = offset >= 2 && history[offset - 2].term == previous_term;
    for (LogIndex index = position.index; index <= kMaxIndex; ++index) {
      const CommitProofs::Verdict verdict = proofs.JudgeEntry(kGroups, {previous_term, index});
      ASSERT_TRUE(verdict == kDiscarded || (verdict == kUnproven && !has_request)) << previous_term << ' ' << index;
    }
  }
}

TEST(CommitProofsTest, SnapshotProvesEachRequestCommittedOrDiscarded) {
  History history = {{1, 1}};
  VisitHistories(history, [](const History& committed) {
    for (LogIndex expired_index = 0; expired_index <= committed.size() && !HasFailure(); ++expired_index)
      CheckVerdicts(committed, MakeSnapshot(committed, expired_index));
  });
}

// An unfinished copy may have records past its last result when it starts a lineage.
TEST(CommitProofsTest, TermEndBeforeTheLineageDiscardsNothing) {
  const GroupSnapshot snapshot{.applied = {5, 20}, .lineage = 5, .results = {{.position = {1, 2}}}};
  CommitProofs proofs;
  proofs.AddSnapshot(kGroups[0], snapshot);
  proofs.AddTermEnds(kGroups[0], snapshot);
  EXPECT_EQ(proofs.JudgeEntry(kGroups, {1, 3}), kUnproven);
}

}  // namespace
}  // namespace kaskade
