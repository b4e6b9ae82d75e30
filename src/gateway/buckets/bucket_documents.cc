#include "gateway/buckets/bucket_documents.h"

#include "gateway/runtime/task_group.h"

namespace kaskade::gateway {
namespace {

// The quorums share two replicas, so a write survives the loss of one even if it has reached no others.
constexpr size_t kReadQuorum = 5;
constexpr size_t kWriteQuorum = 6;
static_assert(kReadQuorum + kWriteQuorum == BucketDocument::kReplicaCount + 2);

}  // namespace

Task<std::string> BucketDocument::Read() {
  const auto [newest, has_stale_replica] = co_await ReadQuorum();
  // Completes a write that was interrupted, and restores lost replicas.
  if (has_stale_replica) co_await WriteQuorum(newest, 0);
  co_return std::string(newest.text.view());
}

Task<> BucketDocument::Write(std::string text) {
  const auto [previous, has_stale_replica] = co_await ReadQuorum();
  Executor& executor = storage_.GetExecutor();
  // The time makes this write win over an earlier one that failed, and that the quorum did not show.
  const uint64_t sequence = std::max(previous.record.sequence + 1, executor.ReadClock().unix_us);
  const Revision revision{{sequence, executor.GenerateRandomHex(8)}, Bytes::FromString(std::move(text))};
  try {
    co_await WriteQuorum(revision, kWriteQuorum);
  } catch (const S3Error& error) {
    throw S3Error(kInternalError, "The change may have taken effect, or may still do so: {}", error.what());
  }
}

Task<std::pair<BucketDocument::Revision, bool>> BucketDocument::ReadQuorum() {
  const auto revisions = std::make_shared<std::vector<Revision>>();
  TaskGroup reads(storage_);
  for (size_t replica = 0; replica < kReplicaCount; ++replica) {
    reads.Start(ReadReplica(storage_, key_prefix_ + std::to_string(replica), revisions));
  }
  co_await reads.WaitForSuccesses(kReadQuorum);
  const auto [oldest, newest] = std::ranges::minmax_element(*revisions, {}, &Revision::record);
  co_return std::pair(*newest, oldest->record != newest->record);
}

Task<> BucketDocument::WriteQuorum(Revision revision, size_t success_count) {
  TaskGroup writes(storage_);
  for (size_t replica = 0; replica < kReplicaCount; ++replica) {
    writes.Start(WriteReplica(storage_, key_prefix_ + std::to_string(replica), revision));
  }
  co_await writes.WaitForSuccesses(success_count);
}

Task<> BucketDocument::ReadReplica(Storage& storage, std::string key,
                                   std::shared_ptr<std::vector<Revision>> revisions) {
  const std::optional<Object> object = co_await storage.Get(std::move(key));
  revisions->push_back(object ? Revision{DecodeRecord<DocumentRecord>(object->info), object->data} : Revision());
}

// Never replaces a newer revision. A replica whose metadata a salvage has lost counts as empty.
Task<> BucketDocument::WriteReplica(Storage& storage, std::string key, Revision revision) {
  Metadata metadata = EncodeRecord(revision.record);
  if (revision.text.empty()) metadata = AddReclaimEntry(std::move(metadata));
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    const std::optional<ObjectInfo> info = co_await storage.Head(key);
    if (info && FindRecord<DocumentRecord>(*info, kRecordName) >= revision.record) co_return;
    const Condition condition = RequireVersion(info ? std::optional(info->version) : std::nullopt);
    const std::optional<Version> version = co_await storage.Put(key, revision.text, metadata, condition);
    if (version) co_return;
  }
  ThrowTooManyConflicts();
}

}  // namespace kaskade::gateway
