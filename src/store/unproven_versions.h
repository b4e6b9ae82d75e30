#pragma once

// Rule S: the versions that a salvage has found without proof of their commit. They are no records of their group,
// whose unclaimed payloads and unused blobs hold their bytes until rule Q has decided on them.

#include <string>
#include <vector>

#include "store/store.h"

namespace kaskade {

// Returns the record of kUnprovenGroup that lists `version` of `group`. Requires: no other one has `index`.
ObjectRecord MakeUnprovenRecord(GroupId group, const ObjectRecord& version, LogIndex index,
                                bool is_in_final_log = false);

// Returns at most `limit` of the versions of `group` with an index above `after_index`, in index order.
std::vector<ObjectRecord> ScanUnprovenVersions(Store& store, GroupId group, LogIndex after_index, size_t limit);
// Returns the version that is `record`, or that is its payload without a term.
std::optional<ObjectRecord> FindUnprovenVersion(Store& store, GroupId group, const ObjectRecord& record);
// Whether the log of `group` is known to have held the listed `version` until the salvage.
bool WasInFinalLog(Store& store, GroupId group, const ObjectRecord& version);
void EraseUnprovenVersion(Store& store, GroupId group, const ObjectRecord& version);
// Lists each version of `group` under the group that `find_owner` returns for its key instead, or drops it.
void MoveUnprovenVersions(Store& store, GroupId group,
                          const std::function<std::optional<GroupId>(std::string_view key)>& find_owner);

// Whether `version` stands for a payload that the garbage collection of release 0244dab has moved.
inline bool LacksChecksum(const ObjectRecord& version) { return version.position.term == 0 && version.crc32c == 0; }

}  // namespace kaskade
