#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "replication/catch_up/recovery_pacer.h"
#include "replication/node_context.h"

namespace kaskade {

struct BlobOutcome {
  bool held = false;                  // The store holds the complete blob, with the expected digest.
  std::vector<NodeId> denying_nodes;  // Otherwise, those that lack the range at which the copy ended.
  bool has_read_error = false;        // One of those, or this node, has only failed to read that range.
  NodeId last_source = kNoNode;       // The node in use at the end.
};

// Copies blobs from other nodes, chunk by chunk, continuing from what is already staged. If no node can supply a
// chunk of a blob that is being recovered, it assembles the chunk from the intact blocks of all copies, its own
// included. The pacer admits each chunk of such a blob.
//
// The map does not show which links work. So while the source of a copy that is not paced sends nothing, the other
// sources are probed with a read of one byte, and the first that answers takes its position.
class BlobFetcher {
 public:
  using Callback = std::function<void(const BlobOutcome&)>;

  BlobFetcher(NodeContext& context, RecoveryPacer& pacer) : context_(context), pacer_(pacer) {}

  // Calls `done`, possibly at once. Joins a running copy of that blob.
  void Fetch(BlobSource source, Callback done);
  // Whether a Fetch that another node asked for may start. That node repeats its request.
  bool HasRoom(const BlobSource& source) const;
  void HandleReply(PayloadReply&& reply);
  // Fails the copies for a group that is about to be deleted.
  void CancelGroup(GroupId group);
  // Sends the chunk requests that the pacer now admits. Returns when to call it again, or kNever after the next event.
  TimePoint SendWaitingRequests();
  // Whether another blob would only wait for the pacer or the disk.
  bool IsSaturated() const;
  TimePoint Poll();

 private:
  struct SourceProbe {
    uint64_t tag = 0;
    NodeId node = kNoNode;
    TimePoint send_time;
  };
  struct Transfer {
    BlobSource source;  // The front of `source.nodes` is the node in use.
    std::vector<Callback> callbacks;
    uint64_t request_tag = 0;            // Of the request in flight, or 0.
    std::unique_ptr<PullLease> lease;    // Of that request, if it is paced.
    Incarnation source_incarnation = 0;  // When that request was sent.
    uint64_t request_offset = 0;
    TimePoint request_time;
    TimePoint deadline = kNever;
    TimePoint probe_time = kNever;       // When to probe the other sources, while the request is in flight.
    std::vector<SourceProbe> probes;     // Since the request was sent.
    std::vector<NodeId> silent_nodes;    // Left after a probe in the current range. They are not probed.
    std::vector<NodeId> refusing_nodes;  // They lack the current range, but may have a part of it or a later one.
    bool has_read_error = false;         // In the current range.
    uint64_t block_mode_end = 0;         // Below this offset, each request is for one block.
    std::vector<NodeId> slow_nodes;      // Skipped at their timeout, although bytes were arriving from them.
    bool has_long_timeout = false;       // Only such nodes were left, and they are `source.nodes` again.
  };
  using TransferId = uint64_t;

  void Advance(TransferId id);
  // Whether the complete blob has the digest of `source`, if that is known without reading it.
  std::optional<bool> MatchDigest(const BlobSource& source) const;
  // Reads the complete blob from the end of `prefix`, and then ends the transfer.
  void ComputeDigest(TransferId id, BlobDigest prefix);
  // Returns the size of the next request.
  uint32_t GetRequestLength(const Transfer& transfer) const;
  void SendRequest(Transfer& transfer);
  void ProbeOtherSources(Transfer& transfer);
  void HandleProbeReply(const PayloadReply& reply);
  void SkipSource(TransferId id);
  void ReadOwnBlock(TransferId id, uint32_t length);
  // Stages the verified `chunk`, which starts at the transfer's `request_offset`.
  void StageChunk(TransferId id, Chunk chunk);
  // Returns the callback for a store operation of the transfer; `completes_blob` ends the transfer.
  std::function<void(Status)> MakeStoreCallback(TransferId id, bool completes_blob);
  bool IsDiskBehind() const;
  void Finish(TransferId id, bool held);

  NodeContext& context_;
  RecoveryPacer& pacer_;
  std::map<TransferId, Transfer> transfers_;
  std::deque<TransferId> waiting_transfers_;  // For the pacer.
  uint64_t unwritten_bytes_ = 0;              // Staged, but not yet written.
};

}  // namespace kaskade
