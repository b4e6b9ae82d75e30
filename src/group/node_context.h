#pragma once

#include <functional>
#include <vector>

#include "base/instrumentation.h"
#include "group/options.h"
#include "map/cluster_map.h"
#include "store/store.h"
#include "wire/network.h"

namespace kaskade {

// A blob to copy, and the nodes that may hold it.
struct BlobSource {
  GroupId group = 0;
  RequestId blob;
  BlobDigest digest;
  std::vector<NodeId> nodes;
  LogPosition recovered_position;  // Of the record, if no client waits for the copy. The source then paces it.
};

// What a group needs from the node around it. No call re-enters the group.
class GroupHost {
 public:
  virtual ~GroupHost() = default;

  virtual void SuspectNode(NodeId node) = 0;
  virtual void RequestRowChange(const RowChangeRequest& request) = 0;
  // Like Network::Send, but `node` may be this node.
  virtual void SendToNode(NodeId node, Message message) = 0;
  // Calls `done` with whether the store now holds the complete blob.
  virtual void FetchBlob(BlobSource source, std::function<void(bool)> done) = 0;
  // Starts to pull the group's missing payloads; `urgent_record`, if not null, before the others.
  virtual void RecoverPayloads(GroupId group, const ObjectRecord* urgent_record) = 0;
  // Whether neither client traffic nor a rate limit stands against a RefillRequest of this node now.
  virtual bool MayRefill() = 0;
};

// Totals since boot.
struct DataCounters {
  uint64_t reads = 0;
  uint64_t payload_reads = 0;
  uint64_t writes = 0;
  uint64_t duplicate_writes = 0;
  uint64_t appended_entries = 0;
  uint64_t appended_requests = 0;  // The entries other than no-ops.
  uint64_t refused_requests = 0;
  uint64_t peerings = 0;
  uint64_t peering_report_us = 0;  // From learning the term to having a blocking set of reports.
  uint64_t peering_adopt_us = 0;   // From there to serving.
  uint64_t peering_commit_us = 0;  // From there to the commit of the term's first entry.
  uint64_t voter_changes = 0;
  uint64_t catch_ups = 0;
  uint64_t catch_up_records = 0;
  uint64_t recovery_bytes = 0;
  uint64_t recovered_payload_bytes = 0;
};

// What all groups of one node share.
struct NodeContext {
  const GroupOptions options;
  const Member self;
  const Epoch incarnation;
  const Clock& clock;
  const ClusterMap& map;
  Store& store;
  Network& network;
  GroupHost& host;
  DataCounters counters;
  size_t running_catch_ups = 0;
  // Source of tags and nonces. A late reply to an earlier incarnation must not match one.
  uint64_t last_tag = KASKADE_PLANTED_BUG("restart_tags_at_boot") ? 0 : incarnation << 40;
};

// Returns the header of a reply that is given under `row`.
inline ReplyHeader MakeReplyHeader(const RequestHeader& request, ReplyCode code, const GroupRow& row, Epoch map_epoch) {
  ReplyHeader header{.tag = request.tag, .code = code, .map_epoch = map_epoch, .row_version = row.version};
  if (request.row_version != row.version) header.row = row;
  return header;
}

}  // namespace kaskade
