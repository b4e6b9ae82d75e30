#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "replication/log/replicator.h"
#include "replication/replica.h"

namespace kaskade {

// Rule A: a primary's replies to the writes in its log. It acknowledges a committed write only while 2 voters have
// recently confirmed its entry, and 2 its payload. The replies that commit an entry normally are those confirmations.
class Acknowledger {
 public:
  // By member, when it last said that it holds a payload.
  using Confirmations = std::map<Member, TimePoint>;

  // What shows that a payload has 2 copies, if the commit of its entry does not.
  struct PayloadCheck {
    CopyQuery query;
    Confirmations confirmations;
  };

  Acknowledger(Replica& replica, Replicator& replicator) : replica_(replica), replicator_(replicator) {}

  // Answers the request `header` with `result` once the entry at `position` is committed. Requires: `check` is set if
  // the entry is a put that has a blob, is already committed or is of an older term.
  void AddWrite(PeerId client, const RequestHeader& header, LogPosition position, StatusCode result,
                std::unique_ptr<PayloadCheck> check);
  void HandleReply(const CopyReply& reply);
  // Requires: no member has been told of the commits since the previous call.
  TimePoint Poll();
  // Answers every open request, at the end of the term.
  void Interrupt();

 private:
  struct Waiter {
    PeerId client;
    RequestHeader header;
    LogPosition position;
    StatusCode result = StatusCode::kOk;
    TimePoint deadline;
    std::unique_ptr<PayloadCheck> check;
  };

  // A committed write that has too few recent confirmations.
  struct UnconfirmedWrite {
    Waiter waiter;
    bool has_sent_query = false;
    Duration retry_delay{};
    TimePoint next_round_time;
  };

  void HandleCommit(Waiter waiter);
  // Returns whether the write has been answered.
  bool PollUnconfirmed(UnconfirmedWrite& write);
  void StartRound(UnconfirmedWrite& write, bool sends_query);
  bool IsRecent(TimePoint time) const { return replica_.now() <= time + replica_.options().confirmation_lifetime; }
  bool HoldsEntry(const Progress& progress, LogIndex index) const;
  bool IsEntryConfirmed(LogIndex index) const;
  bool IsPayloadConfirmed(const PayloadCheck& check) const;
  void SendResult(const Waiter& waiter) const;
  void SendInterruption(const Waiter& waiter) const;

  Replica& replica_;
  Replicator& replicator_;
  std::deque<Waiter> waiters_;  // For a commit, in index order.
  std::multimap<LogIndex, UnconfirmedWrite> unconfirmed_writes_;
};

}  // namespace kaskade
