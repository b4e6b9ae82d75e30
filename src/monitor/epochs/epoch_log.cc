#include "monitor/epochs/epoch_log.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "base/instrumentation.h"
#include "base/log.h"
#include "base/status.h"
#include "map/ballot.h"
#include "map/map_limits.h"
#include "monitor/epochs/map_history.h"
#include "monitor/epochs/record_validation.h"

namespace kaskade {
namespace {

// Enough for a leader that has seen its predecessor commit. It would notice a restored store itself.
constexpr Epoch kMaxHandoverSkip = Epoch{1} << 30;
// SkipLostEpochs takes at most this fraction of the remaining numbers, so it never uses them up.
constexpr Epoch kLongSkipDivisor = 128;
constexpr size_t kMaxCheckedEpochCount = 1024;

// Returns the records that lead to the head of `range` from `known_epoch` or from a snapshot, in epoch order. Fails
// with kNotFound if one of them is missing or damaged, as it is if the store holds another history.
Result<std::vector<EpochRecord>> TraceRecords(Epoch known_epoch, const EpochRange& range) {
  std::vector<EpochRecord> records;
  Epoch epoch = range.head;
  for (const StoredEpoch& stored : range.records | std::views::reverse) {
    if (epoch == known_epoch) break;
    if (stored.epoch != epoch || stored.value.empty()) continue;
    Result<EpochRecord> record = DecodeEpochRecord(stored.value);
    KASKADE_RETURN_IF_ERROR(record.status());
    epoch = record->delta.base_epoch;
    records.push_back(*std::move(record));
  }
  if (epoch != known_epoch && (epoch != 0 || records.empty())) {
    return MakeError(StatusCode::kNotFound, "no intact records lead from epoch {} to its newest epoch, {}", known_epoch,
                     range.head);
  }
  std::ranges::reverse(records);
  return records;
}

}  // namespace

EpochLog::EpochLog(const MonitorOptions& options, const Clock& clock, Network& network, EpochStore& store,
                   Listener listener, std::function<void()> handle_replacement)
    : options_(options),
      clock_(clock),
      network_(network),
      store_(store),
      listener_(std::move(listener)),
      handle_replacement_(std::move(handle_replacement)),
      random_(options.seed + options.index),
      next_read_time_(clock.now),
      store_loss_time_(clock.now) {}

Epoch EpochLog::GetNextEpoch(bool enables_ballots) const {
  const Epoch epoch = state_.map.epoch;
  if (enables_ballots && !AllowsBallots(epoch)) return SkipLostEpochs(kFirstBallotEpoch);
  if (epoch != 0 && epoch == committed_epoch_) return GetFollowingEpoch(epoch);
  return epoch == loaded_epoch_ ? SkipLostEpochs(epoch) : SkipEpochs(epoch, kMaxHandoverSkip);
}

Epoch EpochLog::SkipLostEpochs(Epoch epoch) const {
  // The upper half of the epochs with ballots, and of each era, is left to shorter skips.
  const Epoch limit = AllowsBallots(epoch) ? kMaxCounter / 2 : GetEraStart(epoch) + kEraLength / 2;
  const Epoch remaining_count = (limit - std::min(epoch, limit)) / (GetFollowingEpoch(epoch) - epoch);
  return SkipEpochs(epoch, std::max(remaining_count / kLongSkipDivisor, kMaxHandoverSkip));
}

Epoch EpochLog::SkipEpochs(Epoch epoch, Epoch max_skip) const {
  const Epoch skip = kMinEpochSkip + skip_draw_ % (max_skip - kMinEpochSkip);
  return RoundDownToEpoch(Term(epoch)) + skip * (GetFollowingEpoch(epoch) - epoch);
}

bool EpochLog::CanCommit() const {
  return is_loaded_ && !IsStoreBehind() && !is_committing_ && !is_outcome_unknown_ &&
         claimed_epoch_ <= state_.map.epoch;
}

void EpochLog::Commit(EpochRecord record, EpochStore::DoneCallback done) {
  KASKADE_CHECK(!is_committing_);
  is_committing_ = true;
  record.leader_index = options_.index;
  if (record.delta.base_epoch == 0 && !IsStoreBehind() && state_.map.epoch == 0)
    record.gaps = {{0, record.delta.epoch}};
  StoredEpoch stored{record.delta.epoch, EncodeEpochRecord(record)};
  skip_draw_ = random_();
  EpochNotice notice{stored.value};
  const Epoch expected_head = is_store_behind_ ? store_head_ : state_.map.epoch;
  store_.Append(expected_head, std::move(stored),
                [this, record = std::move(record), notice = std::move(notice),
                 done = std::move(done)](const Status& status) mutable {
                  is_committing_ = false;
                  if (status.ok()) {
                    store_status_ = status;
                    is_read_outdated_ |= std::exchange(is_store_behind_, false) && is_reading_;
                    foreign_state_.reset();
                    is_loading_foreign_state_ = false;
                    committed_epoch_ = record.delta.epoch;
                    record.delta.commit_unix_us = notice.commit_unix_us = clock_.unix_us;
                    for (uint32_t index = 0; index < options_.monitor_count; ++index) {
                      if (index != options_.index) network_.Send(MakeMonitorPeer(index), notice);
                    }
                    ApplyRecord(record);
                    CompactStore();
                  } else {
                    KASKADE_COVER("monitor: commit failed");
                    spdlog::warn("epoch {} was not committed: {}", record.delta.epoch, status.message());
                    is_outcome_unknown_ = true;
                    // Another monitor may have published this epoch before the store lost it.
                    if (committed_epoch_ != 0) committed_epoch_ = UINT64_MAX;
                    // The next commit follows the read, and a full store refuses it at once.
                    const bool is_full = status.code() == StatusCode::kNoSpace;
                    next_read_time_ = clock_.now + (is_full ? options_.store_read_interval : Duration());
                  }
                  done(status);
                });
}

uint64_t EpochLog::RequestRead() {
  next_read_time_ = clock_.now;
  return GetNextRead();
}

bool EpochLog::CheckEpochIsAbsent(Epoch epoch) {
  if (epoch <= state_.map.epoch) return false;
  if (reads_by_checked_epoch_.size() == kMaxCheckedEpochCount) reads_by_checked_epoch_.clear();
  return HasFinishedRead(reads_by_checked_epoch_.try_emplace(epoch, GetNextRead()).first->second) && IsStoreAvailable();
}

void EpochLog::HandleNotice(const EpochNotice& notice) {
  Result<EpochRecord> record = DecodeEpochRecord(notice.record);
  const bool is_valid = record.ok() && IsValidRecord(state_, *record) && MayApply(*record);
  if (!is_valid || is_store_behind_) RequestRead();
  if (!is_valid) return;
  record->delta.commit_unix_us = notice.commit_unix_us;
  HandleEpochClaim(record->delta.epoch);
  ApplyRecord(*record);
}

bool EpochLog::MayApply(const EpochRecord& record) const { return !IsInGap(record.gaps, state_.map.epoch); }

void EpochLog::ApplyRecord(const EpochRecord& record) {
  if (!state_.ApplyRecord(record)) return;
  uncompacted_count_ = record.delta.base_epoch == 0 ? 1 : uncompacted_count_ + 1;
  // A rebuild ends the claim of an unknown node that no longer reports.
  std::erase_if(lost_epoch_claims_, [&](const auto& claim) {
    return record.delta.base_epoch == 0 ? !state_.IsSkipped(claim.second)
                                        : !IsLostEpochClaim(state_, claim.first, claim.second);
  });
  for (const auto& [node, epoch] : std::exchange(early_claims_, {})) CheckNodeClaim(node, epoch);
  listener_(record);
}

std::vector<Epoch> EpochLog::ListClaimedEpochs() const {
  std::vector<Epoch> epochs = {GetNewestEpoch(), store_head_};
  for (const auto* claims : {&early_claims_, &lost_epoch_claims_}) {
    for (const auto& [node, epoch] : *claims) epochs.push_back(epoch);
  }
  return epochs;
}

void EpochLog::HandleNodeClaim(NodeId node, Epoch epoch) {
  HandleEpochClaim(epoch);
  CheckNodeClaim(node, epoch);
}

void EpochLog::CheckNodeClaim(NodeId node, Epoch epoch) {
  if (epoch > state_.map.epoch) early_claims_[node] = epoch;
  if (!IsLostEpochClaim(state_, node, epoch) || lost_epoch_claims_.contains(node)) return;
  if (!IsStoreBehind()) store_loss_time_ = clock_.now;
  lost_epoch_claims_[node] = epoch;
  spdlog::error("node {} has seen epoch {}, which the map store has lost; run `kaskade rebuild-map`", node, epoch);
}

TimePoint EpochLog::Poll() {
  if (claimed_epoch_ > state_.map.epoch && claimed_epoch_ > checked_claim_ && !is_reading_) {
    checked_claim_ = claimed_epoch_;
    RequestRead();
  }
  if (is_reading_ || is_committing_) return kNever;
  if (clock_.now < next_read_time_) return next_read_time_;
  is_reading_ = true;
  next_read_time_ = clock_.now + options_.store_read_interval;
  const Epoch known_epoch = (foreign_state_ ? *foreign_state_ : state_).map.epoch;
  store_.Read(known_epoch, [this, known_epoch, newest_epoch = GetNewestEpoch(),
                            resolves_commit = is_outcome_unknown_](const Result<EpochRange>& range) {
    is_reading_ = false;
    if (std::exchange(is_read_outdated_, false)) {
      RequestRead();
      return;
    }
    ++finished_read_count_;
    HandleRead(known_epoch, newest_epoch, range);
    if (resolves_commit && store_status_.ok()) is_outcome_unknown_ = false;
  });
  return kNever;
}

void EpochLog::HandleRead(Epoch known_epoch, Epoch newest_epoch_at_start, const Result<EpochRange>& range) {
  const Status status = range.ok() ? ApplyStoredRecords(known_epoch, *range) : range.status();
  if (status.code() != store_status_.code()) {
    spdlog::info("map store: {}", status.ok() ? "available" : status.message());
  }
  store_status_ = status;
  if (!status.ok()) {
    next_read_time_ = clock_.now + options_.store_retry_interval;
    return;
  }
  if (!std::exchange(is_loaded_, true)) loaded_epoch_ = state_.map.epoch;
  store_head_ = range->head;
  successful_read_ = finished_read_count_;
  connection_id_ = range->connection_id;
  session_id_ = range->session_id;
  const bool is_behind = foreign_state_ || range->head < newest_epoch_at_start;
  if (is_behind && !is_store_behind_) {
    store_loss_time_ = clock_.now;
    spdlog::error(
        "the map store ends at epoch {}, and lacks an epoch that was committed, up to {}; run `kaskade rebuild-map`",
        range->head, std::max(range->head, newest_epoch_at_start));
  }
  is_store_behind_ = is_behind;
}

Status EpochLog::ApplyStoredRecords(Epoch known_epoch, const EpochRange& range) {
  const Result<std::vector<EpochRecord>> records = TraceRecords(known_epoch, range);
  if (records.code() == StatusCode::kCorrupted) return records.status();
  if (!records.ok()) {
    if (!foreign_state_) spdlog::error("map store: {}", records.status().message());
    foreign_state_.emplace();
    is_loading_foreign_state_ = known_epoch != 0 && range.head != 0;
    if (is_loading_foreign_state_) RequestRead();
    return {};
  }
  if (!foreign_state_ && !records->empty() && !MayApply(records->front())) foreign_state_.emplace();
  if (foreign_state_) {
    is_loading_foreign_state_ = false;
    for (const EpochRecord& record : *records) foreign_state_->ApplyRecord(record);
    if (!MayDescendFrom(*foreign_state_, state_.map.epoch)) return {};
    AdoptRecords({foreign_state_->MakeSnapshot()});
    foreign_state_.reset();
  } else {
    AdoptRecords(*records);
  }
  if (state_.map.epoch >= range.head) return {};
  return MakeError(StatusCode::kCorrupted, "the stored epoch that follows epoch {} is invalid", state_.map.epoch);
}

void EpochLog::AdoptRecords(const std::vector<EpochRecord>& records) {
  const Epoch previous_epoch = state_.map.epoch;
  const bool had_groups = !state_.map.groups.empty();
  for (const EpochRecord& record : records) ApplyRecord(record);
  if (!is_loaded_ || state_.map.epoch == previous_epoch) return;
  if (had_groups && DescendsFrom(state_, previous_epoch)) return;
  loaded_epoch_ = state_.map.epoch;
  if (!state_.map.groups.empty()) handle_replacement_();
}

void EpochLog::CompactStore() {
  if (is_compacting_ || uncompacted_count_ < options_.retained_epoch_count) return;
  is_compacting_ = true;
  store_.Compact({state_.map.epoch, EncodeEpochRecord(state_.MakeSnapshot())}, [this](const Status& status) {
    is_compacting_ = false;
    if (status.ok()) uncompacted_count_ = 0;
  });
}

}  // namespace kaskade
