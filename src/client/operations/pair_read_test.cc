#include "client/operations/pair_read.h"

#include <gtest/gtest.h>

namespace kaskade {
namespace {

class PairReadTest : public testing::Test {
 protected:
  static ReadReply MakeReply(NodeId node, LogIndex index) {
    return {
        .header = {.row_version = 7}, .member = {node, 1}, .record = {.position = {7, index}, .kind = EntryKind::kPut}};
  }

  // Returns the index of the answer, or 0 if there is none. The order of the replies must not matter.
  LogIndex Decide() const {
    const ReadReply* forward = DecidePairRead(row_, first_, second_);
    const ReadReply* backward = DecidePairRead(row_, second_, first_);
    EXPECT_EQ(forward == nullptr, backward == nullptr);
    return forward == nullptr ? 0 : forward->record.position.index;
  }

  GroupRow row_{.version = 7, .term = 7, .primary = {0, 1}, .voters = {{0, 1}, {1, 1}, {2, 1}}};
  ReadReply first_ = MakeReply(1, 5);
  ReadReply second_ = MakeReply(2, 5);
};

TEST_F(PairReadTest, PrimaryWinsOverNewerUncommittedEntry) {
  first_ = MakeReply(0, 4);
  first_.from_primary = true;
  EXPECT_EQ(Decide(), 4);
}

TEST_F(PairReadTest, ConfirmationCountsOnlyBesidePrimary) {
  first_.committed = true;
  second_.record = {};
  EXPECT_EQ(Decide(), 0);
  first_.member = row_.primary;
  first_.from_primary = true;
  EXPECT_EQ(Decide(), 5);
}

TEST_F(PairReadTest, EntryIsProvenByOneCommitOrTwoAcknowledgements) {
  EXPECT_EQ(Decide(), 0);
  first_.acknowledged = true;
  EXPECT_EQ(Decide(), 0);
  second_.acknowledged = true;
  EXPECT_EQ(Decide(), 5);
  first_.acknowledged = second_.acknowledged = false;
  second_.committed = true;
  EXPECT_EQ(Decide(), 5);
}

TEST_F(PairReadTest, NewerUnprovenEntryHidesOlderCommittedOne) {
  first_.committed = first_.acknowledged = true;
  second_ = MakeReply(2, 6);
  second_.acknowledged = true;
  EXPECT_EQ(Decide(), 0);
  second_.committed = true;
  EXPECT_EQ(Decide(), 6);
}

TEST_F(PairReadTest, AcknowledgementsOfDifferentTermsProveNothing) {
  first_.acknowledged = second_.acknowledged = true;
  second_.record.position.term = 6;
  EXPECT_EQ(Decide(), 0);
}

TEST_F(PairReadTest, RequiresTwoCurrentVotersUnderOneRowVersion) {
  first_.committed = true;
  const ReadReply valid = second_;
  ASSERT_EQ(Decide(), 5);
  for (const auto& spoil : std::initializer_list<void (*)(ReadReply&)>{
           [](ReadReply& reply) { reply.header.row_version = 8; },
           [](ReadReply& reply) { reply.header.code = ReplyCode::kNotServing; },
           [](ReadReply& reply) { reply.member.generation = 2; }, [](ReadReply& reply) { reply.member.node = 1; },
           [](ReadReply& reply) { reply.member.node = 3; },
           [](ReadReply& reply) { reply.pending_voters = {{0, 1}, {2, 1}}; },
           [](ReadReply& reply) { reply.pending_voters = {{0, 1}, {1, 1}}; }}) {
    second_ = valid;
    spoil(second_);
    EXPECT_EQ(Decide(), 0);
  }
}

}  // namespace
}  // namespace kaskade
