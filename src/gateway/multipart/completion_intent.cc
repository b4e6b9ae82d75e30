#include "gateway/multipart/completion_intent.h"

#include "gateway/layout.h"
#include "gateway/runtime/task_group.h"

namespace kaskade::gateway {
namespace {

constexpr Duration kPollInterval = 50ms;

// The record is not in the object's group, so no request may depend on it.
Duration GetReadTimeout(const Storage& storage) { return 2 * storage.GetReadLatency(); }
Duration GetWriteTimeout(const Storage& storage) { return 5 * storage.GetReadLatency(); }
Duration GetYieldTimeout(const Storage& storage) { return 20 * storage.GetReadLatency(); }

}  // namespace

Task<> WriteCompletionIntent(Storage& storage, std::string object_key) {
  const Duration timeout = GetWriteTimeout(storage);
  const TimePoint start_time = storage.GetExecutor().ReadClock().now;
  co_await RunWithTimeout(storage, storage.Put(GetIntentKey(object_key), Bytes(), Metadata()), timeout);
  // A put that has just missed the record still needs its reads and one write.
  const TimePoint now = storage.GetExecutor().ReadClock().now;
  co_await storage.SleepUntil(now + std::min<Duration>(2 * (now - start_time), timeout));
}

Task<> DeleteCompletionIntent(Storage& storage, std::string object_key) {
  co_await RunWithTimeout(storage, storage.Delete(GetIntentKey(object_key)), GetWriteTimeout(storage));
}

Task<> YieldToCompletion(Storage& storage, std::string object_key) {
  const RequestScope* scope = co_await CurrentScope();
  const TimePoint deadline = storage.GetExecutor().ReadClock().now + GetYieldTimeout(storage);
  for (bool has_intent = false; scope == nullptr || !scope->IsCancelled();) {
    const auto reply =
        co_await RunWithTimeout(storage, storage.Head(GetIntentKey(object_key)), GetReadTimeout(storage));
    if (reply) has_intent = reply->has_value();
    if (!has_intent) co_return;
    const TimePoint now = storage.GetExecutor().ReadClock().now;
    if (now >= deadline) co_return co_await DeleteCompletionIntent(storage, object_key);
    co_await storage.SleepUntil(now + kPollInterval);
  }
}

bool RecentPuts::RecordPut(std::string_view object_key, std::string_view md5) {
  const size_t hash = std::hash<std::string_view>()(object_key) ^ std::hash<std::string_view>()(md5);
  return std::exchange(hashes_.at(hash % hashes_.size()), hash) == hash;
}

}  // namespace kaskade::gateway
