#include "monitor/process/etcd_session.h"

#include <algorithm>

namespace kaskade {

uint64_t EtcdSession::HandleResponse(const std::string& cluster_id, uint64_t revision, uint64_t min_revision,
                                     TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (now >= expiry_ || cluster_id != cluster_id_ || revision < min_revision) {
    ++id_;
    revision_ = 0;
  }
  revision_ = std::max(revision_, revision);
  cluster_id_ = cluster_id;
  expiry_ = now + kTimeout;
  max_expiry_ = now + kQuorumTimeout;
  return id_;
}

void EtcdSession::HandleKeepalive(const std::string& cluster_id, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (now < expiry_) expiry_ = cluster_id == cluster_id_ ? std::min(now + kTimeout, max_expiry_) : now;
}

uint64_t EtcdSession::GetRevision() const {
  const std::scoped_lock lock(mutex_);
  return revision_;
}

bool EtcdSession::IsCurrent(uint64_t session_id, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return session_id == id_ && now < expiry_;
}

bool EtcdSession::NeedsKeepalive(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return now < expiry_ && expiry_ - now < kTimeout * 3 / 4 && expiry_ < max_expiry_;
}

}  // namespace kaskade
