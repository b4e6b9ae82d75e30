#include "replication/log/peer_credits.h"

#include <algorithm>
#include <utility>

namespace kaskade {
namespace {

constexpr uint64_t kMaxShareBytes = uint64_t{256} << 20;

// A decrease is announced sooner, since it is the one that a peer could overspend.
bool HasShareChanged(uint64_t old_bytes, uint64_t bytes) {
  return bytes < old_bytes - old_bytes / 8 || bytes / 2 > old_bytes || (old_bytes == 0 && bytes != 0);
}

}  // namespace

void CreditGrantor::SetPeers(std::vector<NodeId> peers) {
  peers_ = std::move(peers);
  is_notice_due_ = true;
}

void CreditGrantor::Poll() {
  if (peers_.empty()) return;
  const auto get_share = [&](SpaceUse use) {
    return (std::min(store_.GetCredit(use), kMaxShareBytes * peers_.size()) + peers_.size() - 1) / peers_.size();
  };
  if (!sent_notice_ && get_share(SpaceUse::kNewPayload) == kMaxShareBytes) return;
  CreditNotice notice{.incarnation = incarnation_, .space = store_.GetSpaceState()};
  bool is_due = std::exchange(is_notice_due_, false) || !sent_notice_ || notice.space != sent_notice_->space;
  for (auto use = static_cast<size_t>(SpaceUse::kNewPayload); use < kSpaceUseCount; ++use) {
    notice.bytes[use] = get_share(static_cast<SpaceUse>(use));
    is_due = is_due || HasShareChanged(sent_notice_->bytes[use], notice.bytes[use]);
  }
  if (!is_due) return;
  sent_notice_ = notice;
  for (const NodeId peer : peers_) {
    if (network_.IsConnected(MakeNodePeer(peer))) network_.Send(MakeNodePeer(peer), notice);
  }
}

}  // namespace kaskade
