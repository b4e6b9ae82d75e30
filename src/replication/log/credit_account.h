#pragma once

#include <vector>

#include "replication/log/peer_credits.h"
#include "replication/log/replicator.h"

namespace kaskade {

// Returns at least the cost of the entry that `request` becomes.
SpaceCost ComputeSpaceCost(const WriteRequest& request);

// Rule K: admits a primary's entries against the credits of its voters, and keeps what it owes them, for one term.
class CreditAccount {
 public:
  CreditAccount(Replica& replica, const Replicator& replicator) : replica_(replica), replicator_(replicator) {}
  CreditAccount(const CreditAccount&) = delete;
  CreditAccount& operator=(const CreditAccount&) = delete;
  ~CreditAccount();

  // Returns kOk if an entry of `use` may be appended, kNoSpace if only deletes can change that, or else kOverloaded.
  ReplyCode CheckCredit(SpaceUse use, SpaceCost cost);
  // Call it for each entry that was admitted.
  void Charge(SpaceCost cost);
  // Releases the debts that the voters have acknowledged.
  void UpdateDebts();

 private:
  enum class Answer : uint8_t { kGranted, kLater, kDenied };

  // This group's part of `peer->debt`. It is released in two steps, so that no entry needs a record of its cost.
  struct Debt {
    Member member;
    PeerCredit* peer = nullptr;
    SpaceCost marked;  // Of the entries through `mark_index`.
    SpaceCost unmarked;
    LogIndex mark_index = 0;
    TimePoint mark_time;
  };

  const Debt* FindDebt(Member member) const;
  bool IsOverdue(const Debt& debt) const;
  Answer CheckOwnStore(SpaceUse use) const;
  Answer CheckVoter(const Progress& voter, SpaceUse use, SpaceCost cost) const;
  // Returns the answer of the two voters that have the most space.
  Answer CheckPair(SpaceUse use, SpaceCost cost) const;

  Replica& replica_;
  const Replicator& replicator_;
  std::vector<Debt> debts_;  // To the live voters that have sent a notice.
};

}  // namespace kaskade
