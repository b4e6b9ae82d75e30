#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "wire/client_messages.h"

namespace kaskade {

// The gauge of an InspectReply that counts the groups in which an unfinished put may have staged bytes, or a download
// holds a lease.
inline constexpr const char* kUploadGroupsGauge = "groups_with_uploads";

struct StageHop {
  NodeId node = 0;
  uint64_t tag = 0;  // Of that node's StageReply. With 0 the node only forwards the chunk.
};

// Rule L: a chunk that travels from node to node. The client chooses the route, and each node answers the client
// itself, so no node keeps state for it. A node that cannot forward the chunk answers kInterrupted under the tags of
// `hops`.
struct ForwardedStageRequest {
  StageRequest stage;  // For the receiver. `stage.header.tag` is as in StageHop.
  boost::container::static_vector<StageHop, kReplicaCount - 1> hops;
  bool is_star = false;  // The receiver sends the chunk to each of `hops`, and not only to the first.
  // If not 0, `stage` has no bytes, and the receiver forwards this many of its staged bytes from `stage.offset`. If it
  // lacks them, it sends a PayloadReply with the tag of the first hop.
  uint32_t copy_length = 0;
  std::optional<uint64_t> client;  // Set by the first node.
};

struct BlobLease {
  bool IsUpload() const { return id == blob; }

  RequestId id;  // Of the transfer.
  RequestId blob;
  uint64_t key_hash = 0;  // It names the group, also after splits.
};

// Rule L, from cluster version 4: takes, renews or ends a lease. There is no reply.
struct LeaseRequest {
  BlobLease lease;
  bool is_end = false;
};

}  // namespace kaskade
