#pragma once

// A blob's ID is no secret, so a node decides from its store who may use a blob.

#include "replication/node_context.h"

namespace kaskade {

// Whether an applied record uses the complete `blob`.
bool IsBlobUsed(const Store& store, GroupId group, RequestId blob);

// Whether `sender` may read `blob` without naming a record that uses it: it is replaced, or not yet written.
bool MayReadBlob(const NodeContext& context, PeerId sender, GroupId group, RequestId blob);

}  // namespace kaskade
