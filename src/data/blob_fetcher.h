#pragma once

#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "group/node_context.h"

namespace kaskade {

// Copies blobs from other nodes, chunk by chunk, continuing from what is already staged.
class BlobFetcher {
 public:
  explicit BlobFetcher(NodeContext& context) : context_(context) {}

  // Calls `done`, possibly at once, with whether the store holds the complete blob. Joins a running copy of that blob.
  void Fetch(BlobSource source, std::function<void(bool)> done);
  void HandleReply(PayloadReply&& reply);
  // Fails the copies for a group that is about to be deleted.
  void CancelGroup(GroupId group);
  TimePoint Poll();

 private:
  struct Transfer {
    BlobSource source;  // The front of `source.nodes` is the node in use.
    std::vector<std::function<void(bool)>> callbacks;
    uint64_t request_tag = 0;  // Of the request in flight, or 0.
    uint64_t request_offset = 0;
    TimePoint deadline = kNever;
  };
  using TransferId = uint64_t;

  void Advance(TransferId id);
  void SkipSource(TransferId id);
  // Returns the callback for a store operation of the transfer; `completes_blob` ends the transfer.
  std::function<void(Status)> MakeStoreCallback(TransferId id, bool completes_blob);
  void Finish(TransferId id, bool held);

  NodeContext& context_;
  std::map<TransferId, Transfer> transfers_;
};

}  // namespace kaskade
