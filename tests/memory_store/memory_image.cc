#include "memory_store/memory_image.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/instrumentation.h"
#include "store/fork.h"
#include "store/reserved_groups.h"

namespace kaskade {

void MemoryGroup::AppendEntry(const LogEntry& entry) {
  KASKADE_CHECK(entry.index() > snapshot.applied.index);
  KASKADE_CHECK(entry.index() <= snapshot.applied.index + tail.size() + 1);
  tail.resize(entry.index() - snapshot.applied.index - 1);
  tail.push_back(entry);
}

void MemoryGroup::ApplyEntry(const LogEntry& entry, bool missing, bool keeps_blob, uint64_t location) {
  KASKADE_CHECK(!tail.empty() && tail.front().record == entry.record &&
                std::ranges::equal(tail.front().GetSideRecords(), entry.GetSideRecords()));
  const ObjectRecord& record = entry.record;
  snapshot.applied = record.position;
  if (entry.request != RequestId()) {
    snapshot.results.push_back({record.position, entry.request, entry.issued_unix_us, entry.result});
  }
  if (record.kind == EntryKind::kRefusal && !keeps_blob) DeleteBlobIfUnused(entry.request);
  tail.front().VisitChanges([&](const ObjectRecord& change) {
    const MemoryObject* current = FindObject(change.key);
    if (current != nullptr && current->stored.record.position.index >= entry.index()) {
      if (change.blob) DeleteBlobIfUnused(*change.blob);
    } else if (change.key == record.key) {
      SetObject({{change, missing, location}, {tail.front().payload.value_or(Bytes())}});
    } else {
      SetObject({{change}});
    }
  });
  tail.pop_front();
}

void MemoryGroup::SetObject(MemoryObject object) {
  MemoryObject& current = objects[object.stored.record.key];
  const std::optional<RequestId> replaced_blob = current.stored.record.blob;
  current = std::move(object);
  if (replaced_blob) DeleteBlobIfUnused(*replaced_blob);
}

void MemoryGroup::EraseObject(std::string_view key) {
  const auto found = objects.find(key);
  if (found == objects.end()) return;
  const std::optional<RequestId> blob = found->second.stored.record.blob;
  objects.erase(found);
  if (blob) DeleteBlobIfUnused(*blob);
}

void MemoryGroup::DeleteBlobIfUnused(RequestId blob) {
  if (blobs.contains(blob) && FindBlobUser(blob) == nullptr) blobs.erase(blob);
}

MemoryGroup MemoryGroup::MakeChild(HashRange range) const {
  MemoryGroup child = *this;
  for (LogEntry& entry : child.tail) RestrictEntry(entry, range);
  for (const auto& [key, object] : objects) {
    if (!IsKeyInRange(key, range)) child.EraseObject(key);
  }
  return child;
}

const MemoryObject* MemoryGroup::FindObject(std::string_view key) const {
  const auto found = objects.find(key);
  return found == objects.end() ? nullptr : &found->second;
}

MemoryObject* MemoryGroup::FindObject(std::string_view key) {
  const auto found = objects.find(key);
  return found == objects.end() ? nullptr : &found->second;
}

const MemoryObject* MemoryGroup::FindBlobUser(RequestId blob) const {
  for (const auto& [key, object] : objects) {
    if (object.stored.record.blob == blob) return &object;
  }
  return nullptr;
}

const MemoryGroup* MemoryImage::FindGroup(GroupId group) const {
  const auto found = groups.find(group);
  return found == groups.end() ? nullptr : &found->second;
}

void MemoryImage::ForkGroup(GroupId parent, GroupTree fork_tree) {
  tree = fork_tree;
  const MemoryGroup stored = std::move(groups[parent]);
  groups.erase(parent);
  const auto [lower, upper] = tree.GetChildren(parent);
  groups[lower] = stored.MakeChild(tree.GetRange(lower));
  MemoryGroup& child = groups[upper] = stored.MakeChild(tree.GetRange(upper));
  if (KASKADE_PLANTED_BUG("blob_goes_to_one_child"))
    std::erase_if(child.blobs, [&](const auto& blob) { return child.FindBlobUser(blob.first) == nullptr; });
}

std::vector<GroupId> MemoryImage::ResolveGroup(GroupId group, GroupTree group_tree) const {
  std::vector<GroupId> related;
  for (const auto& [stored, state] : groups) {
    if (group_tree.root_count != 0 && IsPlacementGroup(std::max(stored, group)) && group_tree.AreRelated(stored, group))
      related.push_back(stored);
  }
  return related.empty() ? std::vector{group} : related;
}

}  // namespace kaskade
