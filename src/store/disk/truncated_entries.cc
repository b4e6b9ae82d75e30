#include "store/disk/truncated_entries.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/codec.h"
#include "base/status.h"
#include "store/disk/index_manifest.h"

namespace kaskade {
namespace {

constexpr Duration kRetryInterval = 5s;

struct SavedRanges {
  Sequence sequence = 0;  // Of the last operation that they reflect.
  std::vector<TruncatedEntries::Range> ranges;
};

Status WriteRanges(StoreContext& context, const SavedRanges& saved) {
  const std::filesystem::path path = context.layout.truncated_entries();
  const std::filesystem::path temporary_path = path.string() + ".new";
  KASKADE_RETURN_IF_ERROR(
      WriteTemporaryFile(context.file_system, temporary_path, SealManifest(Encode(saved))).status());
  KASKADE_RETURN_IF_ERROR(context.file_system.Rename(temporary_path, path));
  return context.file_system.SyncDirectory(context.layout.directory);
}

}  // namespace

void TruncatedEntries::Load() {
  const std::filesystem::path path = context_.layout.truncated_entries();
  if (GetFileSize(path).code() == StatusCode::kNotFound) return;
  const Result<std::string> encoded = ReadSealedManifest(path, FlippedBit::kReject);
  const std::optional<SavedRanges> saved = encoded.ok() ? Decode<SavedRanges>(*encoded) : std::nullopt;
  if (!saved) {
    spdlog::warn("store: replacing the damaged {}", path.string());
    return MarkChanged();
  }
  loaded_sequence_ = saved->sequence;
  for (const Range& range : saved->ranges) ranges_[{range.term, range.group}] = range;
}

void TruncatedEntries::FinishReplay(Sequence sequence) {
  // The journal has lost its end, so other operations will get those sequences.
  if (std::exchange(loaded_sequence_, 0) > sequence) MarkChanged();
}

void TruncatedEntries::AddRange(Sequence sequence, const Range& range) {
  if (sequence <= loaded_sequence_ || range.first_index > range.last_index) return;
  Range& merged = ranges_.try_emplace({range.term, range.group}, range).first->second;
  merged.first_index = std::min(merged.first_index, range.first_index);
  merged.last_index = std::max(merged.last_index, range.last_index);
  merged.purge_horizon = std::max(merged.purge_horizon, range.purge_horizon);
  if (ranges_.size() > kMaxRangeCount) DropOldestRanges();
  MarkChanged();
}

void TruncatedEntries::DropOldestRanges() {
  std::vector<std::pair<Epoch, GroupId>> keys;
  for (const auto& [key, range] : ranges_) keys.push_back(key);
  const auto end = keys.begin() + kMaxRangeCount / 8;
  std::ranges::nth_element(keys, end);
  for (auto key = keys.begin(); key != end; ++key) ranges_.erase(*key);
}

void TruncatedEntries::RestoreThrough(Sequence sequence, GroupId group, LogPosition position) {
  const auto found = ranges_.find({position.term, group});
  if (sequence <= loaded_sequence_ || found == ranges_.end() || position.index < found->second.first_index) return;
  found->second.first_index = position.index + 1;
  if (position.index >= found->second.last_index) ranges_.erase(found);
  MarkChanged();
}

bool TruncatedEntries::Contains(GroupId group, const RecordView& record) const {
  const auto found = ranges_.find({record.position.term, group});
  if (found == ranges_.end()) return false;
  const Range& range = found->second;
  const LogIndex index = record.position.index;
  return index >= range.first_index && index <= range.last_index &&
         (record.kind != EntryKind::kDelete || index > range.purge_horizon);
}

TimePoint TruncatedEntries::Poll(TimePoint now, JournalWriter& journal) {
  if (std::exchange(has_failed_, false)) retry_time_ = now + kRetryInterval;
  if (!has_changes_ || running_save_count_ != 0) return kNever;
  if (now < retry_time_) return retry_time_;
  StartSave(journal);
  return kNever;
}

void TruncatedEntries::StartSave(JournalWriter& journal) {
  if (!std::exchange(has_changes_, false)) return;
  const auto saved = std::make_shared<SavedRanges>(SavedRanges{journal.sequence()});
  for (const auto& [key, range] : ranges_) saved->ranges.push_back(range);
  ++running_save_count_;
  // Waiting for space would block the checkpoint that frees it.
  const auto finish = [this](const Status& status) {
    --running_save_count_;
    if (status.code() != StatusCode::kNoSpace) return context_.RequireOk(status);
    has_changes_ = has_failed_ = true;
  };
  journal.SealBatch();
  journal.RunAfterSync([&context = context_, saved, finish] {
    context.RunInBackground(context.maintenance, [&context, saved] { return WriteRanges(context, *saved); }, finish);
  });
}

}  // namespace kaskade
