#include "objects/feed/feed_poll_server.h"

#include <algorithm>

#include "map/group_local_key.h"
#include "objects/feed/feed_page.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

constexpr size_t kMaxRequestCount = 1024;
constexpr size_t kMaxStepRequestCount = 16;
constexpr size_t kMaxPushedBytes = size_t{256} << 10;
constexpr size_t kMaxTailBytes = 4096;
constexpr size_t kTailKeyOverhead = 32;
constexpr Duration kRecordingTimeout = 5s;

// Lists the newest keys, so that the cursor has to wait only for entries that are probably committed.
void AddTail(const GroupLog& log, FeedStatus& status) {
  size_t byte_count = 0;
  LogIndex index = log.last().index;
  for (; index > log.commit_index() && byte_count < kMaxTailBytes; --index) {
    log.GetEntry(index).VisitChanges([&](const ObjectRecord& record) {
      if (IsStoredGroupLocalKey(record.key)) return;
      status.tail.push_back({index, record.key});
      byte_count += kTailKeyOverhead + record.key.size();
    });
  }
  status.required_index = index;
}

}  // namespace

void FeedPollServer::HandleRequest(PeerId consumer, const FeedPollRequest& request) {
  ReplyHeader header = MakeFeedReplyHeader(context_, consumer, request.tag, requests_.size() >= kMaxRequestCount);
  if (header.code != ReplyCode::kOk) return context_.network.Send(consumer, FeedPollReply{std::move(header)});
  requests_.emplace_back(consumer, request);
}

void FeedPollServer::Sweep() {
  if (context_.clock.now < recording_end_time_) return;
  recording_end_time_ = kNever;
  for (const GroupId group : groups_.ids()) groups_.Find(group)->replica().log.recent_changes.reset();
}

TimePoint FeedPollServer::AnswerRequests() {
  recording_end_time_ = context_.clock.now + kRecordingTimeout;
  const GroupTable::Changes changes = groups_.TakeChanges();
  if (changes.has_removal) {
    min_delta_sequence_ = ++sequence_;
    changes_.clear();
    summaries_.clear();
  }
  for (const GroupId group : changes.has_removal ? groups_.ids() : changes.polled_groups) UpdateGroup(group);
  for (size_t count = 0; count < kMaxStepRequestCount && !requests_.empty(); ++count) {
    const auto& [consumer, request] = requests_.front();
    context_.network.Send(consumer, MakeReply(consumer, request));
    requests_.pop_front();
  }
  return requests_.empty() ? kNever : context_.clock.now;
}

void FeedPollServer::UpdateGroup(GroupId group_id) {
  Group& group = *groups_.Find(group_id);
  Replica& replica = group.replica();
  StatusSummary summary{.status = {.group = group_id}};
  if (IsFeedEligible(group)) {
    summary = {{.group = group_id,
                .is_eligible = true,
                .is_primary = group.IsPrimary(),
                .row_version = replica.row().version,
                .pending_voters = replica.pending_voters(),
                .lineage = replica.log.lineage(),
                .applied_index = replica.log.commit_index(),
                .last_index = replica.log.last().index,
                .applied_term = replica.log.GetPosition(replica.log.commit_index()).term},
               replica.log.last()};
    if (summary.status.applied_term != replica.log.last().term) summary.status.last_term = replica.log.last().term;
  }
  std::unique_ptr<RecentChanges>& recent_changes = replica.log.recent_changes;
  if (!summary.status.is_primary) {
    recent_changes.reset();
  } else if (!recent_changes) {
    recent_changes = std::make_unique<RecentChanges>(replica.log.commit_index());
  }

  const auto found = std::ranges::lower_bound(changes_, group_id, {}, &GroupChange::group);
  const auto index = found - changes_.begin();
  if (found == changes_.end() || found->group != group_id) {
    changes_.insert(found, {group_id});
    summaries_.emplace(summaries_.begin() + index);
  } else if (summaries_[index] == summary) {
    return;
  }
  changes_[index].sequence = ++sequence_;
  summaries_[index] = std::move(summary);
  if (recent_changes) recent_changes->AssignSequence(sequence_);
}

FeedPollReply FeedPollServer::MakeReply(PeerId consumer, const FeedPollRequest& request) {
  ++context_.counters.feed_polls;
  FeedPollReply reply{.header = {request.tag, ReplyCode::kOk, context_.map.epoch},
                      .member = context_.self,
                      .token = {context_.incarnation, sequence_}};
  if (request.since == reply.token) return reply;
  reply.is_snapshot =
      request.since < FeedToken{context_.incarnation, min_delta_sequence_} || request.since > reply.token;
  const uint64_t known_sequence = reply.is_snapshot ? 0 : request.since.sequence;
  size_t pushed_bytes = 0;
  const auto is_hidden = [&](const auto& item) { return !MayAccessKey(consumer, context_.map, item.key); };
  for (size_t index = 0; index < changes_.size(); ++index) {
    const auto [group, sequence] = changes_[index];
    if (sequence <= known_sequence || !context_.map.groups.Contains(group) ||
        !IsGroupInRange(context_.map, group, request.range)) {
      continue;
    }
    FeedStatus& status = reply.statuses.emplace_back(summaries_[index].status);
    if (!status.is_eligible) continue;
    const Replica& replica = groups_.Find(group)->replica();
    AddTail(replica.log, status);
    std::erase_if(status.tail, is_hidden);
    if (reply.is_snapshot || !replica.log.recent_changes || pushed_bytes >= kMaxPushedBytes) continue;
    FeedPage& page = reply.pages.emplace_back(MakeEmptyPage(replica));
    page.purge_horizon = 0;  // No purge removes a delete from `recent_changes`.
    replica.log.recent_changes->FillPage(known_sequence, page);
    std::erase_if(page.records, is_hidden);
    for (const ObjectRecord& record : page.records) pushed_bytes += EstimateSize(record);
    context_.counters.feed_records += page.records.size();
    if (page.after_index == page.through_index) reply.pages.pop_back();
  }
  return reply;
}

}  // namespace kaskade
