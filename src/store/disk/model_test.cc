// Compares the disk store with the reference model under random operations and clean restarts.

#include "store/reserved_groups.h"
#include "support/store/fork_fixture.h"
#include "support/store/random_workload.h"

namespace kaskade {
namespace {

class ModelTest : public ForkFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  static bool HasForks() { return GetParam() % 20 >= 10; }
  static bool HasCollisions() { return GetParam() >= 20 && !HasMoves(); }
  static bool HasMoves() { return GetParam() >= 40; }

  // After the separation, each group's saved counts must be those of its records.
  void ExpectExactCounts(RandomWorkload& workload) {
    EXPECT_TRUE(WaitForSeparation());
    for (const SavedGroup& saved : WriteCheckpoint().groups) {
      if (!IsPlacementGroup(saved.header.id)) continue;
      RecordCounts expected{.max_index = saved.counts.max_index};
      for (const auto& [key, object] : workload.GetModelImage().groups.at(saved.header.id).objects) {
        const std::string encoded = Encode(object.stored.record);
        expected.Add(*CachedRecord::Create(RecordView::ParseTrusted(encoded), object.stored.missing, 0), 1);
      }
      EXPECT_EQ(Encode(saved.counts), Encode(expected)) << "group " << saved.header.id;
      EXPECT_EQ(store_->GetMissingCount(saved.header.id), expected.missing_count);
    }
  }
};

TEST_P(ModelTest, MatchesReferenceModel) {
  const uint64_t seed = GetParam() + 1000 * GTEST_FLAG_GET(random_seed);
  SCOPED_TRACE(seed);
  if (seed % 4 == 1) options_.record_cache_bytes = 1 << 20;
  if (seed % 4 == 2) options_.checkpoint_records = 300;
  if (seed % 4 == 3) UseParentDirectory(testing::TempDir());  // A file system on which reads may wait.
  options_.compresses_index = seed % 8 >= 4;
  const bool sorts = GetParam() % 10 >= 8;
  if (sorts) UseFrequentSorts();
  if (sorts) UseParentDirectory(testing::TempDir());
  options_.separation_records = seed % 3 == 0 ? 20 : 1;
  Reopen();
  const uint64_t store_id = store_->GetIdentity().store_id;
  RandomWorkload workload(store_, seed);
  if (HasForks()) workload.EnableForks(seed % 5 == 0 ? 15 : 60);
  if (HasCollisions()) workload.EnableCollisions();
  if (HasMoves()) workload.EnableMoves();
  for (int step = 0; step < 6000 && !HasFailure(); ++step) {
    workload.Mutate();
    if (workload.Draw(4) == 0) workload.CompareQueries();
    if (workload.Draw(4) == 0) store_.Poll();
    if (workload.Draw(20) == 0) store_.Sync();
    if (workload.Draw(20) == 0) store_.SkipTime(500ms);
    if (workload.Draw(1000) != 0) continue;
    const Sequence sequence = store_->RequestSync();
    Reopen();
    ASSERT_GE(store_->GetDurableSequence(), sequence);
    workload.ReleaseBlobsOfDeletedRecords();
    ASSERT_EQ(DescribeStore(*store_), workload.DescribeModel());
    ASSERT_EQ(VerifyPayloads(store_), 0);
  }
  EXPECT_EQ(store_->GetIdentity().store_id, store_id);
  EXPECT_EQ(HasSortedSegment(), sorts);
  EXPECT_EQ(ReadFormatVersion() == kLongSuffixFormatVersion, HasCollisions() || HasMoves());
  if (!HasForks() || HasFailure()) return;
  EXPECT_GE(workload.fork_count(), 5);
  ExpectExactCounts(workload);
  EXPECT_EQ(VerifyPayloads(store_), 0);
  for (const GroupId group : workload.groups()) workload.DeleteGroup(group);
  ExpectNoPayloads();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ModelTest, testing::Range<uint64_t>(0, 10));
INSTANTIATE_TEST_SUITE_P(Forks, ModelTest, testing::Range<uint64_t>(10, 20));
INSTANTIATE_TEST_SUITE_P(Collisions, ModelTest, testing::Range<uint64_t>(26, 40));
INSTANTIATE_TEST_SUITE_P(Moves, ModelTest, testing::Range<uint64_t>(46, 54));

}  // namespace
}  // namespace kaskade
