#include "gateway/buckets/bucket_documents.h"

#include <spdlog/spdlog.h>

#include <array>
#include <memory>

#include "base/instrumentation.h"
#include "base/log.h"
#include "gateway/buckets/bucket_fences.h"
#include "gateway/buckets/release_records.h"
#include "gateway/runtime/task_group.h"

namespace kaskade::gateway {
namespace {

constexpr size_t kReplicaCount = BucketDocument::kReplicaCount;
constexpr size_t kWriteQuorum = 6;
// A read needs this many replicas that have lost no write, so one of them has the latest successful write.
constexpr size_t kTrustedQuorum = kReplicaCount + 1 - kWriteQuorum;
// It waits for one further reply, so a write also survives one loss that no lineage shows.
constexpr size_t kReadQuorum = kTrustedQuorum + 1;
// A released group serves before `trust-disks` can write its record. A read that waited for the group arrives in
// between, and caches would store its 403.
constexpr Duration kReleaseRecordDelay = 1s;

// Of a replica: the lineage of its group that was known before the quorum read on which its revision is based.
constexpr const char* kLineageName = "s3.lineage";
// The claims are counters with the format of fences. All documents share this slot name, so a group has one.
constexpr std::string_view kClaimNamePrefix = ".s3/q/";
constexpr std::string_view kClaimSlotName;

struct Revision {
  DocumentRecord record;
  Bytes text;
};

enum class ReadPurpose : uint8_t {
  kText,
  kRepair,  // Reads the claims too.
  kWrite,   // Reads the claims, and no text.
};

// What the replies to one read of all replicas have shown so far.
struct Replies {
  bool HasQuorum() const {
    return (reply_count >= kReadQuorum && trusted_count >= kTrustedQuorum) ||
           (is_legacy_text && reply_count == kReplicaCount);
  }
  bool IsQuorumImpossible() const {
    return !is_legacy_text && reply_count - trusted_count > kReplicaCount - kTrustedQuorum;
  }
  bool NeedsRepair() const { return has_different_revisions || has_unconfirmed_replica; }

  std::array<uint64_t, kReplicaCount> lineages{};  // From before the read. Not for ReadPurpose::kText.
  size_t reply_count = 0;
  size_t trusted_count = 0;
  bool has_different_revisions = false;
  bool has_unconfirmed_replica = false;
  Revision newest;
  // Release 0.3.0 has written the text of `newest`. It recorded neither lineages nor releases, so the text may have
  // been in force since a restart of its groups. It stays so if no replica has a newer revision.
  bool is_legacy_text = false;
  bool has_dropped_text = false;  // Of `newest`, which a quorum has.
  uint64_t highest_claim = 0;
};

// A replica is trusted unless its group's loss lineage is above this. Earlier releases wrote no kLineageName.
uint64_t GetConfirmedLineage(const std::optional<ObjectInfo>& info) {
  if (!info || !HasRecord(*info)) return 0;
  return FindRecord<uint64_t>(*info, kLineageName).value_or(info->version.term);
}

// A replica whose metadata a salvage has lost counts as empty.
DocumentRecord GetDocumentRecord(const std::optional<ObjectInfo>& info) {
  return info && HasRecord(*info) ? DecodeRecord<DocumentRecord>(*info) : DocumentRecord();
}

// The replicas of a document, and the claim in the group of each: the highest sequence that a write may have used.
// Tasks that outlive their caller take a copy.
struct Replicas {
  std::string GetKey(size_t replica) const { return key_prefix + std::to_string(replica); }

  Storage& storage;
  std::string key_prefix;
};

Task<> RaiseClaim(Replicas replicas, size_t replica, uint64_t sequence) {
  BucketFences claims(replicas.storage, kClaimNamePrefix);
  const FenceValue value{.count = sequence};
  co_await claims.WriteFence(std::string(kClaimSlotName), GetKeyHash(replicas.GetKey(replica)), value, value);
}

Task<> ReadReplica(Replicas replicas, size_t replica, ReadPurpose purpose, std::shared_ptr<Replies> replies) {
  const std::string key = replicas.GetKey(replica);
  std::optional<ObjectInfo> info;
  Bytes text;
  if (purpose == ReadPurpose::kWrite) {
    info = co_await replicas.storage.Head(key);
  } else {
    const std::optional<Object> object = co_await replicas.storage.Get(key);
    if (object) info = object->info;
    if (object) text = object->data;
  }
  if (purpose != ReadPurpose::kText) {
    BucketFences claims(replicas.storage, kClaimNamePrefix);
    const FenceValue claim = co_await claims.ReadFence(std::string(kClaimSlotName), GetKeyHash(key));
    replies->highest_claim = std::max(replies->highest_claim, claim.count);
  }
  const KeyLocation location = co_await replicas.storage.Locate(key);
  const DocumentRecord record = GetDocumentRecord(info);
  const uint64_t confirmed_lineage = GetConfirmedLineage(info);
  uint64_t loss_lineage = location.lineage;
  if (confirmed_lineage < loss_lineage) loss_lineage = co_await ReadLossLineage(replicas.storage, GetKeyHash(key));
  bool is_trusted = confirmed_lineage >= loss_lineage && (!info || HasRecord(*info));
  const bool is_legacy_text = info && !text.empty() && HasRecord(*info) && !info->metadata.contains(kLineageName);
  if (KASKADE_PLANTED_BUG("s3_rolled_back_document_is_trusted")) is_trusted = true;
  if (replies->reply_count++ != 0 && record != replies->newest.record) replies->has_different_revisions = true;
  if (is_trusted) ++replies->trusted_count;
  if (!is_trusted || confirmed_lineage < location.lineage) replies->has_unconfirmed_replica = true;
  if (record > replies->newest.record) {
    replies->newest = {record, std::move(text)};
    replies->has_dropped_text = false;
    replies->is_legacy_text = false;
  }
  if (is_legacy_text && record == replies->newest.record) replies->is_legacy_text = true;
}

// Returns once the replies have a quorum. Without one, a write needs them all, since it must exceed every sequence.
Task<> ReadQuorum(Replicas replicas, ReadPurpose purpose, TaskGroup reads, std::shared_ptr<Replies> replies) {
  for (size_t replica = 0; replica < kReplicaCount; ++replica) {
    reads.Start(ReadReplica(replicas, replica, purpose, replies));
  }
  while (!replies->HasQuorum() && (purpose == ReadPurpose::kWrite || !replies->IsQuorumImpossible())) {
    if (replies->reply_count + reads.GetRunningCount() < kReadQuorum) reads.RethrowFailure();
    if (reads.GetRunningCount() == 0) co_return reads.RethrowFailure();
    co_await reads.WaitForEvent();
  }
}

Task<std::array<uint64_t, kReplicaCount>> ReadLineages(Replicas replicas) {
  std::array<uint64_t, kReplicaCount> lineages{};
  for (size_t replica = 0; replica < kReplicaCount; ++replica) {
    const KeyLocation location = co_await replicas.storage.Locate(replicas.GetKey(replica));
    lineages.at(replica) = location.lineage;
  }
  co_return lineages;
}

// The read is repeated if it has shown the client a map with new lineages.
Task<Replies> ReadBeforeWrite(Replicas replicas, ReadPurpose purpose) {
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    const auto replies = std::make_shared<Replies>();
    replies->lineages = co_await ReadLineages(replicas);
    co_await ReadQuorum(replicas, purpose, TaskGroup(replicas.storage), replies);
    const std::array<uint64_t, kReplicaCount> lineages = co_await ReadLineages(replicas);
    if (lineages == replies->lineages) co_return *replies;
  }
  ThrowTooManyConflicts();
}

// Gives a replica `replies.newest`, unless it has a newer revision, and makes it trusted.
Task<> WriteReplica(Replicas replicas, size_t replica, Replies replies) {
  const std::string key = replicas.GetKey(replica);
  const uint64_t lineage = replies.lineages.at(replica);
  const Revision& revision = replies.newest;
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    const std::optional<ObjectInfo> info = co_await replicas.storage.Head(key);
    const uint64_t confirmed_lineage = GetConfirmedLineage(info);
    const DocumentRecord record = GetDocumentRecord(info);
    if (record > revision.record || (record == revision.record && confirmed_lineage >= lineage)) co_return;
    if (confirmed_lineage < lineage) co_await RaiseClaim(replicas, replica, replies.highest_claim);
    Metadata metadata = EncodeRecord(revision.record);
    metadata[kLineageName] = Encode(std::max(confirmed_lineage, lineage));
    const Condition condition = RequireVersion(info ? std::optional(info->version) : std::nullopt);
    const std::optional<Version> version =
        co_await replicas.storage.Put(key, revision.text, AddReclaimEntry(std::move(metadata)), condition);
    if (version) co_return;
  }
  ThrowTooManyConflicts();
}

void StartRepair(const Replicas& replicas, const Replies& replies) {
  TaskGroup writes(replicas.storage);
  for (size_t replica = 0; replica < kReplicaCount; ++replica) writes.Start(WriteReplica(replicas, replica, replies));
}

Task<> WriteReplicaOfChange(Replicas replicas, size_t replica, Replies replies, std::shared_ptr<size_t> refusal_count) {
  try {
    co_await WriteReplica(replicas, replica, std::move(replies));
  } catch (const S3Error& error) {
    if (error.code() == kInsufficientStorage) ++*refusal_count;
    throw;
  }
}

// Completes a write that was interrupted, and restores lost replicas, also if they reply after the quorum.
Task<> RepairAfterRead(Replicas replicas, TaskGroup reads, std::shared_ptr<Replies> first_replies) {
  while (!first_replies->NeedsRepair() && reads.GetRunningCount() != 0) co_await reads.WaitForEvent();
  if (!first_replies->NeedsRepair()) co_return;
  try {
    Replies replies = co_await ReadBeforeWrite(replicas, ReadPurpose::kRepair);
    if (first_replies->newest.record > replies.newest.record) {
      if (first_replies->has_dropped_text) co_return;
      replies.newest = first_replies->newest;
    }
    if (replies.HasQuorum()) StartRepair(replicas, replies);
  } catch (const S3Error& error) {
    spdlog::debug("left the replicas of a document to the next read: {}", EscapeText(error.what()));
  }
}

Task<std::string> ReadText(Replicas replicas, bool& is_suspended) {
  const auto replies = std::make_shared<Replies>();
  TaskGroup reads(replicas.storage);
  co_await ReadQuorum(replicas, ReadPurpose::kText, reads, replies);
  is_suspended = !replies->HasQuorum() && !replies->newest.text.empty();
  if (!replies->HasQuorum()) co_return std::string();
  std::string text(replies->newest.text.view());
  // The read of an unavailable replica keeps `replies` long after the request has released its memory.
  if (!replies->NeedsRepair()) {
    replies->newest.text = Bytes();
    replies->has_dropped_text = true;
  }
  TaskGroup(replicas.storage).Start(RepairAfterRead(replicas, reads, replies));
  co_return text;
}

}  // namespace

Task<std::string> BucketDocument::Read() {
  const Replicas replicas{storage_, key_prefix_};
  std::string text = co_await ReadText(replicas, is_suspended_);
  if (!is_suspended_) co_return text;
  co_await storage_.SleepUntil(storage_.GetExecutor().ReadClock().now + kReleaseRecordDelay);
  co_return co_await ReadText(replicas, is_suspended_);
}

// A sequence is claimed at a quorum before any replica gets it, so every later write sees it, even if this one fails.
Task<> BucketDocument::Write(std::string text) {
  const Replicas replicas{storage_, key_prefix_};
  Replies replies = co_await ReadBeforeWrite(replicas, ReadPurpose::kWrite);
  Executor& executor = storage_.GetExecutor();
  // Gateways of release 0.3.0 claim nothing, and use their time.
  if (KASKADE_PLANTED_BUG("s3_document_ignores_claims")) replies.highest_claim = 0;
  const uint64_t sequence =
      std::max({replies.newest.record.sequence, replies.highest_claim, executor.ReadClock().unix_us}) + 1;
  replies.highest_claim = sequence;
  replies.newest = {{sequence, executor.GenerateRandomHex(8)}, Bytes::FromString(std::move(text))};
  TaskGroup claims(storage_);
  for (size_t replica = 0; replica < kReplicaCount; ++replica) claims.Start(RaiseClaim(replicas, replica, sequence));
  co_await claims.WaitForSuccesses(kWriteQuorum);
  TaskGroup writes(storage_);
  const auto refusal_count = std::make_shared<size_t>();
  for (size_t replica = 0; replica < kReplicaCount; ++replica)
    writes.Start(WriteReplicaOfChange(replicas, replica, replies, refusal_count));
  try {
    // The change has no effect only if full disks refuse it at every replica.
    while (writes.GetRunningCount() != 0 && *refusal_count + writes.GetRunningCount() == kReplicaCount)
      co_await writes.WaitForEvent();
    co_await writes.WaitForSuccesses(kWriteQuorum);
    // A repair of a replica that was lost meanwhile may have missed this revision.
    const std::array<uint64_t, kReplicaCount> lineages = co_await ReadLineages(replicas);
    if (lineages != replies.lineages) throw S3Error(kInternalError, "A group of its replicas has been restarted.");
  } catch (const S3Error& error) {
    if (*refusal_count == kReplicaCount) throw;
    throw S3Error(kInternalError, "The change may have taken effect, or may still do so: {}", error.what());
  }
}

}  // namespace kaskade::gateway
