#include "index/slice_follower.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

constexpr int kRepeatDelayDivisor = 16;  // Polls are repeated after this fraction of the time that a round has waited.
constexpr size_t kIdleRoundRecordCount = 256;  // For each node.

}  // namespace

SliceFollower::SliceFollower(const Clock& clock, Network& network, const IndexOptions& options, const ClusterMap& map,
                             MapCache& map_cache, HashRange slice, IndexWriter& writer)
    : clock_(clock),
      network_(network),
      options_(options),
      map_(map),
      map_cache_(map_cache),
      slice_(slice),
      writer_(writer),
      rotation_(clock, options, map),
      fetcher_(clock, network, options, [this](NodeId node, GroupId group) { return MakeQuery(node, group); }) {
  const std::vector<GroupId> ids = ListGroupsInRange(map, slice);
  std::vector<HashRange> ranges(ids.size());
  std::ranges::transform(ids, ranges.begin(), [&](GroupId id) { return GetGroupRange(map, id); });
  for (const FeedCursor& cursor : writer_.AssignRanges(ranges)) {
    const GroupId id = ids[groups_.size()];
    group_indexes_[id] = groups_.size();
    groups_.push_back({id, cursor});
  }
  summaries_.resize(groups_.size());
  group_rounds_.resize(groups_.size());
  is_omitted_.resize(groups_.size());
}

void SliceFollower::HandleSplit() {
  if (std::ranges::all_of(groups_, [&](const GroupState& group) { return map_.groups.Contains(group.id); })) return;
  const auto old_groups = std::exchange(groups_, {});
  const auto old_summaries = std::exchange(summaries_, {});
  const auto old_rounds = std::exchange(group_rounds_, {});
  const auto old_tails = std::exchange(tails_, {});
  const auto was_omitted = std::exchange(is_omitted_, {});
  group_indexes_.clear();
  for (NodeState& node : nodes_) node.groups.clear();
  std::vector<GroupIndex> new_indexes;
  for (GroupIndex old_index = 0; old_index < old_groups.size(); ++old_index) {
    const GroupState& old = old_groups[old_index];
    if (const GroupId ancestor = map_.groups.FindCoveringLeaf(old.id).value_or(old.id); ancestor != old.id) {
      writer_.RemoveCursor(old.cursor.range);
      if (!group_indexes_.try_emplace(ancestor, groups_.size()).second) continue;
      new_indexes.push_back(groups_.size());
      groups_.push_back({ancestor, {GetGroupRange(map_, ancestor)}});
      summaries_.emplace_back();
      group_rounds_.emplace_back();
      is_omitted_.push_back(false);
      RecordStep(new_indexes.back(), {.reset = FeedReset::kLoss});
      continue;
    }
    std::vector<FeedCursor> child_cursors;
    for (const GroupId leaf : map_.groups.ListLeaves(old.id)) {
      const GroupIndex index = group_indexes_[leaf] = groups_.size();
      if (leaf == old.id) {
        groups_.push_back(old);
        for (const NodeId node : old.nodes) nodes_[node].groups.push_back(index);
      } else {
        groups_.push_back(
            {leaf, child_cursors.emplace_back(old.cursor.MakeChild(GetGroupRange(map_, leaf))), old.source_round});
        new_indexes.push_back(index);
      }
      summaries_.push_back(old_summaries[old_index]);
      group_rounds_.push_back(old_rounds[old_index]);
      is_omitted_.push_back(was_omitted[old_index]);
      if (const auto tail = old_tails.find(old_index); tail != old_tails.end()) tails_[index] = tail->second;
    }
    if (!child_cursors.empty()) writer_.SplitCursor(old.cursor.range, child_cursors);
  }
  omitted_count_ = std::ranges::count(is_omitted_, true);
  blocking_group_ = 0;
  // The statuses of the children have usually arrived before the map.
  for (const GroupIndex index : new_indexes) {
    for (NodeId node = 0; node < nodes_.size(); ++node) UpdateMembership(node, index);
    UpdateSummary(index);
    ConfirmGroup(index);
    RequestPageForRound(index);
  }
}

std::optional<SliceFollower::GroupIndex> SliceFollower::FindGroup(GroupId group) const {
  const auto found = group_indexes_.find(group);
  return found == group_indexes_.end() ? std::nullopt : std::optional(found->second);
}

// Replies.

void SliceFollower::HandleReply(NodeId node, FeedPollReply&& reply) {
  if (!rotation_.IsKnown(reply.header.tag) || node >= nodes_.size() || reply.header.code != ReplyCode::kOk) return;
  rotation_.RecordReply(node);
  if (nodes_[node].watch.IsFromEarlierProcess(reply)) return;
  const Round round =
      KASKADE_PLANTED_BUG("index_counts_polls_by_arrival") ? rotation_.GetNewestRound() : reply.header.tag;
  std::vector<GroupIndex> changed_groups;
  for (const GroupId group : nodes_[node].watch.HandleReply(reply)) {
    if (const std::optional<GroupIndex> index = FindGroup(group)) changed_groups.push_back(*index);
  }
  node_rounds_[node] = std::max(node_rounds_[node], round);
  for (const GroupIndex index : changed_groups) UpdateMembership(node, index);
  for (const FeedPage& page : reply.pages) {
    if (const auto index = FindGroup(page.group); index && HandlePage(*index, page)) changed_groups.push_back(*index);
  }
  for (const GroupIndex index : changed_groups) UpdateSummary(index);
  for (const GroupIndex index : nodes_[node].groups) {
    ConfirmGroup(index);
    if (summaries_[index].is_plain) continue;
    const FeedStatus& status = GetStatus(node, index);
    const auto refutes_cursor = [&](NodeId other) { return IsCursorRefuted(index, {node, other}); };
    // ConfirmGroup checks only the pairs that the cursor covers, and an incomplete one covers none.
    if (IsLineageAbandoned(groups_[index].cursor.lineage, status, map_, map_cache_) ||
        std::ranges::any_of(groups_[index].nodes, refutes_cursor)) {
      ResetCursor(index, status.lineage);
    }
    if (!AwaitsPush(node, index)) RequestPage(node, index);
  }
}

void SliceFollower::HandleReply(NodeId node, FeedPageReply&& reply) {
  EndQueries(node, fetcher_.RecordReply(reply.header.tag));
  if (node >= nodes_.size()) return;
  for (const FeedPage& page : reply.pages) {
    const std::optional<GroupIndex> index = FindGroup(page.group);
    if (!index) continue;
    const bool has_changed = HandlePage(*index, page);
    GroupState& group = groups_[*index];
    // A page that the size of the reply has left empty is no fault of its node.
    if (group.page_node == node && (has_changed || (page.is_truncated && page.records.empty()))) {
      group.page_expiry_time = {};
    }
    UpdateSummary(*index);
    ConfirmGroup(*index);
    RequestPage(node, *index);
    if (has_changed || page.applied < group.cursor.source) RequestPageForRound(*index);
  }
}

void SliceFollower::UpdateMembership(NodeId node, GroupIndex index) {
  auto& nodes = groups_[index].nodes;
  const bool is_eligible = nodes_[node].watch.FindStatus(groups_[index].id) != nullptr;
  if (is_eligible == Contains(nodes, node)) return;
  if (is_eligible) {
    nodes.push_back(node);
    return nodes_[node].groups.push_back(index);
  }
  nodes.erase(std::ranges::find(nodes, node));
  std::erase(nodes_[node].groups, index);
}

bool SliceFollower::HandlePage(GroupIndex index, const FeedPage& page) {
  if (writer_.GetBacklogBytes() >= options_.max_backlog_bytes) return false;
  GroupState& group = groups_[index];
  const LogPosition source = group.cursor.source;
  const FeedStep step = group.cursor.HandlePage(page);
  if (group.cursor.source != source) group.source_round = rotation_.GetNewestRound();
  if (step.has_changed) RecordStep(index, step);
  return step.has_changed;
}

void SliceFollower::RecordStep(GroupIndex index, const FeedStep& step) {
  writer_.AddStep(groups_[index].cursor, step);
  if (step.reset == FeedReset::kNone) return;
  KASKADE_COVER("index: a cursor is reset");
  ++counters_.reset_count;
  tails_.erase(index);
  group_rounds_[index] = 0;
  blocking_group_ = std::min(blocking_group_, index);
}

void SliceFollower::ResetCursor(GroupIndex index, Epoch lineage) {
  FeedCursor& cursor = groups_[index].cursor;
  cursor = {.range = cursor.range, .lineage = lineage};
  RecordStep(index, {.reset = FeedReset::kLoss});
  UpdateSummary(index);
}

// Confirmation of a group.

void SliceFollower::UpdateSummary(GroupIndex index) {
  const GroupState& group = groups_[index];
  const FeedCursor& cursor = group.cursor;
  // An incomplete cursor may have passed an entry whose key was changed again later.
  if (const auto tail = tails_.find(index); tail != tails_.end() && cursor.IsComplete()) {
    std::erase_if(tail->second, [&](const TailKey& key) { return key.index <= cursor.position; });
    if (tail->second.empty()) tails_.erase(tail);
  }
  Summary summary{.is_plain = !tails_.contains(index)};
  boost::container::small_vector<std::pair<Member, const FeedStatus*>, kReplicaCount> voters;
  for (const NodeId node : group.nodes) {
    const FeedStatus& status = GetStatus(node, index);
    const bool is_covered = cursor.Covers(status) || (KASKADE_PLANTED_BUG("index_confirms_incomplete_cursor") &&
                                                      cursor.source.index >= status.required_index);
    summary.is_plain &= is_covered && status.last_index == cursor.position;
    if (is_covered) voters.emplace_back(nodes_[node].watch.member(), &status);
  }
  // Former voters that have died keep their statuses, with older row versions.
  std::ranges::sort(voters, std::greater(),
                    [](const auto& voter) { return std::pair(voter.second->row_version, voter.first); });
  for (size_t first = 0; first < voters.size(); ++first) {
    for (size_t second = first + 1; second < voters.size() && summary.pairs.size() < kReplicaCount; ++second) {
      if (IsFeedPair(voters[first].first, *voters[first].second, voters[second].first, *voters[second].second) &&
          !cursor.IsUndecidedBy(*voters[first].second, *voters[second].second)) {
        summary.pairs.push_back({voters[first].first.node, voters[second].first.node});
      }
    }
  }
  summaries_[index] = summary;
}

void SliceFollower::ConfirmGroup(GroupIndex index) {
  const Summary& summary = summaries_[index];
  Round round = 0;
  Pair best_pair;
  for (const Pair pair : summary.pairs) {
    const auto [lower_round, higher_round] = std::minmax(node_rounds_[pair.first], node_rounds_[pair.second]);
    const Round pair_round = KASKADE_PLANTED_BUG("index_confirms_with_one_voter") ? higher_round : lower_round;
    if (pair_round <= round) continue;
    round = pair_round;
    best_pair = pair;
  }
  if (round <= group_rounds_[index] || (!summary.is_plain && !RecordTails(index, best_pair))) return;
  group_rounds_[index] = round;
  if (omitted_count_ == 0 || !is_omitted_[index]) return;
  is_omitted_[index] = false;
  --omitted_count_;
  blocking_group_ = std::min(blocking_group_, index);
}

bool SliceFollower::IsCursorRefuted(GroupIndex index, Pair pair) const {
  const GroupState& group = groups_[index];
  const FeedStatus& first = GetStatus(pair.first, index);
  const FeedStatus& second = GetStatus(pair.second, index);
  return std::min(node_rounds_[pair.first], node_rounds_[pair.second]) > group.source_round &&
         IsFeedPair(nodes_[pair.first].watch.member(), first, nodes_[pair.second].watch.member(), second) &&
         IsRefutedByPair(group.cursor, group.cursor.source.index, first, second);
}

bool SliceFollower::RecordTails(GroupIndex index, Pair pair) {
  const FeedCursor& cursor = groups_[index].cursor;
  const FeedStatus& first = GetStatus(pair.first, index);
  const FeedStatus& second = GetStatus(pair.second, index);
  if (IsCursorRefuted(index, pair)) {
    ResetCursor(index, first.lineage);
    return false;
  }
  std::vector<TailKey> keys;
  for (const FeedStatus* status : {&first, &second}) {
    std::ranges::copy_if(status->tail, std::back_inserter(keys),
                         [&](const TailKey& key) { return key.index > cursor.position; });
  }
  if (keys.empty() || KASKADE_PLANTED_BUG("index_ignores_tail_keys")) {
    tails_.erase(index);
  } else {
    tails_[index] = std::move(keys);
  }
  return true;
}

// Pages.

bool SliceFollower::NeedsPage(NodeId node, GroupIndex index) const {
  const FeedCursor& cursor = groups_[index].cursor;
  const FeedStatus* status = nodes_[node].watch.FindStatus(groups_[index].id);
  return status != nullptr && status->lineage >= cursor.lineage && !cursor.Covers(*status);
}

bool SliceFollower::IsUrgent(NodeId node, GroupIndex index) const {
  const FeedCursor& cursor = groups_[index].cursor;
  return cursor.position != 0 && GetStatus(node, index).required_index <= cursor.position + options_.max_urgent_lag;
}

// A scan costs a node far more than the records that a primary adds to its reply.
bool SliceFollower::AwaitsPush(NodeId node, GroupIndex index) const {
  return !is_omitted_[index] && std::ranges::any_of(groups_[index].nodes, [&](NodeId voter) {
    return node_rounds_[voter] < node_rounds_[node] && GetStatus(voter, index).is_primary &&
           GetStatus(voter, index).row_version >= GetStatus(node, index).row_version;
  });
}

void SliceFollower::RequestPageForRound(GroupIndex index) {
  for (const NodeId node : groups_[index].nodes) {
    if (node_rounds_[node] > group_rounds_[index]) RequestPage(node, index);
  }
}

// Nothing waits for a timeout here, since a later reply to a poll calls it again.
void SliceFollower::RequestPage(NodeId node, GroupIndex index) {
  GroupState& group = groups_[index];
  if (group.is_page_queued || clock_.now < group.page_expiry_time || !NeedsPage(node, index)) return;
  const bool is_urgent = IsUrgent(node, index);
  const Duration timeout = is_urgent ? options_.urgent_page_timeout : options_.copy_page_timeout;
  if (node == group.page_node && clock_.now < group.page_expiry_time + timeout) return;
  group.is_page_queued = true;
  using enum PageFetcher::Priority;
  if (is_urgent) return fetcher_.AddGroup(node, group.id, kUrgent);
  fetcher_.AddGroup(node, group.id, group.cursor.IsScanning() ? kScan : kCopy);
}

std::optional<FeedQuery> SliceFollower::MakeQuery(NodeId node, GroupId group_id) {
  if (!FindGroup(group_id)) return std::nullopt;
  const GroupIndex index = group_indexes_.at(group_id);
  GroupState& group = groups_[index];
  group.is_page_queued = false;
  if (!NeedsPage(node, index)) return std::nullopt;
  group.page_node = node;
  group.page_expiry_time =
      clock_.now + (IsUrgent(node, index) ? options_.urgent_page_timeout : options_.copy_page_timeout);
  ++counters_.page_query_count;
  return group.cursor.MakeQuery(group_id);
}

void SliceFollower::EndQueries(NodeId node, const std::vector<GroupId>& groups) {
  for (const GroupId id : groups) {
    const std::optional<GroupIndex> index = FindGroup(id);
    if (!index) continue;
    GroupState& group = groups_[*index];
    if (group.page_node == node) group.page_expiry_time = std::min(group.page_expiry_time, clock_.now);
  }
}

// Rounds.

Round SliceFollower::StartRound() {
  const Round round = rotation_.StartRound(confirmed_round_ + 1);
  round_time_ = clock_.now;
  if (rounds_.empty() || rounds_.back().round != round) rounds_.push_back({round, clock_.now});
  return KASKADE_PLANTED_BUG("index_counts_earlier_polls") ? rounds_.front().round : round;
}

// A reply has room for few records, and a listing first waits for all since the last round.
void SliceFollower::StartIdleRound() {
  const uint64_t record_count = writer_.GetRecordCount() - idle_record_count_;
  idle_record_count_ += record_count;
  const bool is_busy = record_count > kIdleRoundRecordCount * nodes_.size();
  idle_interval_ = std::clamp<Duration>(is_busy ? idle_interval_ / 2 : idle_interval_ * 5 / 4,
                                        options_.idle_round_interval / 16, options_.idle_round_interval);
  StartRound();
}

TimePoint SliceFollower::Poll() {
  ConfirmRounds();
  if (rounds_.empty() && clock_.now >= round_time_ + idle_interval_) StartIdleRound();
  if (clock_.now >= repeat_time_) RepeatPolls();
  for (NodeId node = rotation_.TakeNextNode(); node != kNoNode; node = rotation_.TakeNextNode()) {
    if (node >= nodes_.size()) {
      nodes_.resize(node + 1, {FeedWatch(slice_)});
      node_rounds_.resize(node + 1);
    }
    ++counters_.poll_count;
    network_.Send(MakeNodePeer(node), nodes_[node].watch.MakeRequest(rotation_.GetNewestRound()));
  }
  // The groups stay queued meanwhile, so their pages follow the end of a write and need no further round.
  const size_t backlog_bytes = writer_.GetBacklogBytes();
  const TimePoint page_time = backlog_bytes >= options_.max_backlog_bytes
                                  ? kNever
                                  : fetcher_.Poll(backlog_bytes < options_.max_copy_backlog_bytes);
  const TimePoint time = std::min(page_time, rotation_.GetNextTime());
  if (rounds_.empty()) return std::min(time, round_time_ + idle_interval_);
  if (repeat_time_ == kNever && rotation_.IsRoundSent(rounds_.front().round)) {
    repeat_time_ = clock_.now + std::max(options_.min_repeat_delay, GetWaitTime() / kRepeatDelayDivisor);
  }
  return std::min({time, repeat_time_, rounds_.front().start_time + options_.omission_delay});
}

// A group that a round leaves unconfirmed is changing its row or its primary. Its voters may be the last of the
// rotation, and without further requests no rotation follows.
void SliceFollower::RepeatPolls() {
  repeat_time_ = kNever;
  for (GroupIndex index = blocking_group_; index < groups_.size(); ++index) {
    if (group_rounds_[index] >= rounds_.front().round || is_omitted_[index]) continue;
    KASKADE_COVER("index: polls are repeated");
    RequestPageForRound(index);
    for (const NodeId node : groups_[index].nodes) rotation_.RepeatPoll(node);
    for (const Member voter : map_.groups[groups_[index].id].voters) rotation_.RepeatPoll(voter.node);
  }
}

void SliceFollower::ConfirmRounds() {
  while (!rounds_.empty()) {
    const Round round = rounds_.front().round;
    const bool is_overdue = GetWaitTime() >= options_.omission_delay;
    for (; blocking_group_ < groups_.size(); ++blocking_group_) {
      if (group_rounds_[blocking_group_] >= round || is_omitted_[blocking_group_]) continue;
      if (!is_overdue) return;
      KASKADE_COVER("index: a group is omitted");
      is_omitted_[blocking_group_] = true;
      ++omitted_count_;
    }
    blocking_group_ = 0;
    confirmed_round_ = round;
    rounds_.pop_front();
    repeat_time_ = kNever;
  }
}

std::vector<HashRange> SliceFollower::ListOmittedRanges() const {
  std::vector<HashRange> ranges;
  for (GroupIndex index = 0; omitted_count_ != 0 && index < groups_.size(); ++index) {
    if (!is_omitted_[index]) continue;
    if (index == 0 || !is_omitted_[index - 1]) ranges.push_back(groups_[index].cursor.range);
    ranges.back().last = groups_[index].cursor.range.last;
  }
  return ranges;
}

std::vector<std::string> SliceFollower::ListTailKeys(std::string_view prefix, std::string_view start_key) const {
  std::vector<std::string> keys;
  for (const auto& [index, tail] : tails_) {
    for (const TailKey& tail_key : tail) {
      const std::string& key = tail_key.key;
      if (key.starts_with(prefix) && key >= start_key && !IsGroupLocalKey(key)) keys.push_back(key);
    }
  }
  return keys;
}

}  // namespace kaskade
