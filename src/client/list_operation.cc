#include "client/list_operation.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/instrumentation.h"
#include "base/status.h"
#include "client/object_codec.h"

namespace kaskade {

ListOperation::ListOperation(ClientContext& context, ListOptions options, Callback<Result<ListPage>> done)
    : ClientOperation(context, context.ComputeDeadline()), options_(std::move(options)), done_(std::move(done)) {}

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
    const bool is_needed = IsNeeded(*stream);
    const bool has_moved =
        (is_map_newer || stream->tag == 0) && std::ranges::any_of(stream->groups, [&](GroupId group) {
          return context_.map.groups[group].primary.node != stream->node;
        });
    if (!is_needed || has_moved) {
      if (is_needed) KASKADE_COVER("client_listing_follows_primary");
      if (is_needed) SplitByPrimary(*stream);
      truncated_ = truncated_ || !is_needed;
      streams_by_tag_.erase(stream->tag);
      stream = streams_.erase(stream);
      continue;
    }
    if (context_.clock.now >= stream->next_send_time) SendRequest(stream);
    next_scan_time_ = std::min(next_scan_time_, stream->next_send_time);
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
    const auto limit = std::min(options_.limit, static_cast<uint32_t>(mean + 3 * std::sqrt(mean)) + 3);
    streams_.push_back({.node = node, .groups = std::move(groups), .cursor = stream.cursor, .limit = limit});
  }
}

bool ListOperation::IsNeeded(const Stream& stream) const {
  return records_.size() < options_.limit || stream.cursor < records_.rbegin()->first;
}

void ListOperation::SendRequest(StreamIterator stream) {
  if (context_.map.GetNode(stream->node).address.empty()) return RecordFailure(*stream);
  if (!context_.list_limiter.TryAdmit(context_.clock.now, context_.options.list_request_interval)) {
    stream->next_send_time = context_.list_limiter.GetAdmissionTime();
    return;
  }
  if (stream->tag == 0) {
    stream->tag = CreateTag();
    streams_by_tag_[stream->tag] = stream;
  } else {
    ++stream->failure_count;
  }
  stream->next_send_time = context_.ComputeResendTime(stream->failure_count + 1);
  context_.network.Send(MakeNodePeer(stream->node), ListRequest{.tag = stream->tag,
                                                                .groups = stream->groups,
                                                                .prefix = options_.prefix,
                                                                .start_after = stream->cursor,
                                                                .limit = stream->limit});
}

void ListOperation::RecordFailure(Stream& stream) {
  streams_by_tag_.erase(std::exchange(stream.tag, 0));
  stream.next_send_time = context_.ComputeRetryTime(stream.failure_count++);
  next_scan_time_ = std::min(next_scan_time_, stream.next_send_time);
}

void ListOperation::HandleReply(ListReply&& reply) {
  const auto entry = streams_by_tag_.find(reply.header.tag);
  if (entry == streams_by_tag_.end()) return;
  const StreamIterator stream = entry->second;
  if (reply.header.code == ReplyCode::kInvalid) {
    return Fail(MakeError(StatusCode::kInvalidArgument, "node {} refused the request as invalid", stream->node));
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
    if (records_.size() == options_.limit) {
      truncated_ = true;
      if (record.key > records_.rbegin()->first) break;
      records_.erase(std::prev(records_.end()));
    }
    std::string key = std::move(record.key);
    records_.emplace(std::move(key), std::move(record));
  }
}

bool ListOperation::HandleDisconnect(NodeId node) {
  bool was_waiting = false;
  for (Stream& stream : streams_) {
    if (stream.node != node || stream.tag == 0) continue;
    RecordFailure(stream);
    was_waiting = true;
  }
  return was_waiting;
}

void ListOperation::Finish() {
  ListPage page{.truncated = truncated_};
  page.objects.reserve(records_.size());
  for (const auto& [key, record] : records_) {
    Result<ObjectInfo> info = MakeObjectInfo(key, record);
    if (!info.ok()) return Fail(info.status());
    page.objects.push_back(*std::move(info));
  }
  Stop();
  done_(std::move(page));
}

void ListOperation::Fail(const Status& cause) {
  Stop();
  if (streams_.empty()) return done_(cause.AddContext("listing"));
  done_(cause.AddContext(fmt::format("listing of the groups that node {} leads", streams_.front().node)));
}

}  // namespace kaskade
