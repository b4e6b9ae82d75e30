#include "store/scrub/file_auditor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/blob/pack_store.h"
#include "store/blob/stored_blobs.h"

namespace kaskade {
namespace {

constexpr Duration kMinPause = 1s;
constexpr Duration kMaxPause = 1h;
constexpr int kPausePerPassTime = 200;
constexpr uint64_t kMaxFileCountAtStart = 4096;  // Their names take about 0.5 s on a hard disk.

// Skips what it cannot read, and the hard links to files in `segments/`, which the segment table counts.
uint64_t SumDamagedFileSizes(const Layout& layout) {
  uint64_t bytes = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(layout.damaged(), error), end; !error && entry != end;
       entry.increment(error)) {
    std::error_code size_error;
    if (std::filesystem::equivalent(*entry, layout.segments() / entry->path().filename(), size_error)) continue;
    if (const uint64_t size = entry->file_size(size_error); !size_error) bytes += size;
  }
  return bytes;
}

}  // namespace

void FileAuditor::AuditAtStart() {
  Inventory inventory = TakeInventory();
  uint64_t file_count = 0;
  std::erase_if(inventory.blobs, [&](const auto& item) {
    unaudited_blob_instances_.insert(item.first);
    file_count += SubtractOrZero(item.second.count, state_.context.packs->GetTotals(item.first).count);
    return file_count > kMaxFileCountAtStart;
  });
  for (RecordCursor cursor = StartSearch(FindMismatches(inventory, /*reads_inodes=*/false)); !cursor.IsAtEnd();) {
    MarkMissing(FindLostPayloads(cursor.ReadPage()));
  }
  next_pass_time_ = std::chrono::steady_clock::now() + (unaudited_blob_instances_.empty() ? kMinPause : Duration());
}

bool FileAuditor::IsAudited(GroupId id) const {
  const GroupStorage* group = unaudited_blob_instances_.empty() ? nullptr : state_.FindGroup(id);
  return group == nullptr || !unaudited_blob_instances_.contains(group->blob_instance);
}

TimePoint FileAuditor::Poll(TimePoint now) {
  if (running_) return kNever;
  if (now < next_pass_time_) return next_pass_time_;
  running_ = true;
  start_time_ = std::chrono::steady_clock::now();
  next_pass_time_ = now;
  StoreContext& context = state_.context;
  context.RunInBackground(
      context.blob_readers, [&context] { return context.packs->Audit(context.closing); },
      [this, &context](const Status& status) {
        context.RequireOk(status);
        CompareInventory();
      });
  return kNever;
}

void FileAuditor::CompareInventory() {
  state_.context.RunInBackground(
      state_.context.blob_readers,
      [this, expected = TakeInventory()]() mutable {
        return FindMismatches(std::move(expected), /*reads_inodes=*/true);
      },
      [this](const Inventory& mismatches) {
        cursor_.emplace(StartSearch(mismatches));
        SearchNextPage();
      });
}

FileAuditor::Inventory FileAuditor::TakeInventory() const {
  Inventory inventory{.damaged_bytes = state_.moved_blob_bytes};
  const Location written_end = state_.journal->GetWrittenEnd();
  for (const auto& [id, segment] : state_.segments.segments()) {
    if (id < GetSegment(written_end) || id >= kFirstSurvivorSegment) inventory.segment_sizes[id] = segment.size;
  }
  inventory.segment_sizes[GetSegment(written_end)] = GetOffset(written_end);
  for (const auto& [instance, counts] : state_.CountRecordsByBlobInstance()) {
    if (counts.GetBlobCount() == 0) continue;
    ExpectedBlobs& expected = inventory.blobs[instance];
    expected = {counts.GetBlobCount(), counts.blob_bytes, unaudited_blob_instances_.contains(instance)};
    const std::set<RequestId> claimed_blobs = state_.ListClaimedBlobs(instance);
    expected.other_blobs.assign(claimed_blobs.begin(), claimed_blobs.end());
  }
  for (const auto& [key, blob] : state_.released_blobs) {
    const auto expected = inventory.blobs.find(key.instance);
    if (expected != inventory.blobs.end()) expected->second.other_blobs.push_back(key.id);
  }
  return inventory;
}

FileAuditor::Inventory FileAuditor::FindMismatches(Inventory expected, bool reads_inodes) const {
  const StoreContext& context = state_.context;
  Inventory mismatches{.damaged_bytes = expected.damaged_bytes + SumDamagedFileSizes(context.layout) +
                                        context.packs->GetTotals(kUnknownInstance).bytes};
  for (const auto& [id, expected_size] : expected.segment_sizes) {
    const Result<uint64_t> size = GetFileSize(context.layout.GetSegmentPath(id));
    const uint64_t actual_size = size.ok() ? *size : 0;
    if (actual_size < expected_size) mismatches.segment_sizes[id] = actual_size;
  }
  for (auto& [instance, blobs] : expected.blobs) {
    BlobTotals found = context.packs->GetTotals(instance, blobs.other_blobs);
    std::ranges::sort(blobs.other_blobs);
    // After an error, the count is too low.
    std::ignore = VisitDirectory(context.layout.GetBlobDirectory(instance), [&, &blobs = blobs](const auto& path) {
      const std::optional<RequestId> blob = ParseBlobPath(path);
      if (!blob || std::ranges::binary_search(blobs.other_blobs, *blob) || context.closing) return;
      const Result<uint64_t> size = reads_inodes ? GetFileSize(path) : uint64_t{0};
      if (!size.ok()) return;
      ++found.count;
      found.bytes += GetBlobSize(*size);
    });
    const bool has_wrong_size = blobs.is_first_check ? found.bytes != blobs.bytes : found.bytes < blobs.bytes;
    if (found.count < blobs.count || (reads_inodes && has_wrong_size)) mismatches.blobs[instance] = std::move(blobs);
  }
  return mismatches;
}

RecordCursor FileAuditor::StartSearch(const Inventory& mismatches) {
  damaged_bytes_ = mismatches.damaged_bytes;
  const auto known_segments = std::exchange(short_segments_, {});
  bool has_new_short_segment = false;
  uint64_t absent_bytes = 0;
  for (const auto& [id, size] : mismatches.segment_sizes) {
    const auto segment = state_.segments.segments().find(id);
    if (segment == state_.segments.segments().end()) continue;  // It was collected during the pass.
    absent_bytes += segment->second.size - size;
    short_segments_[id] = size;
    if (const auto known = known_segments.find(id); known != known_segments.end() && known->second <= size) continue;
    spdlog::error("store: {} is absent or too short", state_.context.layout.GetSegmentPath(id).string());
    has_new_short_segment = true;
  }
  state_.segments.set_absent_bytes(absent_bytes);
  if (has_new_short_segment) {
    // The journal must not write to a deleted file, and no start may need to replay one.
    state_.journal->SealSegment();
    checkpointer_.Request(TimePoint());
    state_.damage_suspected = true;  // The scrub also checks the log tails.
  }
  return {state_, ScanQuery::Kind::kByKey, [&](const GroupStorage& group) {
            return has_new_short_segment || mismatches.blobs.contains(group.blob_instance);
          }};
}

RecordPage FileAuditor::FindLostPayloads(RecordPage page) const {
  std::erase_if(page.objects, [&](const StoredObject& object) {
    const ObjectRecord& record = object.record;
    if (object.missing) return true;
    if (record.blob) {
      const Result<uint64_t> size = FindBlobSize(state_.context, {page.blob_instance, *record.blob});
      return size.ok() && *size == record.size;
    }
    const auto segment = short_segments_.find(GetSegment(object.location));
    return segment == short_segments_.end() || GetOffset(object.location) + record.size <= segment->second;
  });
  return page;
}

void FileAuditor::MarkMissing(const RecordPage& page) {
  for (const StoredObject& object : page.objects) {
    const GroupStorage* owner = state_.FindOwner(page.group, object.record.key);
    if (owner == nullptr || owner->blob_instance != page.blob_instance) continue;
    state_.MarkMissing(page.group, object.record.key, object.record.position, object.location);
  }
}

void FileAuditor::SearchNextPage() {
  if (cursor_->IsAtEnd()) {
    running_ = false;
    unaudited_blob_instances_.clear();
    const Duration pass_time = std::chrono::steady_clock::now() - start_time_;
    next_pass_time_ += pass_time + std::clamp<Duration>(kPausePerPassTime * pass_time, kMinPause, kMaxPause);
    return;
  }
  cursor_->LoadPage(prefetcher_, [this](RecordPage page) {
    state_.context.RunInBackground(
        state_.context.blob_readers, [this, page = std::move(page)] { return FindLostPayloads(page); },
        [this](const RecordPage& lost) {
          MarkMissing(lost);
          SearchNextPage();
        });
  });
}

}  // namespace kaskade
