#pragma once

#include <deque>

#include "wire/network.h"
#include "witness/acceptor.h"

namespace kaskade {

// A node's part in rule E. It needs neither the store nor the map, and so runs before the node has opened or registered
// its store. No I/O or clock; not thread-safe.
class WitnessService {
 public:
  // `storage` and `network` must outlive it.
  WitnessService(uint64_t process_nonce, WitnessStorage& storage, Network& network)
      : storage_(storage), network_(network), acceptor_(process_nonce, &storage) {}

  // Returns false unless `message` is a WitnessRequest. Requires: AdmitMessage has accepted it.
  bool HandleMessage(PeerId sender, const Message& message);
  // Sends the replies that have become durable. Call it after HandleMessage, and after each sync of the storage.
  void Poll();

  // The node sends this to every monitor before each BootRequest, and as often while it opens its store.
  WitnessStatus GetStatus() const { return acceptor_.GetStatus(); }

 private:
  struct PendingReply {
    Sequence sequence = 0;
    PeerId monitor;
    WitnessReply reply;
  };

  WitnessStorage& storage_;
  Network& network_;
  Acceptor acceptor_;
  std::deque<PendingReply> pending_replies_;
};

}  // namespace kaskade
