#include "gateway/multipart/early_collector.h"

#include <gmock/gmock.h>

#include "support/gateway/test_cluster.h"

namespace kaskade::gateway {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class EarlyCollectorTest : public testing::Test {
 protected:
  // Each object replaces the previous one.
  void CompleteUploads(int count) {
    for (int index = 0; index < count; ++index) cluster_.CompleteUpload();
  }

  // Returns the keys of the parts that remain.
  std::vector<std::string> RunPass() {
    client_.AdvanceTime(EarlyCollector::kInterval);
    client_.Run(collector_.RunPassIfDue());
    return cluster_.GetKeys(kPartDataPrefix);
  }

  TestCluster cluster_;
  FakeClient& client_ = cluster_.client;
  std::atomic<uint64_t> refusal_count_ = 0;
  EarlyCollector collector_{cluster_.second.storage, client_, refusal_count_};
};

TEST_F(EarlyCollectorTest, CollectsOnlyForAMinuteAfterARefusal) {
  client_.max_page_size = 2;
  CompleteUploads(3);
  EXPECT_THAT(RunPass(), SizeIs(6));
  ++refusal_count_;
  EXPECT_THAT(RunPass(), SizeIs(2));
  EXPECT_EQ(client_.Run(cluster_.third.Get()), "first,second");
  client_.AdvanceTime(1min);
  client_.Run(cluster_.first.Delete());
  EXPECT_THAT(RunPass(), SizeIs(2));
}

TEST_F(EarlyCollectorTest, CollectsBesideAFullGroupAlthoughItsRecordIsRefused) {
  CompleteUploads(1);
  client_.is_full = true;
  client_.Run(cluster_.first.Delete());
  EXPECT_THAT(RunPass(), IsEmpty());
}

TEST_F(EarlyCollectorTest, ReaderOfACollectedObjectGetsAnError) {
  CompleteUploads(1);
  const auto reader = client_.Run(ObjectReader::Open(cluster_.first.storage, cluster_.first.buckets, GetName(), {}));
  ASSERT_TRUE(client_.Run(reader->SelectRange({4, 8})));
  CompleteUploads(1);
  ++refusal_count_;
  ASSERT_THAT(RunPass(), SizeIs(2));
  EXPECT_EQ(client_.Run(reader->Read()), "t,");
  EXPECT_THROW(client_.Run(reader->Read()), ObjectReplacedError);
}

}  // namespace
}  // namespace kaskade::gateway
