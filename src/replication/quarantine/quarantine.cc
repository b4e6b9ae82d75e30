#include "replication/quarantine/quarantine.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <ranges>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/instrumentation.h"
#include "kaskade/batch.h"
#include "map/retained_key.h"
#include "map/unresolved_version.h"
#include "objects/records/read.h"
#include "wire/client_messages.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

constexpr size_t kPageSize = 128;
constexpr size_t kMaxSearchedRecordCount = 4096;
constexpr size_t kHexNumberSize = 16;
constexpr size_t kKeySuffixSize = 1 + 2 * kHexNumberSize;
constexpr Duration kSpacePollInterval = 100ms;
constexpr Duration kExpiryPollInterval = 1s;
constexpr Duration kReadRetryInterval = 500ms;

// The metadata of a quarantine record.
struct VersionHeader {
  GroupId group = 0;
  QuarantineCause cause = QuarantineCause::kUnproven;
  EntryKind kind = EntryKind::kPut;
  uint64_t modified_unix_us = 0;
  std::string metadata;
  std::optional<RequestId> blob;  // In `group`.
};

uint64_t ParseHexNumber(std::string_view text) {
  uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number, 16);
  return number;
}

bool HoldsPayload(Store& store, GroupId group, const ObjectRecord& record) {
  if (record.blob) return store.HasCompleteBlob(group, *record.blob);
  const std::optional<StoredObject> object = store.Lookup(group, record.key);
  return object && object->record.position == record.position && !object->missing;
}

}  // namespace

std::string MakeQuarantineKey(const ObjectReference& version) {
  return fmt::format("{}{}{:016x}{:016x}", version.key, '\0', version.position.term, version.position.index);
}

QuarantinedVersion ParseQuarantinedVersion(const StoredObject& stored) {
  const std::string_view key = stored.record.key;
  const std::string_view position = key.substr(key.size() - 2 * kHexNumberSize);
  // A salvage of the quarantine itself may have kept only the key and the payload.
  VersionHeader header = Decode<VersionHeader>(stored.record.metadata).value_or(VersionHeader());
  return {.record = {.position = {ParseHexNumber(position.substr(0, kHexNumberSize)),
                                  ParseHexNumber(position.substr(kHexNumberSize))},
                     .kind = header.kind,
                     .key = std::string(key.substr(0, key.size() - kKeySuffixSize)),
                     .size = stored.record.size,
                     .crc32c = stored.record.crc32c,
                     .modified_unix_us = header.modified_unix_us,
                     .metadata = std::move(header.metadata),
                     .blob = header.blob},
          .group = header.group,
          .cause = header.cause,
          .quarantined_unix_us = stored.record.position.index,
          .lacks_payload = stored.missing};
}

std::string ReplaceGroupLocalHash(std::string_view key, uint64_t hash) {
  key.remove_prefix(kGroupLocalKeyPrefix.size());
  key.remove_suffix(kKeyHashSize);
  return MakeGroupLocalKey(key, hash);
}

// A group stores a group-local key with hash 0.
ObjectRecord MakeAddressedRecord(const ClusterMap& map, GroupId group, ObjectRecord record) {
  if (IsGroupLocalKey(record.key) && map.HasVersion(ClusterVersion::kUpgradedClients))
    record.key = ReplaceGroupLocalHash(record.key, uint64_t{map.groups.GetTree().GetRange(group).first} << 32);
  return record;
}

bool TakeReservedGroup(Store& store, GroupId group, std::vector<StoredGroup>& recovered_groups) {
  const auto stored = std::ranges::find(recovered_groups, group, &StoredGroup::group);
  if (stored == recovered_groups.end()) return false;
  // No peer has this group, so what a salvage has found is all that remains of it.
  if (stored->snapshot.lineage == kDamagedLineage) store.InstallSnapshot(group, {});
  recovered_groups.erase(stored);
  return true;
}

void QuarantineArea::Load(std::vector<StoredGroup>& recovered_groups) {
  if (!TakeReservedGroup(store_, group_, recovered_groups)) return;
  has_unscanned_records_ = true;
  next_poll_time_ = {};
}

bool QuarantineArea::SecureVersion(GroupId group, const ObjectRecord& record, QuarantineCause cause,
                                   const std::optional<Bytes>& payload, bool ignores_space) {
  if (KASKADE_PLANTED_BUG("drop_truncated_on_full_disk") && expires_ && !store_.HasCredit(SpaceUse::kPayload))
    return true;
  std::optional<StoredObject> stored = FindVersion({record.key, record.position});
  if (!stored && abandoned_keys_.contains(MakeQuarantineKey({record.key, record.position}))) return true;
  if (stored && !payload && unreadable_records_.contains(stored->record.position.index)) return false;
  // The group may have recovered the payload since the attempt to copy it.
  if (stored && stored->missing && stored->record.position.index <= secured_index_ &&
      (payload || HoldsPayload(store_, group, record))) {
    EraseRecord(stored->record);
    stored.reset();
  }
  if (!stored) {
    is_awaiting_space_ = !ignores_space && !HasSpace();
    if (is_awaiting_space_) return false;
    KASKADE_COVER("quarantine: add a version");
    last_index_ = std::max({last_index_ + 1, scanned_index_ + 1, clock_.unix_us});
    stored = {.record = {.position = {1, last_index_},
                         .kind = EntryKind::kPut,
                         .key = MakeQuarantineKey({record.key, record.position}),
                         .size = record.size,
                         .crc32c = record.crc32c,
                         .metadata = Encode(VersionHeader{group, cause, record.kind, record.modified_unix_us,
                                                          record.metadata, record.blob}),
                         // A truncated put and its retry have the same blob ID.
                         .blob = record.blob ? std::optional(RequestId{last_index_, 1}) : std::nullopt},
              .missing = record.blob || (!payload && record.size != 0)};
    store_.InstallObject(group_, stored->record, /*replace_newer=*/true, payload.value_or(Bytes()));
    has_unscanned_records_ = true;
    next_poll_time_ = {};
  }
  if (!stored->missing || stored->record.position.index <= secured_index_) return true;
  last_missing_index_ = std::max(last_missing_index_, stored->record.position.index);
  return false;
}

bool QuarantineArea::NeedsPayload(GroupId group, std::optional<RequestId> blob) const {
  const auto is_needed = [&](const ObjectRecord& stored) {
    const QuarantinedVersion version = LocateVersion(stored);
    return version.group == group && (!blob || version.record.blob == blob);
  };
  if (std::ranges::any_of(std::views::values(unreadable_records_), is_needed)) return true;
  if (missing_records_.empty() && !has_unscanned_records_) return false;
  const std::vector<ObjectRecord> records = store_.ScanMissing(group_, secured_index_, kMaxSearchedRecordCount);
  return records.size() == kMaxSearchedRecordCount || std::ranges::any_of(records, is_needed);
}

QuarantinedVersion QuarantineArea::LocateVersion(const ObjectRecord& stored) const {
  QuarantinedVersion version = ParseQuarantinedVersion({stored});
  if (map_.groups.IsRetired(version.group) && !KASKADE_PLANTED_BUG("quarantine_reads_retired_group"))
    version.group = map_.GetGroupOfKey(version.record.key);
  return version;
}

std::optional<StoredObject> QuarantineArea::FindVersion(const ObjectReference& version) const {
  return store_.Lookup(group_, MakeQuarantineKey(version));
}

void QuarantineArea::EraseVersion(const ObjectReference& version) {
  if (const std::optional<StoredObject> stored = FindVersion(version)) EraseRecord(stored->record);
}

void QuarantineArea::EraseRecord(const ObjectRecord& stored) {
  if (stored.position.index <= scanned_index_) --version_count_;
  if (unreadable_records_.erase(stored.position.index) != 0) abandoned_keys_.insert(stored.key);
  store_.EraseRecord(group_, stored.key);
  if (stored.blob) store_.ReleaseUnusedBlob(group_, *stored.blob);
}

TimePoint QuarantineArea::StartStep() {
  next_poll_time_ = kNever;
  if (is_step_running_) return kNever;
  const bool is_expiry_due =
      expires_ && version_count_ != 0 && clock_.unix_us >= oldest_index_ + ToMicroseconds(kTruncatedVersionLifetime);
  if (missing_records_.empty() && !has_unscanned_records_ && clock_.now >= retry_time_)
    std::ranges::copy(std::views::values(unreadable_records_), std::back_inserter(missing_records_));
  // A copy that waits for space must not keep the expired versions from freeing it.
  if (!is_expiry_due && !missing_records_.empty() && (!HasSpace() || store_.IsBacklogged()))
    return next_poll_time_ = clock_.now + kSpacePollInterval;
  if (missing_records_.empty() && !has_unscanned_records_ && !is_expiry_due) {
    if (!unreadable_records_.empty()) return next_poll_time_ = retry_time_;
    return next_poll_time_ = expires_ && version_count_ != 0 ? clock_.now + kExpiryPollInterval : kNever;
  }

  is_step_running_ = true;
  if (is_expiry_due) {
    store_.PrefetchScan(group_, {.limit = kPageSize}, [this] { ExpireRecords(); });
  } else if (unprobed_count_ != 0) {
    ProbeInlinePayload();
  } else if (!missing_records_.empty()) {
    missing_records_.front().blob ? CopyBlob(0) : CopyInlinePayloads();
  } else {
    store_.PrefetchScan(group_, {.after_index = scanned_index_, .limit = kPageSize}, [this] { ScanNewRecords(); });
  }
  return is_step_running_ ? kNever : clock_.now;
}

void QuarantineArea::FinishStep() {
  const LogIndex index = missing_records_.empty() ? scanned_index_ : missing_records_.front().position.index - 1;
  secured_index_ = std::max(secured_index_, index);
  is_step_running_ = false;
  next_poll_time_ = {};
}

void QuarantineArea::ScanNewRecords() {
  std::vector<ObjectRecord> records = store_.ScanByIndex(group_, scanned_index_, kPageSize);
  has_unscanned_records_ = records.size() == kPageSize;
  if (!records.empty()) {
    if (version_count_ == 0) oldest_index_ = records.front().position.index;
    version_count_ += records.size();
    for (ObjectRecord& record : store_.ScanMissing(group_, scanned_index_, kPageSize)) {
      if (record.position.index <= records.back().position.index) missing_records_.push_back(std::move(record));
    }
    scanned_index_ = records.back().position.index;
  }
  // The records that SecureVersion waits for may have been discarded.
  if (!has_unscanned_records_) scanned_index_ = std::max(scanned_index_, last_missing_index_);
  FinishStep();
}

void QuarantineArea::ExpireRecords() {
  for (const ObjectRecord& record : store_.ScanByIndex(group_, 0, kPageSize)) {
    oldest_index_ = record.position.index;
    if (clock_.unix_us < oldest_index_ + ToMicroseconds(kTruncatedVersionLifetime)) break;
    EraseRecord(record);
  }
  FinishStep();
}

void QuarantineArea::CopyInlinePayloads() {
  const GroupId source_group = LocateVersion(missing_records_.front()).group;
  std::vector<ObjectReference> objects;
  uint64_t byte_count = 0;
  for (const ObjectRecord& stored : missing_records_) {
    QuarantinedVersion version = LocateVersion(stored);
    if (stored.blob || version.group != source_group || byte_count >= kMaxChunkSize) break;
    objects.push_back({std::move(version.record.key), version.record.position});
    byte_count += stored.size;
  }
  store_.ReadPackedPayloads(source_group, std::move(objects), [this](const PackedPayloads& packed) {
    std::vector<ObjectRecord> unread_records;
    for (const Bytes& payload : packed.SplitChunk()) {
      if (payload.size() == missing_records_.front().size) {
        InstallPayload(missing_records_.front(), payload);
        DequeueRecord({});
      } else {
        unread_records.push_back(std::move(missing_records_.front()));
        missing_records_.pop_front();
      }
    }
    unprobed_count_ = unread_records.size();
    missing_records_.insert(missing_records_.begin(), unread_records.begin(), unread_records.end());
    FinishStep();
  });
}

void QuarantineArea::InstallPayload(ObjectRecord stored, const Bytes& payload) {
  const std::optional<StoredObject> current = store_.Lookup(group_, stored.key);
  if (!current || current->record.position != stored.position) return;
  const uint32_t crc32c = ComputeCrc32c(payload.view());
  if (crc32c != stored.crc32c && ParseQuarantinedVersion({stored}).cause != QuarantineCause::kUnverified) return;
  stored.crc32c = crc32c;
  ++stored.position.term;
  store_.InstallObject(group_, stored, /*replace_newer=*/true, payload);
}

void QuarantineArea::ProbeInlinePayload() {
  const QuarantinedVersion version = LocateVersion(missing_records_.front());
  std::optional<StoredObject> source = store_.Lookup(version.group, version.record.key);
  if (!source || source->record.position != version.record.position) source = {version.record, /*missing=*/true};
  const bool lacks_checksum = version.cause == QuarantineCause::kUnverified;
  store_.ReadPayload(version.group, *source, 0, UINT32_MAX, [this, lacks_checksum](Result<Chunk> chunk) {
    --unprobed_count_;
    if (chunk.ok()) InstallPayload(missing_records_.front(), chunk->data);
    // Without a checksum, intact bytes yield kCorrupted too. The next ReadPackedPayloads returns them.
    const bool may_be_intact = lacks_checksum && chunk.code() == StatusCode::kCorrupted;
    DequeueRecord(may_be_intact ? Status(StatusCode::kUnavailable, {}) : chunk.status());
    FinishStep();
  });
}

void QuarantineArea::DequeueRecord(const Status& status) {
  const ObjectRecord& stored = missing_records_.front();
  const std::optional<StoredObject> current =
      IsReadError(status.code()) ? store_.Lookup(group_, stored.key) : std::nullopt;
  if (current && current->record.position == stored.position) {
    unreadable_records_[stored.position.index] = stored;
    retry_time_ = clock_.now + kReadRetryInterval;
  } else {
    unreadable_records_.erase(stored.position.index);
  }
  missing_records_.pop_front();
}

void QuarantineArea::CopyBlob(uint64_t offset) {
  const ObjectRecord& stored = missing_records_.front();
  const RequestId blob = *stored.blob;
  if (store_.HasCompleteBlob(group_, blob) || !store_.Lookup(group_, stored.key)) return FinishBlobCopy({});
  if (offset >= stored.size) {
    return store_.CompleteBlob(group_, blob, stored.size, stored.crc32c,
                               [this](const Status& status) { FinishBlobCopy(status); });
  }
  const Status no_space(StatusCode::kNoSpace, {});
  const QuarantinedVersion version = LocateVersion(stored);
  offset = store_.GetStagedSize(group_, blob);
  // A part of the blob would only make the store full.
  if (store_.GetCredit(SpaceUse::kNewPayload) < stored.size - offset) {
    const std::optional<StoredObject> current = store_.Lookup(version.group, version.record.key);
    const bool has_committed_retry = expires_ && current && current->record.blob == version.record.blob &&
                                     current->record.position != version.record.position;
    if (has_committed_retry) EraseRecord(stored);
    return FinishBlobCopy(has_committed_retry ? Status() : no_space);
  }
  store_.ReadBlob(
      version.group, version.record.blob.value_or(RequestId()), offset, kMaxChunkSize, [=, this](Result<Chunk> chunk) {
        if (!chunk.ok()) return FinishBlobCopy(chunk.status());
        // The store drops an incomplete blob that has been idle.
        if (store_.GetStagedSize(group_, blob) < offset) return FinishBlobCopy(no_space);
        const uint64_t end = chunk->size() == 0 ? UINT64_MAX : offset + chunk->size();
        store_.StageChunk(group_, blob, offset, *std::move(chunk),
                          [=, this](const Status& status) { status.ok() ? CopyBlob(end) : FinishBlobCopy(no_space); });
      });
}

void QuarantineArea::FinishBlobCopy(const Status& status) {
  if (status.code() == StatusCode::kNoSpace) {
    FinishStep();
    next_poll_time_ = clock_.now + kSpacePollInterval;
    return;
  }
  const ObjectRecord& stored = missing_records_.front();
  if (status.ok()) store_.RepairPayload(group_, stored.key, stored.position, {});
  store_.ReleaseUnusedBlob(group_, *stored.blob);  // If the version was discarded meanwhile.
  DequeueRecord(status);
  FinishStep();
}

bool Quarantine::SecureVersion(GroupId group, const ObjectRecord& record, QuarantineCause cause,
                               const std::optional<Bytes>& payload, bool ignores_space) {
  if (!record.ChangesKey() || (IsUnresolvedVersion(record.position) && !IsRetainedKey(record.key))) return true;
  const bool is_group_local = IsGroupLocalKey(record.key) && map_.HasVersion(ClusterVersion::kUpgradedClients);
  // Neither retained values nor the fences of the gateways hold a write that an operator could restore.
  if (IsRetainedKey(record.key) || (is_group_local && !FindS3Prefix(record.key).empty())) {
    if (record.kind == EntryKind::kDelete) return true;
    cause = QuarantineCause::kTruncated;
  }
  const bool is_truncated = cause == QuarantineCause::kTruncated;
  if (is_truncated ? KASKADE_PLANTED_BUG("erase_truncated_entries") : KASKADE_PLANTED_BUG("erase_other_lineage"))
    return true;
  return GetArea(is_truncated)
      .SecureVersion(group, MakeAddressedRecord(map_, group, record), cause, payload, ignores_space);
}

bool Quarantine::SecureEntry(GroupId group, const LogEntry& entry, QuarantineCause cause, bool ignores_space) {
  // No truncation can wait, and it makes as much garbage as these versions need.
  ignores_space |= cause == QuarantineCause::kTruncated;
  if (MayBeAcknowledged(entry.record.position)) cause = QuarantineCause::kForked;
  bool is_secured = SecureVersion(group, entry.record, cause, entry.payload, ignores_space);
  for (const ObjectRecord& record : entry.GetSideRecords())
    is_secured &= SecureVersion(group, record, cause, std::nullopt, ignores_space);
  return is_secured;
}

}  // namespace kaskade
