#pragma once

// Rule K: the disk space that nodes grant to each other's primaries (journal/space-credits.md).

#include <map>
#include <optional>
#include <vector>

#include "store/store.h"
#include "wire/credit_messages.h"
#include "wire/network.h"

namespace kaskade {

// The disk space that entries need on a follower.
struct SpaceCost {
  SpaceCost& operator+=(const SpaceCost& other) {
    return *this = {record_bytes + other.record_bytes, payload_bytes + other.payload_bytes};
  }
  SpaceCost& operator-=(const SpaceCost& other) {
    return *this = {record_bytes - other.record_bytes, payload_bytes - other.payload_bytes};
  }

  uint64_t record_bytes = 0;
  uint64_t payload_bytes = 0;
};

// Whether the disk of `store` is too slow for payloads. While it waits for space instead, its credits limit them.
inline bool IsDiskBehind(const Store& store) { return store.IsBacklogged() && store.HasCredit(SpaceUse::kNewPayload); }

// What one peer has granted to this node, and how much of it the groups that this node leads have spent.
struct PeerCredit {
  CreditNotice notice;
  SpaceCost debt;  // Of the entries that the peer has not acknowledged.
};

// A peer without an entry has more space than this node can spend before its next notice.
using PeerCredits = std::map<NodeId, PeerCredit>;

// Divides this node's credits equally among its peers, and tells them their shares. It sends nothing before the shares
// are small enough to matter.
class CreditGrantor {
 public:
  CreditGrantor(const Store& store, Network& network, Incarnation incarnation)
      : store_(store), network_(network), incarnation_(incarnation) {}

  // Has the next Poll send a notice to `peers`, since one may have been lost.
  void SetPeers(std::vector<NodeId> peers);
  // Call it before the replies to appends leave, so that no peer forgets a debt while it has the credit from before it.
  void Poll();

 private:
  const Store& store_;
  Network& network_;
  const Incarnation incarnation_;
  std::vector<NodeId> peers_;
  std::optional<CreditNotice> sent_notice_;
  bool is_notice_due_ = false;
};

}  // namespace kaskade
