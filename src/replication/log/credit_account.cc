#include "replication/log/credit_account.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

constexpr uint64_t kRecordHeaderBytes = 64;
constexpr uint64_t kRecordCopyCount = 4;  // The journal has a key once, and the index three times.
constexpr int kOverdueFactor = 3;         // Of GroupOptions::request_hold_time.

}  // namespace

SpaceCost ComputeSpaceCost(const WriteRequest& request) {
  uint64_t size = kRecordHeaderBytes + request.key.size() + request.metadata.size();
  if (request.batch) {
    for (const SideWrite& write : request.batch->side_writes)
      size += kRecordHeaderBytes + write.key.size() + write.metadata.size();
  }
  return {kRecordCopyCount * size, request.payload && !request.abandon ? request.payload->size() : 0};
}

CreditAccount::~CreditAccount() {
  for (const Debt& debt : debts_) (debt.peer->debt -= debt.marked) -= debt.unmarked;
}

ReplyCode CreditAccount::CheckCredit(SpaceUse use, SpaceCost cost) {
  UpdateDebts();
  // A primary without space goes on while the other two voters have some, until the monitors have replaced it. If it
  // has garbage, it may use what its groups as a follower leave.
  const bool has_garbage = replica_.context.store.GetSpaceState() == SpaceState::kNormal;
  const SpaceUse own_use = use != SpaceUse::kNewPayload ? use : has_garbage ? SpaceUse::kRecord : SpaceUse::kPayload;
  const Answer answer = std::max(CheckOwnStore(own_use), CheckPair(use, cost));
  if (answer == Answer::kGranted) return ReplyCode::kOk;
  KASKADE_COVER("credit account: refuse a write");
  return answer == Answer::kDenied ? ReplyCode::kNoSpace : ReplyCode::kOverloaded;
}

void CreditAccount::Charge(SpaceCost cost) {
  for (Debt& debt : debts_) {
    if (IsOverdue(debt) || KASKADE_PLANTED_BUG("spend_credit_repeatedly")) continue;
    debt.unmarked += cost;
    debt.peer->debt += cost;
  }
}

void CreditAccount::UpdateDebts() {
  PeerCredits& peers = replica_.context.peer_credits;
  if (peers.empty()) return;
  const LogIndex last_index = replica_.log.last().index;
  std::erase_if(debts_, [&](Debt& debt) {
    const Progress* voter = replicator_.FindProgress(debt.member);
    if (voter == nullptr || !replicator_.IsLiveVoter(*voter) || debt.peer->notice.incarnation < voter->incarnation) {
      (debt.peer->debt -= debt.marked) -= debt.unmarked;
      return true;
    }
    if (voter->durable_index < debt.mark_index) return false;
    debt.peer->debt -= std::exchange(debt.marked, std::exchange(debt.unmarked, {}));
    if (voter->durable_index >= last_index) debt.peer->debt -= std::exchange(debt.marked, {});
    debt.mark_index = last_index;
    debt.mark_time = replica_.now();
    return false;
  });
  for (const Progress& voter : replicator_.members()) {
    if (!replicator_.IsLiveVoter(voter) || FindDebt(voter.member) != nullptr) continue;
    const auto peer = peers.find(voter.member.node);
    if (peer == peers.end() || peer->second.notice.incarnation < voter.incarnation) continue;
    debts_.push_back(
        {.member = voter.member, .peer = &peer->second, .mark_index = last_index, .mark_time = replica_.now()});
  }
}

const CreditAccount::Debt* CreditAccount::FindDebt(Member member) const {
  const auto debt = std::ranges::find(debts_, member, &Debt::member);
  return debt != debts_.end() ? &*debt : nullptr;
}

bool CreditAccount::IsOverdue(const Debt& debt) const {
  return replica_.now() > debt.mark_time + kOverdueFactor * replica_.options().request_hold_time;
}

CreditAccount::Answer CreditAccount::CheckOwnStore(SpaceUse use) const {
  const Store& store = replica_.context.store;
  if (store.HasCredit(use)) return Answer::kGranted;
  return store.GetSpaceState() == SpaceState::kNormal ? Answer::kLater : Answer::kDenied;
}

CreditAccount::Answer CreditAccount::CheckVoter(const Progress& voter, SpaceUse use, SpaceCost cost) const {
  const Debt* debt = FindDebt(voter.member);
  // Its process may have ended since its notice, while no monitor can mark it down.
  const Answer denial =
      voter.is_disconnected && !KASKADE_PLANTED_BUG("believe_ended_voter_is_full") ? Answer::kLater : Answer::kDenied;
  // Below cluster version 2, and until its first notice, a voter tells only its state.
  if (debt == nullptr) return IsDeniedByState(use, voter.space) ? denial : Answer::kGranted;
  const auto& [notice, spent] = *debt->peer;
  const uint64_t credit = notice.bytes[static_cast<size_t>(use)];
  if (credit == 0) return notice.space == SpaceState::kNormal ? Answer::kLater : denial;
  // One entry may exceed the credit, so that a share of any size is of use. The next use's credit covers that.
  const bool has_payload = use == SpaceUse::kNewPayload || use == SpaceUse::kPayload;
  const uint64_t bytes =
      spent.record_bytes + cost.record_bytes + (has_payload ? spent.payload_bytes + cost.payload_bytes : 0);
  return !IsOverdue(*debt) && (spent.record_bytes == 0 || bytes <= credit) ? Answer::kGranted : Answer::kLater;
}

CreditAccount::Answer CreditAccount::CheckPair(SpaceUse use, SpaceCost cost) const {
  Answer best = CheckOwnStore(use);
  std::optional<Answer> second_best;
  for (const Progress& voter : replicator_.members()) {
    if (!replicator_.IsLiveVoter(voter)) continue;
    const Answer answer = CheckVoter(voter, use, cost);
    second_best = std::min(second_best.value_or(Answer::kDenied), std::max(best, answer));
    best = std::min(best, answer);
  }
  return second_best.value_or(Answer::kLater);
}

}  // namespace kaskade
