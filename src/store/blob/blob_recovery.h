#pragma once

#include <span>

#include "store/disk/store_state.h"

namespace kaskade {

// Makes the stored blobs match the recovered state: afterwards each is known as unused, used or released.
// `rebuilt_blobs` is the result of PackStore::Load. Requires: `state.journal` exists.
Status RecoverBlobs(StoreState& state, bool has_lost_state, std::span<const BlobKey> rebuilt_blobs);

}  // namespace kaskade
