#include "store/blob/pack_store.h"

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "base/descriptor_budget.h"
#include "base/status.h"

namespace kaskade {
namespace {

// These bound the time for which the node's thread waits for `mutex_`, which is not fair.
constexpr size_t kMaxLockedBlobCount = 256;
constexpr Duration kUnlockedTime = 50us;
// Writes and uncached reads of the pack wait for a deallocation, which may include a discard.
constexpr uint32_t kMaxReclaimedPageCount = 2048;
constexpr size_t kMaxReclaimedRangeCount = 4;

}  // namespace

PackStore::PackStore(FileSystem& file_system, const Layout& layout, IdentityFile& identity, bool is_in_memory)
    : file_system_(file_system),
      layout_(layout),
      identity_(identity),
      is_in_memory_(is_in_memory),
      index_(identity.GetRecord().journal_salt) {}

std::optional<uint64_t> PackStore::FindSize(BlobKey key) const {
  const std::lock_guard lock(mutex_);
  const ExtentReference found = index_.FindBlob(key);
  return found ? std::optional<uint64_t>(found.extent->size) : std::nullopt;
}

std::vector<GroupInstance> PackStore::ListInstances() const {
  const std::lock_guard lock(mutex_);
  return index_.ListInstances();
}

std::vector<BlobKey> PackStore::ListBlobs(GroupInstance instance, size_t limit) const {
  const std::lock_guard lock(mutex_);
  return index_.ListBlobs(instance, limit);
}

std::vector<BlobKey> PackStore::ListProvisionalBlobs() const {
  const std::lock_guard lock(mutex_);
  std::vector<BlobKey> keys;
  for (const std::shared_ptr<PackFile>& pack : index_.ListPacks()) {
    for (const PackExtent& extent : pack->extents()) {
      if (extent.is_provisional && extent.state == ExtentState::kLive) keys.push_back(extent.key);
    }
  }
  return keys;
}

std::vector<PackExtent> PackStore::ListExtents(uint64_t& position, uint64_t max_bytes) const {
  std::vector<PackExtent> extents;
  for (uint64_t bytes = 0; extents.empty();) {
    const std::lock_guard lock(mutex_);
    const auto id = static_cast<PackId>(position >> 32);
    if (id >= index_.next_pack()) break;
    const PackFile* pack = index_.FindPack(id);
    for (const PackExtent& extent : pack != nullptr ? std::span(pack->extents()) : std::span<const PackExtent>()) {
      if (extent.state != ExtentState::kLive || extent.GetFirstPage() < static_cast<uint32_t>(position)) continue;
      if (bytes >= max_bytes) break;
      bytes += extents.emplace_back(extent).size;
    }
    position = extents.empty() ? (id + uint64_t{1}) << 32 : uint64_t{id} << 32 | extents.back().GetEndPage();
  }
  return extents;
}

double PackStore::GetFractionBefore(uint64_t position) const {
  const std::lock_guard lock(mutex_);
  return std::min(static_cast<double>(position >> 32) / index_.next_pack(), 1.0);
}

BlobTotals PackStore::GetTotals(GroupInstance instance, std::span<const RequestId> excluded) const {
  std::unique_lock lock(mutex_);
  BlobTotals totals = index_.GetTotals(instance);
  lock.unlock();
  for (const RequestId id : excluded) {
    const std::optional<uint64_t> size = FindSize({instance, id});
    if (size) totals = {SubtractOrZero(totals.count, 1), SubtractOrZero(totals.bytes, *size)};
  }
  return totals;
}

uint64_t PackStore::GetSpareBytes() const {
  const std::lock_guard lock(mutex_);
  return index_.spare_bytes();
}

bool PackStore::HasReclaimableSpace() const {
  const std::lock_guard lock(mutex_);
  return index_.has_reclaimable_packs();
}

std::shared_ptr<File> PackStore::PinExtent(const ExtentReference& found) {
  const auto pin = std::make_shared<std::shared_ptr<File>>(found.pack->read_file);
  found.pack->AddPin(*found.extent, pin);
  return {pin, pin->get()};
}

std::shared_ptr<BlobFileReader> PackStore::OpenIfCached(BlobKey key) {
  std::unique_lock lock(mutex_);
  const ExtentReference found = index_.FindBlob(key);
  if (!found || !found.pack->read_file) return nullptr;
  const PackExtent extent = *found.extent;
  std::shared_ptr<File> file = PinExtent(found);
  lock.unlock();
  const auto reader =
      BlobFileReader::OpenRange(std::move(file), extent.GetOffset(), key.id, extent.size, is_in_memory_);
  return reader.ok() ? *reader : nullptr;
}

Result<std::pair<std::shared_ptr<File>, PackExtent>> PackStore::OpenExtent(BlobKey key) {
  std::shared_ptr<File> closed_file;
  std::unique_lock lock(mutex_);
  ExtentReference found = index_.FindBlob(key);
  for (; found && !found.pack->read_file; found = index_.FindBlob(key)) {
    lock.unlock();
    const auto file = File::OpenRequired(layout_.GetPackPath(found.pack->id));
    if (!file.ok()) return file.status();
    (*file)->DisableReadahead();  // The next pages are of other blobs, and may be written at this moment.
    lock.lock();
    if (found.pack->read_file) continue;
    if (open_order_.size() > GetDescriptorLimit() / 16) {
      if (const auto oldest = open_order_.front().lock()) closed_file = std::move(oldest->read_file);
      open_order_.pop_front();
    }
    open_order_.push_back(found.pack);
    found.pack->read_file = *file;
  }
  if (!found) return Status(StatusCode::kNotFound, "the blob is not stored");
  return std::pair(PinExtent(found), *found.extent);
}

Result<std::shared_ptr<BlobFileReader>> PackStore::Open(BlobKey key) {
  const auto opened = OpenExtent(key);
  if (!opened.ok()) return opened.status();
  const auto& [file, extent] = *opened;
  if (!is_in_memory_) file->StartReadahead(extent.GetOffset(), extent.GetByteCount());
  return BlobFileReader::OpenRange(file, extent.GetOffset(), key.id, extent.size, /*may_wait=*/true);
}

// Each use opens the file anew, which also shows whether it still has its name and its size.
Result<std::shared_ptr<File>> PackStore::OpenForWrite(PackFile& pack) {
  std::unique_lock lock(mutex_);
  const uint32_t expected_page_count = pack.end_page;
  lock.unlock();
  auto file = File::Open(layout_.GetPackPath(pack.id));
  if (file.ok()) (*file)->SetDirect(true);
  const auto page_count = static_cast<uint32_t>(file.ok() ? (*file)->GetSize() / kPageSize : 0);
  if (page_count >= expected_page_count) return file;
  lock.lock();
  if (file.ok() || file.code() == StatusCode::kNotFound) ForgetBlobsAfter(pack, page_count);
  if (file.code() == StatusCode::kNotFound) pack.unknown_cells.set();  // It may come back.
  pack.has_failed |= !file.ok();
  index_.UpdateLists(pack);
  return file;
}

void PackStore::ForgetBlobsAfter(PackFile& pack, uint32_t end_page) {
  for (const PackExtent& extent : pack.extents()) {
    if (extent.state == ExtentState::kLive && extent.GetEndPage() > end_page) {
      index_.EraseBlob(extent.key, end_page == 0 ? ExtentState::kRetired : ExtentState::kRemoved);
    }
  }
  pack.FreeRetiredExtents();
  while (end_page == 0 && pack.spare_page_count() != 0) pack.TakeSparePages(kPackPageCount);
  for (uint32_t page = end_page; page < kTablePageCount; ++page) pack.MarkChanged(page * kEntriesPerPage);
  pack.end_page = std::max(end_page, kTablePageCount);
  pack.read_file.reset();
}

// With a durable table from the start, an invalid entry always means damage.
Status PackStore::CreatePack(PackFile& pack) {
  const std::lock_guard lock(creation_mutex_);
  KASKADE_RETURN_IF_ERROR(identity_.RaiseFormatVersion(kPackFormatVersion));
  KASKADE_RETURN_IF_ERROR(file_system_.CreateDirectory(layout_.packs()));
  const auto file = file_system_.CreateFile(layout_.GetPackPath(pack.id));
  if (!file.ok()) return file.status();
  (*file)->SetDirect(true);
  const Status status = file_system_.WriteBytes(**file, 0, pack.EncodeTable(0, kTablePageCount).GetView());
  if (!status.ok()) KASKADE_RETURN_IF_ERROR(file_system_.Remove((*file)->path()));
  KASKADE_RETURN_IF_ERROR(status);
  KASKADE_RETURN_IF_ERROR(file_system_.Sync(**file));
  return file_system_.SyncDirectory(layout_.packs());
}

void PackStore::Write(std::span<PackWrite* const> writes) {
  while (!writes.empty()) writes = writes.subspan(WriteToOnePack(writes));
}

size_t PackStore::WriteToOnePack(std::span<PackWrite* const> writes) {
  uint32_t page_count = 0;
  for (const PackWrite* write : writes) page_count += CountExtentPages(write->checksums.size());
  std::unique_lock lock(mutex_);
  const std::shared_ptr<PackFile> pack = index_.AcquireForWrite(page_count);
  const bool is_new = !pack->exists;
  lock.unlock();
  const Status creation = is_new ? CreatePack(*pack) : Status();
  const auto file = creation.ok() ? OpenForWrite(*pack) : creation;

  lock.lock();
  if (!file.ok() && is_new) {
    index_.ErasePack(*pack);
    for (PackWrite* write : writes) write->status = file.status();
    return writes.size();
  }
  pack->exists = true;
  std::vector<PackExtent> extents;
  for (const PackWrite* write : file.ok() ? writes : writes.first(0)) {
    const PackExtent* extent = pack->AllocateExtent(write->key, static_cast<uint32_t>(write->checksums.size()));
    if (extent == nullptr) break;
    extents.push_back(*extent);
  }
  index_.UpdateLists(*pack);
  lock.unlock();

  const Status status = extents.empty() ? Status() : WriteExtents(*pack, **file, writes, extents);
  lock.lock();
  for (size_t index = 0; index < extents.size(); ++index) {
    PackWrite& write = *writes[index];
    std::tie(write.status, write.pack, write.last_page) = std::tie(status, pack, extents[index].last_page);
    if (status.ok()) pack->end_page = std::max(pack->end_page, extents[index].GetEndPage());
    if (!status.ok()) pack->SetState(*pack->FindExtent(write.last_page), ExtentState::kRetired);
  }
  pack->FreeRetiredExtents();
  index_.Release(*pack);
  return extents.size();
}

Status PackStore::WriteExtents(const PackFile& pack, const File& file, std::span<PackWrite* const> writes,
                               std::span<const PackExtent> extents) {
  // A socket may still hold cached pages of a removed blob. A direct write or a hole detaches them from the file.
  const bool changes_cached_pages = is_in_memory_ || !file.SetDirect(true);
  for (size_t index = 0; index < extents.size();) {
    const uint64_t offset = extents[index].GetOffset();
    std::vector<std::string_view> parts;
    std::vector<PageBuffer> buffers;
    do {
      const PackWrite& write = *writes[index];
      buffers.push_back(pack.codec().EncodeExtent(extents[index], write.pieces, write.checksums, parts));
      ++index;
    } while (index < extents.size() && extents[index].GetFirstPage() == extents[index - 1].GetEndPage());
    if (changes_cached_pages) {
      KASKADE_RETURN_IF_ERROR(
          file_system_.Deallocate(file, offset, extents[index - 1].GetEndPage() * kPageSize - offset));
    }
    KASKADE_RETURN_IF_ERROR(file_system_.Write(file, offset, parts));
  }
  return std::ranges::all_of(writes.first(extents.size()), &PackWrite::is_provisional) ? Status()
                                                                                       : file_system_.Sync(file);
}

void PackStore::Publish(std::span<PackWrite* const> writes) {
  std::map<std::shared_ptr<PackFile>, std::vector<PackWrite*>> writes_by_pack;
  for (PackWrite* write : writes) {
    if (write->status.ok()) writes_by_pack[write->pack].push_back(write);
  }
  for (const auto& [pack, pack_writes] : writes_by_pack) {
    std::unique_lock lock(mutex_);
    for (const PackWrite* write : pack_writes) {
      PackExtent& extent = *pack->FindExtent(write->last_page);
      extent.is_provisional = write->is_provisional;
      pack->SetState(extent, ExtentState::kListed);
    }
    lock.unlock();
    Status status = CommitTable(*pack);

    PackSet replaced_packs;
    lock.lock();
    for (const PackWrite* write : pack_writes) {
      PackExtent& extent = *pack->FindExtent(write->last_page);
      if (!status.ok()) {
        pack->SetState(extent, ExtentState::kRemoved);
        continue;
      }
      if (const auto replaced = index_.EraseBlob(write->key, ExtentState::kRemoved))
        replaced_packs.insert(replaced.pack);
      index_.InsertBlob(*pack, extent);
    }
    lock.unlock();
    if (status.ok()) status = CommitTables(replaced_packs);
    for (PackWrite* write : pack_writes) write->status = status;
  }
}

// A write that fails or is lost leaves the entries provisional, which only slows the next start. An audit repairs that.
Status PackStore::Confirm(std::span<const BlobKey> keys) {
  std::map<std::pair<std::shared_ptr<PackFile>, uint32_t>, std::vector<BlobKey>> keys_by_table_page;
  for (const BlobKey& key : keys) {
    const std::lock_guard lock(mutex_);
    const ExtentReference found = index_.FindBlob(key);
    if (found) keys_by_table_page[{found.pack, found.extent->GetCell() / kEntriesPerPage}].push_back(key);
  }
  for (const auto& [table_page, page_keys] : keys_by_table_page) {
    const auto& [pack, page] = table_page;
    const std::lock_guard table_lock(pack->table_mutex);
    const auto file = OpenForWrite(*pack);
    std::unique_lock lock(mutex_);
    for (const BlobKey& key : page_keys) {
      if (const ExtentReference found = index_.FindBlob(key); found.pack == pack) found.extent->is_provisional = false;
    }
    if (!file.ok() || pack->unknown_cells.all()) continue;
    const PageBuffer bytes = pack->EncodeTable(page, 1);
    lock.unlock();
    const Status status = file_system_.WriteBytes(**file, page * kPageSize, bytes.GetView());
    if (status.code() == StatusCode::kIoError) return status;
  }
  return {};
}

Status PackStore::CommitTable(PackFile& pack) {
  const std::lock_guard table_lock(pack.table_mutex);
  std::unique_lock lock(mutex_);
  if (!pack.exists || !pack.HasTableChanges()) return {};
  if (pack.unknown_cells.all()) return {StatusCode::kUnavailable, "the blob's pack is absent or unreadable"};
  lock.unlock();
  const auto file = OpenForWrite(pack);
  if (!file.ok()) return file.status();
  lock.lock();
  const Pack::TableUpdate update = pack.StartTableUpdate();
  lock.unlock();
  Status status = file_system_.WriteBytes(**file, update.first_page * kPageSize, update.pages.GetView());
  if (status.ok()) status = file_system_.Sync(**file);
  lock.lock();
  pack.FinishTableUpdate(update, status.ok());
  index_.UpdateLists(pack);
  return status;
}

// The next audit repeats a commit that fails.
Status PackStore::CommitTables(const PackSet& packs) {
  for (const std::shared_ptr<PackFile>& pack : packs) {
    if (Status status = CommitTable(*pack); status.code() == StatusCode::kIoError) return status;
  }
  return {};
}

void PackStore::MarkRemoved(std::span<const BlobKey> keys, PackSet& packs) {
  while (!keys.empty()) {
    const size_t count = std::min(keys.size(), kMaxLockedBlobCount);
    std::unique_lock lock(mutex_);
    for (const BlobKey& key : keys.first(count)) {
      if (const ExtentReference removed = index_.EraseBlob(key, ExtentState::kRemoved)) packs.insert(removed.pack);
    }
    lock.unlock();
    if (count == kMaxLockedBlobCount) std::this_thread::sleep_for(kUnlockedTime);
    keys = keys.subspan(count);
  }
}

Status PackStore::Remove(std::span<const BlobKey> keys) {
  PackSet packs;
  MarkRemoved(keys, packs);
  return CommitTables(packs);
}

Status PackStore::RemoveInstance(GroupInstance instance) {
  PackSet packs;
  while (GetTotals(instance).count != 0) MarkRemoved(ListBlobs(instance, kMaxLockedBlobCount), packs);
  return CommitTables(packs);
}

Status PackStore::Move(std::span<const BlobKey> keys, GroupInstance instance) {
  PackSet packs;
  for (const BlobKey& key : keys) {
    const std::lock_guard lock(mutex_);
    const bool is_duplicate = static_cast<bool>(index_.FindBlob({instance, key.id}));
    const ExtentReference found = index_.EraseBlob(key, ExtentState::kRemoved);
    if (!found) continue;
    packs.insert(found.pack);
    if (is_duplicate) continue;
    found.extent->key.instance = instance;
    index_.InsertBlob(*found.pack, *found.extent);
  }
  return CommitTables(packs);
}

Status PackStore::KeepUnknownBlobs(std::span<const BlobKey> keys) {
  if (keys.empty()) return {};
  KASKADE_RETURN_IF_ERROR(file_system_.CreateFile(layout_.unknown_blob_mark()).status());
  KASKADE_RETURN_IF_ERROR(file_system_.SyncDirectory(layout_.damaged()));
  return Move(keys, kUnknownInstance);
}

Result<bool> PackStore::Reclaim() {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<PackFile> pack = index_.AcquireForReclaim();
  if (!pack) return false;
  pack->FreeRetiredExtents();
  std::vector<Pack::PageRange> ranges;
  for (uint32_t budget = kMaxReclaimedPageCount;
       budget != 0 && pack->spare_page_count() != 0 && ranges.size() < kMaxReclaimedRangeCount;) {
    ranges.push_back(pack->TakeSparePages(budget));
    budget -= ranges.back().end - ranges.back().first;
  }
  const bool deletes_pack = ranges.empty() && PackIndex::IsEmpty(*pack);
  lock.unlock();
  if (deletes_pack) {
    const std::lock_guard table_lock(pack->table_mutex);
    KASKADE_RETURN_IF_ERROR(file_system_.Remove(layout_.GetPackPath(pack->id)));
    lock.lock();
    index_.ErasePack(*pack);
    lock.unlock();
    return true;
  }
  const auto file = OpenForWrite(*pack);
  std::vector<Pack::PageRange> kept_ranges;
  for (const auto [first, end] : ranges) {
    if (!file.ok()) break;
    const Status status = file_system_.Deallocate(**file, first * kPageSize, (end - first) * kPageSize);
    if (status.code() == StatusCode::kNoSpace) {
      kept_ranges.push_back({first, end});
    } else if (!status.ok()) {
      return status;
    }
  }
  lock.lock();
  for (const Pack::PageRange range : kept_ranges) pack->AddSparePages(range);
  index_.Release(*pack);
  return ranges.size() > kept_ranges.size();
}

}  // namespace kaskade
