#include "net/resolver.h"

#include <utility>

namespace kaskade {
namespace {

constexpr Duration kResultLifetime = 10s;
constexpr Duration kFailureLifetime = 1s;

}  // namespace

std::optional<Result<SocketAddress>> Resolver::Resolve(const std::string& address, TimePoint now) {
  Entry& entry = cache_[address];
  if (entry.refresh_time <= now) {
    entry.refresh_time = kNever;
    if (const std::optional<SocketAddress> numeric = ParseNumericAddress(address)) {
      entry.result = *numeric;
    } else {
      queued_addresses_.insert(address);
    }
  }
  AdvanceLookups(now);
  return entry.result;
}

void Resolver::AdvanceLookups(TimePoint now) {
  if (running_lookups_.valid()) {
    if (running_lookups_.wait_for(0s) != std::future_status::ready) return;
    for (auto& [address, result] : running_lookups_.get()) {
      Entry& entry = cache_[address];
      entry.refresh_time = now + (result.ok() ? kResultLifetime : kFailureLifetime);
      if (result.ok() || !entry.result) entry.result = std::move(result);
    }
  }
  if (queued_addresses_.empty()) return;
  running_lookups_ = std::async(std::launch::async, [addresses = std::exchange(queued_addresses_, {})] {
    Results results;
    for (const std::string& address : addresses) results.emplace(address, ResolveAddress(address));
    return results;
  });
}

}  // namespace kaskade
