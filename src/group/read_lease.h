#pragma once

// Read leases (ClusterSettings::read_lease_us). A member that confirms a term promises that no later term serves within
// the lease. This assumes that the rate of every monotonic clock is within 1% of real time.
//
// All times here are taken in Poll, for which the driver reads the clock after it has received the batch's messages. A
// handler's time may precede its message by the length of a process pause.

#include <vector>

#include "group/replica.h"
#include "group/replicator.h"

namespace kaskade {

// Returns how long the latest promise of `replica` still holds. Call it in Poll.
Duration GetRemainingLease(const Replica& replica);

// Returns the time at which every lease of an earlier term has expired. Call it in Poll. Requires: `replica` and the
// senders of `reports` are a blocking set, which shares a member with every quorum that granted a lease.
TimePoint ComputeLeaseExpiry(const Replica& replica, const std::vector<Report>& reports);

// The lease that a primary holds. Only reads renew it, so an idle group sends nothing.
class ReadLease {
 public:
  ReadLease(const Replica& replica, Replicator& replicator) : replica_(replica), replicator_(replicator) {}

  // Returns the confirmation for which a read that arrived before this Poll must wait, or 0 while the lease holds.
  uint64_t AdmitRead();

 private:
  struct Grant {
    uint64_t confirmation = 0;  // 0 if there is none.
    TimePoint expiry_time;      // Counted from before the confirmation was sent.
  };

  const Replica& replica_;
  Replicator& replicator_;
  Grant current_;
  Grant renewal_;  // Requested, and not yet confirmed.
};

}  // namespace kaskade
