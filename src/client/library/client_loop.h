#pragma once

#include "kaskade/client.h"
#include "net/event_loop.h"

namespace kaskade {

// Returns the loop of the client's thread, which runs until `client` is destroyed. A server that puts its own sockets
// on it needs no thread switch for a request. Requires: `client` came from Client::Open.
EventLoop& GetClientLoop(Client& client);

}  // namespace kaskade
