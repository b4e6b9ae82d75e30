#pragma once

// For tests: the client's side of a blob write to a ScriptedCluster.

#include "support/node/scripted_cluster.h"

namespace kaskade {

inline constexpr const char* kBlobValue = "a value that is staged as a blob";

inline WriteRequest MakeBlobPut(ScriptedCluster& cluster, const TargetSet& holders) {
  WriteRequest request = cluster.MakePut("key", kBlobValue);
  request.payload.reset();
  request.blob_holders = holders;
  return request;
}

inline void StageBlob(ScriptedCluster& cluster, const WriteRequest& request, const TargetSet& nodes) {
  for (const NodeId node : nodes) {
    const Chunk chunk{Bytes::Copy(kBlobValue), request.digest.crc32c};
    cluster.SendRequest(node, StageRequest{request.header, request.request, 0, chunk, request.digest});
    ASSERT_EQ(cluster.AwaitReply<StageReply>().value_or(StageReply{}).staged_size, request.digest.size);
  }
}

inline bool AwaitAcknowledgement(ScriptedCluster& cluster, Duration timeout = 500ms) {
  const std::optional<WriteReply> reply = cluster.AwaitReply<WriteReply>(timeout);
  return reply && reply->header.code == ReplyCode::kOk && reply->result == StatusCode::kOk;
}

// Drops every `Dropped` message.
template <typename Dropped>
bool IsOfType(NodeId /*sender*/, NodeId /*receiver*/, const Message& message) {
  return std::holds_alternative<Dropped>(message);
}

}  // namespace kaskade
