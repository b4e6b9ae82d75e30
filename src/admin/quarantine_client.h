#pragma once

// Rule Q: reads and changes the quarantines of all nodes.

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "admin/admin_client.h"

namespace kaskade {

// Returns the next bytes of a payload, and none at its end. It may block.
using ChunkReader = std::function<Result<Bytes>()>;

// One version, with the nodes that hold it.
struct QuarantineItem {
  struct Holder {
    NodeId node = kNoNode;
    bool is_truncated = false;  // See QuarantineRequest.
    bool lacks_payload = false;
  };

  QuarantinedVersion version;  // It lacks the payload only if all holders do.
  std::vector<Holder> holders;
};

struct QuarantineListing {
  std::vector<QuarantineItem> items;  // By key, then by version.
  std::vector<NodeId> silent_nodes;   // They are down or have not answered, and may hold more.
};

// Whether `items`, which are in the order of a listing, have a newer version of the key of their element `item`.
inline bool IsSuperseded(std::span<const QuarantineItem> items, const QuarantineItem& item) {
  return &item != &items.back() && (&item)[1].version.record.key == item.version.record.key;
}

class QuarantineClient {
 public:
  // It asks the nodes of `map`, and repeats each request for at most `timeout`.
  QuarantineClient(AdminClient& admin, ClusterMap map, Duration timeout)
      : admin_(admin), map_(std::move(map)), timeout_(timeout) {}

  // Returns the versions whose key has `prefix`.
  QuarantineListing ListVersions(const std::string& prefix, bool includes_truncated);
  // Erases `items` durably on all their holders.
  Status DiscardVersions(std::span<const QuarantineItem> items);
  // Returns a reader of the payload of the put `item`, which takes each chunk from the first holder that can read it.
  // The bytes are right only if it reaches the end.
  ChunkReader OpenPayload(QuarantineItem item);
  // Returns the newest put or tombstone that a live voter has applied to the key of `quarantined`. A client cannot read
  // a tombstone. Fails with kOutcomeUnknown if there is none, but a delete after the fork may have left none.
  Result<std::optional<ObjectRecord>> FindAppliedRecord(const ObjectRecord& quarantined);
  // Returns the running nodes whose quarantines may be incomplete: they do not answer, or still store a former copy of
  // a restarted group from before its restart. Sends no request unless a group has been restarted.
  std::vector<NodeId> ListNodesWithForkedCopies();

 private:
  Result<QuarantineReply> CallNode(NodeId node, const QuarantineRequest& request);

  AdminClient& admin_;
  const ClusterMap map_;
  const Duration timeout_;
  std::map<Epoch, bool> has_tombstones_by_term_;  // What the monitors have answered.
};

}  // namespace kaskade
