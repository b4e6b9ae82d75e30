#include "store/files/modeled_device.h"

#include "support/store/store_fixture.h"

namespace kaskade {
namespace {

constexpr uint64_t kMegabyte = 1'000'000;

TEST(DeviceQueueTest, HardDiskSeeksOnlyBetweenDistantRanges) {
  DeviceCounters counters{};
  DeviceQueue queue(GetDeviceProfile(DeviceKind::kHardDisk), counters);
  const TimePoint start = TimePoint() + 1s;
  const auto read = [&](DeviceRange range) {
    return std::chrono::round<std::chrono::microseconds>(queue.SubmitRead(start, range) - start);
  };
  EXPECT_EQ(read({1, 0, kMegabyte}), 13'100us);
  EXPECT_EQ(read({1, kMegabyte, kMegabyte}), 18'100us);
  EXPECT_EQ(read({1, 3 * kMegabyte, kMegabyte}), 28'100us);
  EXPECT_EQ(read({2, 4 * kMegabyte, kMegabyte}), 41'100us);
  EXPECT_EQ(read({2, 0, kMegabyte}), 54'100us);
  EXPECT_EQ(counters.read_count, 5);
  EXPECT_EQ(counters.read_bytes, 5 * kMegabyte);
}

TEST(DeviceQueueTest, LatenciesOfFlashOverlap) {
  DeviceCounters counters{};
  DeviceQueue queue(GetDeviceProfile(DeviceKind::kFlash), counters);
  TimePoint end;
  for (uint64_t file = 0; file < 1000; ++file) end = queue.SubmitRead(TimePoint(), {file, 0, 4000});
  EXPECT_EQ(std::chrono::round<std::chrono::microseconds>((end - TimePoint()) / 10), 410us);
}

class ModeledDeviceTest : public StoreFixture {
 protected:
  ModeledDeviceTest() : file_(*FileSystem().CreateFile(root_ / "file")) {
    EXPECT_TRUE(FileSystem().Resize(*file_, 8 << 20).ok());
  }

  std::shared_ptr<File> file_;
  DeviceCounters counters_{};
  ModeledDevice device_{DeviceKind::kFlash, 1 << 20, counters_};
  std::string buffer_ = std::string(100, '\0');
};

TEST_F(ModeledDeviceTest, ReadsEachPageOnceUntilItIsEvicted) {
  EXPECT_FALSE(IsInMemory(root_));
  EXPECT_FALSE(file_->ReadIfCached(4090, buffer_));
  EXPECT_EQ(counters_.read_count, 1);
  ASSERT_TRUE(file_->Read(4090, buffer_).ok());
  EXPECT_TRUE(file_->ReadIfCached(4090, buffer_));
  ASSERT_TRUE(file_->Read(0, buffer_).ok());
  EXPECT_EQ(counters_.read_count, 1);
  EXPECT_EQ(counters_.read_bytes, 8192);
  ASSERT_TRUE(file_->LoadIntoCache(4 << 20, 2 << 20).ok());
  EXPECT_EQ(counters_.read_count, 3);
  EXPECT_FALSE(file_->ReadIfCached(4090, buffer_));
}

TEST_F(ModeledDeviceTest, MergesAdjacentWritesAtTheirSync) {
  FileSystem file_system;
  for (const uint64_t offset : {8192, 0, 4096, 1 << 20})
    ASSERT_TRUE(file_system.WriteBytes(*file_, offset, buffer_).ok());
  EXPECT_EQ(counters_.write_count, 0);
  EXPECT_TRUE(file_->ReadIfCached(0, buffer_));
  ASSERT_TRUE(file_system.Sync(*file_).ok());
  ASSERT_TRUE(file_system.Sync(*file_).ok());
  EXPECT_EQ(counters_.write_count, 2);
  EXPECT_EQ(counters_.written_bytes, 4 * 4096);
  EXPECT_EQ(counters_.flush_count, 2);
}

}  // namespace
}  // namespace kaskade
