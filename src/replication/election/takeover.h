#pragma once

#include <optional>

#include "replication/replica.h"

namespace kaskade {

// Rule T: whether `replica` may offer a ballot to `peer`, or accept its offer.
bool IsEligibleForBallot(const Replica& replica, Member peer);

// Whether `replica` wins the ballot of `offer`. Requires: it has merged the row of `offer`.
bool WinsBallot(const Replica& replica, const Offer& offer);

// Rule T: while no monitor can replace it, a primary asks for a takeover if its disk hangs or it `lacks_space` to peer.
void RequestHandoverIfStuck(const Replica& replica, bool lacks_space);

// Rule T: whether a primary that has not finished its peering should offer a ballot to `successor`, and can.
bool MayHandOverTerm(const Replica& replica, Member successor);

// Rule T: a follower's offers during one term, and its requests to the monitors when no ballot can restore the group.
class Takeover {
 public:
  explicit Takeover(Replica& replica) : replica_(replica) {}

  // Returns the voter that this member would make the primary if the primary failed now.
  std::optional<Member> FindSuccessor() const;
  // Offers a ballot to `successor`. If this member is not eligible for one, it asks the monitors to appoint
  // `successor`.
  void ReplacePrimary(Member successor);
  // Promises the next ballot of `owner`, and sends it the offer. Returns false if either is not eligible, or no ballot
  // is left.
  bool OfferBallot(Member owner);
  void HandleHandoverRequest(const HandoverRequest& request);
  // Has the third voter probe the primary, as a client's hint does, if `is_overdue` or its connection has failed.
  void SuspectPrimary(bool is_overdue) const;
  // Call for an offer that has not won. If this member is not eligible, it asks the monitors for a term instead.
  void HandleLostOffer(const Offer& offer);
  // Call when the promise has made this member refuse an append of the primary.
  void HandleRefusedAppend();
  // `primary_incarnation` is that of the term's appends, or 0.
  TimePoint Poll(Incarnation primary_incarnation, bool is_catching_up);

 private:
  // If this member has handed its own term over without success, it offers a ballot to the other voter.
  void RedirectHandover();
  bool HasLostPrimary(Incarnation primary_incarnation) const;
  void SendOffer();
  // Whether the open promise may still end in a ballot, which needs no epoch.
  bool MayAwaitBallot() const;
  // Sends its row to the other voters. One that knows a higher term answers with its own.
  void RequestNewerRow();
  // Asks the monitors to appoint `node`, from the next Poll until the term ends.
  void RequestPrimary(NodeId node);

  Replica& replica_;
  TimePoint request_time_ = kNever;  // When to repeat the offer, or to ask the monitors for a term.
  TimePoint promise_time_ = kNever;  // Since when a promise has been open.
  NodeId requested_primary_ = kNoNode;
  bool is_catching_up_ = false;
  bool is_offer_overdue_ = false;
  bool has_offered_ = false;
  bool is_primary_waiting_ = false;  // The latest offer has made this member refuse an append.
};

}  // namespace kaskade
