#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "replication/log/replicator.h"
#include "replication/replica.h"

namespace kaskade {

// Rule R: the reads that wait at a primary for a commit, or for a confirmation of its term.
class ReadBarriers {
 public:
  // Gets true if the applied state may now be read, and false if the term ended or the wait timed out.
  using Callback = std::function<void(bool)>;

  ReadBarriers(Replica& replica, Replicator& replicator) : replica_(replica), replicator_(replicator) {}

  // Waits until `index` is committed. With `confirm_term`, also for the term's first entry and for a commit quorum to
  // confirm the term after this call.
  void Add(LogIndex index, bool confirm_term, Callback done);
  // The same, with a confirmation. Once a quorum has received the entries, it also waits for slow syncs: each
  // retry would need a newer index, so none could succeed.
  void AddForListing(LogIndex index, Callback done);
  TimePoint Poll();
  void Interrupt();

 private:
  struct Barrier {
    LogIndex index = 0;
    uint64_t confirmation = 0;
    TimePoint start_time;
    Callback done;
    bool waits_for_slow_syncs = false;
  };

  // A confirmation whose latency is being measured. It outlives a barrier that times out.
  struct LatencyProbe {
    uint64_t confirmation = 0;
    TimePoint start_time;
  };

  Duration GetTimeout() const;

  Replica& replica_;
  Replicator& replicator_;
  std::vector<Barrier> barriers_;
  std::optional<LatencyProbe> probe_;
  Duration confirmation_latency_{};  // Of the latest probe.
};

}  // namespace kaskade
