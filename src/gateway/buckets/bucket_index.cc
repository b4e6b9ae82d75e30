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
  const uint64_t number = change_count_++;
  running_changes_[number] = shared_change;
  TaskGroup updates(storage_);
  for (size_t replica = 0; replica < kReplicaCount; ++replica) updates.Start(UpdateReplica(replica, shared_change));
  try {
    co_await updates.WaitForSuccesses(kWriteQuorum);
  } catch (...) {
    running_changes_.erase(number);
    throw;
  }
  running_changes_.erase(number);
}

Task<> BucketIndex::UpdateReplica(size_t replica, std::shared_ptr<const Change> change) {
  for (int attempt = 0; attempt < kMaxUpdateAttempts; ++attempt) {
    const std::optional<Object> object = co_await storage_.Get(GetReplicaKey(replica));
    const Contents stored = DecodeReplica(object);
    Contents contents = stored;
    ApplyChange(*change, contents);
    // A replica that is older than a loss in its group is trusted again once it has been completed anew.
    const KeyLocation location = co_await storage_.Locate(GetReplicaKey(replica));
    const bool is_suspect = object && object->info.version.term < location.lineage;
    if (is_suspect) contents.complete = change->added.complete;
    if (contents == stored && !is_suspect) co_return;
    for (const auto& item : running_changes_) ApplyChange(*item.second, contents);
    const BucketIndexRecord record{contents.complete, {contents.buckets.begin(), contents.buckets.end()}};
    const Condition condition = RequireVersion(object ? std::optional(object->info.version) : std::nullopt);
    const std::optional<Version> version =
        co_await storage_.Put(GetReplicaKey(replica), Bytes::FromString(Encode(record)), Metadata(), condition);
    if (version) co_return;
  }
  ThrowTooManyConflicts();
}

}  // namespace kaskade::gateway
