#pragma once

#include <algorithm>
#include <vector>

#include "group/membership.h"
#include "group/read_barriers.h"
#include "group/replicator.h"
#include "group/writer.h"

namespace kaskade {

// The role of the primary from the end of peering to the end of its term.
struct Primary {
  Primary(Replica& member, const std::vector<Report>& reports)
      : replica(member),
        replicator(member, reports),
        membership(member, replicator),
        writer(member, replicator),
        read_barriers(member, replicator) {}
  Primary(const Primary&) = delete;
  Primary& operator=(const Primary&) = delete;

  // The replicator comes last, so that one append carries all that the others have added.
  TimePoint Poll() {
    replicator.AdvanceCommitIndex();
    return std::min({writer.Poll(), read_barriers.Poll(), membership.Poll(), replicator.Poll()});
  }

  bool IsActivated() const { return !replica.HasSerialStep(kActivate) || replicator.IsFirstEntryCommitted(); }

  // A write that cannot commit is better not appended: its client then learns that it was not applied.
  bool HasLiveQuorum() const {
    return std::any_of(replicator.members().begin(), replicator.members().end(),
                       [&](const Progress& progress) { return replicator.IsLiveVoter(progress); });
  }

  Replica& replica;
  Replicator replicator;
  Membership membership;
  Writer writer;
  ReadBarriers read_barriers;
};

}  // namespace kaskade
