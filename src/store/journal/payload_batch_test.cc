#include <gmock/gmock.h>

#include "support/store/store_fixture.h"

namespace kaskade {
namespace {

class PayloadBatchTest : public StoreFixture {
 protected:
  // On a disk, so that large writes leave the page cache and later reads miss it.
  PayloadBatchTest() {
    UseParentDirectory("/var/tmp");
    options_.segment_bytes = 8 << 20;
    options_.checkpoint_records = 10'000;
    Reopen();
  }

  void InstallObjects(size_t count, size_t size) {
    for (LogIndex index = 1; index <= count; ++index) {
      const Bytes payload = MakePayload(index, size);
      const ObjectRecord record = MakePut(index, std::to_string(index), payload).record;
      store_->InstallObject(0, record, false, payload);
      objects_.push_back({record.key, record.position});
    }
  }

  PackedPayloads ReadObjects() {
    return store_.Await<PackedPayloads>([&](const auto& done) { store_->ReadPackedPayloads(0, objects_, done); });
  }

  std::vector<ObjectReference> objects_;
};

TEST_F(PayloadBatchTest, UnalignedPayloadsOfSeveralSegmentsSurviveARestart) {
  constexpr size_t kSize = 50'001;
  InstallObjects(300, kSize);
  Reopen();
  const std::vector<Bytes> payloads = ReadObjects().SplitChunk();
  ASSERT_EQ(payloads.size(), objects_.size());
  for (size_t index = 0; index < payloads.size(); ++index)
    ASSERT_TRUE(payloads[index] == MakePayload(index + 1, kSize));
}

TEST_F(PayloadBatchTest, DamagedPayloadIsOmittedAndBecomesMissing) {
  InstallObjects(3, 100);
  Reopen();
  const Location location = store_->Lookup(0, "2").value().location;
  FlipBit(GetLayout().GetSegmentPath(GetSegment(location)), GetOffset(location));
  const PackedPayloads packed = ReadObjects();
  EXPECT_THAT(packed.sizes, testing::ElementsAre(100, 0, 100));
  EXPECT_TRUE(packed.SplitChunk().at(2) == MakePayload(3, 100));
  EXPECT_TRUE(store_->Lookup(0, "2").value().missing);
}

}  // namespace
}  // namespace kaskade
