#include "store/blob/pack_index.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/checksum.h"

namespace kaskade {
namespace {

void SetMembership(auto& set, const auto& value, bool is_member) {
  if (is_member) {
    set.insert(value);
  } else {
    set.erase(value);
  }
}

}  // namespace

std::shared_ptr<PackFile> PackIndex::AddPack(PackId id) {
  next_pack_ = std::max(next_pack_, id + 1);
  return packs_.try_emplace(id, std::make_shared<PackFile>(salt_, id)).first->second;
}

void PackIndex::ErasePack(PackFile& pack) {
  pack.exists = false;
  UpdateLists(pack);
  packs_.erase(PackId{pack.id});
}

std::vector<std::shared_ptr<PackFile>> PackIndex::ListPacks() const {
  std::vector<std::shared_ptr<PackFile>> packs;
  packs.reserve(packs_.size());
  for (const auto& [id, pack] : packs_) packs.push_back(pack);
  return packs;
}

void PackIndex::UpdateLists(PackFile& pack) {
  const bool is_usable = pack.exists && !pack.has_failed;
  const bool is_available = is_usable && !pack.is_acquired;
  const bool is_writable = is_available && pack.unknown_cells.none();
  spare_page_count_ -= pack.listed_spare_page_count;
  spare_page_count_ += pack.listed_spare_page_count = is_usable ? pack.spare_page_count() : 0;
  reusable_packs_.erase({pack.listed_reusable_page_count, pack.id});
  pack.listed_reusable_page_count = is_writable ? pack.CountReusablePages() : 0;
  if (pack.listed_reusable_page_count != 0) reusable_packs_.emplace(pack.listed_reusable_page_count, pack.id);
  const uint32_t used_end = pack.extents().empty() ? 0 : pack.extents().back().GetEndPage();
  SetMembership(growing_packs_, pack.id,
                is_writable && used_end + CountExtentPages(kMaxPackedBlobSize) <= kPackPageCount);
  SetMembership(reclaimable_packs_, pack.id,
                is_available && (pack.spare_page_count() != 0 || pack.has_retired_extents() || IsEmpty(pack)));
}

std::shared_ptr<PackFile> PackIndex::Acquire(PackId id) {
  std::shared_ptr<PackFile> pack = packs_.at(id);
  pack->is_acquired = true;
  UpdateLists(*pack);
  return pack;
}

std::shared_ptr<PackFile> PackIndex::AcquireForWrite(uint32_t page_count) {
  if (!reusable_packs_.empty() && reusable_packs_.rbegin()->first >= page_count) {
    return Acquire(reusable_packs_.rbegin()->second);
  }
  return Acquire(growing_packs_.empty() ? AddPack(next_pack_)->id : *growing_packs_.begin());
}

std::shared_ptr<PackFile> PackIndex::AcquireForReclaim() {
  if (reclaimable_packs_.empty()) return nullptr;
  const auto next = reclaimable_packs_.upper_bound(reclaimed_pack_);
  reclaimed_pack_ = next != reclaimable_packs_.end() ? *next : *reclaimable_packs_.begin();
  return Acquire(reclaimed_pack_);
}

void PackIndex::Release(PackFile& pack) {
  pack.is_acquired = false;
  UpdateLists(pack);
}

uint32_t PackIndex::ComputeHash(RequestId id) const {
  const std::array<uint64_t, 3> fields = {salt_, id.client, id.sequence};
  return static_cast<uint32_t>(HashKey({reinterpret_cast<const char*>(fields.data()), sizeof(fields)}));
}

ExtentReference PackIndex::ResolveSlot(const Slot& slot) const {
  const std::shared_ptr<PackFile>& pack = packs_.at(slot.pack);
  return {pack, pack->FindExtent(slot.last_page)};
}

ExtentReference PackIndex::FindBlob(BlobKey key) const {
  const auto blobs = instances_.find(key.instance);
  if (blobs == instances_.end()) return {};
  const auto slot = blobs->second.slots.find(Probe{ComputeHash(key.id), key.id, *this});
  return slot != blobs->second.slots.end() ? ResolveSlot(*slot) : ExtentReference();
}

void PackIndex::InsertBlob(PackFile& pack, PackExtent& extent) {
  pack.SetState(extent, ExtentState::kLive);
  InstanceBlobs& blobs = instances_[extent.key.instance];
  KASKADE_CHECK(blobs.slots.insert({ComputeHash(extent.key.id), pack.id, extent.last_page}).second);
  blobs.bytes += extent.size;
}

ExtentReference PackIndex::EraseBlob(BlobKey key, ExtentState state) {
  ExtentReference found = FindBlob(key);
  if (!found) return found;
  found.pack->SetState(*found.extent, state);
  InstanceBlobs& blobs = instances_.at(key.instance);
  blobs.slots.erase(Slot{ComputeHash(key.id), found.pack->id, found.extent->last_page});
  blobs.bytes -= found.extent->size;
  if (blobs.slots.empty()) instances_.erase(key.instance);
  return found;
}

std::vector<GroupInstance> PackIndex::ListInstances() const {
  std::vector<GroupInstance> instances;
  instances.reserve(instances_.size());
  for (const auto& [instance, blobs] : instances_) instances.push_back(instance);
  return instances;
}

std::vector<BlobKey> PackIndex::ListBlobs(GroupInstance instance, size_t limit) const {
  std::vector<BlobKey> keys;
  const auto blobs = instances_.find(instance);
  if (blobs == instances_.end()) return keys;
  for (const Slot& slot : blobs->second.slots) {
    if (keys.size() == limit) break;
    keys.push_back(ResolveSlot(slot).extent->key);
  }
  return keys;
}

BlobTotals PackIndex::GetTotals(GroupInstance instance) const {
  const auto blobs = instances_.find(instance);
  return blobs != instances_.end() ? BlobTotals{blobs->second.slots.size(), blobs->second.bytes} : BlobTotals();
}

}  // namespace kaskade
