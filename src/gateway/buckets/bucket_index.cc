#include "gateway/buckets/bucket_index.h"

#include "gateway/runtime/task_group.h"

namespace kaskade::gateway {
namespace {

constexpr size_t kWriteQuorum = BucketIndex::kReplicaCount + 1 - BucketIndex::kReadQuorum;
// Every conflict is the success of another gateway thread's update.
constexpr int kMaxUpdateAttempts = 8 * kMaxAttempts;

std::string GetReplicaKey(size_t replica) { return fmt::format("{}{}", kBucketIndexPrefix, replica); }

BucketIndex::Contents DecodeReplica(const std::optional<Object>& object) {
  if (!object) return {};
  const std::optional<BucketIndexRecord> record = Decode<BucketIndexRecord>(object->data.view());
  if (!record) throw S3Error(kInternalError, "The native object {:?} is no valid index of buckets.", object->info.key);
  return {record->complete, {record->buckets.begin(), record->buckets.end()}};
}

void ApplyChange(const BucketIndex::Change& change, BucketIndex::Contents& contents) {
  contents.complete = contents.complete || change.added.complete;
  contents.buckets.insert(change.added.buckets.begin(), change.added.buckets.end());
  for (const BucketIdentity& bucket : change.removed) contents.buckets.erase(bucket);
}

}  // namespace

Task<BucketIndex::Contents> BucketIndex::Read(size_t quorum) {
  const auto result = std::make_shared<ReadResult>();
  TaskGroup reads(storage_);
  for (size_t replica = 0; replica < kReplicaCount; ++replica) {
    Task<> read = MergeReplica(replica, result);
    read.SetScope(result->scope.get());
    reads.Start(std::move(read));
  }
  while (result->trusted_count < quorum && reads.GetRunningCount() != 0) co_await reads.WaitForEvent();
  // Otherwise the reads of replicas in unavailable groups would be repeated until their own timeout.
  result->scope->Cancel("the index has been read");
  result->merged.complete = result->trusted_count >= kReadQuorum;
  if (!result->merged.complete) reads.RethrowFailure();
  co_return result->merged;
}

Task<> BucketIndex::MergeReplica(size_t replica, std::shared_ptr<ReadResult> result) {
  const std::optional<Object> object = co_await storage_.Get(GetReplicaKey(replica));
  const KeyLocation location = co_await storage_.Locate(GetReplicaKey(replica));
  Contents contents = DecodeReplica(object);
  if (object && contents.complete && object->info.version.term >= location.lineage) ++result->trusted_count;
  result->merged.buckets.merge(contents.buckets);
}

Task<> BucketIndex::Update(Change change) {
  const auto shared_change = std::make_shared<const Change>(std::move(change));
  TaskGroup updates(storage_);
  for (size_t replica = 0; replica < kReplicaCount; ++replica) updates.Start(QueueChange(replica, shared_change));
  co_await updates.WaitForSuccesses(kWriteQuorum);
}

Task<> BucketIndex::QueueChange(size_t replica, std::shared_ptr<const Change> change) {
  UpdateQueue& queue = update_queues_.at(replica);
  if (!queue.next_round) queue.next_round = std::make_shared<UpdateRound>(storage_.GetExecutor());
  const std::shared_ptr<UpdateRound> round = queue.next_round;
  ApplyChange(*change, round->change.added);
  for (const BucketIdentity& bucket : change->added.buckets) round->change.removed.erase(bucket);
  round->change.removed.insert(change->removed.begin(), change->removed.end());
  if (!std::exchange(queue.is_running, true)) StartDetached(RunUpdateRounds(replica));
  while (!round->has_ended) co_await round->waiters.Wait();
  if (round->failure) std::rethrow_exception(round->failure);
}

Task<> BucketIndex::RunUpdateRounds(size_t replica) {
  UpdateQueue& queue = update_queues_.at(replica);
  while (queue.next_round) {
    const std::shared_ptr<UpdateRound> round = std::exchange(queue.next_round, nullptr);
    try {
      co_await UpdateReplica(replica, round->change);
    } catch (...) {
      round->failure = std::current_exception();
    }
    round->has_ended = true;
    round->waiters.NotifyAll();
  }
  queue.is_running = false;
}

Task<> BucketIndex::UpdateReplica(size_t replica, const Change& change) {
  for (int attempt = 0; attempt < kMaxUpdateAttempts; ++attempt) {
    const std::optional<Object> object = co_await storage_.Get(GetReplicaKey(replica));
    const Contents stored = DecodeReplica(object);
    Contents contents = stored;
    ApplyChange(change, contents);
    // A replica that is older than a loss in its group is trusted again once it has been completed anew.
    const KeyLocation location = co_await storage_.Locate(GetReplicaKey(replica));
    const bool is_suspect = object && object->info.version.term < location.lineage;
    if (is_suspect) contents.complete = change.added.complete;
    if (contents == stored && !is_suspect) co_return;
    const BucketIndexRecord record{contents.complete, {contents.buckets.begin(), contents.buckets.end()}};
    const Condition condition = RequireVersion(object ? std::optional(object->info.version) : std::nullopt);
    const std::optional<Version> version =
        co_await storage_.Put(GetReplicaKey(replica), Bytes::FromString(Encode(record)), Metadata(), condition);
    if (version) co_return;
  }
  ThrowTooManyConflicts();
}

}  // namespace kaskade::gateway
