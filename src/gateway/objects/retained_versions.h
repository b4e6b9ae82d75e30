#pragma once

#include <array>
#include <mutex>
#include <string>
#include <unordered_map>

#include "kaskade/object.h"

namespace kaskade::gateway {

// For each bucket and group, the greatest version that was read or written before a successful BucketCatalog::Retain.
// An object of that group with no greater version already existed then, and has kept the bucket from being deleted ever
// since. Thread-safe. It may forget any entry.
class RetainedVersions {
 public:
  bool Covers(const std::string& bucket_id, uint32_t group, Version version) {
    Shard& shard = shards_.at(group % shards_.size());
    const std::lock_guard lock(shard.mutex);
    const auto found = shard.versions.find(MakeKey(bucket_id, group));
    return found != shard.versions.end() && version <= found->second;
  }

  void Add(const std::string& bucket_id, uint32_t group, Version version) {
    Shard& shard = shards_.at(group % shards_.size());
    const std::lock_guard lock(shard.mutex);
    if (shard.versions.size() >= kMaxShardSize) shard.versions.clear();
    Version& retained_version = shard.versions[MakeKey(bucket_id, group)];
    retained_version = std::max(retained_version, version);
  }

 private:
  static constexpr size_t kMaxShardSize = 2000;

  struct Shard {
    std::mutex mutex;
    std::unordered_map<std::string, Version> versions;
  };

  static std::string MakeKey(const std::string& bucket_id, uint32_t group) { return bucket_id + std::to_string(group); }

  std::array<Shard, 64> shards_;
};

}  // namespace kaskade::gateway
