#include "support/client/transfer_fixture.h"

namespace kaskade {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;

class TransferLeaseTest : public UploadFixture {
 protected:
  TransferLeaseTest() { map_.settings.SetVersion(ClusterVersion::kServersAfter030); }

  // Returns the nodes whose latest LeaseRequest has taken or renewed a lease.
  const std::set<NodeId>& UpdateLeasedNodes() {
    for (const auto& [node, request] : TakeRequests<LeaseRequest>()) {
      request.is_end ? void(leased_nodes_.erase(node)) : void(leased_nodes_.insert(node));
    }
    return leased_nodes_;
  }

  std::set<NodeId> leased_nodes_;
};

TEST_F(TransferLeaseTest, QuickPutFromMemoryTakesNoLease) {
  StartPut();
  Deliver(0, WriteReply{.header = MakeHeader(StageUntilWrite().header.tag)});
  EXPECT_TRUE(result_.value().ok());
  EXPECT_THAT(TakeRequests<LeaseRequest>(), IsEmpty());
}

TEST_F(TransferLeaseTest, StreamedUploadHoldsItsLeaseUntilItsWriteEnds) {
  ASSERT_TRUE(WritePayload().ok());
  EXPECT_THAT(UpdateLeasedNodes(), UnorderedElementsAre(0, 1, 2));
  upload_->Finish({}, StoreIn(result_));
  const WriteRequest write = StageUntilWrite();
  leased_nodes_.clear();
  StageFor(options_.blob_keep_alive_interval + 1ms);
  EXPECT_THAT(UpdateLeasedNodes(), UnorderedElementsAre(0, 1, 2));
  Deliver(0, WriteReply{.header = MakeHeader(write.header.tag)});
  EXPECT_THAT(UpdateLeasedNodes(), IsEmpty());
}

TEST_F(TransferLeaseTest, StreamedDownloadHoldsALeaseFromItsStartUntilItIsAbandoned) {
  ObjectRecord record = MakeRecord(5, payload_);
  record.blob = RequestId{1, 1};
  staged_ = {{0, payload_}, {1, payload_}, {2, payload_}};
  std::optional<Result<std::shared_ptr<Download>>> download;
  client_->StartDownload("key", {}, StoreIn(download));
  AnswerReads(record, payload_.substr(0, kChunkSize));
  StageFor(10ms);
  ASSERT_TRUE(download.value().ok());
  EXPECT_THAT(UpdateLeasedNodes(), UnorderedElementsAre(0, 1, 2));
  download.reset();
  EXPECT_THAT(UpdateLeasedNodes(), IsEmpty());
}

}  // namespace
}  // namespace kaskade
