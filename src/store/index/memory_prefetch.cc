#include "store/index/memory_prefetch.h"

#include <boost/container/static_vector.hpp>

#include "base/prefetch.h"

namespace kaskade {
namespace {

struct KeyLookup {
  const KeyAccess* access = nullptr;
  const GroupStorage* group = nullptr;
  size_t hash = 0;
  const CachedRecord* record = nullptr;
};

}  // namespace

// Each loop follows one more pointer for all keys.
void PrefetchStoreMemory(const StoreState& state, const PayloadCache& payload_cache,
                         std::span<const KeyAccess> accesses) {
  boost::container::static_vector<KeyLookup, kMaxKeyAccessCount> lookups;
  for (const KeyAccess& access : accesses) {
    const GroupStorage* group = state.FindGroup(access.group);
    if (group == nullptr) continue;
    access.kind == KeyAccess::Kind::kRead ? group->records.PrefetchForFind() : PrefetchObject(*group);
    lookups.push_back({&access, group});
  }
  for (KeyLookup& lookup : lookups) lookup.hash = RecordTable::ComputeHash(lookup.access->key);
  for (const KeyLookup& lookup : lookups) {
    const GroupStorage& group = *lookup.group;
    if (lookup.access->kind == KeyAccess::Kind::kRead) payload_cache.PrefetchSlot(lookup.hash);
    if (lookup.access->kind == KeyAccess::Kind::kRead || group.tail.empty()) continue;
    PrefetchObject(group.tail.front());
    PrefetchObject(group.tail.back());
  }
  // The hash table has no prefetch call. This loop is so short that the CPU runs several of its lookups at once.
  for (KeyLookup& lookup : lookups) {
    if (!lookup.access->key.empty()) lookup.record = lookup.group->records.FindByHash(lookup.hash);
  }
  for (const KeyLookup& lookup : lookups) {
    if (lookup.record != nullptr) lookup.record->PrefetchMemory();
    if (lookup.access->kind != KeyAccess::Kind::kApply) continue;
    if (const CachedRecord* entry = lookup.group->FindTailRecord(lookup.access->index)) entry->PrefetchMemory();
  }
  for (const KeyLookup& lookup : lookups) {
    if (lookup.record == nullptr || lookup.access->kind != KeyAccess::Kind::kRead) continue;
    payload_cache.PrefetchPayload(lookup.hash, lookup.record->location);
  }
}

}  // namespace kaskade
