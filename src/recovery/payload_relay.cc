#include "recovery/payload_relay.h"

#include <algorithm>

namespace kaskade {
namespace {

constexpr size_t kMaxPendingReadCount = 64;
constexpr Duration kReadLifetime = 5s;  // The client repeats a request that gets no reply.

}  // namespace

void PayloadRelay::HandleMiss(PeerId client, const PayloadRequest& request, NodeId first_node) {
  const Group* group = groups_.Find(request.header.group);
  if (group == nullptr) return Refuse(client, request, ReplyCode::kPayloadMissing);
  const std::map<NodeId, TimePoint>& holders = group->replica().former_holders;
  const auto holder = std::find_if(holders.lower_bound(first_node), holders.end(),
                                   [&](const auto& entry) { return context_.map.GetNode(entry.first).up; });
  if (holder == holders.end()) return Refuse(client, request, ReplyCode::kPayloadMissing);

  while (!reads_.empty() && context_.clock.now >= reads_.begin()->second.expiry_time) reads_.erase(reads_.begin());
  if (reads_.size() >= kMaxPendingReadCount) return Refuse(client, request, ReplyCode::kOverloaded);
  PayloadRequest relayed = request;
  relayed.header.tag = ++context_.last_tag;
  if (relayed.blob) relayed.position = {};  // The holder then applies no rate limit.
  reads_[relayed.header.tag] = {client, request, holder->first, context_.clock.now + kReadLifetime};
  context_.network.Send(MakeNodePeer(holder->first), std::move(relayed));
}

bool PayloadRelay::HandleReply(PayloadReply& reply) {
  const auto item = reads_.extract(reply.header.tag);
  if (item.empty()) return false;
  const PendingRead& read = item.mapped();
  if (reply.header.code == ReplyCode::kPayloadMissing) {
    HandleMiss(read.client, read.request, read.holder + 1);
  } else {
    reply.header = groups_.MakeReplyHeader(read.request.header, reply.header.code);
    context_.network.Send(read.client, std::move(reply));
  }
  return true;
}

void PayloadRelay::Refuse(PeerId client, const PayloadRequest& request, ReplyCode code) {
  context_.network.Send(client, PayloadReply{groups_.MakeReplyHeader(request.header, code)});
}

}  // namespace kaskade
