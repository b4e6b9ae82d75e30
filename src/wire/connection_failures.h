#pragma once

// Keeps the causes of failed connections for error messages and logs. No I/O except logging; not thread-safe.

#include <map>
#include <string>
#include <vector>

#include "base/rate_limiter.h"
#include "kaskade/status.h"
#include "wire/network.h"

namespace kaskade {

// Whether `cause`, from HandleDisconnect, is a TCP reset or an ICMP rejection. A firewall can send both.
bool IsConnectionReset(const Status& cause);

// The latest failure of each of the last few peers that had one.
class RecentConnectionFailures {
 public:
  void RecordFailure(PeerId peer, const Status& cause, TimePoint now);

  // Returns a suffix for an error message, which is empty if no connection has failed since `start_time`.
  std::string DescribeSince(TimePoint start_time) const;

 private:
  struct Failure {
    PeerId peer;
    std::string cause;
    TimePoint time;
  };

  std::vector<Failure> failures_;  // The oldest first.
};

// Logs why a server's connections to other servers fail. A cause that persists is repeated once a minute.
class ConnectionFailureLog {
 public:
  ConnectionFailureLog();

  void LogFailure(PeerId peer, const Status& cause, TimePoint now);

 private:
  struct Entry {
    std::string cause;
    TimePoint time = TimePoint::min();
  };

  std::map<PeerId, Entry> last_entries_;
  RateLimiter limiter_;
};

}  // namespace kaskade
