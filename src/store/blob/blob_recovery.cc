#include "store/blob/blob_recovery.h"

#include <set>

#include "base/status.h"
#include "store/blob/pack_store.h"
#include "store/blob/stored_blobs.h"

namespace kaskade {
namespace {

using BlobsByInstance = std::map<GroupInstance, std::vector<BlobKey>>;

Status RemoveBlobsOfDeletedGroups(StoreState& state, BlobsByInstance& rebuilt_blobs) {
  StoreContext& context = state.context;
  const auto directories = ListDirectory(context.layout.blobs());
  if (!directories.ok()) return directories.status();
  for (const auto& directory : *directories) {
    const std::optional<GroupInstance> instance = ParseBlobDirectory(directory);
    if (!instance) continue;
    // The previous process may have renamed or deleted a file without syncing its directory.
    KASKADE_RETURN_IF_ERROR(state.FindInstance(*instance) != nullptr ? context.file_system.SyncDirectory(directory)
                                                                     : context.file_system.Remove(directory));
  }
  if (GetFileSize(context.layout.unknown_blob_mark()).code() == StatusCode::kNotFound) {
    KASKADE_RETURN_IF_ERROR(context.packs->RemoveInstance(kUnknownInstance));
  }
  for (const GroupInstance instance : context.packs->ListInstances()) {
    if (instance == kUnknownInstance || state.FindInstance(instance) != nullptr) continue;
    // An extent still names its first instance after a salvage has moved it to another.
    KASKADE_RETURN_IF_ERROR(context.packs->KeepUnknownBlobs(rebuilt_blobs[instance]));
    KASKADE_RETURN_IF_ERROR(context.packs->RemoveInstance(instance));
  }
  return {};
}

// Removes from `blobs` those that a record uses and has.
void EraseUsedBlobs(GroupStorage& group, std::set<RequestId>& blobs) {
  if (blobs.empty()) return;
  std::vector<std::pair<std::string, RequestId>> users;
  group.records.Scan({.limit = SIZE_MAX}, [&](const RecordView& record) {
    if (record.blob && blobs.contains(*record.blob)) users.emplace_back(record.key, *record.blob);
    return true;
  });
  for (const auto& [key, blob] : users) {
    if (!group.records.Find(key)->missing) blobs.erase(blob);
  }
}

// A crash may have torn a provisional blob, or lost its registration. A registration shows that it was whole.
// The BlobStore journals the lost ones later, since a full disk would prevent that now.
Status ResolveProvisionalBlobs(StoreState& state) {
  StoreContext& context = state.context;
  const std::set<BlobKey> registrations = std::exchange(state.replayed_registrations, {});
  std::map<GroupId, std::set<RequestId>> unknown_blobs;
  for (const BlobKey& key : context.packs->ListProvisionalBlobs()) {
    const GroupStorage* group = state.FindInstance(key.instance);
    if (group == nullptr || registrations.contains(key)) continue;
    if (!group->unused_blobs.contains(key.id) && !state.released_blobs.contains(key))
      unknown_blobs[group->header.id].insert(key.id);
  }
  std::vector<BlobKey> torn_blobs;
  for (auto& [id, blobs] : unknown_blobs) {
    GroupStorage* group = state.FindGroup(id);
    EraseUsedBlobs(*group, blobs);
    for (const RequestId blob : blobs) {
      const BlobKey key{group->header.instance, blob};
      const uint64_t size = context.packs->FindSize(key).value_or(0);
      if (VerifyBlobRange(context, key, size, 0, UINT32_MAX).code() == StatusCode::kCorrupted) {
        torn_blobs.push_back(key);
      } else {
        group->unused_blobs[blob] = size;
      }
    }
  }
  return context.packs->Remove(torn_blobs);
}

// That happens if a pack was unreadable when one of its blobs was released.
bool HasSurplusPackedBlobs(const StoreState& state, const GroupStorage& group) {
  const GroupInstance instance = group.header.instance;
  std::vector<RequestId> other_blobs;
  for (const auto& [blob, size] : group.unused_blobs) other_blobs.push_back(blob);
  for (auto blob = state.released_blobs.lower_bound({instance, {}});
       blob != state.released_blobs.end() && blob->first.instance == instance; ++blob) {
    other_blobs.push_back(blob->first.id);
  }
  const RecordCounts& counts = group.records.counts();
  return state.context.packs->GetTotals(instance, other_blobs).count >
         counts.missing_or_blob_count - counts.missing_count;
}

// Registers the blobs whose registration was lost, or whose removal was undone, so that they expire unless they are
// used.
Status RegisterUnknownBlobs(StoreState& state, GroupStorage& group, std::span<const BlobKey> rebuilt_blobs) {
  StoreContext& context = state.context;
  const GroupInstance instance = group.header.instance;
  std::set<RequestId> used_blobs;
  group.records.Scan({.limit = SIZE_MAX}, [&](const RecordView& record) {
    if (record.blob) used_blobs.insert(*record.blob);
    return true;
  });
  std::set<RequestId> logged_blobs;
  for (const TailEntry& entry : group.tail) logged_blobs.insert(entry.record->Parse().blob.value_or(RequestId()));
  // Without its entry, an extent may be from a write that a crash has torn, or partly overwritten after its removal.
  std::vector<BlobKey> broken_blobs;
  for (const BlobKey& key : rebuilt_blobs) {
    const std::optional<uint64_t> size = context.packs->FindSize(key);
    if (!size || used_blobs.contains(key.id) || logged_blobs.contains(key.id)) continue;
    if (VerifyBlobRange(context, key, *size, 0, UINT32_MAX).code() == StatusCode::kCorrupted)
      broken_blobs.push_back(key);
  }
  KASKADE_RETURN_IF_ERROR(context.packs->Remove(broken_blobs));

  std::vector<BlobKey> keys = context.packs->ListBlobs(instance);
  KASKADE_RETURN_IF_ERROR(VisitDirectory(context.layout.GetBlobDirectory(instance), [&](const auto& path) {
    if (const std::optional<RequestId> blob = ParseBlobPath(path)) keys.push_back({instance, *blob});
  }));
  for (const BlobKey& key : keys) {
    if (used_blobs.contains(key.id) || group.unused_blobs.contains(key.id) || state.released_blobs.contains(key))
      continue;
    const Result<uint64_t> size = FindBlobSize(context, key);
    if (size.code() == StatusCode::kNotFound) continue;
    if (!size.ok()) return size.status();
    state.Commit(
        {.kind = OperationKind::kRegisterBlob, .group = group.header.id, .request = key.id, .blob_size = *size});
  }
  return {};
}

// A removal is not journaled, so a start releases blobs that are long gone. They would count as unclaimed.
void ForgetRemovedBlobs(StoreState& state, GroupStorage& group) {
  const GroupInstance instance = group.header.instance;
  std::set<RequestId> kept_blobs;  // They may be in a pack that is unreadable for now.
  group.records.Scan({.kind = ScanQuery::Kind::kMissing, .limit = SIZE_MAX}, [&](const RecordView& record) {
    if (record.blob) kept_blobs.insert(*record.blob);
    return true;
  });
  for (auto blob = state.released_blobs.lower_bound({instance, {}});
       blob != state.released_blobs.end() && blob->first.instance == instance;) {
    const bool is_removed = !kept_blobs.contains(blob->first.id) &&
                            FindBlobSize(state.context, blob->first).code() == StatusCode::kNotFound;
    if (is_removed) state.forgotten_blobs.Add(blob->first);
    blob = is_removed ? state.released_blobs.erase(blob) : std::next(blob);
  }
}

}  // namespace

Status RecoverBlobs(StoreState& state, bool has_lost_state, std::span<const BlobKey> rebuilt_blobs) {
  StoreContext& context = state.context;
  KASKADE_RETURN_IF_ERROR(
      context.file_system.RemoveEntries(context.layout.staging(), [](const auto& /*path*/) { return true; }));
  BlobsByInstance rebuilt_by_instance;
  for (const BlobKey& key : rebuilt_blobs) rebuilt_by_instance[key.instance].push_back(key);
  state.damage_suspected |= !rebuilt_blobs.empty();
  KASKADE_RETURN_IF_ERROR(RemoveBlobsOfDeletedGroups(state, rebuilt_by_instance));
  KASKADE_RETURN_IF_ERROR(ResolveProvisionalBlobs(state));
  for (const auto& [id, group] : state.groups) {
    const GroupInstance instance = group->header.instance;
    if (has_lost_state || group->IsDamaged() || rebuilt_by_instance.contains(instance) ||
        HasSurplusPackedBlobs(state, *group)) {
      KASKADE_RETURN_IF_ERROR(RegisterUnknownBlobs(state, *group, rebuilt_by_instance[instance]));
    }
    if (group->IsDamaged()) ForgetRemovedBlobs(state, *group);
    // A crash may have come between a blob's registration and its publication. Each start finds that again, so it is
    // not journaled, which a full disk would prevent.
    std::erase_if(group->unused_blobs, [&](const auto& blob) {
      state.forgotten_blobs.Add({instance, blob.first});
      return FindBlobSize(context, {instance, blob.first}).code() == StatusCode::kNotFound;
    });
  }
  return context.file_system.SyncDirectory(context.layout.blobs());
}

}  // namespace kaskade
