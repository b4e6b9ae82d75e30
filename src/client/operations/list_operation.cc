#include "client/operations/list_operation.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/instrumentation.h"
#include "base/status.h"
#include "client/object_codec.h"
#include "map/retained_key.h"

namespace kaskade {
namespace {

constexpr Duration kSplitDelay = 500ms;
// A listing waits for every node, so it would raise the most false alarms. It therefore pings a node only after this
// time, and gives the ping this time more than other requests do.
constexpr Duration kPingDelay = 50ms;
// Further checks follow after a quarter of the time that the stream has waited, within these bounds.
constexpr Duration kMinCheckInterval = 10ms;
constexpr Duration kMaxCheckInterval = 200ms;
// In a long outage many listings wait, so their checks follow after this fraction of the time, up to the limit.
constexpr int kOutageCheckDivisor = 16;
constexpr Duration kMaxOutageCheckInterval = 2s;
// With a delimiter, a truncated page has at least this many entries, unless the limit is lower.
constexpr uint32_t kMinDelimitedCount = 100;

}  // namespace

ListOperation::ListOperation(ClientContext& context, ListOptions options, std::string delimiter,
                             Callback<Result<ListPage>> done)
    : ClientOperation(context, context.ComputeDeadline()),
      options_(std::move(options)),
      delimiter_(std::move(delimiter)),
      done_(std::move(done)) {}

// The primary is always silent during a relayed request, whose reply a split would discard.
bool ListOperation::Stream::IsFailing() const {
  return failure_duration >= kSplitDelay && (relay == kNoNode || first_failure_time != kNever);
}

void ListOperation::Advance() {
  if (!std::exchange(started_, true)) {
    Stream all{.groups = std::vector<GroupId>(context_.map.groups.size()), .cursor = options_.start_after};
    std::iota(all.groups.begin(), all.groups.end(), 0);
    SplitByPrimary(all);
    progress_time_ = context_.clock.now;
    map_epoch_ = context_.map.epoch;
  }
  RefreshMapIfStuck(progress_time_);
  const bool is_map_newer = std::exchange(map_epoch_, context_.map.epoch) != context_.map.epoch;
  // With a thousand streams, a scan after every reply would cost more than the replies.
  if (!is_map_newer && !streams_by_tag_.empty() && !IsDue(next_scan_time_)) return;

  next_scan_time_ = kNever;
  for (auto stream = streams_.begin(); stream != streams_.end();) {
    if (stream->wait_time == kNever && duplicate_count_ > options_.limit) EndPageIfCostly(*stream);
    const bool is_needed = IsNeeded(*stream);
    const bool is_check_due = context_.clock.now >= stream->next_check_time;
    const bool has_moved =
        (is_map_newer || is_check_due || stream->tag == 0) && std::ranges::any_of(stream->groups, [&](GroupId group) {
          return context_.map.groups[group].primary.node != stream->node;
        });
    const bool is_failing = stream->groups.size() > 1 && stream->IsFailing();
    if (!is_needed || has_moved || is_failing) {
      if (is_needed && has_moved) KASKADE_COVER("client_listing_follows_primary");
      if (is_needed) has_moved ? SplitByPrimary(*stream) : SplitByGroup(*stream);
      truncated_ = truncated_ || !is_needed;
      streams_by_tag_.erase(stream->tag);
      stream = streams_.erase(stream);
      continue;
    }
    if (context_.clock.now >= stream->next_send_time) SendRequest(stream);
    if (is_check_due) CheckPrimary(*stream);
    next_scan_time_ = std::min({next_scan_time_, stream->next_send_time, stream->next_check_time});
    ++stream;
  }
  if (streams_.empty()) return Finish();
  IsDue(next_scan_time_);
}

void ListOperation::SplitByPrimary(const Stream& stream) {
  std::map<NodeId, std::vector<GroupId>> groups_by_node;
  for (const GroupId group : stream.groups) groups_by_node[context_.map.groups[group].primary.node].push_back(group);
  for (auto& [node, groups] : groups_by_node) {
    // The stream's share of a page is about Poisson-distributed; three standard deviations make a second request rare.
    const double mean =
        static_cast<double>(options_.limit * groups.size()) / static_cast<double>(context_.map.groups.size());
    auto limit = static_cast<uint32_t>(mean + 3 * std::sqrt(mean)) + 3;
    // A large common prefix has keys in every stream.
    if (!delimiter_.empty()) limit = std::max(limit, kMinDelimitedCount);
    Stream& part = streams_.emplace_back(Stream{
        .node = node, .groups = std::move(groups), .cursor = stream.cursor, .limit = std::min(options_.limit, limit)});
    if (node != stream.node) continue;
    part.relay = stream.relay;
    part.wait_time = stream.wait_time;
    part.next_check_time = stream.next_check_time;
  }
}

void ListOperation::SplitByGroup(const Stream& stream) {
  for (const GroupId group : stream.groups) {
    streams_.push_back({.node = stream.node,
                        .relay = stream.relay,
                        .groups = {group},
                        .cursor = stream.cursor,
                        .limit = stream.limit,
                        .wait_time = stream.wait_time,
                        .next_check_time = stream.next_check_time,
                        .first_failure_time = stream.first_failure_time});
  }
}

bool ListOperation::IsNeeded(const Stream& stream) const {
  return records_.size() < options_.limit || GetRule().GetEntryName(stream.cursor) < records_.rbegin()->first;
}

// Each group must pass each common prefix of which it has a key. If the streams mostly return the same ones, a longer
// page would cost the nodes many times a page of keys (journal/listing-steps.md).
void ListOperation::EndPageIfCostly(const Stream& stream) {
  if (!IsNeeded(stream)) return;
  const auto end = records_.upper_bound(GetRule().GetEntryName(stream.cursor));
  if (std::distance(records_.begin(), end) < kMinDelimitedCount) return;
  records_.erase(end, records_.end());
  options_.limit = records_.size();
}

void ListOperation::SendRequest(StreamIterator stream) {
  if (context_.map.GetNode(stream->node).address.empty()) return RecordFailure(*stream);
  // The reply may be arriving, and a repetition would queue another behind it.
  if (stream->tag != 0 && UpdateReceiveTime(*stream) > context_.clock.now - context_.options.resend_interval) {
    stream->next_send_time = context_.ComputeResendTime(0);
    return;
  }
  if (!context_.list_limiter.TryAdmit(context_.clock.now, context_.options.list_request_interval)) {
    stream->next_send_time = context_.list_limiter.GetAdmissionTime();
    return;
  }
  if (stream->wait_time == kNever) {
    stream->wait_time = context_.clock.now;
    stream->next_check_time = context_.clock.now + kPingDelay;
  }
  if (stream->tag == 0) {
    stream->tag = CreateTag();
    streams_by_tag_[stream->tag] = stream;
  } else {
    ++stream->failure_count;
  }
  stream->next_send_time = context_.ComputeResendTime(stream->failure_count + 1);
  if (!context_.map.GetNode(stream->node).up) {
    ExtendFailure(*stream);
    stream->next_send_time = context_.ComputeResendTime(0);
  }
  const PeerId peer = MakeNodePeer(stream->node);
  ListRequest request{stream->tag, stream->groups, options_.prefix, stream->cursor, stream->limit};
  const GroupRow& row = context_.map.groups[stream->groups.front()];
  if (const NodeId receiver = context_.health.ChooseRouteToPrimary(row, stream->failure_count);
      receiver != row.primary.node) {
    // The silence so far says nothing about this route.
    if (std::exchange(stream->relay, receiver) == kNoNode) {
      stream->wait_time = context_.clock.now;
      stream->failure_duration = {};
    }
    return context_.network.Send(
        MakeNodePeer(receiver),
        RelayRequest{.primary = stream->node, .list = DelimitedListRequest{std::move(request), delimiter_}});
  }
  if (!delimiter_.empty()) {
    return context_.network.Send(peer, DelimitedListRequest{std::move(request), delimiter_});
  }
  request.start_after = GetRule().MakeLastKeyOfEntry(stream->cursor);
  context_.network.Send(peer, std::move(request));
}

// A large reply delays the answer to a ping, and on a shared link also the replies of other nodes.
TimePoint ListOperation::UpdateReceiveTime(const Stream& stream) {
  return receive_time_ =
             std::max(receive_time_, context_.network.GetPartialMessageTime(MakeNodePeer(stream.GetPeerNode())));
}

// A late reply is no failure, since a scan over many tombstones takes long. An unanswered ping is one.
void ListOperation::CheckPrimary(Stream& stream) {
  const TimePoint now = context_.clock.now;
  NodeHealth& health = context_.health;
  const Duration waited = now - stream.wait_time;
  stream.next_check_time = now + std::max(std::clamp(waited / 4, kMinCheckInterval, kMaxCheckInterval),
                                          std::min(waited / kOutageCheckDivisor, kMaxOutageCheckInterval));
  health.StartPingCheck(stream.node);
  const Duration silence =
      now - std::max({stream.wait_time, health.GetLastMessageTime(stream.node), UpdateReceiveTime(stream)});
  const bool is_up = context_.map.GetNode(stream.node).up;
  const bool has_failed = !is_up || (health.GetFailureTime(stream.node) <= now - kPingDelay && silence >= kPingDelay);
  if (has_failed) {
    health.CheckSuspect(stream.node, context_.map.groups[stream.groups.front()]);
    stream.failure_duration = std::max(stream.failure_duration, silence);
    // The next repetition may be due only after the stream has failed.
    const GroupRow& row = context_.map.groups[stream.groups.front()];
    if (stream.relay == kNoNode && health.ChooseRouteToPrimary(row, stream.failure_count) != row.primary.node) {
      stream.next_send_time = now;
    }
  }
  // In an overload all nodes are late, and a request for each group would add to it.
  const bool is_certain =
      !is_up || health.IsIsolatedSuspect(stream.node) || silence >= context_.options.resend_interval;
  const bool was_refused = stream.first_failure_time != kNever;
  if (!was_refused && !(has_failed && is_certain)) return;
  for (const GroupId group : stream.groups) {
    if (has_failed) health.RequestTakeover(context_.map.groups[group]);
    RequestRow(group, stream.check_count);
  }
  ++stream.check_count;
}

void ListOperation::RequestRow(GroupId group, uint32_t attempt_count) {
  const GroupRow& row = context_.map.groups[group];
  if (!AllowsTakeover(row)) return;
  const Member voter = attempt_count % 2 == 0 ? GetSuccessor(row) : GetThirdVoter(row);
  if (!context_.map_cache.IsReachable(voter, row)) return;
  auto& [tag, primary] = row_requests_[group];
  primary = row.primary.node;
  if (tag == 0) groups_by_row_tag_[tag = CreateTag()] = group;
  KASKADE_COVER("client_listing_requests_row");
  context_.health.RecordReadRequest(voter.node);
  context_.network.Send(MakeNodePeer(voter.node),
                        ReadRequest{.header = {tag, group, row.version}, .path = ReadPath::kConfirm});
}

void ListOperation::HandleReply(ReadReply&& reply) {
  const auto entry = groups_by_row_tag_.find(reply.header.tag);
  if (entry == groups_by_row_tag_.end() || !reply.header.row) return;
  const GroupId group = entry->second;
  context_.map_cache.LearnRow(group, *reply.header.row);
  if (context_.map.groups[group].primary.node != row_requests_.at(group).primary) map_epoch_ = 0;
}

void ListOperation::RecordFailure(Stream& stream) {
  streams_by_tag_.erase(std::exchange(stream.tag, 0));
  stream.next_send_time = context_.ComputeRetryTime(stream.failure_count++);
  next_scan_time_ = std::min(next_scan_time_, stream.next_send_time);
}

void ListOperation::ExtendFailure(Stream& stream) const {
  stream.first_failure_time = std::min(stream.first_failure_time, context_.clock.now);
  stream.failure_duration = context_.clock.now - stream.first_failure_time;
}

void ListOperation::HandleReply(ListReply&& reply) {
  const auto entry = streams_by_tag_.find(reply.header.tag);
  if (entry == streams_by_tag_.end()) return;
  const StreamIterator stream = entry->second;
  if (reply.header.code == ReplyCode::kInvalid) {
    return Fail(MakeError(StatusCode::kInvalidArgument, "node {} refused the request as invalid", stream->node));
  }
  if (reply.header.code == ReplyCode::kNotServing) {
    if (stream->first_failure_time == kNever) stream->next_check_time = context_.clock.now;
    ExtendFailure(*stream);
  }
  if (reply.header.code != ReplyCode::kOk || (reply.truncated && reply.records.empty())) return RecordFailure(*stream);
  streams_by_tag_.erase(entry);
  progress_time_ = context_.clock.now;
  if (reply.truncated) {
    KASKADE_COVER("client_listing_gets_truncated_reply");
    *stream = {.node = stream->node,
               .groups = std::move(stream->groups),
               .cursor = reply.records.back().key,
               .limit = std::min(options_.limit, 4 * stream->limit)};
  } else {
    streams_.erase(stream);
  }
  for (ObjectRecord& record : reply.records) {
    // A node of release 0244dab lists retained keys.
    if (IsRetainedKey(record.key) && !IsRetainedKey(options_.prefix)) continue;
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

bool ListOperation::HandleDisconnect(NodeId node) {
  bool was_waiting = false;
  for (Stream& stream : streams_) {
    if (stream.GetPeerNode() != node || stream.tag == 0) continue;
    RecordFailure(stream);
    was_waiting = true;
  }
  return was_waiting;
}

void ListOperation::Finish() {
  ListPage page{.truncated = truncated_};
  page.objects.reserve(records_.size());
  for (const auto& [name, record] : records_) {
    Result<ObjectInfo> info = MakeObjectInfo(record.key, record);
    if (!info.ok()) return Fail(info.status());
    page.objects.push_back(*std::move(info));
  }
  Stop();
  done_(std::move(page));
}

void ListOperation::Fail(const Status& cause) {
  Stop();
  if (streams_.empty()) return done_(cause.AddContext("listing"));
  const Stream& stream = *std::ranges::max_element(streams_, {}, &Stream::failure_duration);
  if (cause.code() == StatusCode::kUnavailable && stream.groups.size() == 1 && stream.IsFailing()) {
    return done_(cause.AddContext(
        fmt::format("listing: group {} is unavailable; its primary is node {}", stream.groups.front(), stream.node)));
  }
  done_(cause.AddContext(fmt::format("listing of the groups that node {} leads", stream.node)));
}

}  // namespace kaskade
