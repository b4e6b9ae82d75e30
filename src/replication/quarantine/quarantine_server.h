#pragma once

#include <deque>

#include "replication/group_table.h"
#include "replication/node_context.h"

namespace kaskade {

// Answers the requests of `kaskade quarantine`.
class QuarantineServer {
 public:
  QuarantineServer(NodeContext& context, const GroupTable& groups) : context_(context), groups_(groups) {}

  void HandleRequest(PeerId sender, QuarantineRequest request);
  // Answers the discards that have become durable.
  void Poll();

 private:
  struct UnsyncedReply {
    PeerId receiver;
    uint64_t tag = 0;
    Sequence sequence = 0;
  };

  void ListVersions(PeerId sender, const QuarantineRequest& request, GroupId group);
  void LookUpRecord(PeerId sender, const QuarantineRequest& request);
  void ReadPayload(PeerId sender, const QuarantineRequest& request, QuarantineArea& area);

  NodeContext& context_;
  const GroupTable& groups_;
  std::deque<UnsyncedReply> unsynced_replies_;
};

}  // namespace kaskade
