#pragma once

#include "data/group_table.h"

namespace kaskade {

// Moves payloads into and out of this node's store for clients and other nodes. None of it depends on a term: a blob
// ID or a position names immutable bytes.
class PayloadServer {
 public:
  PayloadServer(NodeContext& context, GroupTable& groups) : context_(context), groups_(groups) {}

  void HandleStage(PeerId client, StageRequest&& request);
  void HandlePayloadRequest(PeerId sender, const PayloadRequest& request);
  void HandleDamageReport(const DamageReport& report);
  void HandleRecoveryRequest(PeerId sender, RecoveryRequest&& request);

 private:
  ReplyCode CheckChunk(const StageRequest& request) const;

  NodeContext& context_;
  GroupTable& groups_;
  size_t staging_bytes_ = 0;  // Accepted, but not yet written.
};

// Runs `task` once the record of `key` can be looked up without waiting for the disk.
template <typename Task>
void RunWhenCached(Store& store, GroupId group, std::string_view key, Task task) {
  if (store.IsCached(group, key)) return task();
  store.Prefetch(group, key, std::move(task));
}

}  // namespace kaskade
