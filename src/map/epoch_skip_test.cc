#include "map/epoch_skip.h"

#include <gtest/gtest.h>

#include <random>

#include "map/ballot.h"
#include "map/map_limits.h"

namespace kaskade {
namespace {

TEST(EpochSkipTest, SkipEndsOnADistantEpochOfTheSameStride) {
  for (const Epoch epoch : {Epoch{1}, kFirstBallotEpoch, kFirstWideEpoch}) {
    for (const SkipKind kind : {SkipKind::kHandover, SkipKind::kPossibleFork}) {
      for (const uint64_t draw : {uint64_t{0}, uint64_t{12345}, UINT64_MAX}) {
        const Epoch next_epoch = SkipEpochs(epoch, kind, draw);
        EXPECT_GE(next_epoch, epoch + 256 * GetEpochStride(epoch));
        EXPECT_EQ(GetEpochStride(next_epoch), GetEpochStride(epoch));
        EXPECT_EQ(GetBallot(Term(next_epoch)), 0);
      }
    }
  }
}

// Each day has 10 epochs a second, 24 changes of the leader and one restart of all monitors.
TEST(EpochSkipTest, WideEpochsLastForACentury) {
  std::mt19937_64 random(1);
  Epoch epoch = kFirstWideEpoch;
  for (int day = 0; day < 36'500; ++day) {
    epoch = SkipEpochs(epoch, SkipKind::kPossibleFork, random()) + 864'000 * kWideEpochStride;
    for (int hour = 0; hour < 24; ++hour) epoch = SkipEpochs(epoch, SkipKind::kHandover, random());
  }
  EXPECT_LT(epoch, kMaxCounter);
}

TEST(EpochSkipTest, NarrowEpochsStayBelowTheWideOnes) {
  std::mt19937_64 random(1);
  Epoch epoch = kFirstBallotEpoch;
  for (int count = 0; count < 100'000; ++count) epoch = SkipEpochs(epoch, SkipKind::kPossibleFork, random());
  EXPECT_LT(epoch, kFirstWideEpoch);
}

}  // namespace
}  // namespace kaskade
