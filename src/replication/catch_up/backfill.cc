#include "replication/catch_up/backfill.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/catch_up/record_installer.h"
#include "replication/log/divergence.h"

namespace kaskade {
namespace {

constexpr int kMaxFailureCount = 3;  // The timeout doubles with each, which a slow link needs.
constexpr int kProgressSweepCount = 10;

}  // namespace

void Backfill::HandleReply(const CatchUpReply& page) {
  if (!reader_) return;
  // A series would lose the mark of a backfill's request, so each page counts as the end of a pass.
  reader_->HandleReply(page, {}, [this](const CatchUpReply& received, const PackedPayloads& /*payloads*/) {
    if (!InstallPage(received)) next_request_time_ = replica_.now() + replica_.options().resend_interval;
    return false;
  });
}

TimePoint Backfill::Poll(bool is_catching_up) {
  const LogOnlyState& state = *replica_.log_only;
  const bool is_copied = state.cursor >= state.start.index;
  if (is_copied || is_catching_up || !replica_.HasHistory() || replica_.log.commit_index() < state.start.index) {
    reader_.reset();
    if (is_copied && !is_catching_up && replica_.HasHistory() &&
        (replica_.log.commit_index() >= state.required_index || KASKADE_PLANTED_BUG("complete_backfill_early")))
      CompleteLogOnlyCopy(replica_);
    return kNever;
  }
  // A member without history does not answer, so each source first gets only one attempt.
  const bool has_failed = failure_count_ >= (source_turn_ < kReplicaCount ? 1 : kMaxFailureCount);
  if (reader_ && (reader_term_ != replica_.row().term || has_failed ||
                  !replica_.IsRunning(reader_->source(), reader_->source_incarnation()))) {
    source_turn_ = has_failed ? source_turn_ + 1 : 0;
    reader_.reset();
  }
  if (!reader_) ChooseSource();
  if (!reader_) return kNever;
  if (reader_->IsAwaitingPage()) {
    const TimePoint deadline = reader_->PollRequest();
    if (!reader_->IsAwaitingPage()) ++failure_count_;
    return deadline;
  }
  if (!HasSpace())
    next_request_time_ = std::max(next_request_time_, replica_.now() + replica_.options().resend_interval);
  if (replica_.now() < next_request_time_) {
    reader_->ReleaseSlot();
    return next_request_time_;
  }
  return reader_->RequestPage({state.cursor, kEndOfLog}, PageReader::ChoosePriority(replica_),
                              /*accepts_payloads=*/false);
}

bool Backfill::IsProgressing() const {
  return replica_.HasHistory() &&
         replica_.now() < progress_time_ + kProgressSweepCount * replica_.options().sweep_interval;
}

bool Backfill::HasSpace() const {
  // The rest is for the entries of the log, without which this voter forms no pair.
  if (replica_.log_only->lacked_space) return replica_.context.store.HasCredit(SpaceUse::kNewRecord);
  return HasSpaceForRecords(replica_, PageReader::ChoosePriority(replica_) == PageReader::Priority::kUrgent);
}

bool Backfill::InstallPage(const CatchUpReply& page) {
  // Rule M: the source may have purged tombstones of this page.
  if (!replica_.HasHistory() || replica_.time_floor_tag < page.tag) return false;
  if (!IsUsable(page)) {
    KASKADE_COVER("backfill: refuse a page");
    failure_count_ = kMaxFailureCount;
    return false;
  }
  LogOnlyState& state = *replica_.log_only;
  const LogIndex page_end =
      page.is_last || page.records.empty() ? state.start.index : page.records.back().position.index;
  for (const ObjectRecord& record : page.records) {
    if (record.position.index > state.start.index) break;
    if (!HasSpace()) return false;
    replica_.context.store.InstallRecord(replica_.group, record, /*replace_newer=*/false);
  }
  state.required_index = std::max(state.required_index, page.snapshot.applied.index);
  state.purge_horizon = std::max(state.purge_horizon, page.snapshot.purge_horizon);
  state.cursor = EraseReplacedRecords(page, page_end);
  SaveLogOnlyState(replica_);
  // An idle group would announce that commit only after seconds.
  if (replica_.log.Contains(page.snapshot.applied)) replica_.log.CommitThrough(page.snapshot.applied.index);
  failure_count_ = 0;
  progress_time_ = replica_.now();
  return true;
}

// The source has applied the start, so an entry of the same history has replaced each record that it does not list.
LogIndex Backfill::EraseReplacedRecords(const CatchUpReply& page, LogIndex page_end) {
  const LogOnlyState& state = *replica_.log_only;
  if (!state.former_index || state.cursor >= *state.former_index ||
      KASKADE_PLANTED_BUG("backfill_keeps_former_records"))
    return page_end;
  Store& store = replica_.context.store;
  const size_t limit = page.records.size() + replica_.options().catch_up_page_records;
  const std::vector<ObjectRecord> records = store.ScanByIndex(replica_.group, state.cursor, limit);
  const LogIndex end = records.size() < limit ? page_end : std::min(page_end, records.back().position.index);
  for (const ObjectRecord& record : records) {
    if (record.position.index > std::min(end, *state.former_index)) break;
    if (IsVersionListed(page.records, record)) continue;
    if (!store.HasCredit(SpaceUse::kDelete)) return record.position.index - 1;
    KASKADE_COVER("backfill: erase a replaced record of a former copy");
    store.EraseRecord(replica_.group, record.key);
  }
  return end;
}

// The page must reflect every entry that this copy cannot replace by a record of its own, and no other history.
bool Backfill::IsUsable(const CatchUpReply& page) const {
  const GroupLog& log = replica_.log;
  const LogOnlyState& state = *replica_.log_only;
  const LogPosition applied = page.snapshot.applied;
  if (KASKADE_PLANTED_BUG("backfill_from_any_source")) return true;
  if (page.after_index > state.cursor || page.snapshot.results.empty() ||
      page.snapshot.results.back().position.index < std::max(state.start.index, log.purge_horizon()))
    return false;
  if (applied.term == log.last().term || applied == state.start || log.Contains(applied)) return true;
  const GroupSnapshot history{.results = log.ListTermEnds()};
  if (FindRequestInHistory(history, applied) == RequestPresence::kPresent) return true;
  // Term ends prove no position of a no-op. But the source has the same records if it has applied the same requests.
  const auto next = std::ranges::upper_bound(history.results, applied, {}, &RequestResult::position);
  return applied == page.snapshot.results.back().position && applied.term >= state.start.term &&
         next != history.results.begin() && std::prev(next)->position == page.snapshot.results.front().position &&
         !KASKADE_PLANTED_BUG("backfill_needs_applied_request");
}

void Backfill::ChooseSource() {
  const GroupRow& row = replica_.row();
  std::vector<Member> sources = {row.primary};
  std::ranges::remove_copy(row.voters, std::back_inserter(sources), row.primary);
  sources.insert(sources.end(), row.past_members.begin(), row.past_members.end());
  std::erase_if(sources,
                [&](Member source) { return source == replica_.context.self || !replica_.context.map.IsLive(source); });
  if (sources.empty()) return;
  const Member source = sources[source_turn_ % sources.size()];
  reader_.emplace(replica_, source, replica_.GetIncarnation(source));
  reader_term_ = row.term;
  failure_count_ = 0;
}

}  // namespace kaskade
