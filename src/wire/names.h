#pragma once

// Names of roles, peers and message types, for errors and log lines.

#include <string>

#include "wire/network.h"

namespace kaskade {

const char* GetRoleName(Role role);

// Returns, for example, "node 7" or "client".
std::string DescribePeer(PeerId peer);

// Requires: `type` is the index of an alternative of Message.
std::string GetMessageTypeName(size_t type);

}  // namespace kaskade
