#pragma once

#include <future>
#include <map>
#include <optional>
#include <string>

#include "base/clock.h"
#include "net/socket.h"

namespace kaskade {

// Resolves addresses without blocking, and caches them. Each lookup of a name has its own temporary thread, so that a
// slow one delays neither the others nor the destructor. Not thread-safe.
class Resolver {
 public:
  // Returns nothing until the first lookup of `address` has ended; ask again later. An old result is returned while it
  // is refreshed, and is kept if the refresh fails.
  std::optional<Result<SocketAddress>> Resolve(const std::string& address, TimePoint now);

 private:
  struct Entry {
    std::optional<Result<SocketAddress>> result;
    TimePoint refresh_time = TimePoint::min();
  };

  void CollectResults(TimePoint now);
  void StartLookup(const std::string& address, TimePoint now);
  void StoreResult(const std::string& address, Result<SocketAddress> result, TimePoint now);

  std::map<std::string, Entry> cache_;
  std::map<std::string, std::future<Result<SocketAddress>>> running_lookups_;
};

}  // namespace kaskade
