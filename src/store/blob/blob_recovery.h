#pragma once

#include <span>

#include "store/disk/store_state.h"

namespace kaskade {

// Makes the stored blobs match the recovered state: afterwards each is known as unused, used or released.
// `rebuilt_blobs` is the result of PackStore::Load. Requires: `state.journal` exists.
Status RecoverBlobs(StoreState& state, bool has_lost_state, std::span<const BlobKey> rebuilt_blobs);

// Removes from `blobs` those that a record of a group with the blob instance `instance` uses and has. It scans the
// groups.
void EraseUsedBlobs(const StoreState& state, GroupInstance instance, std::set<RequestId>& blobs);

}  // namespace kaskade
