#include "replication/catch_up/record_installer.h"

#include <algorithm>
#include <set>

#include "base/instrumentation.h"
#include "map/retained_key.h"
#include "objects/records/read.h"
#include "replication/catch_up/page_server.h"
#include "replication/catch_up/skip_mark.h"
#include "store/salvaged_position.h"
#include "store/unproven_versions.h"

namespace kaskade {
namespace {

using Outcome = RecordInstaller::Outcome;

// Whether the store needs no more space with `record` than with `stored`, the key's present record.
bool FreesSpace(const ObjectRecord& record, const std::optional<StoredObject>& stored) {
  if (!stored || stored->record.kind != EntryKind::kPut) return false;
  // The index holds the record of a missing payload once more.
  return record.kind == EntryKind::kDelete || (!stored->missing && stored->record.size >= 3 * EstimateSize(record));
}

// Whether `stored` stands in for the lost `record`. Installing `record` keeps its payload, which may be the last copy.
bool IsSalvagedCopy(const ObjectRecord& stored, const ObjectRecord& record) {
  return IsSalvagedPosition(stored.position, record.position) && stored.key == record.key;
}

LogIndex GetLastCoveredIndex(const CatchUpReply& page) {
  if (page.is_last) return UINT64_MAX;
  return page.records.empty() ? page.after_index : page.records.back().position.index;
}

// One step suffices unless `page` lacks many of the own records in its range.
size_t GetErasureStepSize(const NodeContext& context, const CatchUpReply& page) {
  return page.records.size() + context.options.catch_up_page_records;
}

}  // namespace

void PrefetchUnlistedRecords(NodeContext& context, std::shared_ptr<const CatchUpReply> page, LogIndex after_index,
                             std::function<void()> done) {
  const GroupId group = page->header.group;
  const ScanQuery query{.after_index = after_index, .limit = GetErasureStepSize(context, *page)};
  Store& store = context.store;
  store.PrefetchScan(group, query, [&store, group, query, page = std::move(page), done = std::move(done)] {
    const auto erasures = std::make_shared<std::vector<ObjectRecord>>();
    for (ObjectRecord& record : store.ScanByIndex(group, query.after_index, query.limit)) {
      if (record.position.index > GetLastCoveredIndex(*page) || IsVersionListed(page->records, record)) continue;
      // To the store an erasure is like a newer version of the key.
      erasures->push_back({.position = {.index = kEndOfLog}, .kind = EntryKind::kDelete, .key = std::move(record.key)});
    }
    store.PrefetchForInstall(group, *erasures, [erasures, done] { done(); });
  });
}

Outcome RecordInstaller::InstallPage(const CatchUpReply& page, const PackedPayloads& payloads,
                                     LogIndex verify_only_index) {
  const bool is_rebuilding = IsRebuilding(replica_.log);
  if (is_rebuilding) {
    if (page.after_index == 0 || !drop_guard_) drop_guard_.emplace(replica_, page);
    if (const Outcome outcome = StartErasure(page); outcome != Outcome::kInstalled) return outcome;
    if (const Outcome outcome = SecureReplacedRecords(page); outcome != Outcome::kInstalled) return outcome;
  }
  std::vector<Bytes> received = payloads.SplitChunk();
  received.resize(page.records.size());
  for (size_t index = 0; index < received.size(); ++index) {
    const ObjectRecord& record = page.records[index];
    if (record.position.index <= verify_only_index) continue;
    if (!IsInlinePayloadOf(record, received[index])) received[index] = {};
    replica_.context.counters.recovered_payload_bytes += received[index].size();
    const LogIndex previous_index = index == 0 ? page.after_index : page.records[index - 1].position.index;
    // The records that do not fit yet may need that space.
    if (is_rebuilding)
      replica_.context.store.DropUnclaimedPayloads(replica_.group, previous_index, record.position.index - 1);
    if (!OmitTombstone(record, page.snapshot.applied.index) &&
        !InstallRecord(record, received[index], IsLastOfIndex(page.records, index)))
      return Outcome::kStorePaused;
    // Past its applied index, the source may itself have skipped a put.
    if (has_skipped_records() && record.position.index <= page.snapshot.applied.index) ApplyBlobRelease(record);
  }
  if (!has_skipped_records() && !page.records.empty() && page.records.back().position.index > verify_only_index)
    AdvanceSkipMark(replica_, page.records.back().position);
  return Outcome::kInstalled;
}

bool HasSpaceForRecords(const Replica& replica, bool urgent) {
  const bool is_needed = urgent || !IsQuorum(replica.ListOtherLiveNodes(replica.row().voters).size());
  return replica.context.store.HasCredit(is_needed ? SpaceUse::kUrgent : SpaceUse::kRecord);
}

bool RecordInstaller::HasSpaceForRecord(LogIndex index) const {
  if (index <= skip_permit_.index) return replica_.context.store.HasCredit(SpaceUse::kRecord);
  return HasSpaceForRecords(replica_, urgent_ || skip_permit_.is_urgent);
}

// The store does not change, so an interrupted catch-up leaves nothing to undo.
bool RecordInstaller::OmitTombstone(const ObjectRecord& record, LogIndex source_applied_index) {
  const GroupLog& log = replica_.log;
  Store& store = replica_.context.store;
  const LogIndex index = record.position.index;
  if (record.kind != EntryKind::kDelete || index <= log.last().index ||
      index > std::min(purge_limit_, source_applied_index) || IsRebuilding(log) || log.keeps_tombstones ||
      store.HasCredit(SpaceUse::kRetention))
    return false;
  // The tail may still be applied before the last page.
  if (log.FindUncommitted(record.key) != nullptr || store.Lookup(replica_.group, record.key)) return false;
  KASKADE_COVER("catch-up: omit a tombstone");
  omitted_index_ = std::max(omitted_index_, index);
  omitted_times_.AddTime(record.modified_unix_us, replica_.context.clock.unix_us);
  return true;
}

bool RecordInstaller::PurgeOmittedTombstones(GroupSnapshot& snapshot) {
  if (omitted_index_ == 0 || KASKADE_PLANTED_BUG("omit_tombstones_without_horizon")) return false;
  RaiseTimeFloors(replica_.context.store, replica_.group, omitted_times_, replica_.context.clock.unix_us);
  snapshot.purge_horizon = std::max(snapshot.purge_horizon, omitted_index_);
  return true;
}

bool RecordInstaller::ClaimsPayload(const ObjectRecord& record, const std::optional<StoredObject>& stored) const {
  if (stored && (IsSalvagedCopy(stored->record, record) || (record.blob && stored->record.blob == record.blob)))
    return true;
  const Store& store = replica_.context.store;
  return (record.blob && (store.HasUnclaimedBlob(replica_.group, *record.blob) ||
                          store.HasCompleteBlob(replica_.group, *record.blob))) ||
         std::ranges::count(dropped_tail_, record, &LogEntry::record) != 0;
}

void RecordInstaller::SkipRecord(const ObjectRecord& record) {
  KASKADE_COVER("catch-up: skip a record for lack of space");
  const bool is_first = !last_skipped_;
  if (is_first || record.position.index > last_skipped_->index) last_skipped_ = record.position;
  if (!is_first) return;
  MarkSkippedRecord(replica_, record.position);
  releasable_blobs_.clear();
  for (const RequestId blob : replica_.context.store.ListUnusedBlobs(replica_.group))
    releasable_blobs_.emplace(MakeReleasedBlobKey(blob), blob);
  // Rule X would commit these entries, and the versions that replace them may be skipped.
  for (const LogEntry& entry : replica_.log.CopyUnappliedEntries()) {
    if (entry.record.blob) releasable_blobs_.erase(MakeReleasedBlobKey(*entry.record.blob));
  }
}

// A put that uses the blob precedes the tombstone, so the pass has installed its record unless that was replaced.
void RecordInstaller::ApplyBlobRelease(const ObjectRecord& record) {
  Store& store = replica_.context.store;
  const auto blob = releasable_blobs_.find(record.key);
  if (blob == releasable_blobs_.end() || !store.HasCredit(SpaceUse::kDelete)) return;
  if (replica_.context.quarantine.NeedsPayload(replica_.group, blob->second)) return;
  store.ReleaseUnusedBlob(replica_.group, blob->second);
  releasable_blobs_.erase(blob);
  store.RequestSync();
}

void RecordInstaller::RequestBlobReleases(const std::vector<RequestResult>& source_results) const {
  if (releasable_blobs_.empty()) return;
  const std::vector<RequestId> blobs = replica_.context.store.ListUnusedBlobs(replica_.group);
  const std::set<RequestId> unused_blobs(blobs.begin(), blobs.end());
  const Member primary = replica_.row().primary;
  for (const RequestResult& result : source_results) {
    const RequestId blob = result.request;
    if (unused_blobs.contains(blob) && releasable_blobs_.contains(MakeReleasedBlobKey(blob)) &&
        !replica_.context.quarantine.NeedsPayload(replica_.group, blob))
      replica_.Send(primary, BlobExpiry{replica_.MakeHeader(replica_.GetIncarnation(primary)), blob});
  }
}

Outcome RecordInstaller::StartErasure(const CatchUpReply& page) {
  if (!drop_guard_->SecureUnprovenVersions(page.after_index, GetLastCoveredIndex(page), page.records))
    return Outcome::kAwaitingQuarantine;
  erasure_ = {.cursor = page.after_index};
  return EraseUnlistedRecords(page);
}

Outcome RecordInstaller::ContinueErasure() {
  const std::shared_ptr<const CatchUpReply> page = erasure_.page;
  const Outcome outcome = IsRebuilding(replica_.log) ? EraseUnlistedRecords(*page) : Outcome::kInstalled;
  if (outcome != Outcome::kErasing) erasure_ = {};
  return outcome;
}

Outcome RecordInstaller::EraseUnlistedRecords(const CatchUpReply& page) {
  Store& store = replica_.context.store;
  const size_t limit = GetErasureStepSize(replica_.context, page);
  const std::vector<ObjectRecord> records = store.ScanByIndex(replica_.group, erasure_.cursor, limit);
  for (const ObjectRecord& record : records) {
    erasure_.cursor = record.position.index;
    if (erasure_.cursor > GetLastCoveredIndex(page)) break;
    if (IsVersionListed(page.records, record)) continue;
    if (!store.HasCredit(SpaceUse::kDelete)) return Outcome::kStorePaused;
    if (!drop_guard_->SecureRecord(record)) {
      ++erasure_.unsecured_count;
      continue;
    }
    KASKADE_COVER("catch-up: erase a record that the source does not list");
    store.EraseRecord(replica_.group, record.key);
  }
  if (records.size() < limit || erasure_.cursor >= GetLastCoveredIndex(page) ||
      erasure_.unsecured_count >= replica_.options().catch_up_page_records) {
    return erasure_.unsecured_count == 0 ? Outcome::kInstalled : Outcome::kAwaitingQuarantine;
  }
  KASKADE_COVER("catch-up: erase records in several steps");
  if (!erasure_.page) erasure_.page = std::make_shared<const CatchUpReply>(page);
  erasure_.is_prefetched = std::make_shared<bool>(false);
  PrefetchUnlistedRecords(replica_.context, erasure_.page, erasure_.cursor,
                          [is_prefetched = erasure_.is_prefetched] { *is_prefetched = true; });
  return Outcome::kErasing;
}

Outcome RecordInstaller::SecureReplacedRecords(const CatchUpReply& page) {
  bool is_secured = true;
  for (const ObjectRecord& record : page.records) {
    if (drop_guard_->AreRecordsContained()) break;
    const std::optional<StoredObject> stored = replica_.context.store.Lookup(replica_.group, record.key);
    // EraseUnlistedRecords has left no other record within the range of this page or an earlier one.
    if (stored && stored->record.position.index > record.position.index)
      is_secured &= drop_guard_->SecureRecord(stored->record);
  }
  return is_secured ? Outcome::kInstalled : Outcome::kAwaitingQuarantine;
}

bool RecordInstaller::InstallRecord(const ObjectRecord& record, const Bytes& payload, bool is_last_of_index) {
  GroupLog& log = replica_.log;
  Store& store = replica_.context.store;
  if (!IsRebuilding(log) && record.position.index > log.commit_index() && log.Contains(record.position)) {
    // The record proves these entries committed. Applying them keeps their payloads, which may be the last copies.
    KASKADE_COVER("catch-up: commit own tail");
    log.CommitThrough(record.position.index);
    return true;
  }
  const std::optional<ObjectRecord> unproven =
      log.lineage() == kDamagedLineage ? FindUnprovenVersion(store, replica_.group, record) : std::nullopt;
  if (!HasSpaceForRecord(record.position.index)) {
    const std::optional<StoredObject> stored = store.Lookup(replica_.group, record.key);
    const bool is_present = stored && stored->record.position == record.position;
    if (!is_present && !store.HasCredit(SpaceUse::kDelete)) return false;
    if (!is_present && !unproven && !FreesSpace(record, stored) && !ClaimsPayload(record, stored)) {
      SkipRecord(record);
      return true;
    }
  }
  replica_.may_have_copied_records = true;
  if (payload.empty() || !store.HasCredit(SpaceUse::kPayload)) {
    store.InstallRecord(replica_.group, record, IsRebuilding(log));
  } else {
    KASKADE_COVER("catch-up: install a record with its payload");
    store.InstallObject(replica_.group, record, IsRebuilding(log), payload);
  }
  if (unproven) EraseUnprovenVersion(store, replica_.group, *unproven);
  if (IsRebuilding(log) && is_last_of_index)
    store.DropUnclaimedPayloads(replica_.group, record.position.index - 1, record.position.index);
  for (const LogEntry& entry : dropped_tail_) {
    if (entry.record == record && entry.payload && IsInlinePayloadOf(record, *entry.payload)) {
      store.RepairPayload(replica_.group, record.key, record.position, *entry.payload);
    }
  }
  return true;
}

}  // namespace kaskade
