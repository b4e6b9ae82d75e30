#pragma once

#include "data/group_table.h"

namespace kaskade {

// Answers `request` with the merged keys of its groups, each read after a read barrier of its own.
void ServeListing(NodeContext& context, GroupTable& groups, PeerId client, ListRequest&& request);

}  // namespace kaskade
