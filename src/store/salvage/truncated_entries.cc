#include "store/salvage/truncated_entries.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/status.h"
#include "store/index/index_manifest.h"

namespace kaskade {
namespace {

constexpr Duration kRetryInterval = 5s;

struct SavedEntry {
  TruncatedEntries::EntryKey key;
  Sequence sequence = 0;
};

struct SavedEntries {
  Sequence sequence = 0;  // Of the last operation that they reflect.
  std::vector<SavedEntry> entries;
};

Status WriteEntries(StoreContext& context, const SavedEntries& saved) {
  const std::filesystem::path path = context.layout.truncated_entries();
  const std::filesystem::path temporary_path = path.string() + ".new";
  KASKADE_RETURN_IF_ERROR(
      WriteTemporaryFile(context.file_system, temporary_path, SealManifest(Encode(saved))).status());
  KASKADE_RETURN_IF_ERROR(context.file_system.Rename(temporary_path, path));
  return context.file_system.SyncDirectory(context.layout.directory);
}

}  // namespace

TruncatedEntries::EntryKey TruncatedEntries::MakeEntryKey(GroupId group, const RecordView& record) {
  const uint64_t seed = static_cast<uint64_t>(record.kind) << 32 | record.crc32c;
  return {group, static_cast<uint32_t>(HashKey(record.key, seed)), record.position.index};
}

void TruncatedEntries::Load() {
  const std::filesystem::path path = context_.layout.truncated_entries();
  if (GetFileSize(path).code() == StatusCode::kNotFound) return;
  const Result<std::string> encoded = ReadSealedManifest(path, FlippedBit::kReject);
  const std::optional<SavedEntries> saved = encoded.ok() ? Decode<SavedEntries>(*encoded) : std::nullopt;
  if (!saved) {
    spdlog::warn("store: replacing the damaged {}", path.string());
    return MarkChanged();
  }
  loaded_sequence_ = saved->sequence;
  for (const SavedEntry& entry : saved->entries) entries_[entry.key] = entry.sequence;
}

void TruncatedEntries::FinishReplay(Sequence sequence) {
  // The journal has lost its end, so other operations will get those sequences.
  if (std::exchange(loaded_sequence_, 0) > sequence) MarkChanged();
}

void TruncatedEntries::AddEntry(Sequence sequence, GroupId group, const CachedRecord& record) {
  if (record.kind != EntryKind::kPut && record.kind != EntryKind::kDelete) return;
  AddEntry(sequence, MakeEntryKey(group, record.Parse()));
}

void TruncatedEntries::AddEntry(Sequence sequence, const EntryKey& key) {
  if (sequence <= loaded_sequence_) return;
  entries_[key] = sequence;
  if (entries_.size() > kMaxEntryCount) DropOldestEntries();
  MarkChanged();
}

void TruncatedEntries::DropOldestEntries() {
  std::vector<SavedEntry> entries;
  for (const auto& [key, sequence] : entries_) entries.push_back({key, sequence});
  const auto end = entries.begin() + kMaxEntryCount / 8;
  std::ranges::nth_element(entries, end, {}, &SavedEntry::sequence);
  for (auto entry = entries.begin(); entry != end; ++entry) entries_.erase(entry->key);
}

void TruncatedEntries::RemoveEntry(Sequence sequence, GroupId group, const CachedRecord& record) {
  if (entries_.empty() || sequence <= loaded_sequence_) return;
  if (entries_.erase(MakeEntryKey(group, record.Parse())) != 0) MarkChanged();
}

bool TruncatedEntries::Contains(GroupId group, const RecordView& record) const {
  return entries_.contains(MakeEntryKey(group, record));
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
  const auto saved = std::make_shared<SavedEntries>(SavedEntries{journal.sequence()});
  for (const auto& [key, sequence] : entries_) saved->entries.push_back({key, sequence});
  ++running_save_count_;
  // Waiting for space would block the checkpoint that frees it.
  const auto finish = [this](const Status& status) {
    --running_save_count_;
    if (status.code() != StatusCode::kNoSpace) return context_.RequireOk(status);
    has_changes_ = has_failed_ = true;
  };
  journal.SealBatch();
  journal.RunAfterSync([&context = context_, saved, finish] {
    context.RunInBackground(context.maintenance, [&context, saved] { return WriteEntries(context, *saved); }, finish);
  });
}

}  // namespace kaskade
