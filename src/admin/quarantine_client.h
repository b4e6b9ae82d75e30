#pragma once

// Rule Q: reads and changes the quarantines of all nodes.

#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "kaskade/client.h"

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
  // Each request to a node is repeated for at most `timeout`.
  QuarantineClient(AdminClient& admin, Duration timeout) : admin_(admin), timeout_(timeout) {}

  // Returns the versions whose key has `prefix`, on all nodes of `map`.
  QuarantineListing ListVersions(const ClusterMap& map, const std::string& prefix, bool includes_truncated);
  // Erases `items` durably on all their holders.
  Status DiscardVersions(std::span<const QuarantineItem> items);
  // Writes the put `item` to `key` under `condition`. It tries each holder until one has intact bytes.
  Status CopyVersion(const QuarantineItem& item, Client& client, const std::string& key, const Condition& condition);
  // Returns the verified payload of `item`, which must fit in memory.
  Result<std::string> ReadVersion(const QuarantineItem& item);

 private:
  Result<QuarantineReply> CallNode(NodeId node, const QuarantineRequest& request);
  Status ReadPayload(const ObjectRecord& record, const QuarantineItem::Holder& holder,
                     const std::function<Status(const Bytes&)>& write_chunk);

  AdminClient& admin_;
  const Duration timeout_;
};

}  // namespace kaskade
