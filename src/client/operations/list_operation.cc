#include "client/operations/list_operation.h"

#include <algorithm>
#include <cmath>

#include "base/instrumentation.h"
#include "base/status.h"
#include "client/object_codec.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

// One Advance handles streams with this many groups in all, and the others after a pause.
constexpr size_t kMaxStepGroupCount = 2048;
constexpr Duration kStepPause = 1us;
constexpr Duration kMapCheckInterval = 5ms;
// A stream that has been refused or unanswered for this time has an unavailable group.
constexpr Duration kOutageDelay = 500ms;
// A listing waits for every node, and a node delays it on purpose beyond its budget. So a late reply starts no check of
// NodeHealth, which would let any read ask for a takeover within milliseconds. Only silence to a ping does.
constexpr Duration kPingDelay = 50ms;
constexpr Duration kSilenceTimeout = 100ms;
// Further checks follow after a quarter of the time that the stream has waited, within these bounds.
constexpr Duration kMinCheckInterval = 10ms;
constexpr Duration kMaxCheckInterval = 200ms;
// In a long outage many listings wait, so their checks follow after this fraction of the time, up to the limit.
constexpr int kOutageCheckDivisor = 16;
constexpr Duration kMaxOutageCheckInterval = 2s;

}  // namespace

ListOperation::ListOperation(ClientContext& context, TimePoint deadline, ListOptions options, std::string delimiter,
                             std::vector<GroupId> groups, Callback<Result<ListPage>> done)
    : ClientOperation(context, deadline),
      options_(std::move(options)),
      delimiter_(std::move(delimiter)),
      groups_(std::move(groups)),
      done_(std::move(done)) {
  ReplaceFormerGroups(context.map, groups_);
}

void ListOperation::HandleAdmission() {
  phase_ = Phase::kAdmitted;
  context_.AdvanceOperation(*this);
}

void ListOperation::Stream::HandleAdmission() {
  is_admitted = true;
  operation.SetWakeTime(*this, TimePoint::min());
  operation.context_.AdvanceOperation(operation);
}

void ListOperation::Advance() {
  if (phase_ == Phase::kNew) {
    // A listing of one group costs no more than a read, and must not wait behind those of all groups.
    phase_ = options_.hash ? Phase::kAdmitted : Phase::kQueued;
    if (!options_.hash) context_.list_scheduler.SubmitListing(*this);
  }
  if (phase_ == Phase::kQueued) return;
  if (std::exchange(phase_, Phase::kRunning) == Phase::kAdmitted) {
    if (options_.hash) groups_ = {context_.map.GetGroupOfHash(*options_.hash)};
    if (groups_.empty()) groups_ = ListGroupsInRange(context_.map, {});
    AddStreamsByPrimary({.groups = groups_, .cursor = options_.start_after}, {});
    progress_time_ = context_.clock.now;
    map_epoch_ = context_.map.epoch;
  }
  RefreshMapIfStuck(progress_time_);
  WakeStreamsAfterMapChange();
  for (size_t group_count = 0; group_count < kMaxStepGroupCount;) {
    if (streams_.empty()) {
      for (Range& range : std::exchange(truncated_ranges_, {})) ContinueRange(std::move(range));
      if (streams_.empty()) return Finish();
    }
    if (timers_.empty() || !IsDue(timers_.begin()->first)) return;
    Stream& stream = streams_.at(timers_.begin()->second);
    group_count += stream.groups.size();
    AdvanceStream(stream);
  }
  IsDue(context_.clock.now + kStepPause);
}

// Streams.

ListOperation::Stream& ListOperation::AddStream(Range&& range) {
  const StreamId id = ++last_stream_id_;
  Stream& stream = streams_.try_emplace(id, *this, id, std::move(range)).first->second;
  stream.next_send_time = kNever;
  context_.list_scheduler.SubmitRequest(stream, stream.primary, stream.groups.size());
  return stream;
}

void ListOperation::RemoveStream(Stream& stream) {
  SetWakeTime(stream, kNever);
  streams_by_tag_.erase(stream.tag);
  streams_.erase(StreamId{stream.id});
}

void ListOperation::SetWakeTime(Stream& stream, TimePoint time) {
  timers_.erase({std::exchange(stream.wake_time, time), stream.id});
  if (time != kNever) timers_.emplace(time, stream.id);
}

void ListOperation::UpdateWakeTime(Stream& stream) {
  SetWakeTime(stream,
              stream.is_admitted ? TimePoint::min() : std::min(stream.next_send_time, stream.attempts.next_check_time));
}

// Rule Y9: the leaves continue from the cursor of their stream.
void ListOperation::HandleSplit() {
  ReplaceFormerGroups(context_.map, groups_);
  for (Range& range : truncated_ranges_) ReplaceFormerGroups(context_.map, range.groups);
  for (auto& [id, stream] : streams_) {
    if (!ReplaceFormerGroups(context_.map, stream.groups)) continue;
    if (KASKADE_PLANTED_BUG("listing_skips_retired_group")) stream.groups.resize(1);
    KASKADE_COVER("client_listing_follows_split");
    // A reply to the request in flight could be taken for one about other groups.
    if (stream.tag != 0) ScheduleRetry(stream);
  }
}

// The groups that `range.primary` still leads keep `attempts`.
void ListOperation::AddStreamsByPrimary(const Range& range, const Attempts& attempts) {
  std::map<NodeId, std::vector<GroupId>> groups_by_node;
  for (const GroupId group : range.groups) groups_by_node[context_.map.groups[group].primary.node].push_back(group);
  for (auto& [node, groups] : groups_by_node) {
    // The stream's share of a page is about Poisson-distributed; three standard deviations make a second request rare.
    const double mean = static_cast<double>(options_.limit * groups.size()) / static_cast<double>(groups_.size());
    auto limit = static_cast<uint32_t>(mean + 3 * std::sqrt(mean)) + 3;
    // A large common prefix has keys in every stream.
    if (!delimiter_.empty()) limit = std::max(limit, kMinDelimitedCount);
    Stream& stream = AddStream({node, std::move(groups), range.cursor, std::min(options_.limit, limit)});
    if (node != range.primary) continue;
    stream.attempts = attempts;
    UpdateWakeTime(stream);
  }
}

// A stream without a timer waits for the scheduler, and reads the map when it is admitted.
void ListOperation::WakeStreamsAfterMapChange() {
  if (map_epoch_ == context_.map.epoch || !IsDue(next_map_check_time_)) return;
  map_epoch_ = context_.map.epoch;
  next_map_check_time_ = context_.clock.now + kMapCheckInterval;
  while (!timers_.empty() && timers_.rbegin()->first > context_.clock.now) {
    SetWakeTime(streams_.at(timers_.rbegin()->second), context_.clock.now);
  }
}

void ListOperation::AdvanceStream(Stream& stream) {
  if (!IsNeeded(stream)) {
    truncated_ = true;
    return RemoveStream(stream);
  }
  const auto has_moved = [&](GroupId group) { return context_.map.groups[group].primary.node != stream.primary; };
  if (std::ranges::any_of(stream.groups, has_moved)) {
    KASKADE_COVER("client_listing_follows_primary");
    AddStreamsByPrimary(stream, stream.attempts);
    return RemoveStream(stream);
  }
  if (std::exchange(stream.is_admitted, false)) SendRequest(stream);
  if (context_.clock.now >= stream.attempts.next_check_time) CheckPrimary(stream);
  if (context_.clock.now >= stream.next_send_time) {
    stream.next_send_time = kNever;
    stream.unlink();
    context_.list_scheduler.SubmitRequest(stream, stream.primary, stream.GetRequestedCount());
  }
  UpdateWakeTime(stream);
}

void ListOperation::ContinueRange(Range range) {
  if (duplicate_count_ > options_.limit) EndPageIfCostly(range);
  if (!IsNeeded(range)) {
    truncated_ = true;
    return;
  }
  range.limit = std::min(options_.limit, 4 * range.limit);
  AddStream(std::move(range));
}

// The page.

bool ListOperation::IsNeeded(const Range& range) const {
  return records_.size() < options_.limit || GetRule().GetEntryName(range.cursor) < records_.rbegin()->first;
}

// Each group must pass each common prefix of which it has a key. If the streams mostly return the same ones, a longer
// page would cost the nodes many times a page of keys (journal/listing-steps.md).
void ListOperation::EndPageIfCostly(const Range& range) {
  if (!IsNeeded(range)) return;
  const auto end = records_.upper_bound(GetRule().GetEntryName(range.cursor));
  if (std::distance(records_.begin(), end) < kMinDelimitedCount) return;
  records_.erase(end, records_.end());
  options_.limit = records_.size();
}

void ListOperation::MergeRecords(std::vector<ObjectRecord>& records) {
  for (ObjectRecord& record : records) {
    const std::string_view name = GetRule().GetEntryName(record.key);
    if (records_.contains(name)) {
      ++duplicate_count_;
      continue;
    }
    if (records_.size() == options_.limit) {
      truncated_ = true;
      if (name > records_.rbegin()->first) break;
      records_.erase(std::prev(records_.end()));
    }
    std::string owned_name(name);
    records_.emplace(std::move(owned_name), std::move(record));
  }
}

// Requests and replies.

void ListOperation::SendRequest(Stream& stream) {
  const TimePoint now = context_.clock.now;
  Attempts& attempts = stream.attempts;
  const NodeRecord& record = context_.map.GetNode(stream.primary);
  if (record.address.empty()) return ScheduleRetry(stream);
  // The reply may be arriving, and a repetition would queue another behind it.
  if (stream.tag != 0 && UpdateReceiveTime(stream) > now - context_.options.resend_interval) {
    stream.unlink();
    stream.next_send_time = context_.ComputeResendTime(0);
    return;
  }
  if (attempts.start_time == kNever) {
    attempts.start_time = now;
    attempts.next_check_time = now + kPingDelay;
  }
  if (stream.tag == 0) {
    stream.tag = CreateTag();
    streams_by_tag_[stream.tag] = &stream;
  } else {
    ++attempts.failure_count;
  }
  stream.next_send_time = context_.ComputeResendTime(record.up ? attempts.failure_count + 1 : 0);
  // A request that will probably get no reply leaves the window at once.
  if (!record.up || context_.health.IsIsolatedSuspect(stream.primary)) stream.unlink();
  const auto groups = std::span(stream.groups).first(stream.GetRequestedCount());
  ListRequest request{stream.tag, {groups.begin(), groups.end()}, options_.prefix, stream.cursor, stream.limit};
  const GroupRow& row = context_.map.groups[groups.front()];
  const NodeId receiver = context_.health.ChooseRouteToPrimary(row, attempts.failure_count);
  const PeerId peer = MakeNodePeer(receiver);
  if (receiver != stream.primary) {
    // The silence so far says nothing about this route.
    if (std::exchange(attempts.relay, receiver) == kNoNode) attempts.start_time = now;
    return context_.network.Send(
        peer, RelayRequest{.primary = stream.primary, .list = DelimitedListRequest{std::move(request), delimiter_}});
  }
  if (!delimiter_.empty()) return context_.network.Send(peer, DelimitedListRequest{std::move(request), delimiter_});
  context_.network.Send(peer, std::move(request));
}

void ListOperation::HandleReply(ListReply&& reply) {
  const auto entry = streams_by_tag_.find(reply.header.tag);
  if (entry == streams_by_tag_.end()) return;
  Stream& stream = *entry->second;
  if (reply.header.code == ReplyCode::kDenied) return Fail(MakeKeyAccessError());
  if (reply.header.code == ReplyCode::kInvalid) {
    return Fail(MakeError(StatusCode::kInvalidArgument, "node {} refused the request as invalid", stream.primary));
  }
  if (reply.header.code == ReplyCode::kNotServing) RecordRefusal(stream);
  if (reply.header.code != ReplyCode::kOk || (reply.truncated && reply.records.empty())) return ScheduleRetry(stream);
  progress_time_ = context_.clock.now;
  if (const size_t count = stream.GetRequestedCount(); count < stream.groups.size()) {
    const auto others = std::span(stream.groups).subspan(count);
    Stream& rest = AddStream({stream.primary, {others.begin(), others.end()}, stream.cursor, stream.limit});
    rest.attempts = stream.attempts;
    rest.attempts.failure_count = 0;
    rest.attempts.max_group_count = 2 * count;
    stream.groups.resize(count);
  }
  if (reply.truncated) {
    KASKADE_COVER("client_listing_gets_truncated_reply");
    truncated_ranges_.push_back({stream.primary, std::move(stream.groups), reply.records.back().key, stream.limit});
  }
  RemoveStream(stream);
  MergeRecords(reply.records);
}

// A refusal does not name its group.
void ListOperation::RecordRefusal(Stream& stream) {
  Attempts& attempts = stream.attempts;
  if (attempts.first_refusal_time == kNever)
    attempts.first_refusal_time = attempts.next_check_time = context_.clock.now;
  attempts.refusal_duration = context_.clock.now - attempts.first_refusal_time;
  if (attempts.refusal_duration >= kOutageDelay) attempts.max_group_count = (stream.GetRequestedCount() + 1) / 2;
}

void ListOperation::ScheduleRetry(Stream& stream) {
  streams_by_tag_.erase(std::exchange(stream.tag, 0));
  stream.unlink();
  stream.is_admitted = false;
  stream.next_send_time = context_.ComputeRetryTime(stream.attempts.failure_count++);
  UpdateWakeTime(stream);
}

bool ListOperation::HandleDisconnect(NodeId node) {
  bool was_waiting = false;
  for (auto entry = streams_by_tag_.begin(); entry != streams_by_tag_.end();) {
    Stream& stream = *(entry++)->second;
    if (stream.GetPeerNode() != node) continue;
    ScheduleRetry(stream);
    was_waiting = true;
  }
  return was_waiting;
}

// Failed primaries.

// A large reply delays the answer to a ping, and on a shared link also the replies of other nodes.
TimePoint ListOperation::UpdateReceiveTime(const Stream& stream) {
  return receive_time_ =
             std::max(receive_time_, context_.network.GetPartialMessageTime(MakeNodePeer(stream.GetPeerNode())));
}

void ListOperation::CheckPrimary(Stream& stream) {
  const TimePoint now = context_.clock.now;
  NodeHealth& health = context_.health;
  Attempts& attempts = stream.attempts;
  const Duration waited = now - attempts.start_time;
  attempts.next_check_time = now + std::max(std::clamp(waited / 4, kMinCheckInterval, kMaxCheckInterval),
                                            std::min(waited / kOutageCheckDivisor, kMaxOutageCheckInterval));
  const bool is_up = context_.map.GetNode(stream.primary).up;
  const TimePoint message_time = std::max(health.GetLastMessageTime(stream.primary), UpdateReceiveTime(stream));
  // Checks may be far apart, so only the time since an unanswered ping counts as silence.
  if (message_time >= attempts.ping_time) attempts.ping_time = kNever;
  if (is_up && attempts.ping_time == kNever && message_time <= now - kPingDelay) {
    attempts.ping_time = context_.list_scheduler.PingNode(stream.primary, message_time);
  }
  const Duration silence = attempts.ping_time == kNever ? Duration() : now - attempts.ping_time;
  if (silence >= kSilenceTimeout) health.StartPingCheck(stream.primary);
  const bool has_failed = !is_up || (attempts.ping_time != kNever && health.GetFailureTime(stream.primary) <= now &&
                                     (silence >= kSilenceTimeout || health.IsIsolatedSuspect(stream.primary)));
  attempts.silence = is_up ? silence : waited;
  if (has_failed) {
    const GroupRow& row = context_.map.groups[stream.groups.front()];
    health.CheckSuspect(stream.primary, row);
    const bool needs_relay =
        attempts.relay == kNoNode && health.ChooseRouteToPrimary(row, attempts.failure_count) != stream.primary;
    if (needs_relay && stream.next_send_time != kNever) stream.next_send_time = now;
  }
  // In an overload all nodes are late, and a request for each group would add to it.
  const bool is_certain =
      has_failed && (!is_up || health.IsIsolatedSuspect(stream.primary) || silence >= context_.options.resend_interval);
  if (!is_certain && attempts.first_refusal_time == kNever) return;
  // A primary that has not booted, or cannot reach its voters, answers pings. An outdated row ends sooner.
  const bool keeps_refusing =
      attempts.first_refusal_time != kNever &&
      attempts.first_refusal_time + attempts.refusal_duration >= attempts.start_time + kSilenceTimeout;
  if (!context_.list_scheduler.TryRequestRows(stream.primary, stream.groups.size())) return;
  for (const GroupId group : stream.groups) {
    if (is_certain || keeps_refusing) health.RequestTakeover(context_.map.groups[group]);
    RequestRow(group, attempts.row_request_count);
  }
  ++attempts.row_request_count;
}

void ListOperation::RequestRow(GroupId group, uint32_t attempt_count) {
  const GroupRow& row = context_.map.groups[group];
  if (!AllowsTakeover(row)) return;
  const Member voter = attempt_count % 2 == 0 ? GetSuccessor(row) : GetThirdVoter(row);
  if (!context_.map_cache.IsReachable(voter, row)) return;
  KASKADE_COVER("client_listing_requests_row");
  context_.health.RecordReadRequest(voter.node);
  context_.network.Send(MakeNodePeer(voter.node),
                        ReadRequest{.header = {MakeGroupTag(group), group, row.version}, .path = ReadPath::kConfirm});
}

void ListOperation::HandleReply(ReadReply&& reply) {
  const std::optional<GroupId> group = ParseGroupTag(reply.header.tag);
  if (!group || !reply.header.row) return;
  context_.map_cache.LearnRow(*group, *reply.header.row);
  map_epoch_ = 0;
}

// The result.

void ListOperation::Complete(Result<ListPage> result) {
  ListTicket::unlink();
  streams_by_tag_.clear();
  streams_.clear();
  Stop();
  done_(std::move(result));
}

void ListOperation::Finish() {
  ListPage page{.truncated = truncated_};
  page.objects.reserve(records_.size());
  for (const auto& [name, record] : records_) {
    Result<ObjectInfo> info = MakeObjectInfo(record.key, record);
    if (!info.ok()) return Fail(info.status());
    page.objects.push_back(*std::move(info));
  }
  Complete(std::move(page));
}

const ListOperation::Stream& ListOperation::FindLongestFailure() const {
  return std::ranges::max_element(streams_, {}, [](const auto& entry) { return entry.second.GetFailureDuration(); })
      ->second;
}

std::optional<std::string> ListOperation::DescribeUnavailableGroup(Duration relay_timeout) const {
  const auto describe_group = [&](GroupId group) {
    return fmt::format("listing: group {} is unavailable; its primary is node {}", group,
                       context_.map.groups[group].primary.node);
  };
  const auto lacks_quorum = [&](GroupId group) { return context_.map_cache.LacksQuorum(context_.map.groups[group]); };
  if (phase_ == Phase::kQueued) {
    const std::vector<GroupId> groups = groups_.empty() ? ListGroupsInRange(context_.map, {}) : groups_;
    const auto group = std::ranges::find_if(groups, lacks_quorum);
    if (group != groups.end()) return describe_group(*group);
  }
  if (streams_.empty()) return std::nullopt;
  for (const auto& [id, stream] : streams_) {
    const auto group = std::ranges::find_if(stream.groups, lacks_quorum);
    if (group != stream.groups.end()) return describe_group(*group);
  }
  // The primary is always silent during a relayed request, so only that request's own delay counts.
  const Stream& longest = FindLongestFailure();
  const Attempts& attempts = longest.attempts;
  const bool is_route_silent = attempts.relay == kNoNode || context_.clock.now - attempts.start_time >= relay_timeout;
  if ((attempts.silence >= kOutageDelay && is_route_silent) ||
      (attempts.refusal_duration >= kOutageDelay && longest.GetRequestedCount() == 1)) {
    return describe_group(longest.groups.front());
  }
  return std::nullopt;
}

std::string ListOperation::DescribeWait() const {
  if (std::optional<std::string> description = DescribeUnavailableGroup(Duration::max()))
    return *std::move(description);
  if (phase_ == Phase::kQueued) return DescribeQueuedListing(context_.options.max_running_listings);
  if (streams_.empty()) return "listing";
  return fmt::format("listing of the groups that node {} leads", FindLongestFailure().primary);
}

void ListOperation::Fail(const Status& cause) {
  Complete(cause.AddContext(HasEndedWait(cause) ? DescribeWait() : "listing"));
}

}  // namespace kaskade
