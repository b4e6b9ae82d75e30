#include "replication/log/log.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/instrumentation.h"
#include "base/prefetch.h"
#include "objects/records/read.h"
#include "replication/log/term_ends.h"
#include "store/fork.h"

namespace kaskade {

size_t EstimateSize(const ObjectRecord& record) { return sizeof(record) + record.key.size() + record.metadata.size(); }

size_t EstimateSize(const LogEntry& entry) {
  size_t size = EstimateSize(entry.record) + (entry.payload ? entry.payload->size() : 0);
  for (const ObjectRecord& record : entry.GetSideRecords()) size += EstimateSize(record);
  return size;
}

bool AreConsecutive(LogPosition previous, std::span<const LogEntry> entries) {
  for (const LogEntry& entry : entries) {
    if (entry.index() != previous.index + 1 || entry.term() < GetTerm(previous)) return false;
    previous = entry.record.position;
  }
  return true;
}

GroupLog::GroupLog(NodeContext& context, StoredGroup stored) : context_(context), group_(stored.group) {
  if (stored.snapshot.lineage == kNoLineage) {
    LoadSnapshot({.lineage = kNoLineage});
    detached_tail_ = std::move(stored.tail);
    return;
  }
  LoadSnapshot(stored.snapshot);
  for (LogEntry& entry : stored.tail) PushEntry(std::move(entry));
  durable_index_ = last().index;
  durable_commit_index_ = commit_index_;
}

// What is durable in the parent is durable in the child, since a boot repeats a lost fork.
GroupLog::GroupLog(const GroupLog& parent, GroupId group)
    : keeps_tombstones(parent.keeps_tombstones),
      purge_deferral(parent.purge_deferral),
      context_(parent.context_),
      group_(group),
      base_(parent.base_),
      last_(parent.last_),
      entries_(parent.entries_),
      results_(KASKADE_PLANTED_BUG("fork_drops_results") ? ResultTable() : parent.results_),
      detached_tail_(parent.detached_tail_),
      pending_syncs_(parent.pending_syncs_),
      commit_index_(parent.commit_index_),
      durable_index_(KASKADE_PLANTED_BUG("fork_takes_tail_for_durable") ? last_.index : parent.durable_index_),
      durable_commit_index_(parent.durable_commit_index_),
      purge_horizon_(KASKADE_PLANTED_BUG("fork_resets_purge_horizon") ? 0 : parent.purge_horizon_),
      lineage_(parent.lineage_),
      extended_retention_index_(parent.extended_retention_index_),
      extended_retention_end_(parent.extended_retention_end_),
      needs_sync_(parent.needs_sync_),
      durable_base_(parent.durable_base_) {
  const HashRange range = context_.map.groups.GetTree().GetRange(group);
  for (LogEntry& entry : detached_tail_) RestrictEntry(entry, range);
  for (LogEntry& entry : entries_) {
    RestrictEntry(entry, range);
    if (entry.index() > commit_index_) {
      TrackUncommitted(entry);
    } else {
      retained_bytes_ += EstimateSize(entry);
    }
  }
  if (KASKADE_PLANTED_BUG("fork_drops_tail") && commit_index_ < last_.index) TruncateAfter(commit_index_);
}

LogPosition GroupLog::GetDurablePosition() const {
  return durable_index_ < base_.index ? durable_base_ : GetPosition(std::min(durable_index_, last_.index));
}

bool GroupLog::Contains(LogPosition position) const {
  return position.index >= base_.index && position.index <= last().index && GetPosition(position.index) == position;
}

bool GroupLog::Contradicts(std::span<const LogEntry> entries, LogIndex index) const {
  for (const LogEntry& entry : entries) {
    if (entry.index() > std::min(index, last().index)) break;
    if (!Matches(entry.record.position)) return true;
  }
  return false;
}

const LogEntry* GroupLog::FindUncommitted(std::string_view key) const {
  if (uncommitted_keys_.empty()) return nullptr;
  const auto found = uncommitted_keys_.find(key);
  return found == uncommitted_keys_.end() ? nullptr : &GetEntry(found->second);
}

const LogEntry* GroupLog::FindDurableOrInherited(std::string_view key, Term term) const {
  const LogEntry* newest = FindUncommitted(key);
  if (newest == nullptr) return nullptr;
  for (LogIndex index = newest->index(); index > commit_index_; --index) {
    const LogEntry& entry = GetEntry(index);
    if (index > durable_index_ && entry.term() >= term) continue;
    if (entry.FindChange(key) != nullptr) return &entry;
  }
  return nullptr;
}

LogIndex GroupLog::FindOldestUncommitted(std::string_view key) const {
  LogIndex index = commit_index_ + 1;
  while (GetEntry(index).FindChange(key) == nullptr) ++index;
  return index;
}

const LogEntry* GroupLog::FindDamagedAfter(LogIndex index) const {
  for (index = std::max(index, commit_index_) + 1; index <= damage_limit_ && index <= last().index; ++index) {
    if (GetEntry(index).LacksPayload()) return &GetEntry(index);
  }
  return nullptr;
}

bool GroupLog::HasOrdinaryTail() const {
  for (LogIndex index = commit_index_ + 1; index <= last().index; ++index) {
    const LogEntry& entry = GetEntry(index);
    const bool is_stall_mark = entry.record.kind == EntryKind::kNoop && !entry.record.metadata.empty();
    if (is_stall_mark || entry.LacksPayload() || entry.result == StatusCode::kOutcomeUnknown) return false;
  }
  return true;
}

bool GroupLog::RepairEntries(std::span<const LogEntry> entries) {
  if (damage_limit_ <= commit_index_) return false;
  bool has_repaired = false;
  for (const LogEntry& entry : entries) {
    if (!entry.payload || entry.index() <= commit_index_ || !Contains(entry.record.position)) continue;
    LogEntry& own_entry = entries_[entry.index() - base_.index - 1];
    if (!own_entry.LacksPayload() || !IsInlinePayloadOf(own_entry.record, *entry.payload)) continue;
    own_entry.payload = entry.payload;
    uncommitted_bytes_ += entry.payload->size();
    context_.store.RepairTailEntry(group_, own_entry);
    has_repaired = true;
  }
  return has_repaired;
}

std::vector<LogEntry> GroupLog::CopyEntriesAfter(LogIndex index) const {
  LogIndex end = index;
  for (size_t size = 0; end < last().index && size < context_.options.max_message_bytes;) {
    size += EstimateSize(GetEntry(++end));
  }
  const auto first = entries_.begin() + static_cast<ptrdiff_t>(index - base_.index);
  return {first, first + static_cast<ptrdiff_t>(end - index)};
}

LogIndex GroupLog::FindTailStart() const {
  LogIndex start = last().index;
  for (size_t size = 0; start > base_.index; --start) {
    size += EstimateSize(GetEntry(start));
    if (size > context_.options.max_message_bytes) break;
  }
  return start;
}

GroupSnapshot GroupLog::MakeSnapshot(bool with_results) const {
  GroupSnapshot snapshot{.applied = GetPosition(commit_index_),
                         .purge_horizon = purge_horizon_,
                         .lineage = lineage_,
                         .result_horizon_unix_us = results_.horizon_unix_us()};
  const std::deque<RequestResult>& results = results_.results();
  if (!with_results || results.empty()) return snapshot;
  for (const LogPosition end : LoadTermEnds(context_.store, group_, results.front().position)) {
    snapshot.results.push_back({.position = end});
  }
  snapshot.results.insert(snapshot.results.end(), results.begin(), results.end());
  return snapshot;
}

std::vector<RequestResult> GroupLog::ListTermEnds() const {
  const std::deque<RequestResult>& results = results_.results();
  std::vector<LogPosition> positions;
  if (!results.empty()) positions = LoadTermEnds(context_.store, group_, results.front().position);
  const LogIndex first_index = results.empty() ? commit_index_ + 1 : results.front().position.index;
  // Release 34df209 leaves the horizon 0 when it drops results without a timestamp.
  if (positions.empty() && results_.horizon_unix_us() == 0 && first_index > kHistoryStart.index)
    positions = {kHistoryStart};
  for (auto next = results.begin(); next != results.end();) {
    const uint64_t term = next->position.term;
    next = std::partition_point(next, results.end(),
                                [&](const RequestResult& result) { return result.position.term == term; });
    positions.push_back(std::prev(next)->position);
  }
  std::vector<RequestResult> term_ends(positions.size());
  std::ranges::transform(positions, term_ends.begin(), [](LogPosition end) { return RequestResult{.position = end}; });
  return term_ends;
}

void GroupLog::Append(LogEntry entry) {
  ++context_.counters.appended_entries;
  context_.counters.appended_requests += entry.record.kind != EntryKind::kNoop;
  entry.VisitChanges([this](const ObjectRecord& record) { context_.modification_clock.ObserveRecord(group_, record); });
  context_.store.AppendEntry(group_, entry);
  PushEntry(std::move(entry));
  needs_sync_ = true;
}

void GroupLog::Merge(std::span<LogEntry> entries) {
  for (LogEntry& entry : entries) {
    if (Matches(entry.record.position)) continue;
    if (entry.index() <= last().index) TruncateAfter(entry.index() - 1);
    Append(std::move(entry));
  }
}

void GroupLog::CommitThrough(LogIndex index) {
  KASKADE_CHECK(index <= last().index);
  while (commit_index_ < index) {
    const LogEntry& entry = GetEntry(++commit_index_);
    // Rule Q: a truncated put may have used the blob. This member has it released again once that is copied.
    const bool keeps_blob = entry.record.kind == EntryKind::kRefusal &&
                            context_.quarantine.NeedsPayload(group_, entry.request) &&
                            !KASKADE_PLANTED_BUG("release_blob_before_quarantine");
    context_.store.ApplyTailEntry(group_, entry, keeps_blob);
    if (recent_changes) recent_changes->AddEntry(entry);
    if (entry.request != RequestId{}) {
      results_.Add({entry.record.position, entry.request, entry.issued_unix_us, entry.result});
    }
    entry.VisitChanges([this](const ObjectRecord& record) {
      const auto found = uncommitted_keys_.find(record.key);
      if (found->second == commit_index_) uncommitted_keys_.erase(found);
      if (record.kind == EntryKind::kDelete) CountTombstone(record);
    });
    const size_t size = EstimateSize(entry);
    uncommitted_bytes_ -= size;
    retained_bytes_ += size;
  }
  // The slack of an eighth makes one store mutation cover many results.
  const size_t max_results = GetMaxResultCount();
  if (results_.results().size() > max_results + max_results / 8) TrimResults(0, max_results);
}

void GroupLog::CountTombstone(const ObjectRecord& record) {
  constexpr uint64_t kIndexOverheadBytes = 100;
  constexpr uint64_t kKeyCopyCount = 3;
  context_.tombstone_bytes += kIndexOverheadBytes + kKeyCopyCount * record.key.size();
  LimitDeferredTombstones();
}

void GroupLog::LimitDeferredTombstones() {
  const uint64_t deferred_bytes = purge_deferral.CountDeferredBytes(context_.clock.now, context_.tombstone_bytes);
  const Store& store = context_.store;
  if (deferred_bytes == 0 || store.HasCredit(SpaceUse::kRetention)) return;
  if (deferred_bytes > store.GetStatistics().reserve_bytes / 2) purge_deferral.Cancel();
}

void GroupLog::InstallSnapshot(const GroupSnapshot& snapshot) {
  std::vector<LogPosition> term_ends;
  for (const RequestResult& result : snapshot.results) {
    if (IsTermEnd(result)) term_ends.push_back(result.position);
  }
  SaveTermEnds(context_.store, group_, std::move(term_ends));
  context_.store.InstallSnapshot(group_, snapshot);
  ReplaceLog(snapshot);
  detached_tail_.clear();
}

void GroupLog::GiveUpPosition() {
  detached_tail_ = CopyUnappliedEntries();
  context_.store.InstallSnapshot(group_, {.applied = GetPosition(commit_index_), .lineage = kNoLineage});
  ReplaceLog({.lineage = kNoLineage});
}

std::vector<LogEntry> GroupLog::CopyUnappliedEntries() const {
  if (lineage_ == kNoLineage) return detached_tail_;
  return {entries_.begin() + static_cast<ptrdiff_t>(commit_index_ - base_.index), entries_.end()};
}

void GroupLog::ReplaceLog(const GroupSnapshot& snapshot) {
  const bool extends_history = snapshot.lineage == lineage_;
  durable_index_ = extends_history ? std::min(durable_index_, commit_index_) : 0;
  if (!extends_history) durable_commit_index_ = 0;
  durable_base_ = extends_history ? GetDurablePosition() : LogPosition();
  pending_syncs_.clear();
  recent_changes.reset();
  LoadSnapshot(snapshot);
  needs_sync_ = true;
}

void GroupLog::Trim(LogIndex retention_index) {
  while (base_.index < commit_index_ && (base_.index < retention_index || retained_bytes_ > GetMaxRetainedBytes())) {
    if (base_.index <= durable_index_) durable_base_ = base_;
    base_ = entries_.front().record.position;
    retained_bytes_ -= EstimateSize(entries_.front());
    entries_.pop_front();
  }
}

void GroupLog::ExtendRetention() {
  extended_retention_index_ = commit_index_;
  extended_retention_end_ = context_.clock.now + 3 * context_.options.request_hold_time;
}

void GroupLog::RaisePurgeHorizon(LogIndex purge_horizon) {
  if (purge_horizon <= purge_horizon_ || purge_horizon > commit_index_ || keeps_tombstones) return;
  KASKADE_COVER("log: purge tombstones");
  purge_horizon_ = purge_horizon;
  context_.store.PurgeTombstones(group_, purge_horizon);
}

void GroupLog::ExpireResults() {
  const uint64_t retention_us = ToMicroseconds(context_.options.result_retention);
  const uint64_t now_us = context_.clock.unix_us;
  if (results_.results().empty()) return;
  if (results_.results().front().issued_unix_us + retention_us + retention_us / 8 < now_us) {
    TrimResults(now_us - retention_us, GetMaxResultCount());
  }
}

void GroupLog::TrimResultsForFork(size_t leaf_count) {
  ExpireResults();
  const size_t count = std::max(results_.results().size(), context_.options.max_results);
  // A fork needs no credit, so all leaves on this node share a part of its free space. The maintenance reserve of a
  // full store holds the minimum, and the maximum gives 500 leaves the usual number of results.
  constexpr size_t kMaxNodeLeafCount = 500;  // Automatic splits end there. Counting would visit every row.
  constexpr uint64_t kResultBytes = 40;
  constexpr uint64_t kMinBytes = uint64_t{256} << 10;
  constexpr uint64_t kMaxBytes = uint64_t{320} << 20;
  const uint64_t bytes = std::clamp(context_.store.GetStatistics().available_bytes / 8, kMinBytes, kMaxBytes);
  const size_t node_leaf_count = std::clamp<size_t>(context_.map.groups.GetCount(), 1, kMaxNodeLeafCount);
  TrimResults(0, std::min(count * 2 / leaf_count, bytes / kResultBytes / node_leaf_count));
}

void GroupLog::Synchronize() {
  if (std::exchange(needs_sync_, false)) {
    pending_syncs_.push_back({context_.store.RequestSync(), last().index, commit_index_});
  }
  if (pending_syncs_.empty()) return;
  const Sequence durable_sequence = context_.store.GetDurableSequence();
  context_.disk_trust.RecordDurableSequence(durable_sequence);
  auto sync = pending_syncs_.begin();
  for (; sync != pending_syncs_.end() && (sync->sequence <= durable_sequence || KASKADE_PLANTED_BUG("skip_sync"));
       ++sync) {
    durable_index_ = std::max(durable_index_, sync->last_index);
    durable_commit_index_ = sync->commit_index;
  }
  pending_syncs_.erase(pending_syncs_.begin(), sync);
}

void GroupLog::PrefetchEnds() const {
  if (!entries_.empty()) PrefetchBytes(&entries_.back(), 2 * sizeof(LogEntry));  // And the next one.
  if (!results_.results().empty()) PrefetchBytes(&results_.results().back(), 2 * sizeof(RequestResult));
}

void GroupLog::PushEntry(LogEntry entry) {
  KASKADE_CHECK(entry.index() == last().index + 1);
  last_ = entry.record.position;
  entries_.push_back(std::move(entry));
  TrackUncommitted(entries_.back());
}

void GroupLog::TrackUncommitted(const LogEntry& entry) {
  uncommitted_bytes_ += EstimateSize(entry);
  if (entry.LacksPayload()) damage_limit_ = std::max(damage_limit_, entry.index());
  entry.VisitChanges([this](const ObjectRecord& record) {
    const auto [found, inserted] = uncommitted_keys_.try_emplace(record.key, record.position.index);
    if (inserted) return;
    uncommitted_keys_.erase(found);  // Its view is of the older entry, which is freed first.
    uncommitted_keys_.try_emplace(record.key, record.position.index);
  });
}

void GroupLog::TruncateAfter(LogIndex index) {
  KASKADE_COVER("log: truncate conflicting entries");
  KASKADE_CHECK(index >= commit_index_);
  uncommitted_keys_.clear();
  uncommitted_bytes_ = 0;
  // Rule Q: this member cannot tell whether a history that was abandoned has acknowledged them.
  for (; base_.index + entries_.size() > index; entries_.pop_back()) {
    context_.quarantine.SecureEntry(group_, entries_.back(), QuarantineCause::kTruncated);
  }
  last_ = GetPosition(index);
  for (LogIndex kept = commit_index_ + 1; kept <= index; ++kept) TrackUncommitted(GetEntry(kept));
  durable_index_ = std::min(durable_index_, index);
  for (PendingSync& sync : pending_syncs_) sync.last_index = std::min(sync.last_index, index);
}

void GroupLog::LoadSnapshot(const GroupSnapshot& snapshot) {
  uncommitted_keys_.clear();
  entries_.clear();
  uncommitted_bytes_ = retained_bytes_ = 0;
  base_ = last_ = snapshot.applied;
  commit_index_ = snapshot.applied.index;
  purge_horizon_ = snapshot.purge_horizon;
  lineage_ = snapshot.lineage;
  results_ = ResultTable(snapshot.result_horizon_unix_us, snapshot.results);
}

size_t GroupLog::GetMaxRetainedBytes() const {
  constexpr size_t kExtensionFactor = 16;
  const bool is_extended = context_.clock.now < extended_retention_end_ && base_.index >= extended_retention_index_ &&
                           !KASKADE_PLANTED_BUG("trim_log_after_last_page");
  return (is_extended ? kExtensionFactor : 1) * context_.options.max_retained_bytes;
}

size_t GroupLog::GetMaxResultCount() const {
  return results_.ExtendCount(context_.options.max_results, ToMicroseconds(context_.options.min_result_retention),
                              context_.clock.unix_us);
}

void GroupLog::TrimResults(uint64_t oldest_unix_us, size_t max_count) {
  std::vector<LogPosition> new_term_ends;
  const bool has_all_results = results_.horizon_unix_us() == 0;
  if (!results_.Trim(max_count, oldest_unix_us, new_term_ends)) return;
  KASKADE_COVER("log: expire request results");
  if (has_all_results || !new_term_ends.empty()) {
    const LogPosition first_result = new_term_ends.empty() ? results_.results().front().position : new_term_ends[0];
    std::vector<LogPosition> term_ends = LoadTermEnds(context_.store, group_, first_result);
    if (has_all_results && term_ends.empty() && first_result.index > kHistoryStart.index) term_ends = {kHistoryStart};
    term_ends.insert(term_ends.end(), new_term_ends.begin(), new_term_ends.end());
    SaveTermEnds(context_.store, group_, std::move(term_ends));
  }
  context_.store.TrimResults(group_, results_.GetTrimmedIndex(), results_.horizon_unix_us());
}

}  // namespace kaskade
