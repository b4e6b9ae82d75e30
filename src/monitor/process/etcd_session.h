#pragma once

#include <cstdint>
#include <mutex>
#include <string>

#include "base/clock.h"

namespace kaskade {

// Numbers the periods in which etcd has answered this process without interruption and within one raft term. A
// restored data directory starts a higher term. A restored snapshot can repeat the term and the cluster ID, but
// interrupts the responses. A proxy hides neither. Thread-safe.
class EtcdSession {
 public:
  // A monitor sends requests every second.
  static constexpr Duration kTimeout = 2s;

  // Returns the ID of the session to which a response with this header belongs.
  uint64_t HandleResponse(const std::string& cluster_id, const std::string& raft_term, TimePoint now);
  bool IsCurrent(uint64_t session_id, TimePoint now) const;

 private:
  mutable std::mutex mutex_;
  uint64_t id_ = 0;
  std::string cluster_id_;
  std::string raft_term_;
  TimePoint expiry_;
};

}  // namespace kaskade
