#include "objects/records/request_relay.h"

#include "base/instrumentation.h"

namespace kaskade {
namespace {

// Beyond this the oldest request is forgotten. Its client repeats it, as after any lost reply.
constexpr size_t kMaxPendingCount = 16384;

}  // namespace

void RequestRelay::HandleRequest(PeerId client, RelayRequest&& request) {
  const PeerId primary = MakeNodePeer(request.primary);
  Network& network = context_.network;
  if (request.write) {
    WriteRequest& write = *request.write;
    const ReplyCode code = RegisterRequest(client, primary, write.header.tag);
    if (code != ReplyCode::kOk) return network.Send(client, WriteReply{{write.header.tag, code}});
    KASKADE_COVER("request relay: pass on a write");
    network.Send(primary, std::move(write));
  } else if (request.list) {
    DelimitedListRequest& list = *request.list;
    const ReplyCode code = RegisterRequest(client, primary, list.list.tag);
    if (code != ReplyCode::kOk) return network.Send(client, ListReply{{list.list.tag, code}});
    network.Send(primary, std::move(list));
  }
}

ReplyCode RequestRelay::RegisterRequest(PeerId client, PeerId primary, uint64_t& tag) {
  if (context_.network.IsCongested(primary) || context_.network.IsCongested(client)) return ReplyCode::kOverloaded;
  if (pending_requests_.size() >= kMaxPendingCount) pending_requests_.erase(pending_requests_.begin());
  pending_requests_[++context_.last_tag] = {primary, client, tag};
  tag = context_.last_tag;
  return ReplyCode::kOk;
}

}  // namespace kaskade
