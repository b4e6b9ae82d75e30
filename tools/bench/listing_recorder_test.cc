#include "bench/listing_recorder.h"

#include <gmock/gmock.h>

#include <random>

#include "bench/listed_etags.h"
#include "bench/payload.h"
#include "history/checker.h"

namespace kaskade {
namespace {

using Type = Operation::Type;
using Outcome = Operation::Outcome;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kKeyCount = 600;
constexpr uint32_t kProbeKey = uint32_t{1} << 31;

// Each request starts after the previous one has ended.
class ListingRecorderTest : public testing::Test {
 protected:
  Operation MakeOperation(Type type, uint32_t key, ValueId value = kNoValue) {
    time_ns_ += 10;
    return {.start_ns = time_ns_, .end_ns = time_ns_ + 5, .value = value, .key = key, .type = type};
  }
  void PutKey(uint32_t key, ValueId value) { writes_.push_back(MakeOperation(Type::kPut, key, value)); }
  void DeleteKey(uint32_t key) {
    recorder_.RecordDeleteStart(key);
    writes_.push_back(MakeOperation(Type::kDelete, key));
  }
  void RecordPage(uint32_t first_key, const std::vector<ListedKey>& keys, bool is_truncated = false) {
    recorder_.RecordPage(MakeOperation(Type::kList, first_key), keys, is_truncated);
  }
  std::vector<uint32_t> ListViolatingKeys() {
    std::vector<Operation> history = recorder_.TakeOperations();
    history.insert(history.end(), writes_.begin(), writes_.end());
    std::vector<uint32_t> keys;
    for (const Violation& violation : CheckHistory(history, 1).violations) keys.push_back(violation.key);
    return keys;
  }

  uint64_t time_ns_ = 0;
  std::vector<Operation> writes_;
  const std::unique_ptr<Population> population_ = std::make_unique<Population>(kKeyCount, 0, 1);
  ListingRecorder recorder_{*population_};
};

TEST_F(ListingRecorderTest, PageCoversOnlyItsRange) {
  for (const uint32_t key : {3, 4, 255, 256, 257, 599}) PutKey(key, 1);
  RecordPage(4, {{4, 1}, {255, 1}, {256, 1}}, /*is_truncated=*/true);
  EXPECT_THAT(ListViolatingKeys(), IsEmpty());
  RecordPage(3, {{4, 1}, {256, 1}});
  EXPECT_THAT(ListViolatingKeys(), ElementsAre(3, 255, 257, 599));
}

TEST_F(ListingRecorderTest, FindsStaleDeletedUnwrittenAndVanishedKeys) {
  for (const uint32_t key : {0U, 1U, 2U, kProbeKey}) PutKey(key, 1);
  RecordPage(0, {{0, 1}, {1, 1}, {2, 1}, {kProbeKey, 1}});
  PutKey(1, 2);
  DeleteKey(2);
  RecordPage(0, {{0, 1}, {1, 1}, {2, 1}, {9000, 1}});
  RecordPage(0, {{0, 1}, {1, 2}, {kProbeKey, 1}});
  EXPECT_THAT(ListViolatingKeys(), ElementsAre(1, 2, 9000, kProbeKey));
}

TEST_F(ListingRecorderTest, FindsKeyThatNoPageShowedDuringItsLifetime) {
  RecordPage(0, {});
  PutKey(7, 1);
  RecordPage(0, {});
  DeleteKey(7);
  RecordPage(0, {});
  EXPECT_THAT(ListViolatingKeys(), ElementsAre(7));
}

TEST_F(ListingRecorderTest, EqualPagesTakeNoMemoryForEachKey) {
  for (int count = 0; count < 1000; ++count) RecordPage(0, {{1, 1}});
  EXPECT_EQ(recorder_.TakeOperations().size(), 2 * kKeyCount);
}

TEST_F(ListingRecorderTest, GivesTheVerdictOfAllOverlappingPages) {
  std::mt19937_64 random(1);
  size_t violation_count = 0;
  for (int round = 0; round < 3000; ++round) {
    // Value N is current from a time in [100 N, 100 N + 50]. Value 0 is absence.
    writes_ = {{100, 150, 1, kNoValue, 0, Type::kPut}, {200, 250, 2, kNoValue, 0, Type::kPut}};
    std::vector<Operation> history = writes_;
    for (int count = 0; count < 8; ++count) {
      const uint64_t time_ns = 40 + (random() % 250);
      const ValueId value = (time_ns + (random() % 60) - 40) / 100 % 3;
      const Operation& listing = history.emplace_back(Operation{.start_ns = time_ns - (random() % 20),
                                                                .end_ns = time_ns + (random() % 20),
                                                                .value = value,
                                                                .type = Type::kList,
                                                                .outcome = value ? Outcome::kOk : Outcome::kNotFound});
      recorder_.RecordPage(listing, std::vector<ListedKey>(value ? 1 : 0, {0, value}), /*is_truncated=*/value != 0);
    }
    const size_t expected_count = CheckHistory(history, 1).violations.size();
    ASSERT_EQ(ListViolatingKeys().size(), expected_count) << "round " << round;
    violation_count += expected_count;
  }
  EXPECT_THAT(violation_count, testing::AllOf(testing::Gt(300), testing::Lt(2700)));
}

TEST_F(ListingRecorderTest, EqualEtagsProveOnlyPresence) {
  const ValueId empty_fingerprint = MakeFingerprint("d41d8cd98f00b204e9800998ecf8427e", 0);
  for (const uint32_t key : {0, 1, 2, 3}) PutKey(key, MakeValueId(0, 1, 0));
  for (const uint32_t key : {0, 1, 2}) PutKey(key, MakeValueId(0, 2, 0));
  DeleteKey(1);
  RecordPage(
      0, {{0, empty_fingerprint}, {1, empty_fingerprint}, {2, MakeFingerprint("other", 0)}, {3, empty_fingerprint}});
  std::vector<Sample> samples;
  for (const Operation& write : writes_) samples.push_back({write});
  std::vector<Operation> listings = recorder_.TakeOperations();
  ResolveFingerprints({.sizes = {0}}, samples, listings);
  EXPECT_EQ(listings.at(3).value, MakeValueId(0, 1, 0));
  writes_.insert(writes_.end(), listings.begin(), listings.end());
  EXPECT_THAT(ListViolatingKeys(), ElementsAre(1, 2));
}

}  // namespace
}  // namespace kaskade
