#include "wire/batch_rules.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "map/retained_key.h"
#include "wire/common_prefix.h"

namespace kaskade {
namespace {

using testing::HasSubstr;

std::string DescribeViolation(const WriteBatch& batch) {
  const char* violation = FindBatchViolation({.key = "object", .batch = batch});
  return violation != nullptr ? violation : "";
}

TEST(BatchRulesTest, ViolationNamesTheRule) {
  const std::string key = MakeRoutedKey("side", GetKeyHash("object"));
  const std::string foreign_garbage_key = Encode(std::string(kGarbageKeyMetadataName)) + Encode(MakeRoutedKey("g", 1));
  EXPECT_EQ(DescribeViolation({.conditions = {{key}, {}}, .side_writes = {{.key = key}}}), "");
  EXPECT_THAT(DescribeViolation({.conditions = {{"other"}}}), HasSubstr("different hashes"));
  EXPECT_THAT(DescribeViolation({.side_writes = {{.key = "other"}}}), HasSubstr("different hashes"));
  EXPECT_THAT(DescribeViolation({.side_writes = {{.key = key}, {.key = key}}}), HasSubstr("twice"));
  EXPECT_THAT(DescribeViolation({.side_writes = {{.key = "object"}}}), HasSubstr("twice"));
  EXPECT_THAT(DescribeViolation({.side_writes = std::vector<SideWrite>(9)}), HasSubstr("more than 8"));
  EXPECT_THAT(DescribeViolation({.side_writes = {{.key = key, .metadata = foreign_garbage_key}}}),
              HasSubstr("garbage"));
  EXPECT_THAT(DescribeViolation({.options = {.appends_version = true}}), HasSubstr("needs a routed key"));
}

TEST(BatchRulesTest, RoutedAndRetainedKeysHaveTheHashOfTheirObject) {
  const uint64_t hash = GetKeyHash("object");
  const std::string key = MakeRoutedKey("name", hash);
  EXPECT_EQ(GetKeyHash(key), hash);
  EXPECT_EQ(GetRoutedKeyName(key), "name");
  EXPECT_EQ(GetKeyHash(MakeRetainedKeyPrefix("object", {3, 4}) + "17"), hash);
  EXPECT_EQ(GetKeyHash(MakeRetainedKeyPrefix(key, {3, 4}) + "0"), hash);
}

TEST(BatchRulesTest, DelimiterMatchesNeitherAfterTheZeroByteNorInTheHash) {
  const CommonPrefixRule rule{kRoutedKeyPrefix, "/"};
  const uint64_t slashes = 0x2F2F2F2F2F2F2F2F;
  EXPECT_EQ(rule.FindCommonPrefix(MakeRoutedKey("a/b", slashes)), std::string(kRoutedKeyPrefix) + "a/");
  EXPECT_EQ(rule.FindCommonPrefix(MakeRoutedKey("a", slashes)), "");
  EXPECT_EQ(rule.FindCommonPrefix(MakeRoutedKey(std::string("a\0/", 3), 1)), "");
}

TEST(BatchRulesTest, AbsentExtensionHasNoBytes) {
  struct OldEntry {
    ObjectRecord record;
    RequestId request;
    uint64_t issued_unix_us = 0;
    StatusCode result = StatusCode::kOk;
    std::optional<Bytes> payload;
  };
  std::vector<LogEntry> entries(3);
  EXPECT_EQ(Encode(entries), Encode(std::vector<OldEntry>(3)));
  entries[1].side_records = std::vector<ObjectRecord>{{.key = "side"}};
  const std::vector<LogEntry> decoded = Decode<std::vector<LogEntry>>(Encode(entries)).value();
  EXPECT_FALSE(decoded[0].side_records || decoded[2].side_records);
  EXPECT_EQ(*decoded[1].side_records, *entries[1].side_records);
}

}  // namespace
}  // namespace kaskade
