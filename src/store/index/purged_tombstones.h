#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <string_view>
#include <utility>

#include "base/checksum.h"
#include "base/records.h"

namespace kaskade {

// The indexes and times of the latest `generation_size` to 2 * `generation_size` tombstones that were added, by a
// 64-bit hash of the group and the key. Only in memory. A collision can only give a put a later time.
class PurgedTombstones {
 public:
  // Each generation then takes 3 MiB at most.
  explicit PurgedTombstones(size_t generation_size = 100'000) : generation_size_(generation_size) {}

  void AddTombstone(GroupId group, std::string_view key, LogIndex index, uint64_t modified_unix_us) {
    if (current_.size() == generation_size_) previous_ = std::exchange(current_, {});
    current_[HashKey(key, group)] = {index, modified_unix_us};
  }

  std::optional<ObjectRecord> FindTombstone(GroupId group, std::string_view key) const {
    const uint64_t hash = HashKey(key, group);
    for (const Table* table : {&current_, &previous_}) {
      const auto found = table->find(hash);
      if (found == table->end()) continue;
      const auto [index, modified_unix_us] = found->second;
      return ObjectRecord{.position = {0, index}, .kind = EntryKind::kDelete, .modified_unix_us = modified_unix_us};
    }
    return std::nullopt;
  }

 private:
  using Table = boost::unordered_flat_map<uint64_t, std::pair<LogIndex, uint64_t>>;

  const size_t generation_size_;
  Table current_;
  Table previous_;
};

}  // namespace kaskade
