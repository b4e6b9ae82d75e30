#include "wire/message_validation.h"

#include <gmock/gmock.h>

#include "map/map_limits.h"
#include "wire/message_codec.h"

namespace kaskade {
namespace {

using testing::HasSubstr;

std::string DescribeViolation(const Message& message) {
  const char* violation = FindViolation(message);
  return violation != nullptr ? violation : "";
}

GroupRow MakeRow() { return {.version = 1, .term = 1, .primary = {0, 1}, .voters = {{0, 1}, {1, 1}}}; }

TEST(MessageValidationTest, LimitsTheKeyOfEveryRequest) {
  for (const size_t size : {kMaxKeySize, kMaxKeySize + 1}) {
    const std::string key(size, 'k');
    for (const Message& message : std::initializer_list<Message>{
             ReadRequest{.key = key}, PayloadRequest{.key = key}, WriteRequest{.request = {1, 1}, .key = key},
             ListRequest{.groups = {0}, .prefix = key, .limit = 1},
             ListRequest{.groups = {0}, .start_after = key, .limit = 1}, RecoveryRequest{.objects = {{key}}}}) {
      EXPECT_EQ(DescribeViolation(message), size == kMaxKeySize ? "" : "a key exceeds 2048 bytes") << message.index();
    }
  }
}

TEST(MessageValidationTest, ChecksNestedStructs) {
  const LogEntry entry{.record = {.kind = EntryKind::kPut, .key = "k", .size = 2}, .payload = Bytes::Copy("v")};
  EXPECT_THAT(DescribeViolation(Append{.entries = {entry}}), HasSubstr("payload does not match"));
  EXPECT_THAT(DescribeViolation(Report{.tail = {entry}}), HasSubstr("payload does not match"));
  EXPECT_THAT(DescribeViolation(RefillReply{{.records = {{.position = {1, 1}}}}}), HasSubstr("no put or delete"));
  GroupRow row = MakeRow();
  EXPECT_EQ(DescribeViolation(RefillRequest{{{.row = row}}}), "");
  row.targets = {kMaxNodeCount};
  EXPECT_THAT(DescribeViolation(RefillRequest{{{.row = row}}}), HasSubstr("row"));
}

TEST(MessageValidationTest, AcceptsEpochsOf60Bits) {
  EXPECT_EQ(DescribeViolation(RowNotice{{.term = Term(uint64_t{1} << 60)}}), "");
  EXPECT_THAT(DescribeViolation(RowNotice{{.term = Term(kMaxCounter)}}), HasSubstr("epoch"));
}

TEST(MessageValidationTest, MapRefusesADeltaThatSkipsOrRemovesGroups) {
  ClusterMap map{.epoch = 1, .groups = {MakeRow()}};
  EXPECT_FALSE(map.ApplyDelta({.base_epoch = 1, .epoch = 2, .rows = {{UINT32_MAX, MakeRow()}}}));
  EXPECT_FALSE(map.ApplyDelta({.base_epoch = 1, .epoch = 2, .nodes = {{kMaxNodeCount}}}));
  EXPECT_FALSE(map.ApplyDelta({.epoch = 2}));
  EXPECT_FALSE(map.ApplyDelta({.base_epoch = 1, .epoch = 2, .rows = {{1, MakeRow()}}}));
  EXPECT_TRUE(map.ApplyDelta({.base_epoch = 1, .epoch = 2, .rows = {{0, MakeRow()}}}));
}

TEST(MessageValidationTest, DecoderLimitsTheMemoryOfASequence) {
  for (const size_t count : {size_t{1000}, size_t{2} << 20}) {
    std::string encoded;
    Encoder encoder(encoded);
    EncodeMessage(RecoveryReply{.payloads = std::vector<std::optional<Bytes>>(count)}, encoder);
    EXPECT_EQ(DecodeMessage(encoded).has_value(), count == 1000);
  }
}

}  // namespace
}  // namespace kaskade
