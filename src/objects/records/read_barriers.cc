#include "objects/records/read_barriers.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace kaskade {

constexpr int kListingHoldFactor = 30;
constexpr int kMaxHoldFactor = 8;
// A barrier may wait for the confirmation in flight, then for its own, and for a commit.
constexpr int kRoundTripCount = 3;

void ReadBarriers::Add(LogIndex index, bool confirm_term, Callback done) {
  if (barriers_.size() >= replica_.options().max_waiting_requests) return done(false);
  Barrier barrier{index, 0, replica_.now(), std::move(done)};
  if (confirm_term && !KASKADE_PLANTED_BUG("read_without_confirmation")) {
    barrier.index = std::max(index, replicator_.first_index());
    barrier.confirmation = replicator_.RequestConfirmation();
    if (!probe_) probe_ = {barrier.confirmation, barrier.start_time};
  }
  barriers_.push_back(std::move(barrier));
}

void ReadBarriers::AddForListing(LogIndex index, Callback done) {
  const size_t count = barriers_.size();
  Add(index, /*confirm_term=*/true, std::move(done));
  if (barriers_.size() == count) return;
  barriers_.back().waits_for_slow_syncs = true;
}

// A deposed primary must refuse soon, but under a timeout below the round trip to its voters no retry could succeed.
Duration ReadBarriers::GetTimeout() const {
  const Duration hold_time = replica_.options().request_hold_time;
  return std::clamp(kRoundTripCount * confirmation_latency_, hold_time, kMaxHoldFactor * hold_time);
}

TimePoint ReadBarriers::Poll() {
  if (barriers_.empty() && !probe_) return kNever;
  const uint64_t confirmation = replicator_.GetConfirmation();
  if (probe_ && probe_->confirmation <= confirmation) {
    confirmation_latency_ = replica_.now() - probe_->start_time;
    probe_.reset();
  }
  const Duration timeout = GetTimeout();
  const Duration sync_timeout = kListingHoldFactor * replica_.options().request_hold_time;
  TimePoint next_deadline = kNever;
  std::erase_if(barriers_, [&](const Barrier& barrier) {
    const bool is_confirmed = barrier.confirmation <= confirmation;
    const bool is_reached = is_confirmed && barrier.index <= replica_.log.commit_index();
    const bool awaits_only_syncs = is_confirmed && barrier.index <= replicator_.GetReceivedIndex();
    const TimePoint deadline =
        barrier.start_time + (awaits_only_syncs && barrier.waits_for_slow_syncs ? sync_timeout : timeout);
    if (!is_reached && replica_.now() < deadline) {
      next_deadline = std::min(next_deadline, deadline);
      return false;
    }
    barrier.done(is_reached);
    return true;
  });
  return next_deadline;
}

void ReadBarriers::Interrupt() {
  for (const Barrier& barrier : std::exchange(barriers_, {})) barrier.done(false);
}

}  // namespace kaskade
