#include "gateway/lifecycle/rule_permission.h"

#include "base/instrumentation.h"
#include "gateway/buckets/bucket_documents.h"
#include "gateway/runtime/task_group.h"

namespace kaskade::gateway {
namespace {

constexpr Duration kReadTimeout = 5s;
// How long a change of the rules waits for the groups. The fence of a slower one is raised in the background.
constexpr Duration kRaiseTimeout = 2s;
constexpr Duration kRunningWriteCheckInterval = 500ms;

Task<> StoreResult(Task<WriteResult> write, std::shared_ptr<RequestScope> scope, std::shared_ptr<WriteResult> result) {
  write.SetScope(scope.get());
  *result = co_await write;
}

}  // namespace

Task<> RulePermission::RevokeEarlierRevisions(Storage& storage, BucketCatalog& buckets, std::string bucket_name) {
  if (KASKADE_PLANTED_BUG("s3_rule_change_without_fence")) co_return;
  co_await RunOptionalTask(storage, buckets.GetRuleFences().Raise(std::move(bucket_name)), kRaiseTimeout);
}

Task<bool> RulePermission::IsCurrent() {
  const TimePoint min_read_time = storage_.GetExecutor().ReadClock().now - max_read_age_;
  const FenceValue min_fence = fences_.GetKnown(bucket_.name).value;
  while (read_time_ < min_read_time || fence_ < std::min(min_fence, fences_.GetKnown(bucket_.name).value)) {
    if (is_reading_) {
      co_await waiters_.Wait();
      continue;
    }
    is_reading_ = true;
    const TimePoint start_time = storage_.GetExecutor().ReadClock().now;
    const std::optional<KnownFence> known_fence =
        co_await RunWithTimeout(storage_, fences_.ConfirmKnown(bucket_.name), kReadTimeout);
    BucketDocument document(storage_, bucket_, kLifecycleDocument);
    std::optional<std::string> text;
    if (known_fence) text = co_await RunWithTimeout(storage_, document.Read(), kReadTimeout);
    is_current_ = text ? std::optional(text->starts_with(revision_)) : std::nullopt;
    read_time_ = start_time;
    fence_ = known_fence.value_or(fences_.GetKnown(bucket_.name)).value;
    is_reading_ = false;
    waiters_.NotifyAll();
  }
  if (!is_current_) throw S3Error(kServiceUnavailable, "The lifecycle rules of '{}' cannot be read.", bucket_.name);
  co_return *is_current_ || KASKADE_PLANTED_BUG("s3_expiry_ignores_removed_rule");
}

Task<WriteResult> RulePermission::Write(uint64_t hash, Batch batch, const BucketCatalog::WriteFunction& write) {
  for (int attempt = 0;; ++attempt) {
    co_await storage_.WaitBeforeAttempt(attempt);
    const bool is_current = co_await IsCurrent();
    if (!is_current) co_return WriteResult();
    Batch fenced_batch = batch;
    fenced_batch.conditions.push_back(BucketFences::RequireAtMost(bucket_.name, hash, fence_, kRuleFenceNamePrefix));
    const WriteResult result = co_await RunWhileCurrent(write(std::move(fenced_batch)));
    if (result.failed_condition != batch.conditions.size()) co_return result;
    KASKADE_COVER("s3_expiry_meets_a_rule_fence");
    co_await fences_.ReadFence(bucket_.name, hash);
  }
}

Task<WriteResult> RulePermission::Delete(std::string key, Batch batch) {
  const BucketCatalog::WriteFunction write = [&](Batch fenced_batch) {
    return storage_.DeleteBatch(key, std::move(fenced_batch));
  };
  co_return co_await Write(GetKeyHash(key), std::move(batch), write);
}

Task<WriteResult> RulePermission::RunWhileCurrent(Task<WriteResult> write) {
  const auto scope = std::make_shared<RequestScope>();
  const auto cancel = [](RequestScope* write_scope) { write_scope->Cancel("its lifecycle rule is not confirmed"); };
  const std::unique_ptr<RequestScope, decltype(cancel)> cancellation(scope.get(), cancel);
  const auto result = std::make_shared<WriteResult>();
  TaskGroup group(storage_);
  group.Start(StoreResult(std::move(write), scope, result));
  while (true) {
    group.SetTimeout(kRunningWriteCheckInterval);
    co_await group.WaitForSuccesses(1);
    group.RethrowFailure();
    if (group.GetRunningCount() == 0) co_return *result;
    const bool is_current = co_await IsCurrent();
    if (!is_current) co_return WriteResult();
  }
}

}  // namespace kaskade::gateway
