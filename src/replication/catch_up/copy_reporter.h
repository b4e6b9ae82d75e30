#pragma once

#include <map>
#include <memory>

#include "replication/replica.h"

namespace kaskade {

// Rule A: any member's answers to whether it holds the payload of a committed write.
class CopyReporter {
 public:
  explicit CopyReporter(Replica& replica) : replica_(replica) {}

  // Answers in a later Poll if the payload must first be synced or read. Pulls the payload if it is missing.
  void HandleRequest(const CopyRequest& request);
  void Poll() {
    if (!checks_.empty()) PollChecks();
  }

 private:
  // It outlives its answer, so that the primary's next round does not read the payload again.
  struct Check {
    CopyRequest request;
    Sequence sequence = 0;  // Covers the repair that may have stored the payload.
    std::shared_ptr<Verification> verification;
    bool is_answered = false;
    TimePoint expiry_time;
  };

  void PollChecks();
  // Whether the store has the payload or a newer version of the key. Requires: the write is applied.
  bool FindPayload(const CopyQuery& query) const;
  void SendReply(const CopyRequest& request, bool held) const;

  Replica& replica_;
  std::map<LogIndex, Check> checks_;
};

}  // namespace kaskade
