#include "monitor/process/etcd_session.h"

namespace kaskade {

uint64_t EtcdSession::HandleResponse(const std::string& cluster_id, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (now >= expiry_ || cluster_id != cluster_id_) ++id_;
  cluster_id_ = cluster_id;
  expiry_ = now + kTimeout;
  return id_;
}

bool EtcdSession::IsCurrent(uint64_t session_id, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return session_id == id_ && now < expiry_;
}

bool EtcdSession::NeedsKeepalive(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return now < expiry_ && expiry_ - now < kTimeout * 3 / 4;
}

}  // namespace kaskade
