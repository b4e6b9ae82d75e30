#include "objects/read_barriers.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace kaskade {

void ReadBarriers::Add(LogIndex index, bool confirm_term, Callback done) {
  if (barriers_.size() >= replica_.options().max_waiting_requests) return done(false);
  Barrier barrier{index, 0, replica_.now() + replica_.options().request_hold_time, std::move(done)};
  if (confirm_term && !KASKADE_PLANTED_BUG("read_without_confirmation")) {
    barrier.index = std::max(index, replicator_.first_index());
    barrier.confirmation = replicator_.RequestConfirmation();
  }
  barriers_.push_back(std::move(barrier));
}

TimePoint ReadBarriers::Poll() {
  if (barriers_.empty()) return kNever;
  const uint64_t confirmation = replicator_.GetConfirmation();
  std::erase_if(barriers_, [&](const Barrier& barrier) {
    const bool is_reached = barrier.index <= replica_.log.commit_index() && barrier.confirmation <= confirmation;
    if (!is_reached && replica_.now() < barrier.deadline) return false;
    barrier.done(is_reached);
    return true;
  });
  return barriers_.empty() ? kNever : barriers_.front().deadline;
}

void ReadBarriers::Interrupt() {
  for (const Barrier& barrier : std::exchange(barriers_, {})) barrier.done(false);
}

}  // namespace kaskade
