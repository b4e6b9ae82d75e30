#pragma once

#include <cstdint>
#include <mutex>
#include <string>

#include "base/clock.h"

namespace kaskade {

// Numbers the periods in which some member of etcd has answered this process without interruption. A restore stops all
// members, which no proxy hides. An election stops only linearizable requests. Thread-safe.
class EtcdSession {
 public:
  // A monitor sends requests every second.
  static constexpr Duration kTimeout = 2s;

  // Returns the ID of the session to which a response with `cluster_id` belongs.
  uint64_t HandleResponse(const std::string& cluster_id, TimePoint now);
  bool IsCurrent(uint64_t session_id, TimePoint now) const;
  // Whether the session is current, and has had no response for a quarter of kTimeout.
  bool NeedsKeepalive(TimePoint now) const;

 private:
  mutable std::mutex mutex_;
  uint64_t id_ = 0;
  std::string cluster_id_;
  TimePoint expiry_;
};

}  // namespace kaskade
