// The model of disk space.

#include <algorithm>

#include "memory_store/memory_store.h"

namespace kaskade {

void MemoryStore::DenyCredit(std::optional<SpaceUse> use, uint64_t mutation_count) {
  denied_use_ = use;
  denial_sequence_ = image_.sequence + mutation_count;
}

void MemoryStore::LimitFreeBytes(std::optional<uint64_t> free_bytes, uint64_t reserve_bytes) {
  capacity_bytes_ = free_bytes ? std::optional(CountLiveBytes() + *free_bytes) : std::nullopt;
  reserve_bytes_ = reserve_bytes;
  garbage_bytes_ = 0;
}

uint64_t MemoryStore::CountLiveBytes() const {
  const auto count_record_bytes = [](const ObjectRecord& record) {
    return record.ChangesKey() ? 4 * (32 + record.key.size() + record.metadata.size()) : 0;
  };
  uint64_t bytes = 0;
  for (const auto& [id, group] : image_.groups) {
    for (const LogEntry& entry : group.tail)
      bytes += count_record_bytes(entry.record) + (entry.payload ? entry.payload->size() : 0);
    for (const auto& [key, object] : group.objects)
      bytes += count_record_bytes(object.stored.record) + object.payload.data.size();
    for (const auto& [blob, payload] : group.blobs) bytes += payload.data.size();
  }
  for (const auto& [blob, data] : incomplete_blobs_) bytes += data.size();
  return bytes;
}

int64_t MemoryStore::CountFreeBytes() const {
  return static_cast<int64_t>(capacity_bytes_.value() - CountLiveBytes() - garbage_bytes_);
}

SpaceState MemoryStore::GetSpaceState() const {
  if (!capacity_bytes_) return space_state_;
  const int64_t free_bytes = CountFreeBytes() + static_cast<int64_t>(garbage_bytes_);
  const auto has_credit = [&](SpaceUse use) { return ComputeCredit(use, free_bytes, reserve_bytes_, 0) != 0; };
  if (has_credit(SpaceUse::kNewPayload)) return space_state_;
  return has_credit(SpaceUse::kPayload) ? std::max(space_state_, SpaceState::kFull) : SpaceState::kExhausted;
}

uint64_t MemoryStore::GetCredit(SpaceUse use) const {
  if (use <= denied_use_ && image_.sequence >= denial_sequence_) return 0;
  if (IsDeniedByState(use, space_state_)) return 0;
  return capacity_bytes_ ? ComputeCredit(use, CountFreeBytes(), reserve_bytes_, reserve_bytes_) : available_bytes_;
}

}  // namespace kaskade
