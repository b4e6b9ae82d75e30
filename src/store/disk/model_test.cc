// Compares the disk store with the reference model under random operations and clean restarts.

#include "support/store/random_workload.h"

namespace kaskade {
namespace {

class ModelTest : public StoreFixture, public testing::WithParamInterface<uint64_t> {};

TEST_P(ModelTest, MatchesReferenceModel) {
  const uint64_t seed = GetParam() + 1000 * GTEST_FLAG_GET(random_seed);
  SCOPED_TRACE(seed);
  if (seed % 4 == 1) options_.record_cache_bytes = 1 << 20;
  if (seed % 4 == 2) options_.checkpoint_records = 300;
  if (seed % 4 == 3) UseParentDirectory(testing::TempDir());  // A file system on which reads may wait.
  options_.compresses_index = seed % 8 >= 4;
  if (GetParam() >= 8) UseFrequentSorts();
  if (GetParam() >= 8) UseParentDirectory(testing::TempDir());
  Reopen();
  const uint64_t store_id = store_->GetIdentity().store_id;
  RandomWorkload workload(store_, seed);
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
    ASSERT_EQ(DescribeStore(*store_), workload.DescribeModel());
    ASSERT_EQ(VerifyPayloads(store_), 0);
  }
  EXPECT_EQ(store_->GetIdentity().store_id, store_id);
  EXPECT_EQ(HasSortedSegment(), GetParam() >= 8);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ModelTest, testing::Range<uint64_t>(0, 10));

}  // namespace
}  // namespace kaskade
