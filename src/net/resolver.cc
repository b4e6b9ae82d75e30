#include "net/resolver.h"

#include <utility>

#include "base/background_thread.h"
#include "base/status.h"

namespace kaskade {
namespace {

constexpr Duration kResultLifetime = 10s;
constexpr Duration kFailureLifetime = 1s;
constexpr size_t kMaxLookupCount = 128;
constexpr size_t kMaxLookupCountForRefresh = 16;  // The rest is for names without an address, which a request awaits.

}  // namespace

std::optional<Result<SocketAddress>> Resolver::Resolve(const std::string& address, TimePoint now) {
  CollectResults(now);
  Entry& entry = cache_[address];
  if (entry.refresh_time > now) return entry.result;
  const bool has_address = entry.result && entry.result->ok();
  if (const std::optional<SocketAddress> numeric = ParseNumericAddress(address)) {
    entry = {*numeric, kNever};
  } else if (running_lookups_.size() < (has_address ? kMaxLookupCountForRefresh : kMaxLookupCount)) {
    StartLookup(address, now);
  }
  return entry.result;
}

void Resolver::CollectResults(TimePoint now) {
  for (auto lookup = running_lookups_.begin(); lookup != running_lookups_.end();) {
    if (lookup->second.wait_for(0s) != std::future_status::ready) {
      ++lookup;
      continue;
    }
    StoreResult(lookup->first, lookup->second.get(), now);
    lookup = running_lookups_.erase(lookup);
  }
}

void Resolver::StartLookup(const std::string& address, TimePoint now) {
  const auto promise = std::make_shared<std::promise<Result<SocketAddress>>>();
  std::future<Result<SocketAddress>> future = promise->get_future();
  std::optional<std::thread> thread =
      StartBackgroundThread([promise, address] { promise->set_value(ResolveAddress(address)); });
  if (!thread) {
    return StoreResult(address, MakeError(StatusCode::kUnavailable, "cannot start a thread to resolve {}", address),
                       now);
  }
  thread->detach();
  running_lookups_.emplace(address, std::move(future));
  cache_[address].refresh_time = kNever;
}

void Resolver::StoreResult(const std::string& address, Result<SocketAddress> result, TimePoint now) {
  Entry& entry = cache_[address];
  entry.refresh_time = now + (result.ok() ? kResultLifetime : kFailureLifetime);
  if (result.ok() || !entry.result) entry.result = std::move(result);
}

}  // namespace kaskade
