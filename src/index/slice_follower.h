#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>
#include <map>
#include <vector>

#include "client/feed/continuity.h"
#include "client/feed/feed_watch.h"
#include "index/index_writer.h"
#include "index/page_fetcher.h"
#include "index/poll_rotation.h"

namespace kaskade {

// Follows the feed of one slice, and confirms its groups (rule I2).
//
// A group is confirmed for a round once two of its voters have answered polls of that round or a later one, form a
// pair, and hold nothing that the cursor lacks apart from their tail keys. A round is confirmed once each group is, or
// is *omitted*: it has kept an earlier round waiting for `omission_delay`, and has not been confirmed since.
class SliceFollower {
 public:
  struct Counters {
    uint64_t poll_count = 0;
    uint64_t page_query_count = 0;
    uint64_t reset_count = 0;
  };

  // Requires: `slice` has whole groups of `map`.
  SliceFollower(const Clock& clock, Network& network, const IndexOptions& options, const ClusterMap& map,
                MapCache& map_cache, HashRange slice, IndexWriter& writer);

  void HandleReply(NodeId node, FeedPollReply&& reply);
  void HandleReply(NodeId node, FeedPageReply&& reply);
  void HandleDisconnect(NodeId node) { EndQueries(node, fetcher_.HandleDisconnect(node)); }
  // Call as soon as the map has retired groups. Their leaves keep the cursor and the confirmation.
  void HandleSplit();

  // Returns the round that a request which arrives now must wait for.
  Round StartRound();
  void RecordOverlap() { rotation_.RecordOverlap(); }
  // Returns when to call it again.
  TimePoint Poll();

  // The two lists hold for the rounds that the latest Poll has confirmed, and only until the next reply.
  Round GetConfirmedRound() const { return confirmed_round_; }
  std::vector<HashRange> ListOmittedRanges() const;
  // Returns the keys with `prefix`, from `start_key` on, whose rows may be outdated.
  std::vector<std::string> ListTailKeys(std::string_view prefix, std::string_view start_key) const;
  bool HasTailKeys() const { return !tails_.empty(); }

  HashRange GetSlice() const { return slice_; }
  size_t GetGroupCount() const { return groups_.size(); }
  size_t GetOmittedCount() const { return omitted_count_; }
  // Returns how long the oldest round that is not confirmed has waited.
  Duration GetWaitTime() const { return rounds_.empty() ? Duration() : clock_.now - rounds_.front().start_time; }
  const Counters& GetCounters() const { return counters_; }

 private:
  using GroupIndex = uint32_t;  // Into `groups_`.

  struct Pair {
    NodeId first = 0;
    NodeId second = 0;
  };

  // What each reply of a voter reads. It is derived from the cursor and the statuses whenever one of them changes.
  struct Summary {
    boost::container::static_vector<Pair, kReplicaCount> pairs;  // Those whose statuses the cursor covers.
    bool is_plain = false;  // The cursor covers all statuses, and neither they nor `tails_` need a closer look.
  };

  struct GroupState {
    GroupId id = 0;
    FeedCursor cursor;
    Round source_round = 0;                                       // The newest when `cursor.source` last advanced.
    boost::container::small_vector<NodeId, kReplicaCount> nodes;  // Those with an eligible status.
    // Of the latest page query: until then no other is sent, and for as long again none to the same node.
    NodeId page_node = kNoNode;
    TimePoint page_expiry_time;
    bool is_page_queued = false;
  };

  struct NodeState {
    FeedWatch watch;
    std::vector<GroupIndex> groups;  // Those with an eligible status.
  };

  struct PendingRound {
    Round round = 0;
    TimePoint start_time;
  };

  std::optional<GroupIndex> FindGroup(GroupId group) const;
  const FeedStatus& GetStatus(NodeId node, GroupIndex index) const {
    return *nodes_[node].watch.FindStatus(groups_[index].id);
  }

  void UpdateMembership(NodeId node, GroupIndex index);
  // Returns whether the cursor has changed.
  bool HandlePage(GroupIndex index, const FeedPage& page);
  void RecordStep(GroupIndex index, const FeedStep& step);
  // Rule F4: starts the cursor again in `lineage`.
  void ResetCursor(GroupIndex index, Epoch lineage);
  void UpdateSummary(GroupIndex index);
  void ConfirmGroup(GroupIndex index);
  // Rule F7. False unless the nodes form a pair, and have answered polls that were sent after `cursor.source` advanced.
  bool IsCursorRefuted(GroupIndex index, Pair pair) const;
  // Returns false if the pair shows that the cursor must be reset.
  bool RecordTails(GroupIndex index, Pair pair);

  bool NeedsPage(NodeId node, GroupIndex index) const;
  bool IsUrgent(NodeId node, GroupIndex index) const;
  // Whether the primary is yet to answer the round that `node` has.
  bool AwaitsPush(NodeId node, GroupIndex index) const;
  // Asks some voter whose status is newer than the group's confirmation.
  void RequestPageForRound(GroupIndex index);
  void RequestPage(NodeId node, GroupIndex index);
  std::optional<FeedQuery> MakeQuery(NodeId node, GroupId group);
  // Lets the other voters of `groups` be asked at once.
  void EndQueries(NodeId node, const std::vector<GroupId>& groups);

  void StartIdleRound();
  void ConfirmRounds();
  void RepeatPolls();

  const Clock& clock_;
  Network& network_;
  const IndexOptions& options_;
  const ClusterMap& map_;
  MapCache& map_cache_;
  const HashRange slice_;
  IndexWriter& writer_;
  PollRotation rotation_;
  PageFetcher fetcher_;

  std::vector<GroupState> groups_;
  std::vector<Summary> summaries_;
  std::vector<Round> group_rounds_;  // For which each is confirmed; 0 after a reset.
  boost::unordered_flat_map<GroupId, GroupIndex> group_indexes_;
  std::map<GroupIndex, std::vector<TailKey>> tails_;  // Of the pair that last confirmed the group.
  std::vector<bool> is_omitted_;
  size_t omitted_count_ = 0;

  std::vector<NodeState> nodes_;
  std::vector<Round> node_rounds_;  // The newest of which each has answered a poll.

  std::deque<PendingRound> rounds_;
  TimePoint round_time_ = TimePoint::min();  // The start of the newest.
  TimePoint repeat_time_ = kNever;           // For the oldest, once all its polls have been sent.
  Duration idle_interval_ = options_.idle_round_interval;
  uint64_t idle_record_count_ = 0;  // The writer's, at the latest idle round.
  Round confirmed_round_ = 0;
  GroupIndex blocking_group_ = 0;  // The groups before it do not delay the oldest round.
  Counters counters_;
};

}  // namespace kaskade
