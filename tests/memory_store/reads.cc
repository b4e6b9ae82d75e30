// MemoryStore's lookups, scans and payload reads.

#include <algorithm>

#include "base/check.h"
#include "base/status.h"
#include "memory_store/memory_store.h"
#include "store/chunk.h"

namespace kaskade {

const MemoryGroup& MemoryStore::GetGroup(GroupId group) const {
  static const MemoryGroup kEmptyGroup;
  const MemoryGroup* found = image_.FindGroup(group);
  return found != nullptr ? *found : kEmptyGroup;
}

std::optional<StoredObject> MemoryStore::Lookup(GroupId group, std::string_view key) {
  const MemoryObject* object = GetGroup(group).FindObject(key);
  return object != nullptr ? std::optional(object->stored) : std::nullopt;
}

std::vector<ObjectRecord> MemoryStore::ScanInIndexOrder(GroupId group, LogIndex after_index, size_t limit,
                                                        bool only_missing) const {
  std::vector<ObjectRecord> records;
  for (const auto& [key, object] : GetGroup(group).objects) {
    if (object.stored.record.position.index > after_index && (object.stored.missing || !only_missing)) {
      records.push_back(object.stored.record);
    }
  }
  std::ranges::stable_sort(records, {}, [](const ObjectRecord& record) { return record.position.index; });
  size_t count = std::min(records.size(), limit);
  while (count != 0 && count < records.size() && records[count].position.index == records[count - 1].position.index)
    ++count;
  records.resize(count);
  return records;
}

std::vector<ObjectRecord> MemoryStore::ScanByIndex(GroupId group, LogIndex after_index, size_t limit) {
  return ScanInIndexOrder(group, after_index, limit, false);
}

std::vector<ObjectRecord> MemoryStore::ScanMissing(GroupId group, LogIndex after_index, size_t limit) {
  return ScanInIndexOrder(group, after_index, limit, true);
}

std::vector<ObjectRecord> MemoryStore::ScanByKey(GroupId group, std::string_view prefix, std::string_view start_after,
                                                 size_t limit) {
  size_t count = 0;
  const auto select = [&](std::string_view /*key*/, bool is_put) {
    if (!is_put) return KeyAction::kSkip;
    return count++ < limit ? KeyAction::kCopy : KeyAction::kStop;
  };
  return ScanKeys(group, prefix, start_after, /*may_wait=*/true, select).records;
}

// Without `may_wait` it stops after one key, as if the next were in another block on disk.
KeyScan MemoryStore::ScanKeys(GroupId group, std::string_view prefix, std::string_view start_after, bool may_wait,
                              const KeySelector& select) {
  KeyScan scan;
  const auto& objects = GetGroup(group).objects;
  auto next = prefix > start_after ? objects.lower_bound(prefix) : objects.upper_bound(start_after);
  for (; next != objects.end() && next->first.starts_with(prefix) && !scan.needs_prefetch; ++next) {
    const ObjectRecord& record = next->second.stored.record;
    const KeyAction action = select(next->first, record.kind == EntryKind::kPut);
    if (action == KeyAction::kStop) break;
    if (action == KeyAction::kCopy) scan.records.push_back(record);
    scan.needs_prefetch = !may_wait;
  }
  return scan;
}

uint64_t MemoryStore::GetMissingCount(GroupId group) const {
  return std::ranges::count_if(GetGroup(group).objects, [](const auto& item) { return item.second.stored.missing; });
}

void MemoryStore::DeliverRange(const MemoryPayload& payload, uint64_t offset, uint32_t length, ReadCallback done) {
  RunCallback([payload, offset, length, done = std::move(done)] {
    if (payload.is_corrupt) return done(MakeError(StatusCode::kCorrupted, "the payload fails its checksum"));
    done(SliceChunk(payload.data, offset, length));
  });
}

void MemoryStore::ReadPackedPayloads(GroupId group, std::vector<ObjectReference> objects,
                                     std::function<void(PackedPayloads)> done) {
  PackedPayloads packed;
  std::string bytes;
  for (const ObjectReference& reference : objects) {
    uint32_t& size = packed.sizes.emplace_back();
    const MemoryObject* object = GetGroup(group).FindObject(reference.key);
    if (object == nullptr || object->stored.missing) continue;
    if (object->stored.record.position != reference.position || !object->stored.record.HasInlinePayload()) continue;
    if (object->payload.is_corrupt) {
      DiscardPayload(group, object, std::nullopt);
      continue;
    }
    size = static_cast<uint32_t>(object->payload.data.size());
    bytes += object->payload.data.view();
  }
  packed.chunk = MakeChunk(Bytes::Copy(bytes));
  RunCallback([packed = std::move(packed), done = std::move(done)] { done(packed); });
}

void MemoryStore::ReadPayload(GroupId group, const StoredObject& object, uint64_t offset, uint32_t length,
                              ReadCallback done) {
  KASKADE_CHECK(object.record.kind == EntryKind::kPut);
  if (object.missing) return done(Status(StatusCode::kNotFound, {}));
  const MemoryObject* current = GetGroup(group).FindObject(object.record.key);
  if (current == nullptr || current->stored.location != object.location || current->stored.missing) {
    const auto replaced = replaced_payloads_.find(object.location);
    KASKADE_CHECK(replaced != replaced_payloads_.end());
    return DeliverRange(replaced->second, offset, length, std::move(done));
  }
  if (object.record.blob) return ReadBlob(group, *object.record.blob, offset, length, std::move(done));
  const MemoryPayload payload = current->payload;
  if (payload.is_corrupt) DiscardPayload(group, current, std::nullopt);
  DeliverRange(payload, offset, length, std::move(done));
}

}  // namespace kaskade
