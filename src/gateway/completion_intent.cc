#include "gateway/completion_intent.h"

#include "gateway/layout.h"
#include "gateway/task_group.h"

namespace kaskade::gateway {
namespace {

// The record is not in the object's group, so no request may depend on it.
constexpr Duration kReadTimeout = 200ms;
constexpr Duration kWriteTimeout = 500ms;
constexpr Duration kYieldTimeout = 2s;
constexpr Duration kPollInterval = 50ms;

}  // namespace

Task<> WriteCompletionIntent(Storage& storage, std::string object_key) {
  const TimePoint start_time = storage.GetExecutor().ReadClock().now;
  co_await RunWithTimeout(storage, storage.Put(GetIntentKey(object_key), Bytes(), Metadata()), kWriteTimeout);
  // A put that has just missed the record still needs its reads and one write.
  const TimePoint now = storage.GetExecutor().ReadClock().now;
  co_await storage.SleepUntil(now + std::min<Duration>(2 * (now - start_time), kWriteTimeout));
}

Task<> DeleteCompletionIntent(Storage& storage, std::string object_key) {
  co_await RunWithTimeout(storage, storage.Delete(GetIntentKey(object_key)), kWriteTimeout);
}

Task<> YieldToCompletion(Storage& storage, std::string object_key) {
  const RequestScope* scope = co_await CurrentScope();
  const TimePoint deadline = storage.GetExecutor().ReadClock().now + kYieldTimeout;
  for (bool has_intent = false; scope == nullptr || !scope->IsCancelled();) {
    const auto reply = co_await RunWithTimeout(storage, storage.Head(GetIntentKey(object_key)), kReadTimeout);
    if (reply) has_intent = reply->has_value();
    if (!has_intent) co_return;
    const TimePoint now = storage.GetExecutor().ReadClock().now;
    if (now >= deadline) co_return co_await DeleteCompletionIntent(storage, object_key);
    co_await storage.SleepUntil(now + kPollInterval);
  }
}

}  // namespace kaskade::gateway
