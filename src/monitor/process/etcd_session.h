#pragma once

#include <cstdint>
#include <mutex>
#include <string>

#include "base/clock.h"

namespace kaskade {

// Numbers the periods in which etcd has answered this process without interruption. A restore stops most members, which
// no proxy hides. An election stops only linearizable requests. A revision that decreases also proves a restore.
// Thread-safe.
class EtcdSession {
 public:
  // A monitor sends requests every second.
  static constexpr Duration kTimeout = 2s;
  // Longer than an election. A proxy may route to a member without a quorum while the others are restored.
  static constexpr Duration kQuorumTimeout = 6s;

  // Returns the ID of the session to which a linearizable response with `cluster_id` and `revision` belongs.
  // `min_revision` is the result of GetRevision before its request was sent.
  uint64_t HandleResponse(const std::string& cluster_id, uint64_t revision, uint64_t min_revision, TimePoint now);
  // Extends the current session for serializable responses, to at most kQuorumTimeout after a linearizable one.
  void HandleKeepalive(const std::string& cluster_id, TimePoint now);
  // Returns the highest revision of the latest session.
  uint64_t GetRevision() const;
  bool IsCurrent(uint64_t session_id, TimePoint now) const;
  // Whether the session is current, has had no response for a quarter of kTimeout, and can be extended.
  bool NeedsKeepalive(TimePoint now) const;

 private:
  mutable std::mutex mutex_;
  uint64_t id_ = 0;
  std::string cluster_id_;
  uint64_t revision_ = 0;
  TimePoint expiry_;
  TimePoint max_expiry_;
};

}  // namespace kaskade
