#include "monitor/process/etcd_session.h"

namespace kaskade {

uint64_t EtcdSession::HandleResponse(const std::string& cluster_id, const std::string& raft_term, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (now >= expiry_ || cluster_id != cluster_id_ || raft_term != raft_term_) ++id_;
  cluster_id_ = cluster_id;
  raft_term_ = raft_term;
  expiry_ = now + kTimeout;
  return id_;
}

bool EtcdSession::IsCurrent(uint64_t session_id, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return session_id == id_ && now < expiry_;
}

}  // namespace kaskade
