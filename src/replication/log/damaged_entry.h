#pragma once

#include <optional>
#include <vector>

#include "replication/replica.h"

namespace kaskade {

// Rule O: what a peering primary does with an entry of the adopted log whose payload was damaged on disk.
struct DamageVerdict {
  enum class Action : uint8_t {
    kKeep,  // It has a `payload` again, is committed, or may be committed although no voter can supply its payload.
    kDrop,  // Fewer than 2 copies can have counted, so neither it nor any later entry is committed.
    kWait,  // One of the `awaited_voters` may hold it.
  };

  Action action = Action::kWait;
  std::optional<Bytes> payload;
  VoterSet awaited_voters;  // They have not reported, or their reported tail does not cover the entry.
};

// The voters whose log does not show all that they may have held.
struct DoubtedVoters {
  VoterSet without_history;
  VoterSet untrusted;  // May include the peering primary.
};

// Judges the entry at `position` by the log of `replica` and by the `reports` of the other voters.
DamageVerdict JudgeDamagedEntry(const Replica& replica, const std::vector<Report>& reports,
                                const DoubtedVoters& doubted, LogPosition position);

// Returns an entry with the result kOutcomeUnknown for each uncommitted entry of `log` that lacks its payload. That
// payload may never have been on 2 voters, so a retry of its write must not be acknowledged.
std::vector<LogEntry> MakeUnknownOutcomeEntries(const GroupLog& log);

// Stores the payload of `retry` if this member has the entry or record of that request without it.
void RepairFromRetry(Replica& replica, const WriteRequest& retry);

}  // namespace kaskade
