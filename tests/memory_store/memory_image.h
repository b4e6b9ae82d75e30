#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "store/store.h"

namespace kaskade {

struct MemoryPayload {
  Bytes data;
  bool is_corrupt = false;  // A read will find that it fails its checksum.
};

struct MemoryObject {
  StoredObject stored;
  MemoryPayload payload;  // Empty for a blob.
};

// What a MemoryStore holds for one group. The mutators are those of Store, with `missing` and `location` decided by the
// caller, so that replaying them gives the same result.
struct MemoryGroup {
  GroupSnapshot snapshot;
  std::deque<LogEntry> tail;
  std::map<std::string, MemoryObject, std::less<>> objects;
  std::map<RequestId, MemoryPayload> blobs;  // Complete ones.

  void AppendEntry(const LogEntry& entry);
  void ApplyEntry(const LogEntry& entry, bool missing, bool keeps_blob, uint64_t location);
  // Sets the key's record, and deletes the blob of the record that it replaces.
  void SetObject(MemoryObject object);
  void EraseObject(std::string_view key);
  void DeleteBlobIfUnused(RequestId blob);

  // Returns what the child with `range` inherits.
  MemoryGroup MakeChild(HashRange range) const;

  const MemoryObject* FindObject(std::string_view key) const;
  MemoryObject* FindObject(std::string_view key);
  const MemoryObject* FindBlobUser(RequestId blob) const;
};

// The contents of a simulated disk. Copy it for a snapshot; a default-constructed image is a wiped disk.
struct MemoryImage {
  StoreIdentity identity;
  Sequence sequence = 0;
  std::map<GroupId, MemoryGroup> groups;
  std::pair<uint64_t, Sequence> opened_state = {0, 1};  // The boot count and the sequence at the latest open.
  GroupTree tree;                                       // Set by SetGroupTree or the first fork.

  const MemoryGroup* FindGroup(GroupId group) const;
  void ForkGroup(GroupId parent, GroupTree fork_tree);
  // Returns the stored ancestor of `group` in `group_tree` or its stored descendants, or else `group` itself.
  std::vector<GroupId> ResolveGroup(GroupId group, GroupTree group_tree) const;
};

}  // namespace kaskade
