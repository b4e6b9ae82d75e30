// The scrub's cursor file across a stop of the store.

#include <gtest/gtest.h>

#include <thread>

#include "support/store/store_fixture.h"

namespace kaskade {
namespace {

class SlowCursorFileSystem : public FileSystem {
 public:
  Result<std::shared_ptr<File>> CreateFile(const std::filesystem::path& path) override {
    if (path == Layout{path.parent_path()}.scrub_cursor()) std::this_thread::sleep_for(100ms);
    return FileSystem::CreateFile(path);
  }
};

using ScrubCursorTest = StoreFixture;

TEST_F(ScrubCursorTest, StopKeepsAPassWhoseWriteIsQueued) {
  options_.file_system = std::make_shared<SlowCursorFileSystem>();
  Reopen();
  store_.AppendAndApply(0, MakePut(1, "key", MakePayload(1, 500)));
  store_.Sync();
  store_.SkipTime(options_.scrub_interval);
  ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetScrubbedIndex(0) == 1; }));
  Reopen();
  EXPECT_EQ(store_->GetScrubbedIndex(0), 1);
}

}  // namespace
}  // namespace kaskade
