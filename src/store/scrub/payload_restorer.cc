#include "store/scrub/payload_restorer.h"

#include <algorithm>

#include "store/blob/stored_blobs.h"

namespace kaskade {
namespace {

constexpr uint32_t kBlobStepBytes = uint32_t{1} << 20;
constexpr Duration kMinPause = 1s;
constexpr Duration kMaxPause = 1min;
constexpr int kPausePerPassTime = 20;

bool HasMissingRecords(const GroupStorage& group) { return group.records.counts().missing_count != 0; }

}  // namespace

void PayloadRestorer::FindKeptPayloads() {
  for (const auto& [id, group] : state_.groups) {
    if (!HasMissingRecords(*group)) continue;
    state_.has_kept_payloads = true;
    const GroupInstance instance = group->blob_instance;
    const auto first = state_.released_blobs.lower_bound({instance, {}});
    if (first == state_.released_blobs.end() || first->first.instance != instance) continue;
    group->records.Scan({.kind = ScanQuery::Kind::kMissing, .limit = SIZE_MAX}, [&](const RecordView& record) {
      const auto released = state_.released_blobs.find({instance, record.blob.value_or(RequestId())});
      if (released != state_.released_blobs.end()) released->second.is_kept = true;
      return true;
    });
  }
}

TimePoint PayloadRestorer::Poll(TimePoint now, SpaceState space) {
  has_space_ = space != SpaceState::kExhausted;
  if (running_ || !state_.has_kept_payloads) return kNever;
  if (now < next_pass_time_) return next_pass_time_;
  running_ = true;
  start_time_ = std::chrono::steady_clock::now();
  next_pass_time_ = now;
  pending_blobs_ = blobs_.ListDamagedBlobs();
  state_.has_kept_payloads = !pending_blobs_.empty();
  VerifyBlobs(0);
  return kNever;
}

void PayloadRestorer::VerifyBlobs(uint64_t offset) {
  if (pending_blobs_.empty()) {
    cursor_.emplace(state_, ScanQuery::Kind::kMissing, HasMissingRecords);
    start_sequence_ = state_.sequence;
    return LoadNextPage();
  }
  const BlobStore::DamagedBlob blob = pending_blobs_.back();
  StoreContext& context = state_.context;
  context.RunInBackground(
      context.blob_readers,
      [&context, blob, offset] { return VerifyBlobRange(context, blob.key, blob.size, offset, kBlobStepBytes).ok(); },
      [this, blob, end = offset + kBlobStepBytes](bool is_intact) {
        if (is_intact && end < blob.size) return VerifyBlobs(end);
        if (is_intact) blobs_.RestoreBlob(blob);
        pending_blobs_.pop_back();
        VerifyBlobs(0);
      });
}

void PayloadRestorer::LoadNextPage() {
  if (!cursor_->IsAtEnd()) {
    return cursor_->LoadPage(prefetcher_, [this](RecordPage page) { RestoreRecords(std::move(page)); });
  }
  running_ = false;
  state_.searched_sequence = start_sequence_;
  const Duration pass_time = std::chrono::steady_clock::now() - start_time_;
  next_pass_time_ += pass_time + std::clamp<Duration>(kPausePerPassTime * pass_time, kMinPause, kMaxPause);
  state_.context.has_background_event = true;
}

void PayloadRestorer::RestoreRecords(RecordPage page) {
  struct InlineRead {
    StoredObject object;
    std::shared_ptr<File> file;
    Bytes payload;  // Empty unless it is intact.
  };
  std::vector<InlineRead> reads;
  for (StoredObject& object : page.objects) {
    if (const std::optional<RequestId> blob = object.record.blob) {
      const auto released = state_.released_blobs.find({page.blob_instance, *blob});
      if (released != state_.released_blobs.end() && released->second.needs_search && !released->second.removing) {
        state_.has_kept_payloads = released->second.is_kept = true;
      }
      const bool is_unused = state_.FindGroup(page.group)->unused_blobs.contains(*blob);
      if (is_unused && blobs_.HasCompleteBlob(page.group, *blob)) RestoreRecord(page.group, object, {});
      blobs_.AdoptUnknownBlob(page.group, object.record);
    } else if (object.location != 0) {
      state_.has_kept_payloads = true;
      const auto file = state_.segments.GetFile(GetSegment(object.location));
      if (file.ok() && has_space_) reads.push_back({std::move(object), *file});
    }
  }
  if (reads.empty()) return LoadNextPage();
  state_.context.RunInBackground(
      state_.context.blob_readers,
      [reads = std::move(reads)]() mutable {
        for (auto& [object, file, payload] : reads) {
          const ObjectRecord& record = object.record;
          const auto bytes =
              ReadInlinePayload(*std::exchange(file, nullptr), object.location, record.size, record.crc32c);
          if (bytes.ok()) payload = *bytes;
        }
        return std::move(reads);
      },
      [this, group = page.group](const std::vector<InlineRead>& results) {
        for (const InlineRead& read : results) {
          if (!read.payload.empty()) RestoreRecord(group, read.object, read.payload);
        }
        LoadNextPage();
      });
}

// An inline payload is written again, which also moves it away from a weak sector.
void PayloadRestorer::RestoreRecord(GroupId group, const StoredObject& object, const Bytes& payload) {
  if (const GroupStorage* owner = state_.FindOwner(group, object.record.key)) group = owner->header.id;
  const CachedRecord* record = state_.FindRecord(group, object.record.key);
  if (record == nullptr || !record->missing || record->Parse().ToRecord() != object.record) return;
  state_.Commit({.kind = OperationKind::kSetRecord, .group = group, .data = record->encoded()}, payload);
  state_.journal->RequestSync();
}

}  // namespace kaskade
