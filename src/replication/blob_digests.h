#pragma once

#include <deque>
#include <map>
#include <optional>

#include "wire/client_messages.h"

namespace kaskade {

// The digests of the blobs that this process has completed or read most recently. The store keeps none.
class BlobDigests {
 public:
  void Add(GroupId group, RequestId blob, BlobDigest digest) {
    const auto [entry, is_new] = digests_.insert_or_assign({group, blob}, digest);
    if (is_new) entries_.push_back(entry);
    if (entries_.size() <= kMaxCount) return;
    digests_.erase(entries_.front());
    entries_.pop_front();
  }

  std::optional<BlobDigest> Find(GroupId group, RequestId blob) const {
    const auto entry = digests_.find({group, blob});
    return entry != digests_.end() ? std::optional(entry->second) : std::nullopt;
  }

 private:
  using Map = std::map<std::pair<GroupId, RequestId>, BlobDigest>;

  static constexpr size_t kMaxCount = 4096;

  Map digests_;
  std::deque<Map::iterator> entries_;  // The oldest first.
};

}  // namespace kaskade
