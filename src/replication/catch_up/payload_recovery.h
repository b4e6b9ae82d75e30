#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "replication/catch_up/blob_fetcher.h"
#include "replication/catch_up/recovery_pacer.h"
#include "replication/catch_up/recovery_schedule.h"
#include "replication/group_table.h"

namespace kaskade {

// Rule C: pulls the payloads in the node's missing sets from whichever members hold them. Payloads that clients read
// come first, and the others follow the RecoverySchedule. The pacer admits each request.
class PayloadRecovery {
 public:
  PayloadRecovery(NodeContext& context, GroupTable& groups, BlobFetcher& blob_fetcher, RecoveryPacer& pacer)
      : context_(context), groups_(groups), blob_fetcher_(blob_fetcher), pacer_(pacer) {}

  // Starts a pass over the group's missing set unless one is running. See GroupHost::RecoverPayloads.
  void Recover(GroupId group, const ObjectRecord* urgent_record);
  // See GroupHost::PullPayload.
  void Pull(GroupId group, const ObjectRecord& record, std::function<void(bool)> done);
  void HandleReply(RecoveryReply&& reply);
  TimePoint Poll();

 private:
  // Inline payloads of one group, or one blob.
  struct Batch {
    GroupId group = 0;
    std::vector<ObjectRecord> records;
    std::vector<NodeId> sources;  // The front is the node in use; for a blob, the first one asked.
    TimePoint deadline = kNever;
    std::unique_ptr<PullLease> lease;  // Of the request for inline payloads.
    std::vector<NodeId> denying_nodes;
    // If set, gets `denying_nodes` at the end, or no node if the payloads have arrived.
    std::function<void(const std::vector<NodeId>&)> done;
  };

  // Returns when the next batches may start, whatever their source, or kNever until one has ended.
  TimePoint GetStartTime() const;
  bool HasSpaceForBatch() const;
  // Whether the blob of `record` fits beside those in flight. Otherwise it stays missing until a later pass.
  bool HasSpaceForBlob(GroupId group, const ObjectRecord& record) const;
  RecoverySchedule::GroupInfo DescribeGroup(GroupId group) const;
  void LoadPage(RecoveryRun& run);
  size_t GetScanLimit(const RecoveryRun& run) const;
  std::vector<ObjectRecord> TakeRecords(RecoveryRun& run) const;
  // Returns how many of the first `records` make one turn: at least one, and about the size of one request.
  size_t CountTurnRecords(const std::vector<ObjectRecord>& records) const;
  // Returns the nodes to ask, in order: first the voter whose window has the most room.
  std::vector<NodeId> ListSources(const Replica& replica) const;
  // Returns no node if this node must not pull the payloads of `group`.
  std::vector<NodeId> ListSourcesOfPass(GroupId group) const;
  // Each starts batches if the pacer admits them, and returns when to call it again.
  TimePoint StartUrgentTurn();
  TimePoint StartPassTurn();
  void StartBatches(GroupId group, std::vector<ObjectRecord> records, const std::vector<NodeId>& sources);
  void SendBatch(Batch batch);
  void SendToNextSource(Batch batch);
  void Repair(GroupId group, const ObjectRecord& record, const Bytes& payload);

  NodeContext& context_;
  GroupTable& groups_;
  BlobFetcher& blob_fetcher_;
  RecoveryPacer& pacer_;
  RecoverySchedule schedule_{[this](GroupId group) { return DescribeGroup(group); }};
  std::map<GroupId, std::vector<ObjectRecord>> urgent_records_;
  std::map<uint64_t, Batch> batches_;  // In flight, by tag.
  uint64_t batch_count_ = 0;           // Rotates between sources with equal load.
};

}  // namespace kaskade
