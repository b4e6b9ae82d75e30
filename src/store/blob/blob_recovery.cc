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
    KASKADE_RETURN_IF_ERROR(!state.ListRelatives(*instance).empty() ? context.file_system.SyncDirectory(directory)
                                                                    : context.file_system.Remove(directory));
  }
  if (GetFileSize(context.layout.unknown_blob_mark()).code() == StatusCode::kNotFound) {
    KASKADE_RETURN_IF_ERROR(context.packs->RemoveInstance(kUnknownInstance));
  }
  for (const GroupInstance instance : context.packs->ListInstances()) {
    if (instance == kUnknownInstance || !state.ListRelatives(instance).empty()) continue;
    // An extent still names its first instance after a salvage has moved it to another.
    KASKADE_RETURN_IF_ERROR(context.packs->KeepUnknownBlobs(rebuilt_blobs[instance]));
    KASKADE_RETURN_IF_ERROR(context.packs->RemoveInstance(instance));
  }
  return {};
}

// A crash may have torn a provisional blob, or lost its registration. A registration shows that it was whole.
// The BlobStore journals the lost ones later, since a full disk would prevent that now.
Status ResolveProvisionalBlobs(StoreState& state) {
  StoreContext& context = state.context;
  const std::set<BlobKey> registrations = std::exchange(state.replayed_registrations, {});
  std::map<GroupInstance, std::set<RequestId>> unknown_blobs;
  for (const BlobKey& key : context.packs->ListProvisionalBlobs()) {
    if (state.ListRelatives(key.instance).empty() || registrations.contains(key)) continue;
    if (!state.FindClaimedSize(key) && !state.released_blobs.contains(key)) unknown_blobs[key.instance].insert(key.id);
  }
  std::vector<BlobKey> torn_blobs;
  for (auto& [instance, blobs] : unknown_blobs) {
    EraseUsedBlobs(state, instance, blobs);
    for (const RequestId blob : blobs) {
      const BlobKey key{instance, blob};
      const uint64_t size = context.packs->FindSize(key).value_or(0);
      if (VerifyBlobRange(context, key, size, 0, UINT32_MAX).code() == StatusCode::kCorrupted) {
        torn_blobs.push_back(key);
      } else {
        for (GroupStorage* group : state.ListRelatives(instance)) group->unused_blobs[blob] = size;
      }
    }
  }
  return context.packs->Remove(torn_blobs);
}

// That happens if a pack was unreadable when one of its blobs was released.
bool HasSurplusPackedBlobs(const StoreState& state, GroupInstance instance, const RecordCounts& counts) {
  const std::set<RequestId> claimed_blobs = state.ListClaimedBlobs(instance);
  std::vector<RequestId> other_blobs(claimed_blobs.begin(), claimed_blobs.end());
  for (auto blob = state.released_blobs.lower_bound({instance, {}});
       blob != state.released_blobs.end() && blob->first.instance == instance; ++blob) {
    other_blobs.push_back(blob->first.id);
  }
  return state.context.packs->GetTotals(instance, other_blobs).count > counts.GetBlobCount();
}

// Registers the blobs whose registration was lost, or whose removal was undone, so that they expire unless they are
// used.
Status RegisterUnknownBlobs(StoreState& state, GroupInstance instance, std::span<const BlobKey> rebuilt_blobs) {
  StoreContext& context = state.context;
  std::set<RequestId> used_blobs;
  std::set<RequestId> logged_blobs;
  for (GroupStorage* group : state.ListRelatives(instance)) {
    group->records.Scan({.limit = SIZE_MAX}, [&](const RecordView& record) {
      if (record.blob) used_blobs.insert(*record.blob);
      return true;
    });
    for (const TailEntry& entry : group->tail) logged_blobs.insert(entry.record->Parse().blob.value_or(RequestId()));
  }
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
    if (used_blobs.contains(key.id) || state.FindClaimedSize(key) || state.released_blobs.contains(key)) continue;
    const Result<uint64_t> size = FindBlobSize(context, key);
    if (size.code() == StatusCode::kNotFound) continue;
    if (!size.ok()) return size.status();
    for (const GroupStorage* group : state.ListRelatives(instance)) {
      state.Commit(
          {.kind = OperationKind::kRegisterBlob, .group = group->header.id, .request = key.id, .blob_size = *size});
    }
  }
  return {};
}

// A removal is not journaled, so a start releases blobs that are long gone. They would count as unclaimed.
void ForgetRemovedBlobs(StoreState& state, GroupInstance instance) {
  std::set<RequestId> kept_blobs;  // They may be in a pack that is unreadable for now.
  for (GroupStorage* group : state.ListRelatives(instance)) {
    group->records.Scan({.kind = ScanQuery::Kind::kMissing, .limit = SIZE_MAX}, [&](const RecordView& record) {
      if (record.blob) kept_blobs.insert(*record.blob);
      return true;
    });
  }
  for (auto blob = state.released_blobs.lower_bound({instance, {}});
       blob != state.released_blobs.end() && blob->first.instance == instance;) {
    const bool is_removed = !kept_blobs.contains(blob->first.id) &&
                            FindBlobSize(state.context, blob->first).code() == StatusCode::kNotFound;
    if (is_removed) state.forgotten_blobs.Add(blob->first);
    blob = is_removed ? state.released_blobs.erase(blob) : std::next(blob);
  }
}

}  // namespace

void EraseUsedBlobs(const StoreState& state, GroupInstance instance, std::set<RequestId>& blobs) {
  for (GroupStorage* group : state.ListRelatives(instance)) {
    if (blobs.empty()) return;
    std::vector<std::pair<std::string, RequestId>> users;
    group->records.Scan({.limit = SIZE_MAX}, [&](const RecordView& record) {
      if (record.blob && blobs.contains(*record.blob)) users.emplace_back(record.key, *record.blob);
      return true;
    });
    for (const auto& [key, blob] : users) {
      if (!group->records.Find(key)->missing) blobs.erase(blob);
    }
  }
}

Status RecoverBlobs(StoreState& state, bool has_lost_state, std::span<const BlobKey> rebuilt_blobs) {
  StoreContext& context = state.context;
  KASKADE_RETURN_IF_ERROR(context.file_system.RemoveEntries(context.layout.staging(), [&](const auto& path) {
    return !GetFileSize(context.layout.GetChecksumPath(path)).ok();
  }));
  BlobsByInstance rebuilt_by_instance;
  for (const BlobKey& key : rebuilt_blobs) rebuilt_by_instance[key.instance].push_back(key);
  state.damage_suspected |= !rebuilt_blobs.empty();
  KASKADE_RETURN_IF_ERROR(RemoveBlobsOfDeletedGroups(state, rebuilt_by_instance));
  KASKADE_RETURN_IF_ERROR(ResolveProvisionalBlobs(state));
  for (const auto& [instance, counts] : state.CountRecordsByBlobInstance()) {
    const bool is_damaged = std::ranges::any_of(state.ListRelatives(instance), &GroupStorage::IsDamaged);
    if (has_lost_state || is_damaged || rebuilt_by_instance.contains(instance) ||
        HasSurplusPackedBlobs(state, instance, counts)) {
      KASKADE_RETURN_IF_ERROR(RegisterUnknownBlobs(state, instance, rebuilt_by_instance[instance]));
    }
    if (is_damaged) ForgetRemovedBlobs(state, instance);
  }
  for (const auto& [id, group] : state.groups) {
    const GroupInstance instance = group->blob_instance;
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
