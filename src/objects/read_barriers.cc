#include "objects/read_barriers.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace kaskade {

constexpr int kListingHoldFactor = 30;

void ReadBarriers::Add(LogIndex index, bool confirm_term, Callback done) {
  if (barriers_.size() >= replica_.options().max_waiting_requests) return done(false);
  Barrier barrier{index, 0, replica_.now() + replica_.options().request_hold_time, std::move(done)};
  if (confirm_term && !KASKADE_PLANTED_BUG("read_without_confirmation")) {
    barrier.index = std::max(index, replicator_.first_index());
    barrier.confirmation = replicator_.RequestConfirmation();
  }
  barriers_.push_back(std::move(barrier));
}

void ReadBarriers::AddForListing(LogIndex index, Callback done) {
  const size_t count = barriers_.size();
  Add(index, /*confirm_term=*/true, std::move(done));
  if (barriers_.size() == count) return;
  barriers_.back().sync_deadline = replica_.now() + kListingHoldFactor * replica_.options().request_hold_time;
}

TimePoint ReadBarriers::Poll() {
  if (barriers_.empty()) return kNever;
  const uint64_t confirmation = replicator_.GetConfirmation();
  TimePoint next_deadline = kNever;
  std::erase_if(barriers_, [&](const Barrier& barrier) {
    const bool is_confirmed = barrier.confirmation <= confirmation;
    const bool is_reached = is_confirmed && barrier.index <= replica_.log.commit_index();
    const bool awaits_only_syncs = is_confirmed && barrier.index <= replicator_.GetReceivedIndex();
    const TimePoint deadline = awaits_only_syncs ? barrier.sync_deadline : barrier.deadline;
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
