#include "objects/feed/feed_page_server.h"

#include <algorithm>

#include "map/group_local_key.h"
#include "objects/feed/feed_page.h"
#include "replication/log/divergence.h"
#include "replication/log/term_ends.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

constexpr size_t kMaxJobCount = 128;
constexpr size_t kMaxPrefetchCount = 8;
constexpr size_t kMaxReplyBytes = size_t{1} << 20;

}  // namespace

void FeedPageServer::HandleRequest(PeerId consumer, FeedPageRequest&& request) {
  const bool is_queue_full = jobs_.size() + prefetch_count_ >= kMaxJobCount;
  FeedPageReply reply{MakeFeedReplyHeader(context_, consumer, request.tag, is_queue_full)};
  const auto is_retired = [&](const FeedQuery& query) { return context_.map.groups.IsRetired(query.group); };
  if (std::ranges::any_of(request.queries, is_retired)) reply.header.code = ReplyCode::kSplit;
  if (reply.header.code != ReplyCode::kOk || request.queries.empty()) {
    return context_.network.Send(consumer, std::move(reply));
  }
  jobs_.push_back(std::make_shared<Job>(Job{consumer, std::move(request), 0, std::move(reply)}));
}

TimePoint FeedPageServer::RunSteps() {
  poll_cost_ = {};
  while (!jobs_.empty() && prefetch_count_ < kMaxPrefetchCount && poll_cost_ < ScanBudget::kMaxPollCost &&
         budget_.GetAdmissionTime() <= context_.clock.now) {
    std::shared_ptr<Job> job = std::move(jobs_.front());
    jobs_.pop_front();
    const FeedQuery& query = job->request.queries[job->query_index];
    const size_t limit = std::min<size_t>(job->request.limit, 2 * context_.options.catch_up_page_records);
    if (limit == 0 || job->reply_bytes >= kMaxReplyBytes) {
      RunStep(std::move(job), /*limit=*/0);
      continue;
    }
    ++prefetch_count_;
    context_.store.PrefetchScan(query.group, {.after_index = query.after_index, .limit = limit}, [this, job, limit] {
      --prefetch_count_;
      RunStep(job, limit);
    });
  }
  return jobs_.empty() || prefetch_count_ >= kMaxPrefetchCount ? kNever : budget_.GetAdmissionTime();
}

void FeedPageServer::RunStep(std::shared_ptr<Job> job, size_t limit) {
  const FeedQuery& query = job->request.queries[job->query_index];
  const Duration previous_cost = poll_cost_;
  poll_cost_ += ScanBudget::kCopyCost;
  if (std::optional<FeedPage> page = StartPage(query)) {
    page->after_index = query.after_index;
    page->unix_us = context_.clock.unix_us;
    if (query.source.index != 0 && query.source.term < page->applied.term) CheckSource(query, *page);
    if (page->after_index < page->through_index) ScanRecords(*job, limit, *page);
    if (page->is_truncated && !job->request.filter.omits_tombstones) DeferPurge(*page);
    job->reply.pages.push_back(*std::move(page));
  }
  budget_.ChargeCost(poll_cost_ - previous_cost);
  if (++job->query_index < job->request.queries.size()) return jobs_.push_back(std::move(job));
  context_.network.Send(job->consumer, std::move(job->reply));
}

std::optional<FeedPage> FeedPageServer::StartPage(const FeedQuery& query) const {
  Group* group = groups_.Find(query.group);
  if (group == nullptr || !IsFeedEligible(*group) || group->IsCatchingUp()) return std::nullopt;
  if (query.after_index < group->replica().GetLogOnlyIndex()) return std::nullopt;
  // An interrupted catch-up has replaced records by some past the applied index. A page would omit their keys.
  if (FindCopiedRecord(group->replica()) && !KASKADE_PLANTED_BUG("feed_serves_copied_records")) return std::nullopt;
  return MakeEmptyPage(group->replica());
}

void FeedPageServer::CheckSource(const FeedQuery& query, FeedPage& page) {
  poll_cost_ += 2 * ScanBudget::kSeekCost;
  const GroupSnapshot history{.results = groups_.Find(query.group)->replica().log.ListTermEnds()};
  page.checked_source = query.source;
  if (KASKADE_PLANTED_BUG("feed_ignores_forked_source")) return;
  page.has_forked = FindRequestInHistory(history, query.last_request) != RequestPresence::kPresent;
  if (query.last_request.index >= query.source.index) return;
  // The consumer's history has no request between its two positions. Dropped term ends may have been such requests.
  page.has_forked |= query.last_request.index == 0 && history.results.size() > kMaxTermEndCount &&
                     history.results.front().position != kHistoryStart;
  page.has_forked |= std::ranges::any_of(history.results, [&](const RequestResult& term_end) {
    const LogPosition end = term_end.position;
    return end != kHistoryStart && end.index > query.last_request.index && end.term < query.source.term;
  });
  for (const ObjectRecord& record : context_.store.ScanByIndex(query.group, query.last_request.index, 1)) {
    page.has_forked |= record.position.term > query.source.term && record.position.index <= query.source.index;
  }
}

void FeedPageServer::DeferPurge(const FeedPage& page) {
  if (KASKADE_PLANTED_BUG("feed_scan_defers_no_purge")) return;
  PurgeDeferral& deferral = groups_.Find(page.group)->replica().log.purge_deferral;
  if (page.after_index != 0) return deferral.ContinueScan(context_.clock.now);
  deferral.StartScan(context_.clock.now, page.applied.index, context_.tombstone_bytes);
}

void FeedPageServer::ScanRecords(Job& job, size_t limit, FeedPage& page) {
  const std::optional<LogPosition>& through = job.request.queries[job.query_index].through;
  if (limit == 0) {
    page.through_index = page.after_index;
    page.is_truncated = true;
    return;
  }
  std::vector<ObjectRecord> records = context_.store.ScanByIndex(page.group, page.after_index, limit);
  // PrefetchScan has visited the records too.
  poll_cost_ += (2 * ScanBudget::kSeekCost) + (((2 * ScanBudget::kVisitCost) + ScanBudget::kCopyCost) * records.size());
  if (KASKADE_PLANTED_BUG("feed_page_ends_inside_index") && records.size() > limit) records.resize(limit);
  page.is_truncated = records.size() >= limit && records.back().position.index < page.applied.index;
  if (page.is_truncated) page.through_index = records.back().position.index;
  LogIndex previous_index = page.after_index;
  for (ObjectRecord& record : records) {
    const LogIndex index = record.position.index;
    // A salvage may have lost a record's term.
    const bool is_past_query =
        through && (record.position.term == 0 ? index > through->index : record.position > *through);
    if (is_past_query || index > page.through_index || (job.reply_bytes >= kMaxReplyBytes && index != previous_index)) {
      page.through_index = std::min(page.through_index, index - 1);
      page.is_truncated = !is_past_query;
      break;
    }
    previous_index = index;
    if (IsStoredGroupLocalKey(record.key) || !job.request.filter.Matches(record)) continue;
    if (!MayAccessKey(job.consumer, context_.map, record.key)) continue;
    job.reply_bytes += EstimateSize(record);
    page.records.push_back(std::move(record));
  }
  context_.counters.feed_records += page.records.size();
}

}  // namespace kaskade
