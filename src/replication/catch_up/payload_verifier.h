#pragma once

#include <deque>
#include <list>
#include <memory>
#include <vector>

#include "replication/catch_up/recovery_pacer.h"
#include "replication/group_table.h"

namespace kaskade {

// Reads this node's payloads, so that the store finds the damaged ones and adds them to the missing set. Unless a write
// waits for it, that counts as serving recovery, and runs for one group at a time while the node has client traffic.
class PayloadVerifier {
 public:
  PayloadVerifier(NodeContext& context, GroupTable& groups, RecoveryPacer& pacer)
      : context_(context), groups_(groups), pacer_(pacer) {}

  // See GroupHost::VerifyPayloads.
  std::shared_ptr<Verification> Start(const Verification& range);
  TimePoint Poll() { return jobs_.empty() ? kNever : PollJobs(); }

 private:
  struct Job {
    std::shared_ptr<Verification> verification;  // Its `after_index` is the end of `records`.
    std::deque<ObjectRecord> records;            // The puts of the current page that are not yet verified.
    uint64_t blob_offset = 0;                    // In the first of `records`.
    bool is_waiting = false;                     // For a callback of the store.
    TimePoint retry_time;
  };

  TimePoint PollJobs();
  void LoadPage(Job& job);
  void ReadBlobChunk(Job& job);
  void ReadInlinePayloads(Job& job);
  // Drops the first record if it was read, is missing or has been replaced. Otherwise it schedules a retry.
  bool FinishRecord(Job& job, bool was_read);
  void ChargeRead(const Job& job, uint64_t size, size_t inline_count);

  NodeContext& context_;
  GroupTable& groups_;
  RecoveryPacer& pacer_;
  std::list<Job> jobs_;  // At most one for each group, and one for each write that waits.
};

}  // namespace kaskade
