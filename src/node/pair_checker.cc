#include "node/pair_checker.h"

#include <algorithm>

namespace kaskade {
namespace {

constexpr size_t kMaxCheckCount = 16;

}  // namespace

void PairChecker::HandleRequest(PeerId sender, const PairCheckRequest& request) {
  auto check = std::ranges::find(checks_, request.check_id, &Check::id);
  if (check == checks_.end()) {
    if (checks_.size() == kMaxCheckCount) checks_.pop_front();
    check = checks_.insert(checks_.end(), {request.check_id, epoch_mark_.RewriteAndSync()});
  }
  PairCheckReply reply{request.tag, store_.GetDurableSequence() >= check->sequence};
  for (const NodeId node : request.peers) {
    if (check->answered_peers.contains(node)) continue;
    reply.silent_peers.push_back(node);
    const PeerId peer = MakeNodePeer(node);
    if (map_.GetNode(node).up && !network_.IsCongested(peer)) network_.Send(peer, Probe{check->id, map_.epoch});
  }
  network_.Send(sender, std::move(reply));
}

bool PairChecker::HandleProbeReply(NodeId sender, const ProbeReply& reply) {
  const auto check = std::ranges::find(checks_, reply.nonce, &Check::id);
  if (check == checks_.end()) return false;
  check->answered_peers.insert(sender);
  return true;
}

}  // namespace kaskade
