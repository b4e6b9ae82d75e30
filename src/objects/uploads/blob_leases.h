#pragma once

#include <functional>
#include <map>
#include <string>

#include "replication/node_context.h"

namespace kaskade {

// Rule L: the transfers that need a blob of one member. A lease keeps a replaced blob from its removal, an unused one
// from its expiry, an incomplete one through a crash, and the copy of a former member from its release. None of that
// holds while space is short.
//
// A lease lasts until its client ends it or has ended, since nothing tells a suspended client from a lost one.
class BlobLeases {
 public:
  // Loads the leases of the previous process.
  BlobLeases(NodeContext& context, GroupId group);
  // Rule Y8: takes the leases of the keys of `child`.
  BlobLeases(const BlobLeases& parent, GroupId child);

  void HandleRequest(PeerId client, const LeaseRequest& request);
  // Drops the leases that have ended, has the store retain the blobs of the others, and saves them.
  void Sweep(const std::function<bool(PeerId client)>& has_ended);

  bool HasUploadLease(RequestId blob) const { return leases_.contains(blob); }
  // Whether a download is open, or an upload has bytes here that no record uses.
  bool HasTransfers() const;

 private:
  struct Entry {
    BlobLease lease;
    PeerId client;
    TimePoint end_time;
    bool is_retained = true;  // The store holds the blob without a record.
    bool is_new = true;       // Since the last sweep. Most leases end before it pays to save them.
  };

  NodeContext& context_;
  const GroupId group_;
  std::map<RequestId, Entry> leases_;  // By their IDs.
  std::string saved_mark_;
};

}  // namespace kaskade
