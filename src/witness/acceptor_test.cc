#include "witness/acceptor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/store/memory_witness_storage.h"

namespace kaskade {
namespace {

using enum WitnessRequest::Kind;
using testing::ElementsAre;
using testing::IsEmpty;

// Each request goes to a new process, so that every test also checks the recovery.
class AcceptorTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(Send({.kind = kStore, .base_epoch = 10, .records = {snapshot_}}).is_granted); }

  WitnessReply Send(WitnessRequest request) {
    request.history_id = 5;
    return Acceptor(1, &storage_).HandleRequest(request);
  }
  WitnessReply Prepare(uint64_t round) { return Send({.kind = kPrepare, .base_epoch = 10, .ballot = {round}}); }
  WitnessReply Accept(uint64_t round, const StateRecord& record) {
    return Send({.kind = kAccept, .base_epoch = record.base_epoch, .ballot = {round}, .proposal = record});
  }

  const StateRecord snapshot_{0, 10, "snapshot"};
  const StateRecord first_{10, 11, "first"};
  const StateRecord second_{11, 12, "second"};
  const StateRecord rival_{10, 20, "rival"};
  MemoryWitnessStorage storage_;
};

TEST_F(AcceptorTest, PromiseRefusesLowerBallotsAndReportsTheAcceptedRecord) {
  EXPECT_TRUE(Accept(0, first_).is_granted);
  EXPECT_THAT(Prepare(2).records, ElementsAre(first_));
  EXPECT_FALSE(Prepare(1).is_granted);
  EXPECT_FALSE(Accept(1, rival_).is_granted);
  EXPECT_TRUE(Accept(2, rival_).is_granted);
  const WitnessReply reply = Prepare(3);
  EXPECT_THAT(reply.records, ElementsAre(rival_));
  EXPECT_EQ(reply.accepted_ballot.round, 2U);
}

TEST_F(AcceptorTest, NextProposalCertifiesTheAcceptedRecordWithoutItsBytes) {
  Accept(4, first_);
  EXPECT_TRUE(Accept(0, second_).is_granted);
  EXPECT_THAT(Send({.kind = kFetch, .base_epoch = 10}).records, ElementsAre(first_));
  EXPECT_THAT(Send({.kind = kFetch, .base_epoch = 3}).records, ElementsAre(snapshot_, first_));
  const WitnessReply reply = Prepare(9);
  EXPECT_FALSE(reply.is_granted);
  EXPECT_EQ(reply.status.epoch, 11U);
}

TEST_F(AcceptorTest, CertifiedRecordsReplaceAnotherAcceptedRecord) {
  Accept(0, rival_);
  EXPECT_FALSE(Send({.kind = kStore, .base_epoch = 12}).is_granted);
  const WitnessReply reply = Send({.kind = kPrepare, .base_epoch = 12, .records = {first_, second_}, .ballot = {1}});
  EXPECT_TRUE(reply.is_granted);
  EXPECT_THAT(reply.records, IsEmpty());
}

TEST_F(AcceptorTest, SnapshotReplacesOnlyTheNamedEpoch) {
  WitnessRequest request{.kind = kStore, .base_epoch = 30, .records = {{0, 30, "other"}}};
  EXPECT_FALSE(Send(request).is_granted);
  request.replaced_epoch = 10;
  EXPECT_TRUE(Send(request).is_granted);
}

TEST_F(AcceptorTest, CompactionKeepsThePaxosFieldsAndBoundsTheStorage) {
  Accept(1, first_);
  Prepare(2);
  Send({.kind = kStore, .base_epoch = 10, .records = {snapshot_}, .replaced_epoch = 10});
  EXPECT_FALSE(Accept(1, rival_).is_granted);
  Acceptor acceptor(1, &storage_);
  for (uint64_t round = 3; round < 100000; ++round) {
    acceptor.HandleRequest({.kind = kPrepare, .base_epoch = 10, .ballot = {round}});
  }
  EXPECT_LT(storage_.GetDurableImage().entries.size(), 10000U);
  EXPECT_THAT(Prepare(100000).records, ElementsAre(first_));
}

TEST_F(AcceptorTest, RepeatedRequestWritesNothing) {
  Accept(1, first_);
  const Sequence sequence = storage_.GetLastSequence();
  EXPECT_TRUE(Accept(1, first_).is_granted);
  EXPECT_EQ(storage_.GetLastSequence(), sequence);
}

TEST(EmptyAcceptorTest, QueryAssignsTheHistoryOnce) {
  MemoryWitnessStorage storage;
  Acceptor(1, &storage).HandleRequest({.kind = kQuery, .history_id = 5});
  EXPECT_EQ(Acceptor(2, &storage).HandleRequest({.kind = kQuery, .history_id = 6}).status.history_id, 5U);
}

TEST_F(AcceptorTest, ProcessResumesOnlyOnAFileThatHasReachedItsProof) {
  const auto resumes = [](WitnessImage image, const WitnessProof& proof) {
    MemoryWitnessStorage storage(std::move(image));
    Acceptor acceptor(2, &storage);
    acceptor.ResumeProcess(proof);
    return acceptor.GetStatus().process_nonce == proof.process_nonce;
  };
  std::vector<std::pair<WitnessImage, WitnessProof>> steps;
  const auto record_step = [&] { steps.emplace_back(storage_.GetDurableImage(), Acceptor(1, &storage_).MakeProof()); };
  record_step();
  Accept(0, rival_);
  record_step();
  Prepare(1);
  record_step();
  Accept(1, first_);
  record_step();
  Send({.kind = kStore, .base_epoch = 11});
  record_step();
  for (size_t file_step = 0; file_step < steps.size(); ++file_step) {
    for (size_t proof_step = 0; proof_step < steps.size(); ++proof_step)
      EXPECT_EQ(resumes(steps[file_step].first, steps[proof_step].second), file_step >= proof_step);
  }
  ++steps.back().first.file_id;
  EXPECT_FALSE(resumes(steps.back().first, steps.front().second));
}

}  // namespace
}  // namespace kaskade
