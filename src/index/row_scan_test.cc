#include "index/row_scan.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "index/row_updates.h"
#include "support/index/memory_row_store.h"
#include "wire/common_prefix.h"

namespace kaskade {
namespace {

std::vector<std::string> DecodeKeys(const IndexPage& page) {
  std::vector<std::string> keys;
  ObjectRecord record;
  for (Decoder decoder(page.rows.view()); !decoder.remaining().empty(); decoder.Read(record)) {
    keys.emplace_back(decoder.ReadView());
  }
  return keys;
}

class RowScanTest : public testing::Test {
 protected:
  void PutKeys(const std::set<std::string>& keys) {
    IndexBatch batch;
    for (const std::string& key : keys) batch.changes.push_back({{.kind = EntryKind::kPut, .key = key, .size = 3}});
    ASSERT_TRUE(WriteBatch(store_, options_, std::move(batch)).ok());
  }

  IndexPage Scan(const IndexListRequest& request, std::vector<std::string> tail_keys = {}) {
    return *ScanPage(
        store_, options_,
        {.request = request, .stale_ranges = std::make_shared<StaleRanges>(), .tail_keys = std::move(tail_keys)});
  }

  MemoryRowStore store_;
  IndexOptions options_{
      .measure_usage = [](const ObjectRecord& record) { return BucketUsage{record.key.substr(0, 1), 1, record.size}; }};
};

TEST_F(RowScanTest, PagesHaveEachEntryAsARowOrATailKey) {
  std::mt19937 random(1);
  const auto draw_text = [&](size_t min_size, size_t max_size) {
    std::string text(min_size + (random() % (max_size - min_size + 1)), 'a');
    for (char& character : text) character = std::array{'\0', '/', 'a', '\xFF'}.at(random() % 4);
    return text;
  };
  std::set<std::string> keys;
  while (keys.size() < 200) keys.insert(draw_text(1, 5));
  PutKeys(keys);
  for (int round = 0; round < 2000; ++round) {
    const uint32_t limit = 1 + (random() % 20);
    IndexListRequest request{.prefix = draw_text(0, 2), .delimiter = draw_text(0, 2), .limit = limit};
    request.share = 1 + (random() % limit);
    options_.max_scan_row_count = 1 + (random() % 60);
    const CommonPrefixRule rule{request.prefix, request.delimiter};
    std::set<std::string> tail_keys;
    for (size_t count = random() % 30; count > 0; --count) tail_keys.insert(request.prefix + draw_text(1, 3));
    // Each tail key turns out to be the opposite of its row.
    const auto exists = [&](const std::string& key) { return keys.contains(key) != tail_keys.contains(key); };
    std::set<std::string> expected_names;
    for (const std::set<std::string>* candidates : {&keys, &tail_keys}) {
      for (const std::string& key : *candidates) {
        if (key.starts_with(request.prefix) && exists(key)) expected_names.emplace(rule.GetEntryName(key));
      }
    }
    std::set<std::string> names;
    for (std::optional<std::string> next_key = ""; next_key;) {
      request.start_key = *next_key;
      const IndexPage page = Scan(request, {tail_keys.lower_bound(*next_key), tail_keys.end()});
      ASSERT_LE(std::max(DecodeKeys(page).size(), page.tail_keys.size()), limit);
      for (const std::string& key : DecodeKeys(page)) names.emplace(rule.GetEntryName(key));
      for (const std::string& key : page.tail_keys) {
        if (exists(key)) names.emplace(rule.GetEntryName(key));
      }
      ASSERT_TRUE(!page.next_key || *page.next_key > *next_key);
      next_key = page.next_key;
    }
    ASSERT_EQ(names, expected_names) << "round " << round;
  }
}

TEST_F(RowScanTest, CommonPrefixWithSeveralKeysDoesNotCountAgainstTheShare) {
  PutKeys({"a/1", "a/2", "b/1", "b/2", "c/1", "d", "e"});
  const IndexPage page = Scan({.delimiter = "/", .limit = 10, .share = 2});
  EXPECT_THAT(DecodeKeys(page), testing::ElementsAre("a/1", "b/1", "c/1", "d"));
  EXPECT_EQ(page.next_key, "e");
}

TEST_F(RowScanTest, UsageComesInPagesAndCountsAReplacedKeyOnce) {
  PutKeys({"a1", "a2", "b1", "c1"});
  PutKeys({"a1"});
  options_.max_usage_bucket_count = 2;
  IndexStatusReply reply;
  ASSERT_TRUE(ScanUsage(store_, options_, "", reply).ok());
  EXPECT_THAT(reply.buckets, testing::ElementsAre(BucketUsage{"a", 2, 6}, BucketUsage{"b", 1, 3}));
  EXPECT_EQ(reply.next_bucket, "c");
}

}  // namespace
}  // namespace kaskade
