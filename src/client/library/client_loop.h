#pragma once

#include "client/feed/feed_source.h"
#include "kaskade/client.h"
#include "net/event_loop.h"
#include "wire/network.h"

namespace kaskade {

class ConnectionPool;

// Client::Open for another identity than a native client's: kAnyGateway or an admin. `pool`, if set, must have the
// same.
Result<std::unique_ptr<Client>> OpenClientAs(PeerId identity, const std::string& config_path,
                                             const ClientOptions& options,
                                             std::shared_ptr<ConnectionPool> pool = nullptr);

// Returns the loop of the client's thread, which runs until `client` is destroyed. A server that puts its own sockets
// on it needs no thread switch for a request. Requires: `client` came from Client::Open.
EventLoop& GetClientLoop(Client& client);
// The same requirement holds.
FeedSource& GetFeedSource(Client& client);

}  // namespace kaskade
