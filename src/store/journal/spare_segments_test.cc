#include "store/index/checkpoint_job.h"
#include "support/store/store_fixture.h"

namespace kaskade {
namespace {

class SpareSegmentsTest : public StoreFixture {};

TEST_F(SpareSegmentsTest, SegmentWithPendingReadIsNotReused) {
  Reopen();
  store_.Close();
  options_.file_system = std::make_shared<FileSystem>();
  FileSystem& file_system = *options_.file_system;
  const Layout layout = GetLayout();
  auto identity = IdentityFile::Open(file_system, layout, options_.cluster_id, options_.node_id);
  StoreContext context(options_, std::move(*identity), {});
  context.spare_segments.set_max_bytes(1000);
  CheckpointJob job{.index_file_bytes = options_.index_file_bytes};
  for (const SegmentId segment : {1, 2}) {
    job.removed_segments[segment] = *file_system.CreateFile(layout.GetSegmentPath(segment));
    ASSERT_TRUE(file_system.Resize(*job.removed_segments[segment], segment).ok());
  }
  const std::shared_ptr<File> file_of_pending_read = job.removed_segments[2];
  RecordIndex index(context);
  std::atomic<uint64_t> unprocessed_change_count = 0;
  RunCheckpointJob(context, index, job, unprocessed_change_count);

  for (const SegmentId segment : {3, 4}) ASSERT_TRUE(context.spare_segments.Reuse(segment).ok());
  ASSERT_EQ(*layout.ListSegments(), std::vector<SegmentId>{3});
  EXPECT_EQ(std::filesystem::file_size(layout.GetSegmentPath(3)), 1);
}

TEST_F(SpareSegmentsTest, JournalDoesNotChangeTheFileOfACollectedSegment) {
  options_.segment_bytes = 1 << 20;
  options_.prewrite_bytes = 256 << 10;
  Reopen();
  store_.AppendAndApply(0, MakePut(1, "key", MakePayload(1, 100'000)));
  store_.Sync();
  const std::filesystem::path path = GetLayout().GetSegmentPath(1);
  const std::shared_ptr<File> file = *File::Open(path);
  store_.AppendAndApply(0, MakeDelete(2, "key"));
  store_.Sync();
  ASSERT_TRUE(store_.WaitUntil([&] { return !std::filesystem::exists(path); }));
  constexpr uint64_t kSurvivorBytes = 500'000;
  ASSERT_TRUE(FileSystem().Resize(*file, kSurvivorBytes).ok());
  store_.AppendAndApply(0, MakePut(3, "key", MakePayload(3, 10)));
  store_.Sync();
  EXPECT_EQ(file->GetSize(), kSurvivorBytes);
}

TEST_F(SpareSegmentsTest, SpareShrinksInStepsAndStaysUsable) {
  FileSystem file_system;
  const Layout layout = GetLayout();
  SpareSegments spares(file_system, layout);
  spares.set_max_bytes(1000);
  for (const SegmentId segment : {1, 2}) {
    ASSERT_TRUE(file_system.Resize(**file_system.CreateFile(layout.GetSegmentPath(segment)), 250).ok());
    ASSERT_TRUE(spares.Add(segment).ok());
  }
  for (const uint64_t expected_bytes : {400, 300, 250, 150}) {
    ASSERT_TRUE(spares.Shrink(100).ok());
    EXPECT_EQ(spares.bytes(), expected_bytes);
    EXPECT_EQ(CountFileBytes(layout.segments()), expected_bytes);
  }
  ASSERT_TRUE(spares.Reuse(3).ok());
  EXPECT_EQ(*layout.ListSegments(), std::vector<SegmentId>{3});
}

}  // namespace
}  // namespace kaskade
