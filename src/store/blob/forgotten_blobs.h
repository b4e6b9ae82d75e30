#pragma once

#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <tuple>
#include <utility>

#include "store/files/layout.h"

namespace kaskade {

// The blobs that are gone from the store's state, but that a start would still find as unused or released, because
// their removal is not journaled and no checkpoint has followed it. It may contain others too.
class ForgottenBlobs {
 public:
  void Add(BlobKey key) { active_hashes_.insert(ComputeHash(key)); }
  bool MayContain(BlobKey key) const {
    return active_hashes_.contains(ComputeHash(key)) || frozen_hashes_.contains(ComputeHash(key));
  }

  void StartCheckpoint() { frozen_hashes_ = std::exchange(active_hashes_, {}); }
  void FinishCheckpoint() { frozen_hashes_ = {}; }

 private:
  static size_t ComputeHash(BlobKey key) {
    return boost::hash_value(std::tuple(key.instance, key.id.client, key.id.sequence));
  }

  boost::unordered_flat_set<size_t> active_hashes_;
  boost::unordered_flat_set<size_t> frozen_hashes_;
};

}  // namespace kaskade
