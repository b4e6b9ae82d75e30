#pragma once

#include <map>

#include "replication/group_table.h"

namespace kaskade {

// Passes the writes and listings of a client that cannot reach a primary to that primary, and the replies back. To the
// primary this node is the client.
class RequestRelay {
 public:
  explicit RequestRelay(NodeContext& context) : context_(context) {}

  void HandleRequest(PeerId client, RelayRequest&& request);
  void HandleReply(PeerId sender, WriteReply&& reply) { ReturnReply(sender, std::move(reply)); }
  void HandleReply(PeerId sender, ListReply&& reply) { ReturnReply(sender, std::move(reply)); }

 private:
  struct PendingRequest {
    PeerId primary;
    PeerId client;
    uint64_t client_tag = 0;
  };

  // Replaces `tag` by one of this node, and returns kOk; or returns why `primary` cannot be asked now.
  ReplyCode RegisterRequest(PeerId client, PeerId primary, uint64_t& tag);
  template <typename Reply>
  void ReturnReply(PeerId sender, Reply reply) {
    const auto pending = pending_requests_.find(reply.header.tag);
    if (pending == pending_requests_.end() || pending->second.primary != sender) return;
    reply.header.tag = pending->second.client_tag;
    context_.network.Send(pending->second.client, std::move(reply));
    pending_requests_.erase(pending);
  }

  NodeContext& context_;
  std::map<uint64_t, PendingRequest> pending_requests_;  // By this node's tag, and so oldest first.
};

}  // namespace kaskade
