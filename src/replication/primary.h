#pragma once

#include <algorithm>
#include <vector>

#include "objects/records/read_barriers.h"
#include "objects/records/value_retainer.h"
#include "objects/records/writer.h"
#include "replication/log/replicator.h"
#include "replication/membership/admitter.h"
#include "replication/membership/membership.h"

namespace kaskade {

// The role of the primary from the end of peering to the end of its term.
struct Primary {
  Primary(Replica& member, const std::vector<Report>& reports)
      : replica(member),
        replicator(member, reports),
        admitter(member, replicator),
        membership(member, replicator),
        writer(member, replicator),
        read_barriers(member, replicator),
        retained_values(member) {}
  Primary(const Primary&) = delete;
  Primary& operator=(const Primary&) = delete;

  // The replicator comes last, so that one append carries all that the others have added.
  TimePoint Poll() {
    replicator.AdvanceCommitIndex();
    return std::min({replicator.PollDurability(), writer.Poll(), read_barriers.Poll(), admitter.Poll(),
                     membership.Poll(), replicator.Poll()});
  }

  // Call after the row or a member's node record changed.
  void UpdateMembers() {
    replicator.UpdateMembers();
    admitter.UpdateVoters();
  }

  void Sweep() {
    replicator.Sweep();
    admitter.Sweep();
    if (!replicator.IsFirstEntryCommitted()) return;
    for (LogEntry& deletion : retained_values.Sweep()) replicator.Append(std::move(deletion));
  }

  bool IsActivated() const { return !replica.HasSerialStep(kActivate) || replicator.IsFirstEntryCommitted(); }

  // A write that cannot commit is better not appended: its client then learns that it was not applied.
  bool HasLiveQuorum() const {
    return std::any_of(replicator.members().begin(), replicator.members().end(),
                       [&](const Progress& progress) { return replicator.IsLiveVoter(progress); });
  }

  Replica& replica;
  Replicator replicator;
  Admitter admitter;
  Membership membership;
  Writer writer;
  ReadBarriers read_barriers;
  RetainedValueSweeper retained_values;
};

}  // namespace kaskade
