#pragma once

#include <deque>
#include <vector>

#include "replication/group_table.h"

namespace kaskade {

// Rule F1: answers FeedPollRequest from memory. It numbers the changes of the groups' statuses, and finds them only
// when a poll arrives, among the groups that have been polled by the GroupTable since (journal/change-feed.md).
class FeedPollServer {
 public:
  FeedPollServer(NodeContext& context, GroupTable& groups) : context_(context), groups_(groups) {}

  void HandleRequest(PeerId consumer, const FeedPollRequest& request);
  // Call it after the groups' poll, so that every change of a group is known to the GroupTable.
  TimePoint Poll() { return requests_.empty() ? kNever : AnswerRequests(); }
  // Stops the recording of RecentChanges once nobody polls.
  void Sweep();

 private:
  // It determines the whole status.
  struct StatusSummary {
    FeedStatus status;  // Without `required_index` and `tail`.
    LogPosition last;

    bool operator==(const StatusSummary&) const = default;
  };

  struct GroupChange {
    GroupId group = 0;
    uint64_t sequence = 0;  // Of its latest change.
  };

  TimePoint AnswerRequests();
  void UpdateGroup(GroupId group_id);
  FeedPollReply MakeReply(PeerId consumer, const FeedPollRequest& request);

  NodeContext& context_;
  GroupTable& groups_;
  std::deque<std::pair<PeerId, FeedPollRequest>> requests_;
  // In group order, and with equal indexes. A poll scans only the first.
  std::vector<GroupChange> changes_;
  std::vector<StatusSummary> summaries_;
  uint64_t sequence_ = 1;
  uint64_t min_delta_sequence_ = 1;  // An older token precedes the removal of a group.
  TimePoint recording_end_time_ = kNever;
};

}  // namespace kaskade
