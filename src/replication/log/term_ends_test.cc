#include "replication/log/term_ends.h"

#include <gtest/gtest.h>

#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

constexpr LogPosition kMaxPosition = {UINT64_MAX, UINT64_MAX};

// Node 2 is down while the results of three terms expire.
TEST(TermEndsTest, SnapshotHasTheLastRequestOfEachExpiredTerm) {
  ScriptedCluster cluster({.max_results = 2, .min_result_retention = {}});
  cluster.Crash(2);
  std::vector<LogPosition> expected_ends = {kHistoryStart};
  for (const NodeId primary : {1, 0, 1}) {
    Put(cluster, "key", "first");
    expected_ends.push_back(cluster.Write(cluster.row().primary.node, cluster.MakePut("key", "last")).position);
    cluster.Appoint(primary);
  }
  for (int count = 0; count < 4; ++count) Put(cluster, "key", "later");
  cluster.RunFor(1s);
  EXPECT_EQ(LoadTermEnds(cluster.GetStore(0), 0, kMaxPosition), expected_ends);
  cluster.Restart(2);
  cluster.RunFor(1s);
  ASSERT_EQ(cluster.GetCounter(2, "catch_up_records"), 1);
  EXPECT_EQ(LoadTermEnds(cluster.GetStore(2), 0, kMaxPosition), expected_ends);
}

// Node 1 gets the first term's requests without a timestamp, like releases of blobs.
TEST(TermEndsTest, FirstPageHasTheTermEndOfExpiredResultsWithoutATimestamp) {
  ScriptedCluster cluster({.catch_up_page_records = 1, .max_results = 2, .min_result_retention = {}});
  std::vector<RequestResult> term_ends;
  cluster.SetEditor([&](Message& message) {
    if (auto* append = std::get_if<Append>(&message)) {
      for (LogEntry& entry : append->entries) entry.issued_unix_us = 0;
    } else if (const auto* page = std::get_if<CatchUpReply>(&message); page != nullptr && term_ends.empty()) {
      term_ends = page->snapshot.results;
    }
  });
  cluster.Crash(2);
  const LogPosition term_end = cluster.Write(0, cluster.MakePut("first", "value")).position;
  cluster.Appoint(1);
  for (const char* key : {"second", "third"}) Put(cluster, key, "value");
  cluster.RunFor(1s);
  cluster.Restart(2);
  cluster.RunFor(1s);
  ASSERT_EQ(term_ends.size(), 3);
  EXPECT_EQ(term_ends[1].position, term_end);
}

TEST(SavedTermEndsTest, KeepsTheNewestThatPrecedeTheResults) {
  ScriptedCluster cluster;
  std::vector<LogPosition> term_ends;
  for (uint64_t term = 1; term <= kMaxTermEndCount + 1; ++term) term_ends.push_back({term, 10 * term});
  SaveTermEnds(cluster.GetStore(0), 0, term_ends);
  EXPECT_EQ(LoadTermEnds(cluster.GetStore(0), 0, {4, 35}), (std::vector<LogPosition>{{2, 20}, {3, 30}}));
}

}  // namespace
}  // namespace kaskade
