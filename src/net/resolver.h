#pragma once

#include <future>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/clock.h"
#include "net/socket.h"

namespace kaskade {

// Resolves addresses without blocking. Names are looked up on one temporary thread, and cached. Not thread-safe.
class Resolver {
 public:
  // Returns nothing while the first lookup of `address` runs; ask again later. An old result is returned while it is
  // refreshed, and is kept if the refresh fails.
  std::optional<Result<SocketAddress>> Resolve(const std::string& address, TimePoint now);

 private:
  using Results = std::map<std::string, Result<SocketAddress>>;

  struct Entry {
    std::optional<Result<SocketAddress>> result;
    TimePoint refresh_time = TimePoint::min();
  };

  void AdvanceLookups(TimePoint now);

  std::map<std::string, Entry> cache_;
  std::set<std::string> queued_addresses_;
  std::future<Results> running_lookups_;
};

}  // namespace kaskade
