#include "index/process/rocks_row_store.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <rocksdb/perf_context.h>

#include <thread>

#include "base/random.h"

namespace kaskade {
namespace {

class RocksRowStoreTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(directory_); }

  std::unique_ptr<RocksRowStore> OpenStore() { return *RocksRowStore::Open(directory_, size_t{256} << 20); }

  const std::filesystem::path directory_ = std::filesystem::path(testing::TempDir()) / GenerateRandomHex(8);
};

TEST_F(RocksRowStoreTest, KeepsRowsUntilItIsDestroyed) {
  ASSERT_TRUE(OpenStore()->WriteRows(std::array{RowWrite{"a", "1"}, RowWrite{"b", ""}, RowWrite{"c", "3"}}).ok());
  ASSERT_TRUE(OpenStore()->WriteRows(std::array{RowWrite{"a"}}).ok());
  const std::vector<std::string> keys{"a", "b", "c"};
  EXPECT_THAT(*OpenStore()->ReadRows(keys), testing::ElementsAre(std::nullopt, "", "3"));
  {
    const std::unique_ptr<RocksRowStore> store = OpenStore();
    const std::unique_ptr<RowIterator> iterator = store->OpenIterator("c");
    EXPECT_EQ(iterator->Seek("")->key, "b");
    EXPECT_FALSE(iterator->Next());
  }
  ASSERT_TRUE(RocksRowStore::Destroy(directory_).ok());
  EXPECT_THAT(*OpenStore()->ReadRows(keys), testing::Each(std::nullopt));
}

TEST_F(RocksRowStoreTest, LaterScansDoNotPassTheDeletedRows) {
  constexpr uint64_t kRowCount = 20'000;
  const std::unique_ptr<RocksRowStore> store = OpenStore();
  for (const std::optional<std::string>& value : {std::optional<std::string>("value"), std::optional<std::string>()}) {
    std::vector<RowWrite> writes{{"z", "live"}};
    for (uint64_t index = 0; index < kRowCount; ++index) writes.push_back({fmt::format("key{}", index), value});
    ASSERT_TRUE(store->WriteRows(writes).ok());
  }
  const auto count_passed_rows = [&] {
    const std::unique_ptr<RowIterator> iterator = store->OpenIterator("zz");
    EXPECT_EQ(iterator->Seek("key")->key, "z");
    return rocksdb::get_perf_context()->internal_delete_skipped_count;
  };
  EXPECT_EQ(count_passed_rows(), kRowCount);
  for (int attempt = 0; attempt < 5000 && count_passed_rows() != 0; ++attempt) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_EQ(count_passed_rows(), 0);
}

}  // namespace
}  // namespace kaskade
