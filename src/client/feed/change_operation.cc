#include "client/feed/change_operation.h"

#include <algorithm>

#include "base/check.h"
#include "base/instrumentation.h"
#include "base/status.h"
#include "client/client_context.h"
#include "client/feed/continuity.h"
#include "client/feed/feed_page_operation.h"

namespace kaskade {
namespace {

constexpr size_t kMaxPageRequestCount = 16;
constexpr uint32_t kMaxRestartCount = 5;
constexpr Duration kMinPollInterval = 50ms;
constexpr Duration kPollTimePerNode = 200us;
// How long a stream that skips existing objects waits for the replies to its first poll.
constexpr Duration kStartTimeout = 2s;
constexpr Duration kStartTimePerNode = 2ms;

ptrdiff_t CountUpNodes(const ClusterMap& map) { return std::ranges::count_if(map.nodes, &NodeRecord::up); }

// Returns the index of the newest change in the voter's log, or a higher one.
LogIndex GetNewestIndex(const FeedStatus& status) {
  LogIndex index = status.required_index;
  if (KASKADE_PLANTED_BUG("feed_ignores_tail")) return index;
  for (const TailKey& tail_key : status.tail) index = std::max(index, tail_key.index);
  return index;
}

}  // namespace

void ChangeOperation::StartRead(ClientContext& context, const std::shared_ptr<ChangeStreamState>& state,
                                Callback<Result<ChangePage>> done) {
  std::shared_ptr<ChangeOperation> operation = state->operation.lock();
  if (!operation || !operation->IsRunning()) {
    state->operation = operation = std::make_shared<ChangeOperation>(context, state);
  }
  operation->done_ = std::move(done);
  operation->deadline_ = context.ComputeDeadline() - state->stalled_time;
  operation->phase_ = Phase::kPreparing;
  if (operation->IsRunning()) return context.AdvanceOperation(*operation);
  context.StartOperation(std::move(operation));
}

void ChangeOperation::HandleReply(FeedPollReply&& reply) {
  const auto poll = std::ranges::find(polls_, reply.header.tag, &Poll::tag);
  if (poll == polls_.end() || reply.header.code != ReplyCode::kOk || reply.member.node >= state_->nodes.size()) return;
  if (phase_ != Phase::kReading) {
    stored_polls_.try_emplace(reply.member.node, std::move(reply));
    return;
  }
  ChangeStreamState::Node& node = state_->nodes[reply.member.node];
  if (node.watch.IsFromEarlierProcess(reply)) return;
  std::vector<GroupId> groups = node.watch.HandleReply(reply);
  const bool is_fresh = node.is_fresh || poll->round == state_->round;
  if (is_fresh != node.is_fresh || !node.is_responsive) groups = node.watch.ListGroups();
  node.is_fresh = is_fresh;
  node.is_responsive = true;
  for (const FeedPage& page : reply.pages) {
    if (changes_.size() < state_->page_size) HandlePage(page);
  }
  for (const GroupId group : groups) EvaluateGroup(group);
  for (const FeedPage& page : reply.pages) EvaluateGroup(page.group);
}

void ChangeOperation::HandleReply(FeedPageReply&& reply) {
  if (!page_requests_.contains(reply.header.tag) && !Contains(expired_page_tags_, reply.header.tag)) return;
  if (phase_ != Phase::kReading) {
    stored_pages_.try_emplace(reply.header.tag, std::move(reply));
    return;
  }
  bool has_advanced = false;
  for (const FeedPage& page : reply.pages) has_advanced |= HandlePage(page);
  const auto request = page_requests_.extract(reply.header.tag);
  if (!request) {
    for (const FeedPage& page : reply.pages) EvaluateGroup(page.group);
    return;
  }
  const GroupId group = request.mapped().group;
  state_->groups.at(group).page_node = has_advanced ? request.mapped().node : kNoNode;
  if (reply.pages.empty()) return failed_groups_.push_back(group);
  state_->groups.at(group).is_queued = false;
  EvaluateGroup(group);
}

bool ChangeOperation::HandleDisconnect(NodeId node) {
  for (auto& [tag, request] : page_requests_) {
    if (request.node == node) request.expiry_time = context_.clock.now;
  }
  return true;
}

void ChangeOperation::Advance() {
  if (phase_ == Phase::kIdle) return;
  if (phase_ == Phase::kPreparing) {
    if (const std::optional<GroupId> group = std::exchange(state_->outrun_group, std::nullopt)) {
      return Finish(MakeError(StatusCode::kUnavailable,
                              "group {} has purged its tombstones during {} scans in a row, since its disks are nearly "
                              "full or the consumer is too slow",
                              *group, kMaxRestartCount));
    }
    if (MayMapBeBehindCursor()) return RefreshMapIfStuck(TimePoint::min());
    if (Status status = PrepareRound(); !status.ok()) return Finish(status);
    phase_ = Phase::kReading;
    HandleStoredReplies();
  }
  if (state_->is_starting) AdvanceStart();
  std::erase_if(page_requests_, [&](const auto& item) {
    if (!IsDue(item.second.expiry_time)) return false;
    expired_page_tags_.push_back(item.first);
    state_->nodes[item.second.node].is_responsive = false;
    failed_groups_.push_back(item.second.group);
    return true;
  });
  if (state_->is_starting) {
    if (changes_.size() < state_->page_size) RequestPages();
    return;
  }
  if (state_->pending_group_count == 0) return Finish(ChangePage{std::move(changes_), /*is_current=*/true});
  const bool is_poll_due = IsDue(state_->next_poll_time);
  if (changes_.size() >= state_->page_size || (is_poll_due && !changes_.empty())) {
    if (page_requests_.empty()) Finish(ChangePage{std::move(changes_)});
    return;
  }
  if (is_poll_due) SendPolls();
  RequestPages();
}

void ChangeOperation::Fail(const Status& cause) {
  Stop();
  if (phase_ == Phase::kIdle) return;
  if (!changes_.empty()) return Finish(ChangePage{std::move(changes_)});
  const auto pending = std::ranges::find_if(state_->groups, [](const auto& item) { return !item.second.is_current; });
  if (cause.code() != StatusCode::kUnavailable || pending == state_->groups.end()) return Finish(cause);
  Finish(cause.AddContext(fmt::format("the changes of {} groups cannot be read, among them group {}",
                                      state_->pending_group_count, pending->first)));
}

bool ChangeOperation::MayMapBeBehindCursor() const {
  const LeafTable& leaves = context_.map.groups;
  const auto is_unknown_child = [&](const ChangeCursor::Group& group) {
    const std::optional<GroupId> id = leaves.GetTree().FindGroupOfRange(group.feed.range);
    return id && !leaves.Contains(*id) && !leaves.IsRetired(*id);
  };
  return !HasGroupsOfMap() && std::ranges::any_of(state_->cursor.groups, is_unknown_child) &&
         !context_.map_cache.CheckEpochIsAbandoned(state_->cursor.map_epoch);
}

bool ChangeOperation::HasGroupsOfMap() const {
  const LeafTable& leaves = context_.map.groups;
  return state_->groups.size() == leaves.GetCount() &&
         (state_->evaluated_epoch == context_.map.epoch ||
          std::ranges::all_of(state_->groups, [&](const auto& item) { return leaves.Contains(item.first); }));
}

Status ChangeOperation::FollowGroups() {
  const ClusterMap& map = context_.map;
  ChangeStreamState& state = *state_;
  if (HasGroupsOfMap()) return {};
  const std::vector<GroupId> group_ids = ListGroupsInRange(map, {});
  std::vector<HashRange> ranges(group_ids.size());
  std::ranges::transform(group_ids, ranges.begin(), [&](GroupId group) { return GetGroupRange(map, group); });
  KASKADE_RETURN_IF_ERROR(state.cursor.SetRanges(ranges, changes_));
  state.cursor.map_epoch = map.epoch;
  const auto is_retired = [&](GroupId group) { return !map.groups.Contains(group); };
  for (auto [parent_id, parent] : std::exchange(state.groups, {})) {
    parent.is_queued &= !is_retired(parent_id);
    for (const GroupId leaf : map.groups.ListLeaves(parent_id)) state.groups[leaf] = parent;
  }
  for (size_t index = 0; index < group_ids.size(); ++index) state.groups[group_ids[index]].cursor_index = index;
  if (state.pending_group_count != 0 || phase_ == Phase::kReading) {
    state.pending_group_count =
        std::ranges::count_if(state.groups, [](const auto& item) { return !item.second.is_current; });
  }
  std::erase_if(state.lagging_groups, is_retired);
  std::erase_if(state.advanced_groups, is_retired);
  std::erase_if(failed_groups_, is_retired);
  std::erase_if(page_requests_, [&](const auto& item) { return is_retired(item.second.group); });
  return {};
}

void ChangeOperation::HandleSplit() {
  if (phase_ == Phase::kReading) KASKADE_CHECK(FollowGroups().ok());
}

Status ChangeOperation::PrepareRound() {
  ChangeStreamState& state = *state_;
  KASKADE_RETURN_IF_ERROR(CheckFeedVersion(context_));
  KASKADE_RETURN_IF_ERROR(FollowGroups());
  if (!state.is_starting && std::exchange(state.may_lack_starts, false)) RescanGroupsWithoutStart();
  if (state.pending_group_count != 0) return {};
  ++state.round;
  state.pending_group_count = state.groups.size();
  for (auto& [group_id, group] : state.groups) {
    group.target.reset();
    group.known_index = GetCursor(group_id).feed.source.index;
    group.is_current = false;
  }
  for (ChangeStreamState::Node& node : state.nodes) node.is_fresh &= KASKADE_PLANTED_BUG("feed_counts_earlier_polls");
  return {};
}

void ChangeOperation::HandleStoredReplies() {
  for (auto& [tag, reply] : std::exchange(stored_pages_, {})) HandleReply(std::move(reply));
  for (auto& [node, reply] : std::exchange(stored_polls_, {})) HandleReply(std::move(reply));
}

void ChangeOperation::AdvanceStart() {
  ChangeStreamState& state = *state_;
  if (start_deadline_ == kNever) {
    start_deadline_ = context_.clock.now + kStartTimeout + (kStartTimePerNode * CountUpNodes(context_.map));
    SendPolls();
  }
  const auto has_target = [](const auto& item) { return item.second.target.has_value(); };
  if (!IsDue(start_deadline_) && !std::ranges::all_of(state.groups, has_target)) return;
  // The statuses of a split's children may have arrived before the map.
  for (const auto& [group_id, group] : state.groups) EvaluateGroup(group_id);
  state.is_starting = state.may_lack_starts = false;
  RescanGroupsWithoutStart();
  for (const auto& [group_id, group] : state.groups) EvaluateGroup(group_id);
}

// One voter's log may lack writes from before the start, but has none that began after its reply.
void ChangeOperation::UpdateStart(GroupId group_id) {
  ChangeStreamState::Group& group = state_->groups.at(group_id);
  ChangeCursor::Group& cursor = GetCursor(group_id);
  for (const Member voter : context_.map.groups[group_id].voters) {
    const FeedStatus* status = FindStatus(voter.node, group_id);
    if (status == nullptr) continue;
    const LogPosition last{status->last_term ? *status->last_term : status->applied_term, status->last_index};
    group.skipped_position = std::max(group.skipped_position, last);
    const LogPosition applied{status->applied_term, status->applied_index};
    if (!cursor.skips_existing || applied < cursor.feed.source) continue;
    cursor.feed = {.range = cursor.feed.range,
                   .lineage = status->lineage,
                   .position = applied.index,
                   .source = applied,
                   .last_request = applied};
    cursor.skips_existing = applied.index != 0;
  }
}

void ChangeOperation::RescanGroupsWithoutStart() {
  for (ChangeCursor::Group& cursor : state_->cursor.groups) {
    if (cursor.skips_existing && cursor.feed.source.index == 0)
      ChangeCursor::ResetGroup(cursor, /*lineage=*/0, Change::Kind::kRescan, changes_);
  }
}

void ChangeOperation::SendPolls() {
  const ClusterMap& map = context_.map;
  const Duration interval = std::max<Duration>(kMinPollInterval, kPollTimePerNode * CountUpNodes(map));
  state_->next_poll_time = context_.clock.now + interval;
  IsDue(state_->next_poll_time);
  state_->nodes.resize(std::max(state_->nodes.size(), map.nodes.size()));
  // The map may be late with a node's return, so a stream that makes no progress also asks those that are down.
  const bool is_stalled = deadline_ + context_.options.resend_interval < context_.ComputeDeadline();
  if (is_stalled) context_.map_cache.RequestRefresh();
  polls_.push_front({CreateTag(), state_->round});
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    if (map.nodes[node].address.empty() || !(map.nodes[node].up || is_stalled)) continue;
    if (context_.network.IsCongested(MakeNodePeer(node))) continue;
    context_.network.Send(MakeNodePeer(node), state_->nodes[node].watch.MakeRequest(polls_.front().tag));
  }
  for (const GroupId group_id : std::exchange(failed_groups_, {})) {
    ChangeStreamState::Group& group = state_->groups.at(group_id);
    ++group.failure_count;
    group.is_queued = false;
    EvaluateGroup(group_id);
  }
  const bool has_new_map = std::exchange(state_->evaluated_epoch, map.epoch) != map.epoch;
  if (!has_new_map && !is_stalled) return;
  // A stalled group may wait for a monitor to deny its lineage.
  for (const auto& [group_id, group] : state_->groups) {
    if (has_new_map || !group.is_current) EvaluateGroup(group_id);
  }
}

void ChangeOperation::RequestPages() {
  while (page_requests_.size() < kMaxPageRequestCount) {
    std::deque<GroupId>& queue = state_->lagging_groups.empty() ? state_->advanced_groups : state_->lagging_groups;
    if (queue.empty()) return;
    const GroupId group_id = queue.front();
    queue.pop_front();
    ChangeStreamState::Group& group = state_->groups.at(group_id);
    const TargetSet sources = ListSources(group_id);
    group.is_queued = !sources.empty();
    if (sources.empty()) continue;
    const NodeId node = sources[group.failure_count % sources.size()];
    const ChangeCursor::Group& cursor = GetCursor(group_id);
    // Without a pair, the start may still move past the records.
    const bool needs_records = !state_->is_starting || group.target;
    FeedPageRequest request{.tag = CreateTag(),
                            .queries = {cursor.feed.MakeQuery(group_id)},
                            .limit = needs_records ? std::min(state_->page_size, kMaxFeedPageRecordCount) : 0,
                            .filter = {.prefixes = {state_->cursor.prefix}}};
    const TimePoint expiry_time = context_.ComputeResendTime(group.failure_count);
    page_requests_[request.tag] = {group_id, node, expiry_time};
    context_.network.Send(MakeNodePeer(node), std::move(request));
    IsDue(expiry_time);
  }
}

bool ChangeOperation::HandlePage(const FeedPage& page) {
  const auto found = state_->groups.find(page.group);
  if (found == state_->groups.end()) return false;
  ChangeStreamState::Group& group = found->second;
  ChangeCursor::Group& cursor = GetCursor(page.group);
  const Epoch lineage = cursor.feed.lineage;
  const auto previous_count = static_cast<ptrdiff_t>(changes_.size());
  const bool was_rescanning = cursor.is_rescanning;
  const bool has_changed = state_->cursor.HandlePage(cursor, page, changes_);
  if (!has_changed) return false;
  const auto is_object = [](const Change& change) {
    return change.kind == Change::Kind::kPut || change.kind == Change::Kind::kDelete;
  };
  const std::ranges::subrange new_changes(changes_.begin() + previous_count, changes_.end());
  if (!std::ranges::all_of(new_changes, is_object)) group.skipped_position = {};
  if (!cursor.is_rescanning) group.restart_count = 0;
  if (was_rescanning && std::ranges::count(new_changes, Change::Kind::kRescan, &Change::kind) != 0 &&
      ++group.restart_count % kMaxRestartCount == 0) {
    state_->outrun_group = page.group;
  }
  if (group.skipped_position.index != 0) {
    const auto is_skipped = [&](const Change& change) { return change.object.version <= group.skipped_position; };
    changes_.erase(std::ranges::remove_if(new_changes, is_skipped).begin(), changes_.end());
  }
  group.failure_count = 0;
  if (cursor.feed.lineage != lineage) group.known_index = 0;
  if (!group.is_current) deadline_ = context_.ComputeDeadline();
  return true;
}

void ChangeOperation::EvaluateGroup(GroupId group_id) {
  const auto found = state_->groups.find(group_id);
  if (found == state_->groups.end()) return;
  ChangeStreamState::Group& group = found->second;
  if (state_->is_starting && !group.target) UpdateStart(group_id);
  if (!group.is_current) UpdateTarget(group_id);
  const ChangeCursor::Group& cursor = GetCursor(group_id);
  if (!group.is_current && !cursor.skips_existing && !cursor.is_rescanning && cursor.feed.IsComplete() &&
      group.ReachesTarget(cursor.feed.lineage, cursor.feed.position)) {
    group.is_current = true;
    --state_->pending_group_count;
    deadline_ = context_.ComputeDeadline();
  }
  if (group.is_queued || ListSources(group_id).empty()) return;
  group.is_queued = true;
  QueueGroup(group_id);
}

// A scan that has started goes first, since its voter defers purges only while it continues.
void ChangeOperation::QueueGroup(GroupId group_id) {
  if (GetCursor(group_id).feed.IsScanning()) return state_->lagging_groups.push_front(group_id);
  (state_->groups.at(group_id).is_current ? state_->advanced_groups : state_->lagging_groups).push_back(group_id);
}

// Each pair gives a valid target. A later one may be lower, since a new primary discards uncommitted entries.
void ChangeOperation::UpdateTarget(GroupId group_id) {
  ChangeStreamState::Group& group = state_->groups.at(group_id);
  const VoterSet& voters = context_.map.groups[group_id].voters;
  for (size_t index = 0; index < voters.size(); ++index) {
    const NodeId first_node = voters[index].node;
    const NodeId second_node = voters[(index + 1) % voters.size()].node;
    const FeedStatus* first = FindStatus(first_node, group_id);
    const FeedStatus* second = FindStatus(second_node, group_id);
    if (first == nullptr || second == nullptr) continue;
    const ChangeStreamState::Node& first_state = state_->nodes[first_node];
    const ChangeStreamState::Node& second_state = state_->nodes[second_node];
    const bool are_fresh = first_state.is_fresh && second_state.is_fresh;
    if (!are_fresh || !IsFeedPair(first_state.watch.member(), *first, second_state.watch.member(), *second)) continue;
    const FeedCursor& cursor = GetCursor(group_id).feed;
    if (cursor.IsUndecidedBy(*first, *second)) continue;
    const auto is_abandoned = [&](Epoch lineage) {
      return IsLineageAbandoned(lineage, *first, context_.map, context_.map_cache);
    };
    const ChangeStreamState::Target target{first->lineage, std::max(GetNewestIndex(*first), GetNewestIndex(*second))};
    if (!group.target || target.lineage > group.target->lineage || is_abandoned(group.target->lineage) ||
        (target.lineage == group.target->lineage && target.index < group.target->index)) {
      group.target = target;
    }
    if (is_abandoned(cursor.lineage) || IsRefutedByPair(cursor, group.known_index, *first, *second)) {
      ChangeCursor::ResetGroup(GetCursor(group_id), first->lineage, Change::Kind::kLoss, changes_);
      group.known_index = 0;
      group.skipped_position = {};
    }
  }
}

TargetSet ChangeOperation::ListSources(GroupId group_id) const {
  const ChangeStreamState::Group& group = state_->groups.at(group_id);
  const ChangeCursor::Group& cursor = GetCursor(group_id);
  if (state_->is_starting && !group.target && !cursor.skips_existing) return {};
  // Only the voter that serves a scan defers its purges. Its status may be older than its pages.
  if (cursor.feed.IsScanning() && group.page_node != kNoNode && group.failure_count == 0) return {group.page_node};
  TargetSet sources;
  for (const Member voter : context_.map.groups[group_id].voters) {
    const FeedStatus* status = FindStatus(voter.node, group_id);
    if (status == nullptr || !state_->nodes[voter.node].is_responsive || status->lineage < cursor.feed.lineage)
      continue;
    const bool has_page = cursor.skips_existing || status->applied_index > cursor.feed.position;
    if (status->lineage > cursor.feed.lineage || (has_page && status->applied_index >= cursor.feed.source.index)) {
      sources.insert(status->is_primary ? sources.begin() : sources.end(), voter.node);
    }
  }
  return sources;
}

const FeedStatus* ChangeOperation::FindStatus(NodeId node, GroupId group_id) const {
  const FeedStatus* status = node < state_->nodes.size() ? state_->nodes[node].watch.FindStatus(group_id) : nullptr;
  return status != nullptr && status->lineage >= context_.map.groups[group_id].lineage ? status : nullptr;
}

ChangeCursor::Group& ChangeOperation::GetCursor(GroupId group_id) const {
  return state_->cursor.groups[state_->groups.at(group_id).cursor_index];
}

void ChangeOperation::Finish(Result<ChangePage> result) {
  for (const auto& [tag, request] : std::exchange(page_requests_, {})) {
    expired_page_tags_.push_back(tag);
    QueueGroup(request.group);
  }
  for (const GroupId group : std::exchange(failed_groups_, {})) {
    ++state_->groups.at(group).failure_count;
    QueueGroup(group);
  }
  state_->is_starting = false;
  state_->stalled_time = result.ok() ? context_.ComputeDeadline() - deadline_ : Duration();
  changes_.clear();
  phase_ = Phase::kIdle;
  deadline_ = context_.ComputeDeadline();
  context_.DeferCallback(std::move(done_), std::move(result));
}

}  // namespace kaskade
