#include "wire/connection_failures.h"

#include <cerrno>
#include <system_error>

#include "base/log.h"

namespace kaskade {
namespace {

constexpr size_t kMaxFailureCount = 3;
constexpr Duration kSameCauseInterval = 60s;
constexpr Duration kNewCauseInterval = 1s;
// For all peers together: 10 lines at once, and then one a second.
constexpr Duration kLineInterval = 1s;
constexpr int kLineBurst = 10;

}  // namespace

// A connection reports its first error, so EPIPE means that the peer had closed in order before its reset.
bool IsConnectionReset(const Status& cause) {
  const auto has_error = [&](int error) { return cause.message().ends_with(std::generic_category().message(error)); };
  return cause.code() == StatusCode::kIoError && (has_error(ECONNRESET) || has_error(ECONNREFUSED));
}

void RecentConnectionFailures::RecordFailure(PeerId peer, const Status& cause, TimePoint now) {
  std::erase_if(failures_, [peer](const Failure& failure) { return failure.peer == peer; });
  if (failures_.size() == kMaxFailureCount) failures_.erase(failures_.begin());
  failures_.push_back({peer, cause.message(), now});
}

std::string RecentConnectionFailures::DescribeSince(TimePoint start_time) const {
  std::string text;
  for (const Failure& failure : failures_) {
    if (failure.time >= start_time) text += (text.empty() ? "; connections failed meanwhile: " : "; ") + failure.cause;
  }
  return text;
}

ConnectionFailureLog::ConnectionFailureLog() : limiter_(kLineInterval * (kLineBurst - 1)) {}

void ConnectionFailureLog::LogFailure(PeerId peer, const Status& cause, TimePoint now) {
  if (peer.role != Role::kNode && peer.role != Role::kMonitor) return;
  Entry& last = last_entries_[peer];
  const Duration interval = last.cause == cause.message() ? kSameCauseInterval : kNewCauseInterval;
  if (now < last.time + interval || !limiter_.TryAdmit(now, kLineInterval)) return;
  last = {cause.message(), now};
  spdlog::warn("no connection to {}", cause.message());
}

}  // namespace kaskade
