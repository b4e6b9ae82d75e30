#pragma once

#include <deque>

#include "wire/network.h"
#include "witness/acceptor.h"

namespace kaskade {

// A node's part in rule E. It needs neither the store nor the map, and so runs before the node has opened or registered
// its store. No I/O or clock; not thread-safe.
class WitnessService {
 public:
  // The references must outlive it. It uses `process_nonce` unless `proof_memory` lets it keep that of its predecessor.
  WitnessService(uint64_t process_nonce, WitnessStorage& storage, WitnessProofMemory& proof_memory, Network& network);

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
    WitnessProof proof;  // Of the state that `reply` shows.
  };

  WitnessStorage& storage_;
  WitnessProofMemory& proof_memory_;
  Network& network_;
  Acceptor acceptor_;
  std::deque<PendingReply> pending_replies_;
};

}  // namespace kaskade
