#pragma once

#include "replication/group_table.h"

namespace kaskade {

// Checks client reads and writes, prefetches the records that they need, and passes them to their groups.
// Every call may move from `request`.
class RequestRouter {
 public:
  RequestRouter(NodeContext& context, GroupTable& groups) : context_(context), groups_(groups) {}

  void HandleRead(PeerId client, ReadRequest& request);
  void HandleWrite(PeerId client, WriteRequest& request);

 private:
  template <typename Reply, typename Request>
  void HandleRequest(PeerId client, Request& request);
  // Loads the needed records from number `key_index` on.
  template <typename Reply, typename Request>
  void PrefetchAndDeliver(PeerId client, Request& request, size_t key_index);
  template <typename Reply, typename Request>
  void Deliver(PeerId client, Request& request);
  template <typename Reply>
  void Refuse(PeerId client, const RequestHeader& request, ReplyCode code);

  NodeContext& context_;
  GroupTable& groups_;
};

}  // namespace kaskade
