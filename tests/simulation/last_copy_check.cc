#include "simulation/last_copy_check.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/quarantine/quarantine.h"
#include "simulation/describe.h"

namespace kaskade::simulation {
namespace {

// Each disk may have the key in a group of another depth.
const MemoryGroup* FindCopyOfKey(const MemoryImage& image, GroupTree tree, const std::string& key) {
  for (const auto& [group, copy] : image.groups) {
    if (IsPlacementGroup(group) && tree.ContainsHash(group, GetKeyHash(key))) return &copy;
  }
  return nullptr;
}

bool HoldsVersion(const MemoryImage& image, GroupTree tree, const ObjectRecord& record) {
  const MemoryGroup* copy = FindCopyOfKey(image, tree, record.key);
  if (copy == nullptr) return false;
  const MemoryObject* object = copy->FindObject(record.key);
  return (object != nullptr && object->stored.record == record) ||
         std::ranges::any_of(copy->tail, [&](const LogEntry& entry) {
           const ObjectRecord* change = entry.FindChange(record.key);
           return change != nullptr && *change == record;
         });
}

// A blob that the quarantine has yet to copy must still be in its group.
bool HasQuarantined(const MemoryImage& image, GroupTree tree, const ObjectRecord& record) {
  return std::ranges::any_of(std::array{kQuarantineGroup, kExpiringQuarantineGroup}, [&](GroupId area) {
    const MemoryGroup* versions = image.FindGroup(area);
    const MemoryObject* object =
        versions != nullptr ? versions->FindObject(MakeQuarantineKey({record.key, record.position})) : nullptr;
    const MemoryGroup* copy = FindCopyOfKey(image, tree, record.key);
    return object != nullptr &&
           (!object->stored.missing || (record.blob && copy != nullptr && copy->blobs.contains(*record.blob)));
  });
}

}  // namespace

void LastCopyCheck::HandleApply(NodeId node, GroupId group, const LogEntry& entry) {
  const MemoryGroup* copy = cluster_.nodes[node].GetImage().FindGroup(group);
  entry.VisitChanges([&](const ObjectRecord& record) {
    const MemoryObject* current = copy->FindObject(record.key);
    if (current != nullptr && current->stored.record.position.index < entry.index())
      superseded_.emplace(record.key, current->stored.record.position);
  });
}

void LastCopyCheck::HandleDrop(NodeId node, GroupId group, const ObjectRecord& record) const {
  const std::pair version(record.key, record.position);
  if (!acknowledged_.contains(version) || superseded_.contains(version)) return;
  const GroupTree tree = cluster_.GetMap().groups.GetTree();
  const auto holds_version = [&](const MemoryImage& image) { return HoldsVersion(image, tree, record); };
  // A fault that has destroyed the other copies is not this store's doing.
  if (std::ranges::any_of(cluster_.nodes, holds_version, &NodeProcess::GetImage) ||
      std::ranges::any_of(cluster_.destroyed_disks, [&](const auto& disk) { return holds_version(disk.second); }) ||
      (cluster_.rolled_back_disk && holds_version(cluster_.rolled_back_disk->second))) {
    return;
  }
  if (std::ranges::none_of(cluster_.nodes,
                           [&](const NodeProcess& holder) { return HasQuarantined(holder.GetImage(), tree, record); }))
    throw Failure("last copy: n{} erases the acknowledged {} of G{}", node, Describe(record), group);
  KASKADE_COVER("simulation: only a quarantine holds an acknowledged write");
}

}  // namespace kaskade::simulation
