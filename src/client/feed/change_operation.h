#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>

#include "client/feed/change_cursor.h"
#include "client/feed/feed_watch.h"
#include "client/operations/operation.h"

namespace kaskade {

class ChangeOperation;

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
    // With `skips_existing`: the end of the voters' logs at the stream's start. The changes through it are omitted.
    LogPosition skipped_position;
    bool is_current = false;
    bool is_queued = false;      // It is in a queue, or a request for its page is running or has just failed.
    NodeId page_node = kNoNode;  // Of the latest reply to a request, if that has advanced the cursor.
    uint32_t failure_count = 0;
    uint32_t restart_count = 0;  // Of the running rescan.
  };

  struct Node {
    FeedWatch watch;
    bool is_fresh = false;       // It has answered a poll of this round.
    bool is_responsive = false;  // No request has failed since its latest reply to a poll.
  };

  ChangeCursor cursor;
  uint32_t page_size = 0;
  bool is_starting = false;     // It skips existing objects, and awaits the replies to its first poll.
  bool may_lack_starts = true;  // Some groups of `cursor` may have `skips_existing` and no `source`.
  std::weak_ptr<ChangeOperation> operation;
  std::optional<GroupId> outrun_group;  // Its rescan starts again and again, so the next read fails.
  uint64_t round = 0;
  boost::unordered_flat_map<GroupId, Group> groups;
  std::vector<Node> nodes;
  size_t pending_group_count = 0;  // Of those that are not current. With 0, the next read starts a round.
  std::deque<GroupId> lagging_groups;
  std::deque<GroupId> advanced_groups;  // They are current, and have had later writes. They wait for `lagging_groups`.
  Epoch evaluated_epoch = 0;            // All groups have been evaluated with the voters of this map.
  TimePoint next_poll_time = TimePoint::min();
  Duration stalled_time{};  // How long the reads have run since a pending group last advanced.
};

// The reads of one ChangeStream. It polls all nodes, and requests the pages that their replies did not include. Between
// two reads it keeps running for the client's timeout, and stores the replies for the next. It then leaves the cursor
// to the stream's user.
class ChangeOperation final : public ClientOperation {
 public:
  static void StartRead(ClientContext& context, const std::shared_ptr<ChangeStreamState>& state,
                        Callback<Result<ChangePage>> done);

  ChangeOperation(ClientContext& context, std::shared_ptr<ChangeStreamState> state)
      : ClientOperation(context, kNever), state_(std::move(state)) {}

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

  struct Poll {
    uint64_t tag = 0;
    uint64_t round = 0;
  };

  enum class Phase : uint8_t { kIdle, kPreparing, kReading };

  // Whether the cursor was saved after a split that the map lacks, and that may not be abandoned.
  bool MayMapBeBehindCursor() const;
  // Whether the state has exactly the groups of the map.
  bool HasGroupsOfMap() const;
  // Rule F5: gives the state the groups of the map. A child continues the round of its parent.
  Status FollowGroups();
  // Starts a round if none is running.
  Status PrepareRound();
  // Handles the replies that have arrived since the previous read.
  void HandleStoredReplies();
  // Sends the only poll of the start, and ends the start once each group has a target, or at its timeout.
  void AdvanceStart();
  // Moves the start of `group_id` to the newest position that its voters have reported.
  void UpdateStart(GroupId group_id);
  // A later status would hide the writes since the stream's first read, so these groups show all their objects.
  void RescanGroupsWithoutStart();
  void SendPolls();
  void RequestPages();
  // Returns whether the cursor has changed.
  bool HandlePage(const FeedPage& page);
  // Updates the target of `group_id`, marks it as current if it has reached that, and queues it if it lags.
  void EvaluateGroup(GroupId group_id);
  void QueueGroup(GroupId group_id);
  void UpdateTarget(GroupId group_id);
  // Returns the responsive voters whose page would advance the cursor, the best first.
  TargetSet ListSources(GroupId group_id) const;
  const FeedStatus* FindStatus(NodeId node, GroupId group_id) const;
  ChangeCursor::Group& GetCursor(GroupId group_id) const;
  void Finish(Result<ChangePage> result);

  const std::shared_ptr<ChangeStreamState> state_;
  Callback<Result<ChangePage>> done_;
  std::vector<Change> changes_;
  Phase phase_ = Phase::kIdle;
  TimePoint start_deadline_ = kNever;
  // A reply with a tag that none of these three has may be for an earlier operation in this slot.
  boost::circular_buffer<Poll> polls_{1024};
  std::map<uint64_t, PageRequest> page_requests_;  // By tag.
  boost::circular_buffer<uint64_t> expired_page_tags_{256};
  std::vector<GroupId> failed_groups_;  // They are evaluated again at the next poll.
  // The first reply of each node suffices, since the next poll asks for all changes after it.
  std::map<NodeId, FeedPollReply> stored_polls_;
  std::map<uint64_t, FeedPageReply> stored_pages_;  // By tag.
};

}  // namespace kaskade
