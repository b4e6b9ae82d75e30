// MemoryStore's mutations.

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "memory_store/memory_store.h"

namespace kaskade {

template <typename GroupChange>
void MemoryStore::Mutate(GroupId group, GroupChange change) {
  CheckOverlap(group);
  const uint64_t live_bytes = capacity_bytes_ ? CountLiveBytes() : 0;
  change(image_.groups[group]);
  if (capacity_bytes_) garbage_bytes_ += live_bytes - std::min(live_bytes, CountLiveBytes());
  pending_changes_.push_back({++image_.sequence, false, [group, change = std::move(change)](MemoryImage& image) {
                                change(image.groups[group]);
                              }});
}

void MemoryStore::CheckOverlap(GroupId group) const {
  KASKADE_CHECK(image_.groups.contains(group) || image_.ResolveGroup(group, image_.tree) == std::vector{group});
}

void MemoryStore::ChangeInBackground(Change change, bool survives_crash) {
  change(image_);
  if (survives_crash) change(durable_image_);
  pending_changes_.push_back({image_.sequence + 1, survives_crash, std::move(change)});
}

void MemoryStore::RetainPayload(GroupId group, std::string_view key) {
  const MemoryObject* object = GetGroup(group).FindObject(key);
  if (object == nullptr || object->stored.missing || object->stored.record.kind != EntryKind::kPut) return;
  const std::optional<RequestId>& blob = object->stored.record.blob;
  replaced_payloads_[object->stored.location] = blob ? *FindBlob(group, *blob) : object->payload;
  if (blob) replaced_blobs_[{group, *blob}] = *FindBlob(group, *blob);
}

void MemoryStore::DiscardPayload(GroupId group, const MemoryObject* object, std::optional<RequestId> blob) {
  if (object != nullptr) RetainPayload(group, object->stored.record.key);
  if (blob) replaced_blobs_.erase({group, *blob});
  ChangeInBackground([group, blob, key = object != nullptr ? object->stored.record.key : ""](MemoryImage& image) {
    if (blob) image.groups[group].blobs.erase(*blob);
    if (MemoryObject* damaged = image.groups[group].FindObject(key)) {
      damaged->stored.missing = true;
      damaged->payload = {};
    }
  });
}

void MemoryStore::AppendEntry(GroupId group, const LogEntry& entry) {
  KASKADE_CHECK(!entry.payload || (entry.record.HasInlinePayload() && entry.payload->size() == entry.record.size));
  Mutate(group, [entry](MemoryGroup& state) { state.AppendEntry(entry); });
}

void MemoryStore::ApplyTailEntry(GroupId group, const LogEntry& entry, bool keeps_blob) {
  const ObjectRecord& record = entry.record;
  const std::deque<LogEntry>& tail = GetGroup(group).tail;
  KASKADE_CHECK(!tail.empty());
  const bool has_payload =
      record.blob ? HasCompleteBlob(group, *record.blob) : tail.front().payload.has_value() || record.size == 0;
  const bool missing = record.kind == EntryKind::kPut && !has_payload;
  entry.VisitChanges([&](const ObjectRecord& change) { RetainPayload(group, change.key); });
  Mutate(group, [entry, missing, keeps_blob, location = image_.sequence + 1](MemoryGroup& state) {
    state.ApplyEntry(entry, missing, keeps_blob, location);
  });
  if (record.kind == EntryKind::kRefusal && !keeps_blob && GetGroup(group).FindBlobUser(entry.request) == nullptr) {
    incomplete_blobs_.erase({group, entry.request});
  }
}

void MemoryStore::InstallObject(GroupId group, const ObjectRecord& record, bool replace_newer, const Bytes& payload) {
  KASKADE_CHECK(record.ChangesKey());
  if (const MemoryObject* current = GetGroup(group).FindObject(record.key)) {
    const LogPosition position = current->stored.record.position;
    if (position == record.position || (position.index > record.position.index && !replace_newer)) return;
  }
  const bool has_payload = record.blob ? HasCompleteBlob(group, *record.blob) : record.size == payload.size();
  KASKADE_CHECK(payload.empty() ||
                (record.HasInlinePayload() && has_payload && ComputeCrc32c(payload.view()) == record.crc32c));
  const MemoryObject object{{record, record.kind == EntryKind::kPut && !has_payload, image_.sequence + 1}, {payload}};
  RetainPayload(group, record.key);
  Mutate(group, [object](MemoryGroup& state) { state.SetObject(object); });
}

void MemoryStore::EraseRecord(GroupId group, std::string_view key) {
  RetainPayload(group, key);
  Mutate(group, [key = std::string(key)](MemoryGroup& state) { state.EraseObject(key); });
}

void MemoryStore::ReleaseUnusedBlob(GroupId group, RequestId blob) {
  Mutate(group, [blob](MemoryGroup& state) { state.DeleteBlobIfUnused(blob); });
}

void MemoryStore::InstallSnapshot(GroupId group, const GroupSnapshot& snapshot) {
  Mutate(group, [snapshot](MemoryGroup& state) {
    if (!snapshot.KeepsTailOf(state.snapshot)) state.tail.clear();
    state.snapshot = snapshot;
  });
}

void MemoryStore::TrimResults(GroupId group, LogIndex through_index, uint64_t result_horizon_unix_us) {
  Mutate(group, [=](MemoryGroup& state) {
    std::erase_if(state.snapshot.results,
                  [&](const RequestResult& result) { return result.position.index <= through_index; });
    state.snapshot.result_horizon_unix_us = result_horizon_unix_us;
  });
}

void MemoryStore::PurgeTombstones(GroupId group, LogIndex purge_horizon) {
  Mutate(group, [=](MemoryGroup& state) {
    state.snapshot.purge_horizon = std::max(state.snapshot.purge_horizon, purge_horizon);
  });
}

void MemoryStore::RepairPayload(GroupId group, std::string_view key, LogPosition position, const Bytes& payload) {
  const MemoryObject* current = GetGroup(group).FindObject(key);
  if (current == nullptr || !current->stored.missing || current->stored.record.position != position) return;
  const ObjectRecord& record = current->stored.record;
  if (record.blob && !HasCompleteBlob(group, *record.blob)) return;
  KASKADE_CHECK(record.blob || (payload.size() == record.size && ComputeCrc32c(payload.view()) == record.crc32c));
  const MemoryObject object{{record, false, image_.sequence + 1}, {payload}};
  Mutate(group, [object](MemoryGroup& state) { state.SetObject(object); });
}

void MemoryStore::EvictPayload(GroupId group, std::string_view key) {
  const MemoryObject* current = GetGroup(group).FindObject(key);
  KASKADE_CHECK(current != nullptr && !current->stored.missing && current->stored.record.size != 0);
  const ObjectRecord record = current->stored.record;
  const auto shares_blob = [&](const auto& item) {
    return record.blob && item.first != record.key && item.second.stored.record.blob == record.blob;
  };
  if (std::ranges::any_of(GetGroup(group).objects, shares_blob)) return;
  RetainPayload(group, key);
  Mutate(group, [object = MemoryObject{{record, true, image_.sequence + 1}}](MemoryGroup& state) {
    state.SetObject(object);
    if (object.stored.record.blob) state.blobs.erase(*object.stored.record.blob);
  });
}

void MemoryStore::RepairTailEntry(GroupId group, const LogEntry& entry) {
  KASKADE_CHECK(entry.payload && ComputeCrc32c(entry.payload->view()) == entry.record.crc32c);
  Mutate(group, [entry](MemoryGroup& state) {
    LogEntry& damaged = state.tail.at(entry.index() - state.snapshot.applied.index - 1);
    KASKADE_CHECK(damaged.record == entry.record && damaged.LacksPayload());
    damaged.payload = entry.payload;
  });
}

void MemoryStore::DeleteGroup(GroupId group) {
  for (const auto& [key, object] : GetGroup(group).objects) RetainPayload(group, key);
  image_.groups.erase(group);
  pending_changes_.push_back({++image_.sequence, false, [group](MemoryImage& image) { image.groups.erase(group); }});
  const auto is_in_group = [group](const auto& item) { return item.first.first == group; };
  std::erase_if(incomplete_blobs_, is_in_group);
  std::erase_if(replaced_blobs_, is_in_group);
}

// A claim is a copy here, so no record cancels the sibling's.
void MemoryStore::ForkGroup(GroupId parent, GroupTree tree) {
  KASKADE_CHECK(tree.CanSplit(parent) && (image_.tree.root_count == 0 || image_.tree == tree));
  KASKADE_CHECK(image_.ResolveGroup(parent, tree) == std::vector{parent});
  // A blob that is completed for a child needs a group in each image.
  const auto create_parent = [=](MemoryImage& image) {
    for (const GroupId group : image.ResolveGroup(parent, tree)) image.groups.try_emplace(group);
  };
  ChangeInBackground(create_parent, /*survives_crash=*/true);
  image_.ForkGroup(parent, tree);
  pending_changes_.push_back({++image_.sequence, false, [=](MemoryImage& image) { image.ForkGroup(parent, tree); }});
  const auto copy_to_children = [&](auto& blobs) {
    for (auto blob = blobs.lower_bound({parent, RequestId()}); blob != blobs.end() && blob->first.first == parent;) {
      for (const GroupId child : tree.GetChildren(parent)) blobs[{child, blob->first.second}] = blob->second;
      blob = blobs.erase(blob);
    }
  };
  copy_to_children(incomplete_blobs_);
  copy_to_children(replaced_blobs_);
}

}  // namespace kaskade
