#pragma once

#include <functional>
#include <string>
#include <vector>

#include "disk_store/store_state.h"

namespace kaskade {

// Loads records into the cache: at once from the page cache, or else on the read pool, one task for each batch of
// events. For the node's thread only.
class Prefetcher {
 public:
  explicit Prefetcher(StoreState& state) : state_(state) {}

  // Calls `done`, which may be empty, once the key is cached.
  void Add(GroupId group, std::string_view key, std::function<void()> done);
  void Flush();

 private:
  struct Request {
    GroupId group = 0;
    GroupInstance instance = 0;
    std::string key;
    std::function<void()> done;
    RecordPointer record;
  };

  void FinishRequests(std::vector<Request>& requests, Generation committed_generation);

  StoreState& state_;
  std::vector<Request> requests_;
};

}  // namespace kaskade
