#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/byte_budget.h"
#include "objects/uploads/upload_tracker.h"
#include "replication/group_table.h"

namespace kaskade {

// Rule L: stages the chunks of uploads, and forwards them to the next nodes. None of it depends on a term: a blob ID
// names immutable bytes.
class StageServer {
 public:
  StageServer(NodeContext& context, GroupTable& groups);

  void HandleRequest(PeerId client, StageRequest&& request);
  void HandleRequest(PeerId sender, ForwardedStageRequest&& request);
  void HandleRequest(PeerId client, const LeaseRequest& request);
  void HandleClientDisconnect(PeerId client, const Status& cause) { uploads_.RecordDisconnect(client, cause); }
  void ForkGroup(GroupId parent, std::span<const GroupId> leaves) { uploads_.ForkGroup(parent, leaves); }
  void Sweep();

 private:
  void StageChunk(PeerId client, StageRequest&& request, bool is_intact);
  ReplyCode CheckChunk(const StageRequest& request) const;
  void ForwardChunk(const ForwardedStageRequest& request, bool is_intact);
  // Returns `chunk` with a charge that lasts until the transport has sent it, or nothing if it cannot be forwarded.
  std::optional<Chunk> AdmitToQueue(NodeId node, Chunk chunk);
  void CopyChunk(ForwardedStageRequest&& request);

  NodeContext& context_;
  GroupTable& groups_;
  UploadTracker uploads_{context_, groups_};
  std::shared_ptr<ByteBudget> queue_budget_;
  std::map<NodeId, std::shared_ptr<ByteBudget>> peer_queue_budgets_;
  size_t staging_bytes_ = 0;  // Accepted but not yet written, or being read for a copy.
};

}  // namespace kaskade
