#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "store/blob/pack.h"

namespace kaskade {

// A pack with the state of its file.
struct PackFile : Pack {
  PackFile(uint64_t salt, PackId pack_id) : Pack(PackCodec(salt, pack_id)), id(pack_id) {}

  const PackId id;
  bool exists = false;              // From the sync of its first table until its deletion.
  bool is_acquired = false;         // One thread at a time writes or deallocates pages.
  bool has_failed = false;          // It could not be opened since its last audit.
  std::shared_ptr<File> read_file;  // Null unless it is open.
  std::mutex table_mutex;           // Held during any I/O of the table. It comes before the index's mutex.

  // As of the last PackIndex::UpdateLists.
  uint32_t listed_reusable_page_count = 0;
  uint32_t listed_spare_page_count = 0;
};

struct ExtentReference {
  explicit operator bool() const { return extent != nullptr; }

  std::shared_ptr<PackFile> pack;
  PackExtent* extent = nullptr;
};

struct BlobTotals {
  uint64_t count = 0;
  uint64_t bytes = 0;
};

// All packs of a store, their live extents by blob, and where the next blobs go. About 55 bytes for each blob. No I/O;
// not thread-safe.
class PackIndex {
 public:
  explicit PackIndex(uint64_t salt) : salt_(salt) {}

  std::shared_ptr<PackFile> AddPack(PackId id);
  void ErasePack(PackFile& pack);
  std::vector<std::shared_ptr<PackFile>> ListPacks() const;
  // Returns null if there is none.
  const PackFile* FindPack(PackId id) const { return packs_.contains(id) ? packs_.at(id).get() : nullptr; }
  // Call it after any change of `pack`.
  void UpdateLists(PackFile& pack);

  // Acquires the pack with the most reusable pages if it has `page_count`, or else one that can grow or a new one.
  std::shared_ptr<PackFile> AcquireForWrite(uint32_t page_count);
  // Acquires a pack that has spare pages or retired extents or is empty, each in turn. Returns null if there is none.
  std::shared_ptr<PackFile> AcquireForReclaim();
  void Release(PackFile& pack);
  // Whether deleting `pack` loses nothing.
  static bool IsEmpty(const PackFile& pack) { return pack.extents().empty() && pack.unknown_cells.none(); }

  ExtentReference FindBlob(BlobKey key) const;
  // Makes `extent` live. Requires: no other extent of its blob is.
  void InsertBlob(PackFile& pack, PackExtent& extent);
  // Gives the blob's live extent, if there is one, the `state` and returns it.
  ExtentReference EraseBlob(BlobKey key, ExtentState state);
  std::vector<GroupInstance> ListInstances() const;
  std::vector<BlobKey> ListBlobs(GroupInstance instance, size_t limit) const;
  BlobTotals GetTotals(GroupInstance instance) const;

  PackId next_pack() const { return next_pack_; }
  uint64_t spare_bytes() const { return spare_page_count_ * kPageSize; }
  bool has_reclaimable_packs() const { return !reclaimable_packs_.empty(); }

 private:
  // Holds the hash, so that growing a table touches no extent.
  struct Slot {
    bool operator==(const Slot&) const = default;

    uint32_t hash = 0;
    PackId pack = 0;
    uint16_t last_page = 0;
  };
  struct Probe {
    uint32_t hash = 0;
    RequestId id;
    const PackIndex& index;
  };
  struct SlotFunctions {
    using is_transparent = void;
    size_t operator()(const auto& slot_or_probe) const { return slot_or_probe.hash; }
    bool operator()(const Slot& left, const Slot& right) const { return left == right; }
    bool operator()(const Probe& probe, const Slot& slot) const {
      return probe.hash == slot.hash && probe.index.ResolveSlot(slot).extent->key.id == probe.id;
    }
  };
  struct InstanceBlobs {
    boost::unordered_flat_set<Slot, SlotFunctions, SlotFunctions> slots;
    uint64_t bytes = 0;
  };

  uint32_t ComputeHash(RequestId id) const;
  ExtentReference ResolveSlot(const Slot& slot) const;
  std::shared_ptr<PackFile> Acquire(PackId id);

  const uint64_t salt_;
  boost::unordered_flat_map<PackId, std::shared_ptr<PackFile>> packs_;
  PackId next_pack_ = 1;
  boost::unordered_flat_map<GroupInstance, InstanceBlobs> instances_;
  uint64_t spare_page_count_ = 0;

  // No acquired pack is in these.
  std::set<std::pair<uint32_t, PackId>> reusable_packs_;  // By their reusable pages.
  std::set<PackId> growing_packs_;
  std::set<PackId> reclaimable_packs_;
  PackId reclaimed_pack_ = 0;
};

}  // namespace kaskade
