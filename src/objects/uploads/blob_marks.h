#pragma once

// The marks in which a member saves the leases and the expiry times of its blobs.

#include <string>
#include <utility>

#include "store/group_mark.h"

namespace kaskade {

inline constexpr size_t kMaxSavedBlobCount = 128;  // In one mark.

// Replaces the mark that `saved_mark` holds by `mark`, or erases it if that is empty. Without space it keeps the old
// one.
inline void UpdateBlobMark(Store& store, const GroupMarkKind& kind, GroupId group, std::string mark,
                           std::string& saved_mark) {
  if (mark == saved_mark || !store.HasCredit(mark.empty() ? SpaceUse::kDelete : SpaceUse::kNewRecord)) return;
  mark.empty() ? kind.Erase(store, group) : kind.Write(store, group, mark);
  store.RequestSync();
  saved_mark = std::move(mark);
}

inline void EraseBlobMarks(Store& store, GroupId group) {
  for (const GroupMarkKind& kind : {kBlobLeasesKind, kBlobExpiriesKind}) kind.Erase(store, group);
}

}  // namespace kaskade
