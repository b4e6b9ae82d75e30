// The part of PackStore that reads tables: at a start, and in each audit.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>

#include "base/status.h"
#include "store/blob/pack_store.h"

namespace kaskade {

constexpr size_t kMaxLoadThreadCount = 8;

Result<std::vector<BlobKey>> PackStore::Load() {
  KASKADE_RETURN_IF_ERROR(VisitDirectory(layout_.packs(), [this](const std::filesystem::path& path) {
    const std::optional<PackId> id = ParsePackPath(path);
    if (!id) return;
    const std::shared_ptr<PackFile> pack = index_.AddPack(*id);
    pack->exists = true;
    pack->unknown_cells.set();
  }));
  const std::vector<std::shared_ptr<PackFile>> packs = index_.ListPacks();
  std::atomic<size_t> next_index = 0;
  const auto load_packs = [&]() -> Result<std::vector<BlobKey>> {
    std::vector<BlobKey> rebuilt_blobs;
    for (size_t index = next_index++; index < packs.size(); index = next_index++) {
      KASKADE_RETURN_IF_ERROR(CheckTable(*packs[index], rebuilt_blobs));
    }
    return rebuilt_blobs;
  };
  std::vector<std::future<Result<std::vector<BlobKey>>>> tasks(std::min(packs.size(), kMaxLoadThreadCount));
  for (auto& task : tasks) task = std::async(std::launch::async, load_packs);
  std::vector<BlobKey> rebuilt_blobs;
  for (auto& task : tasks) {
    const Result<std::vector<BlobKey>> blobs = task.get();
    if (!blobs.ok()) return blobs.status();
    rebuilt_blobs.insert(rebuilt_blobs.end(), blobs->begin(), blobs->end());
  }
  for (const std::shared_ptr<PackFile>& pack : packs) KASKADE_RETURN_IF_ERROR(ResolveDuplicates(pack));
  // The previous process may have created or deleted a pack without syncing the directory.
  if (Status status = file_system_.SyncDirectory(layout_.packs()); status.code() == StatusCode::kIoError) return status;
  return rebuilt_blobs;
}

Status PackStore::Audit(const std::atomic<bool>& is_cancelled) {
  std::unique_lock lock(mutex_);
  const std::vector<std::shared_ptr<PackFile>> packs = index_.ListPacks();
  lock.unlock();
  for (const std::shared_ptr<PackFile>& pack : packs) {
    if (is_cancelled) break;
    std::vector<BlobKey> rebuilt_blobs;
    KASKADE_RETURN_IF_ERROR(CheckTable(*pack, rebuilt_blobs));
    KASKADE_RETURN_IF_ERROR(ResolveDuplicates(pack));
    KASKADE_RETURN_IF_ERROR(CommitTables({pack}));
  }
  return {};
}

Status PackStore::CheckTable(PackFile& pack, std::vector<BlobKey>& rebuilt_blobs) {
  const std::lock_guard table_lock(pack.table_mutex);
  std::unique_lock lock(mutex_);
  if (!pack.exists) return {};
  lock.unlock();
  const auto file = OpenForWrite(pack);
  if (!file.ok()) return file.code() == StatusCode::kIoError ? file.status() : Status();
  const PageBuffer table = ReadPackTable(**file);
  KASKADE_RETURN_IF_ERROR(LoadUnknownCells(pack, **file, table, rebuilt_blobs));

  lock.lock();
  const bool had_changes = pack.HasTableChanges();
  const PageBuffer expected_table = pack.EncodeTable(0, kTablePageCount);
  for (uint32_t cell = 0; cell < kPackCellCount; ++cell) {
    const auto get_entry = [&](const PageBuffer& pages) {
      return pages.GetView().substr(cell * kPackEntrySize, kPackEntrySize);
    };
    if (get_entry(table) != get_entry(expected_table) && !pack.unknown_cells[cell]) pack.MarkChanged(cell);
  }
  const bool is_damaged = !had_changes && pack.HasTableChanges();
  pack.has_failed = false;
  index_.UpdateLists(pack);
  lock.unlock();
  if (is_damaged) spdlog::warn("store: the table of {} is damaged, and is written again", (*file)->path().string());
  return {};
}

Status PackStore::LoadUnknownCells(PackFile& pack, const File& file, const PageBuffer& table,
                                   std::vector<BlobKey>& rebuilt_blobs) {
  std::unique_lock lock(mutex_);
  std::bitset<kPackCellCount> unknown_cells = pack.unknown_cells;
  pack.FreeRetiredExtents();
  // A file that was absent has come back, and a reader still holds one of its extents.
  if (unknown_cells.none() || (unknown_cells.all() && pack.has_retired_extents())) return {};
  lock.unlock();
  // The previous process may have changed the table without syncing it.
  KASKADE_RETURN_IF_ERROR(file_system_.Sync(file));
  file.SetDirect(false);
  const uint64_t page_count = std::min<uint64_t>(file.GetSize() / kPageSize, kPackPageCount);
  std::vector<PackExtent> listed_extents;
  std::vector<PackExtent> scanned_extents;
  for (uint32_t cell = 0; cell < kPackCellCount; ++cell) {
    if (!unknown_cells[cell]) continue;
    auto extent = pack.codec().DecodeEntry(cell, &table.GetView()[cell * kPackEntrySize]);
    std::vector<PackExtent>& extents = extent.ok() ? listed_extents : scanned_extents;
    if (!extent.ok()) extent = pack.codec().ScanCell(file, cell);
    unknown_cells[cell] = !extent.ok();
    if (extent.ok() && *extent && (*extent)->GetEndPage() <= page_count) extents.push_back(**extent);
  }
  const auto allocated_ranges = unknown_cells.none() ? file.ListAllocatedRanges() : std::vector<AllocatedRange>();

  lock.lock();
  // A scanned extent that overlaps a listed one, or one that ends before it, was overwritten by that one.
  for (std::vector<PackExtent>* extents : {&listed_extents, &scanned_extents}) {
    for (PackExtent& found : *extents) {
      found.state = ExtentState::kDuplicate;
      PackExtent* extent = pack.AddExtent(found);
      if (extent == nullptr) continue;
      if (!index_.FindBlob(found.key)) index_.InsertBlob(pack, *extent);
      if (extents == &scanned_extents) rebuilt_blobs.push_back(found.key);
    }
  }
  pack.unknown_cells = unknown_cells;
  pack.end_page = std::max(static_cast<uint32_t>(page_count), kTablePageCount);
  for (const auto [offset, size] : allocated_ranges) {
    pack.AddSparePages(
        {static_cast<uint32_t>(offset / kPageSize), static_cast<uint32_t>(DivideRoundingUp(offset + size, kPageSize))});
  }
  return {};
}

// A crash between the two table updates of a replacement leaves both copies, and the older one may be damaged.
Status PackStore::ResolveDuplicates(const std::shared_ptr<PackFile>& pack) {
  std::unique_lock lock(mutex_);
  std::vector<PackExtent> duplicates;
  std::ranges::copy_if(pack->extents(), std::back_inserter(duplicates),
                       [](const PackExtent& extent) { return extent.state == ExtentState::kDuplicate; });
  lock.unlock();
  if (duplicates.empty()) return {};
  const auto file = File::Open(layout_.GetPackPath(pack->id));
  PackSet changed_packs = {pack};
  for (const PackExtent& duplicate : duplicates) {
    const auto reader = file.ok() ? BlobFileReader::OpenRange(*file, duplicate.GetOffset(), duplicate.key.id,
                                                              duplicate.size, /*may_wait=*/true)
                                  : file.status();
    const bool is_intact = reader.ok() && (*reader)->ReadVerified(0, duplicate.size).ok();
    lock.lock();
    PackExtent& extent = *pack->FindExtent(duplicate.last_page);
    if (const auto replaced = is_intact ? index_.EraseBlob(extent.key, ExtentState::kRemoved) : ExtentReference()) {
      changed_packs.insert(replaced.pack);
      index_.InsertBlob(*pack, extent);
    } else {
      pack->SetState(extent, ExtentState::kRemoved);
    }
    lock.unlock();
  }
  return CommitTables(changed_packs);
}

}  // namespace kaskade
