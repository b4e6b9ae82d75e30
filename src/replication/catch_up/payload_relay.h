#pragma once

#include <deque>
#include <map>

#include "replication/group_table.h"

namespace kaskade {

// Rule C: reads a payload for a client from the former members that still hold a copy, which the client does not know.
class PayloadRelay {
 public:
  PayloadRelay(NodeContext& context, GroupTable& groups) : context_(context), groups_(groups) {}

  // The order in which former members are asked. One that has stopped announcing its copy may never answer.
  struct HolderRank {
    bool is_silent;
    NodeId node;
    auto operator<=>(const HolderRank&) const = default;
  };

  // Answers `request`, whose payload this node lacks: with kPayloadMissing if all former members from `min_rank` on
  // lack it too.
  void HandleMiss(PeerId client, const PayloadRequest& request, HolderRank min_rank = {});
  // Returns false, and leaves `reply` unchanged, if it answers no request of this object.
  bool HandleReply(PayloadReply& reply);

 private:
  struct Reader {
    PeerId client;
    RequestHeader header;
  };

  struct PendingRead {
    PayloadRequest request;
    HolderRank holder{};
    TimePoint resend_time;  // From then on a further request is relayed, and another read may displace this one.
    Duration resend_interval;
    // A client's repetition cannot be told from another download of the same bytes, so each request gets the reply.
    std::deque<Reader> readers;
  };

  void Refuse(PeerId client, const RequestHeader& header, ReplyCode code);

  NodeContext& context_;
  GroupTable& groups_;
  std::map<uint64_t, PendingRead> reads_;  // By the tag of the request to the holder, and so by age.
};

}  // namespace kaskade
