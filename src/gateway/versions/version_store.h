#pragma once

// Changes the existing versions of one key. Each change is one batch in that key's group, conditional on a record that
// proves that the bucket exists, so it needs no fence. Every function throws S3Error.

#include <functional>
#include <optional>
#include <vector>

#include "gateway/lifecycle/rule_permission.h"
#include "gateway/storage.h"
#include "gateway/versions/version_keys.h"

namespace kaskade::gateway {

// Returns the versions and delete markers, newest first: `count` of them unless there are fewer.
Task<std::vector<ObjectInfo>> ListKeyVersions(Storage& storage, const VersionKeys& keys, uint32_t count,
                                              std::optional<Version> older_than = std::nullopt);
// Returns the ID of the newest version if that is a delete marker.
Task<std::optional<Version>> FindCurrentMarker(Storage& storage, const VersionKeys& keys);

// Moves `object`, which is no pointer, to the version `null`. Returns the native version of the pointer that has
// replaced it, or nothing if another write has interfered. Its puts get `metadata` too. Requires: the bucket is
// versioned.
Task<std::optional<Version>> MoveToNullVersion(Storage& storage, const VersionKeys& keys, ObjectInfo object,
                                               Metadata metadata = Metadata());
// Returns once the object's key has been absent or a pointer, with the same requirement.
Task<> PreserveNullVersion(Storage& storage, const VersionKeys& keys);

// Deletes `version` if it is the copy that an interrupted MoveToNullVersion has left of the object at the object's key.
Task<> DeleteIfCopyOfUnmovedObject(Storage& storage, ObjectInfo version);

// Receives the record that is to be deleted, or nothing if the version does not exist, and throws to keep it.
using VersionCheck = std::function<void(const std::optional<ObjectInfo>&)>;
// Deletes a version for good. If it was the newest, the next becomes current. Returns whether it was a delete marker.
Task<bool> DeleteVersion(Storage& storage, const VersionKeys& keys, Version version_id, const VersionCheck& check);

// Deletes the versions for which `is_due` holds, and that are older than one of `successors` that exists and has lost
// no bytes. It may leave those behind an older readable version that stays, so each version must be a successor once.
Task<> DeleteOlderVersions(Storage& storage, RulePermission& permission, const VersionKeys& keys,
                           std::vector<ObjectInfo> successors, const std::function<bool(const ObjectInfo&)>& is_due);
// Deletes the key's only version if that is a delete marker, unless the marker guard has changed from `guard_version`.
Task<> DeleteExpiredMarker(Storage& storage, RulePermission& permission, const VersionKeys& keys,
                           Version guard_version);

}  // namespace kaskade::gateway
