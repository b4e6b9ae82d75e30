#include "group/read_lease.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

// The holder's clock may be 1% slow while the next primary's is 1% fast.
constexpr int kUsableLeasePercent = 98;

Duration GetLeaseDuration(const Replica& replica) {
  return std::chrono::microseconds(replica.context.map.settings.read_lease_us);
}

}  // namespace

Duration GetRemainingLease(const Replica& replica) {
  const Duration age = replica.now() - std::min(replica.lease_grant_time, replica.now());
  return std::max(GetLeaseDuration(replica) - age, Duration::zero());
}

TimePoint ComputeLeaseExpiry(const Replica& replica, const std::vector<Report>& reports) {
  if (KASKADE_PLANTED_BUG("skip_lease_wait")) return replica.now();
  Duration remaining = GetRemainingLease(replica);
  for (const Report& report : reports) {
    remaining = std::max<Duration>(remaining, std::chrono::microseconds(report.remaining_lease_us));
  }
  return replica.now() + remaining;
}

uint64_t ReadLease::AdmitRead() {
  const TimePoint now = replica_.now();
  const Duration duration = GetLeaseDuration(replica_) * kUsableLeasePercent / 100;
  // Evaluated for every read, since a grant of earlier voters does not bind a blocking set of the current ones.
  const uint64_t confirmed = replicator_.GetConfirmation();
  if (renewal_.confirmation != 0 && confirmed >= renewal_.confirmation) current_ = std::exchange(renewal_, {});
  const bool is_held = current_.confirmation != 0 && confirmed >= current_.confirmation &&
                       (now < current_.expiry_time || KASKADE_PLANTED_BUG("lease_never_expires"));
  const bool is_renewing = renewal_.confirmation != 0 && now < renewal_.expiry_time;
  if (!is_renewing && (!is_held || now + duration / 2 >= current_.expiry_time)) {
    renewal_ = {replicator_.RequestConfirmation(), now + duration};
  }
  if (!is_held) return replicator_.RequestConfirmation();
  KASKADE_COVER("lease: answer a read alone");
  return 0;
}

}  // namespace kaskade
