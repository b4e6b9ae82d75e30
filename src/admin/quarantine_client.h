#pragma once

// Rule Q: reads and changes the quarantines of all nodes.

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "admin/admin_client.h"

namespace kaskade {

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

class QuarantineClient {
 public:
  // It asks the nodes of `map`, and repeats each request for at most `timeout`.
  QuarantineClient(AdminClient& admin, ClusterMap map, Duration timeout)
      : admin_(admin), map_(std::move(map)), timeout_(timeout) {}

  // Returns the versions whose key has `prefix`.
  QuarantineListing ListVersions(const std::string& prefix, bool includes_truncated);
  // Erases `items` durably on all their holders.
  Status DiscardVersions(std::span<const QuarantineItem> items);
  // Passes the payload of the put `item` to `consume`, each chunk from the first holder that can read it. The bytes are
  // right only if it succeeds.
  Status ReadPayload(const QuarantineItem& item, const std::function<Status(const Bytes&)>& consume);
  // Returns the newest put or tombstone that a live voter has applied to the key of `quarantined`. A client cannot read
  // a tombstone. Fails with kOutcomeUnknown if there is none, but one from after the fork may have been purged.
  Result<std::optional<ObjectRecord>> FindAppliedRecord(const ObjectRecord& quarantined);

 private:
  Result<QuarantineReply> CallNode(NodeId node, const QuarantineRequest& request);

  AdminClient& admin_;
  const ClusterMap map_;
  const Duration timeout_;
};

}  // namespace kaskade
