#pragma once

// Rule K: a store without space for records gives up payloads that both other targets hold (spec/eviction.pml).

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/rate_limiter.h"
#include "replication/group_table.h"

namespace kaskade {

// The side of the full node. It evicts one batch of one group at a time, oldest records first.
class PayloadEvictor {
 public:
  PayloadEvictor(NodeContext& context, GroupTable& groups) : context_(context), groups_(groups) {}

  // Call every GroupOptions::sweep_interval.
  void Sweep();
  void HandleReply(NodeId sender, const EvictionReply& reply);
  TimePoint Poll() { return pending_groups_.empty() ? kNever : PollBatch(); }
  // Whether replies that are under way may still make it evict payloads of `group`.
  bool IsEvicting(GroupId group) const { return batch_ && batch_->request.group == group; }

 private:
  struct Batch {
    EvictionRequest request;
    LogIndex end_index = 0;  // The cursor after it.
    TargetSet awaited_nodes;
    std::vector<size_t> holder_counts;  // For each of `request.objects`.
    TimePoint deadline;
  };

  struct Cursor {
    LogIndex index = 0;
    std::optional<LogIndex> retry_index;  // Precedes the first payload that this pass had to keep.
  };

  bool NeedsSpace() const;
  void PauseIfSpaceIsLost();
  // Returns the two other targets, or none unless this copy of `group` may evict payloads now.
  TargetSet ListHolders(GroupId group) const;
  TimePoint PollBatch();
  void LoadPage(GroupId group);
  void StartBatch(GroupId group, const std::vector<ObjectRecord>& page);
  void EvictBatch();
  // Leaves the first pending group until a later sweep.
  void SkipGroup();

  NodeContext& context_;
  GroupTable& groups_;
  std::deque<GroupId> pending_groups_;  // The first is that of `batch_` and of the page that is loading.
  std::map<GroupId, Cursor> cursors_;   // Until the store has space again.
  std::optional<Batch> batch_;
  bool is_loading_ = false;
  RateLimiter limiter_{Duration()};
  uint64_t peak_live_bytes_ = 0;  // Since the store last had much space, less what each pause has written off.
  int pause_count_ = 0;           // In that time.
  TimePoint resume_time_;
};

// The side of the other targets. It confirms the payloads that it has just read, and that are durable.
class EvictionServer {
 public:
  EvictionServer(NodeContext& context, GroupTable& groups, const PayloadEvictor& evictor)
      : context_(context), groups_(groups), evictor_(evictor) {}

  void HandleRequest(NodeId sender, EvictionRequest&& request);
  // Call after the PayloadVerifier has been polled.
  void Poll();

 private:
  struct Check {
    EvictionRequest request;
    std::vector<uint32_t> held_indexes;          // Of the objects that it has held at each step so far.
    std::shared_ptr<Verification> verification;  // Null while the records are loading.
    std::optional<Sequence> sequence;            // Covers the payloads, once they are read.
  };

  bool MayConfirm(const EvictionRequest& request) const;
  void DropAbsentPayloads(Check& check) const;
  // Returns whether it has answered `check`.
  bool PollCheck(NodeId requester, Check& check);

  NodeContext& context_;
  GroupTable& groups_;
  const PayloadEvictor& evictor_;
  std::map<NodeId, Check> checks_;  // The latest request of each peer.
};

}  // namespace kaskade
