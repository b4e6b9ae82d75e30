#include "replication/election/takeover.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/catch_up/skip_mark.h"
#include "replication/election/report.h"

namespace kaskade {
namespace {

// A voter asks the monitors for a term after this many. With both other voters paused, that term would not serve
// either.
constexpr int kOfferRepetitionCount = 5;

bool MayStartTakeover(const Replica& replica) {
  const NodeContext& context = replica.context;
  return context.options.starts_takeovers && context.map.settings.serial_steps == 0 && AllowsTakeover(replica.row());
}

bool HasHungDisk(const Replica& replica) {
  const StoreStatistics statistics = replica.context.store.GetStatistics();
  return std::max(statistics.pending_sync_time, statistics.pending_read_time) >= replica.options().hung_disk_timeout;
}

// A successor whose sync hangs may never catch up, and forms no pair with the third voter. So the old primary keeps the
// group, or a monitor replaces it. Without monitors only a ballot replaces a primary that has restarted.
bool DeclinesOffers(const Replica& replica) {
  const NodeContext& context = replica.context;
  return context.host.IsMonitored() && replica.row().primary != context.self &&
         context.store.GetStatistics().pending_sync_time >= replica.options().hung_disk_timeout;
}

void SendHandoverRequest(const Replica& replica, Member voter) {
  replica.Send(voter, HandoverRequest{replica.MakeHeader(replica.GetIncarnation(voter), /*with_row=*/true)});
}

}  // namespace

bool IsEligibleForBallot(const Replica& replica, Member peer) {
  const NodeContext& context = replica.context;
  const GroupRow& row = replica.row();
  // A down mark binds only followers, whose confirmation of it can admit them to their term after a restart, and only
  // until the primary has waived that.
  const bool ignores_down_marks = (row.primary == context.self && !KASKADE_PLANTED_BUG("primary_refuses_down_voter")) ||
                                  replica.waived_term == row.term;
  return AllowsTakeover(row) && replica.IsVoter() && peer != context.self && Contains(row.voters, peer) &&
         replica.HasHistory() && replica.IsRequiredSyncComplete() &&
         (replica.HasCaughtUp() || KASKADE_PLANTED_BUG("ballot_while_restarted")) &&
         (replica.pending_voters().empty() || KASKADE_PLANTED_BUG("ballot_while_marked")) &&
         (context.map.IsLive(peer) || (ignores_down_marks && context.map.IsCurrent(peer)) ||
          KASKADE_PLANTED_BUG("ballot_with_down_voter"));
}

bool WinsBallot(const Replica& replica, const Offer& offer) {
  const GroupRow& row = replica.row();
  const GroupHeader& header = offer.header;
  if (DeclinesOffers(replica)) return false;
  return IsEligibleForBallot(replica, header.sender) && offer.term > std::max(row.term, replica.promised_term()) &&
         RoundDownToEpoch(offer.term) == RoundDownToEpoch(row.term) && offer.term <= GetLastBallotTerm(row.term) &&
         GetBallotOwner(row, offer.term) == replica.context.self &&
         (RoundDownToEpoch(header.row_version) == RoundDownToEpoch(row.version) ||
          KASKADE_PLANTED_BUG("accept_offer_of_old_row")) &&
         (header.sender_incarnation >= replica.GetIncarnation(header.sender) ||
          KASKADE_PLANTED_BUG("accept_offer_of_old_incarnation"));
}

void RequestHandoverIfStuck(const Replica& replica, bool lacks_space) {
  if (replica.context.host.IsMonitored() || !MayStartTakeover(replica) || KASKADE_PLANTED_BUG("keep_stuck_primary"))
    return;
  if (lacks_space || HasHungDisk(replica)) SendHandoverRequest(replica, GetSuccessor(replica.row()));
}

// The sender of a winning offer can also win one. The voters of an appointed primary may have restarted.
bool MayHandOverTerm(const Replica& replica, Member successor) {
  const Term term = replica.row().term;
  return MayStartTakeover(replica) && IsEligibleForBallot(replica, successor) &&
         (GetBallot(term) != 0 || !replica.context.host.IsMonitored()) &&
         AddToBallot(term, replica.options().ballot_increment + kReplicaCount) <= GetLastBallotTerm(term);
}

// The request passes both other voters, so an offer ends the term only if they can form a pair.
void Takeover::HandleHandoverRequest(const HandoverRequest& request) {
  const bool has_space = replica_.context.store.HasCredit(SpaceUse::kPayload);
  if (!MayStartTakeover(replica_) || HasHungDisk(replica_) || is_catching_up_ || !has_space) return;
  const GroupRow& row = replica_.row();
  const Member sender = request.header.sender;
  if (FindSuccessor() == sender) {
    OfferBallot(sender);
  } else if (sender == row.primary && IsEligibleForBallot(replica_, GetThirdVoter(row))) {
    SendHandoverRequest(replica_, GetThirdVoter(row));
  }
}

std::optional<Member> Takeover::FindSuccessor() const {
  const GroupRow& row = replica_.row();
  const NodeContext& context = replica_.context;
  if (!MayStartTakeover(replica_) || GetThirdVoter(row) != context.self) return std::nullopt;
  // The old primary may fail before it wins the ballot that HandleRefusedAppend has offered it.
  if (replica_.HasOpenPromise() && !(is_offer_overdue_ && GetBallotOwner(row, replica_.promised_term()) == row.primary))
    return std::nullopt;
  const Member successor = GetSuccessor(row);
  const bool may_request = requested_primary_ == kNoNode && context.map.IsLive(successor);
  return may_request || IsEligibleForBallot(replica_, successor) ? std::optional(successor) : std::nullopt;
}

void Takeover::ReplacePrimary(Member successor) {
  // Rule K: the winner could commit nothing with this voter, so the offer would only end a term that may still work.
  const bool forms_no_pair = !replica_.context.store.HasCredit(SpaceUse::kRetention) && FindSkipMark(replica_);
  if (forms_no_pair || !OfferBallot(successor)) RequestPrimary(successor.node);
}

void Takeover::SuspectPrimary(bool is_overdue) const {
  const GroupRow& row = replica_.row();
  NodeContext& context = replica_.context;
  if (!MayStartTakeover(replica_) || !replica_.IsVoter()) return;
  if (!is_overdue && context.network.IsConnected(MakeNodePeer(row.primary.node))) return;
  const Member third_voter = GetThirdVoter(row);
  if (third_voter == context.self) return context.host.SuspectPrimary(row.primary.node);
  context.host.SendToNode(third_voter.node, SuspicionHint{.node = row.primary.node});
}

void Takeover::HandleLostOffer(const Offer& offer) {
  const GroupRow& row = replica_.row();
  const Member sender = offer.header.sender;
  if (!AllowsTakeover(row) || offer.header.term != row.term || !Contains(row.voters, sender) ||
      !replica_.context.map.IsLive(sender) || !replica_.IsVoter() || IsEligibleForBallot(replica_, sender)) {
    return;
  }
  const bool is_current = replica_.HasCaughtUp() && replica_.HasHistory() && !is_catching_up_;
  RequestPrimary(is_current ? replica_.context.self.node : sender.node);
}

void Takeover::RequestPrimary(NodeId node) {
  KASKADE_COVER("takeover: ask for another primary while not eligible");
  if (std::exchange(requested_primary_, node) == kNoNode) request_time_ = replica_.now();
}

bool Takeover::OfferBallot(Member owner) {
  if (!IsEligibleForBallot(replica_, owner)) return false;
  const GroupRow& row = replica_.row();
  Term term = AddToBallot(std::max(row.term, replica_.promised_term()), replica_.options().ballot_increment);
  while (GetBallotOwner(row, term) != owner) term = AddToBallot(term, 1);
  if (term > GetLastBallotTerm(row.term)) {
    KASKADE_COVER("takeover: no ballot is left");
    return false;
  }
  if (GetBallot(term) >= kEpochStride) KASKADE_COVER("takeover: offer a wide ballot");
  KASKADE_COVER("takeover: offer a ballot");
  replica_.PromiseBallot(term);
  request_time_ = replica_.now() + replica_.options().takeover_timeout;
  is_offer_overdue_ = is_primary_waiting_ = false;
  has_offered_ = true;
  SendOffer();
  return true;
}

// The owner of the promised ballot has not won it, but the primary works. It can win a higher ballot in its own place.
void Takeover::HandleRefusedAppend() {
  is_primary_waiting_ = has_offered_;
  if (!is_offer_overdue_) return;
  KASKADE_COVER("takeover: offer to the old primary");
  OfferBallot(replica_.row().primary);
}

TimePoint Takeover::Poll(Incarnation primary_incarnation, bool is_catching_up) {
  is_catching_up_ = is_catching_up;
  if (is_offer_overdue_ && replica_.now() >= request_time_) RedirectHandover();
  const bool has_lost_primary = HasLostPrimary(primary_incarnation);
  if (!has_lost_primary && !replica_.HasOpenPromise() && requested_primary_ == kNoNode) return request_time_ = kNever;
  if (has_lost_primary) {
    if (const std::optional<Member> successor = FindSuccessor()) OfferBallot(*successor);
  }
  const GroupRow& row = replica_.row();
  const GroupOptions& options = replica_.options();
  if (replica_.HasOpenPromise()) promise_time_ = std::min(promise_time_, replica_.now());
  if (request_time_ == kNever && !has_lost_primary) {
    RequestNewerRow();  // The map lacks the ballots, which last long on noisy hosts.
    request_time_ = replica_.now() + options.takeover_timeout;
  } else if (request_time_ == kNever) {
    // The third voter offers once it has the same map, which the monitors send to one node after another.
    const bool expects_offer = AllowsTakeover(row) && GetSuccessor(row) == replica_.context.self &&
                               IsEligibleForBallot(replica_, GetThirdVoter(row));
    request_time_ = replica_.now() + (expects_offer ? options.resend_interval + options.takeover_timeout : Duration());
  }
  if (replica_.now() < request_time_) return request_time_;
  const bool keeps_primary = !has_lost_primary && requested_primary_ == kNoNode;
  if (!keeps_primary || !MayAwaitBallot()) {
    KASKADE_COVER("takeover: ask the monitors for a term");
    replica_.context.host.RequestTerm(
        {replica_.group, row.term, keeps_primary ? row.primary.node : requested_primary_});
  }
  if (replica_.HasOpenPromise()) {
    SendOffer();
    RequestNewerRow();
  }
  is_offer_overdue_ = true;
  request_time_ = replica_.now() + options.resend_interval;
  // A voter change may have left the row with two voters since the promise.
  const bool has_owner = AllowsTakeover(row) || KASKADE_PLANTED_BUG("ballot_owner_of_two_voters");
  if (is_primary_waiting_ && has_owner && GetBallotOwner(row, replica_.promised_term()) != row.primary)
    HandleRefusedAppend();
  return request_time_;
}

// The owner of the ballot is most likely paused. It wins once it resumes, unless the old primary does before.
bool Takeover::MayAwaitBallot() const {
  const GroupRow& row = replica_.row();
  return has_offered_ && AllowsTakeover(row) &&
         replica_.now() < promise_time_ + kOfferRepetitionCount * replica_.options().resend_interval &&
         IsEligibleForBallot(replica_, GetBallotOwner(row, replica_.promised_term()));
}

// No other voter replaces a primary that runs.
void Takeover::RedirectHandover() {
  const GroupRow& row = replica_.row();
  if (row.primary != replica_.context.self || !replica_.HasOpenPromise() || !AllowsTakeover(row)) return;
  const Member owner = GetBallotOwner(row, replica_.promised_term());
  OfferBallot(owner == GetSuccessor(row) ? GetThirdVoter(row) : GetSuccessor(row));
}

// A primary that has restarted never resumes its term. The monitors see that by themselves only for their own terms.
bool Takeover::HasLostPrimary(Incarnation primary_incarnation) const {
  const GroupRow& row = replica_.row();
  const NodeContext& context = replica_.context;
  if (!AllowsBallots(row.term)) return false;
  if (row.primary.node == context.self.node) return GetBallot(row.term) != 0;
  // An older map may show a primary as down that has returned since.
  if (context.map.epoch < RoundDownToEpoch(row.term) || !replica_.IsVoter()) return false;
  // A voter may win a ballot after a waiver, and no monitor then marks it up.
  const bool may_have_resumed =
      GetBallot(row.term) != 0 && !context.host.IsMonitored() && context.map.IsCurrent(row.primary);
  if (may_have_resumed && !context.map.IsLive(row.primary)) return false;
  return !replica_.IsRunning(row.primary, primary_incarnation != 0 ? primary_incarnation : Incarnation(UINT64_MAX));
}

// The owner of the promised ballot may have won it, and failed after only the other voter had learned its row.
void Takeover::RequestNewerRow() {
  for (const Member voter : replica_.row().voters) {
    if (voter == replica_.context.self || !replica_.context.map.IsLive(voter)) continue;
    // Round 0 only delivers the row. Unlike a RowNotice, it is answered if its term is old.
    replica_.Send(voter,
                  ReportRequest{.header = replica_.MakeHeader(replica_.GetIncarnation(voter), /*with_row=*/true)});
  }
}

void Takeover::SendOffer() {
  if (!AllowsTakeover(replica_.row()) ||
      RoundDownToEpoch(replica_.promised_term()) != RoundDownToEpoch(replica_.row().term))
    return;
  const Member owner = GetBallotOwner(replica_.row(), replica_.promised_term());
  if (!IsEligibleForBallot(replica_, owner)) return;
  Report report = MakeReport(replica_, {.header = {.sender_incarnation = replica_.GetIncarnation(owner)}});
  GroupHeader header = std::exchange(report.header, {});
  replica_.Send(owner, Offer{std::move(header), replica_.promised_term(), std::move(report)});
}

}  // namespace kaskade
