#pragma once

#include <span>

#include "replication/group_table.h"

namespace kaskade {

// Loads what the handlers of `messages` will access into the CPU's cache. Changes no state, and accepts any message.
void PrefetchMessageState(const GroupTable& groups, const Store& store, std::span<const ReceivedMessage> messages);

}  // namespace kaskade
