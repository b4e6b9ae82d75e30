#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>

#include "client/feed/change_cursor.h"
#include "client/feed/feed_watch.h"
#include "client/operations/operation.h"

namespace kaskade {

// What a ChangeStream keeps between its reads. A *round* ends with a page that is current.
struct ChangeStreamState {
  struct Target {
    Epoch lineage = 0;
    LogIndex index = 0;
  };

  struct Group {
    bool ReachesTarget(Epoch lineage, LogIndex index) const {
      return target && lineage == target->lineage && index >= target->index;
    }

    size_t cursor_index = 0;  // In `cursor.groups`.
    // No write from before the round is later. It comes from a pair of voters that answered during the round.
    std::optional<Target> target;
    LogIndex known_index = 0;  // The cursor has seen that it was committed before the round began.
    bool is_current = false;
    bool is_queued = false;  // It is in `lagging_groups`, or a request for its page is running or has just failed.
    uint32_t failure_count = 0;
  };

  struct Node {
    FeedWatch watch;
    bool is_fresh = false;       // It has answered a poll of this round.
    bool is_responsive = false;  // No request has failed since its latest reply to a poll.
  };

  ChangeCursor cursor;
  uint32_t page_size = 0;
  boost::unordered_flat_map<GroupId, Group> groups;
  std::vector<Node> nodes;
  size_t pending_group_count = 0;  // Of those that are not current. With 0, the next read starts a round.
  std::deque<GroupId> lagging_groups;
  Epoch evaluated_epoch = 0;  // All groups have been evaluated with the voters of this map.
  TimePoint next_poll_time = TimePoint::min();
  Duration stalled_time{};  // How long the reads have run since a pending group last advanced.
};

// One ChangeStream::Read. It polls all nodes, and requests the pages that their replies did not include.
class ChangeOperation final : public ClientOperation {
 public:
  ChangeOperation(ClientContext& context, std::shared_ptr<ChangeStreamState> state, Callback<Result<ChangePage>> done);

  void HandleReply(FeedPollReply&& reply) override;
  void HandleReply(FeedPageReply&& reply) override;
  bool HandleDisconnect(NodeId node) override;
  void HandleSplit() override;
  void Advance() override;
  void Fail(const Status& cause) override;

 private:
  struct PageRequest {
    GroupId group = 0;
    NodeId node = kNoNode;
    TimePoint expiry_time;
  };

  // Whether the cursor was saved after a split that the map lacks, and that may not be abandoned.
  bool MayMapBeBehindCursor() const;
  // Whether the state has exactly the groups of the map.
  bool HasGroupsOfMap() const;
  // Rule F5: gives the state the groups of the map. A child continues the round of its parent.
  Status FollowGroups();
  // Starts a round if none is running.
  Status PrepareRound();
  void SendPolls();
  void RequestPages();
  void HandlePage(const FeedPage& page);
  // Updates the target of `group_id`, marks it as current if it has reached that, and queues it if it lags.
  void EvaluateGroup(GroupId group_id);
  void UpdateTarget(GroupId group_id);
  // Returns the responsive voters whose page would advance the cursor, the best first.
  TargetSet ListSources(GroupId group_id) const;
  const FeedStatus* FindStatus(NodeId node, GroupId group_id) const;
  ChangeCursor::Group& GetCursor(GroupId group_id) const;
  void Finish(Result<ChangePage> result);

  const std::shared_ptr<ChangeStreamState> state_;
  Callback<Result<ChangePage>> done_;
  std::vector<Change> changes_;
  uint64_t first_tag_ = 0;                         // A reply with a lower one is for an earlier operation.
  std::map<uint64_t, PageRequest> page_requests_;  // By tag.
  std::vector<GroupId> failed_groups_;             // They are evaluated again at the next poll.
};

}  // namespace kaskade
