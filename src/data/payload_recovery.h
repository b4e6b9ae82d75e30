#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "data/blob_fetcher.h"
#include "data/group_table.h"
#include "data/recovery_pacer.h"

namespace kaskade {

// Rule C: pulls the payloads in the node's missing sets from whichever members hold them. Payloads that clients read
// come first, then the groups with the fewest live copies. A window of requests in flight paces it: the window is small
// while the node has client traffic, but never zero.
class PayloadRecovery {
 public:
  PayloadRecovery(NodeContext& context, GroupTable& groups, BlobFetcher& blob_fetcher, RecoveryPacer& pacer)
      : context_(context), groups_(groups), blob_fetcher_(blob_fetcher), pacer_(pacer) {}

  // Starts a pass over the group's missing set unless one is running. See GroupHost::RecoverPayloads.
  void Recover(GroupId group, const ObjectRecord* urgent_record);
  void HandleReply(RecoveryReply&& reply);
  TimePoint Poll();

 private:
  // Inline payloads of one group, or one blob.
  struct Batch {
    GroupId group = 0;
    std::vector<ObjectRecord> records;
    std::vector<NodeId> sources;  // The front is the node in use; for a blob, the first one asked.
    TimePoint deadline = kNever;
  };

  struct Pass {
    enum class Page : uint8_t { kAbsent, kLoading, kLoaded };

    LogIndex cursor = 0;
    Page page = Page::kAbsent;  // What the store needs for the scan from `cursor`.
    uint64_t last_turn = 0;
    bool is_after_blob = false;
  };

  size_t GetWindow();
  // A batch of inline payloads ends with the payload that reaches this size.
  uint64_t GetMaxBatchBytes() const { return 2 * context_.options.max_message_bytes; }
  bool HasSpaceForBatch() const;
  // Returns the pass whose turn it is. Requires: `passes_` is not empty.
  std::map<GroupId, Pass>::iterator ChoosePass();
  void LoadPage(GroupId group, Pass& pass);
  std::vector<ObjectRecord> TakeRecords(GroupId group, Pass& pass) const;
  // Returns the nodes to ask, in order: first the voter with the fewest requests in flight.
  std::vector<NodeId> ListSources(const GroupRow& row) const;
  void StartBatch(GroupId group, std::vector<ObjectRecord> records);
  void SendToNextSource(Batch batch);
  void Repair(GroupId group, const ObjectRecord& record, const Bytes& payload);

  NodeContext& context_;
  GroupTable& groups_;
  BlobFetcher& blob_fetcher_;
  RecoveryPacer& pacer_;
  std::map<GroupId, Pass> passes_;
  std::map<GroupId, std::vector<ObjectRecord>> urgent_records_;
  std::map<uint64_t, Batch> batches_;  // In flight, by tag.
  uint64_t turn_ = 0;
  uint64_t batch_count_ = 0;  // Rotates between sources with equal load.
};

}  // namespace kaskade
