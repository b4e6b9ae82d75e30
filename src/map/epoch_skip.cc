#include "map/epoch_skip.h"

#include <algorithm>

#include "map/ballot.h"
#include "map/map_limits.h"

namespace kaskade {
namespace {

// In epochs of at most kEpochStride. Wide epochs skip as many numbers, so they last for as many skips.
constexpr Epoch kMinSkip = Epoch{1} << 20;
constexpr Epoch kMaxHandoverSkip = Epoch{1} << 30;
// A long skip takes at most this fraction of the numbers up to GetLongSkipLimit, so it never uses them up.
constexpr Epoch kLongSkipDivisor = 128;

// The numbers above the result are left to short skips and to consecutive epochs.
Epoch GetLongSkipLimit(Epoch epoch) {
  if (epoch >= kFirstWideEpoch) return kFirstWideEpoch + (kMaxCounter - kFirstWideEpoch) / 2;
  return (AllowsBallots(epoch) ? kMaxCounter : kFirstBallotEpoch) / 2;
}

}  // namespace

Epoch SkipEpochs(Epoch epoch, SkipKind kind, uint64_t draw) {
  const Epoch unit = std::min(GetEpochStride(epoch), kEpochStride);
  const Epoch limit = GetLongSkipLimit(epoch);
  const Epoch long_skip = kind == SkipKind::kHandover ? 0 : (limit - std::min(epoch, limit)) / kLongSkipDivisor;
  const Epoch min_skip = kMinSkip * unit;
  const Epoch max_skip = std::max(long_skip, kMaxHandoverSkip * unit);
  return RoundDownToEpoch(Term(epoch + min_skip + draw % (max_skip - min_skip)));
}

}  // namespace kaskade
