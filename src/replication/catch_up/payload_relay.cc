#include "replication/catch_up/payload_relay.h"

#include <algorithm>
#include <optional>
#include <tuple>

namespace kaskade {
namespace {

constexpr size_t kMaxPendingReadCount = 64;
constexpr size_t kMaxReaderCount = 1024;  // Of one pending read.
constexpr Duration kFirstResendInterval = 5s;
constexpr Duration kMaxResendInterval = 40s;

bool AreSameBytes(const PayloadRequest& first, const PayloadRequest& second) {
  const auto get_fields = [](const PayloadRequest& request) {
    return std::tie(request.header.group, request.key, request.position, request.blob, request.offset, request.length);
  };
  return get_fields(first) == get_fields(second);
}

}  // namespace

void PayloadRelay::HandleMiss(PeerId client, const PayloadRequest& request, HolderRank min_rank) {
  const Group* group = groups_.Find(request.header.group);
  if (group == nullptr || group->row().primary != context_.self)
    return Refuse(client, request.header, ReplyCode::kPayloadMissing);
  const TimePoint now = context_.clock.now;
  std::optional<HolderRank> holder;
  for (const auto& [node, expiry_time] : group->replica().former_holders) {
    const HolderRank rank{.is_silent = now >= expiry_time, .node = node};
    if (context_.map.GetNode(node).up && rank >= min_rank && (!holder || rank < *holder)) holder = rank;
  }
  if (!holder) return Refuse(client, request.header, ReplyCode::kPayloadMissing);

  // The client repeats a request whose reply is queued on the holder's link, and each relay would lengthen that queue.
  auto read = std::ranges::find_if(reads_, [&](const auto& entry) {
    return entry.second.holder == *holder && AreSameBytes(entry.second.request, request);
  });
  if (read == reads_.end()) {
    if (reads_.size() >= kMaxPendingReadCount) {
      const auto late =
          std::ranges::find_if(reads_, [&](const auto& entry) { return now >= entry.second.resend_time; });
      if (late == reads_.end()) return Refuse(client, request.header, ReplyCode::kOverloaded);
      reads_.erase(late);
    }
    read = reads_.emplace(++context_.last_tag, PendingRead{request, *holder, now, kFirstResendInterval}).first;
  }
  PendingRead& pending = read->second;
  if (pending.readers.size() >= kMaxReaderCount) {
    Refuse(pending.readers.front().client, pending.readers.front().header, ReplyCode::kOverloaded);
    pending.readers.pop_front();
  }
  pending.readers.push_back({client, request.header});
  if (now < pending.resend_time) return;
  pending.resend_time = now + pending.resend_interval;
  pending.resend_interval = std::min(2 * pending.resend_interval, kMaxResendInterval);
  PayloadRequest relayed = request;
  relayed.header.tag = read->first;
  if (relayed.blob) relayed.position = {};  // The holder then applies no rate limit.
  context_.network.Send(MakeNodePeer(holder->node), std::move(relayed));
}

bool PayloadRelay::HandleReply(PayloadReply& reply) {
  const auto item = reads_.extract(reply.header.tag);
  if (item.empty()) return false;
  PendingRead& read = item.mapped();
  for (const auto& [client, header] : read.readers) {
    if (reply.header.code == ReplyCode::kPayloadMissing) {
      read.request.header = header;
      HandleMiss(client, read.request, {read.holder.is_silent, read.holder.node + 1});
    } else {
      reply.header = groups_.MakeReplyHeader(header, reply.header.code);
      context_.network.Send(client, reply);
    }
  }
  return true;
}

void PayloadRelay::Refuse(PeerId client, const RequestHeader& header, ReplyCode code) {
  context_.network.Send(client, PayloadReply{groups_.MakeReplyHeader(header, code)});
}

}  // namespace kaskade
