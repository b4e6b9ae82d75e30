#include "monitor/epoch_log.h"

#include <utility>

#include "base/check.h"
#include "base/instrumentation.h"
#include "base/log.h"
#include "base/status.h"
#include "map/ballot.h"
#include "map/map_limits.h"
#include "monitor/record_validation.h"

namespace kaskade {
namespace {

// Enough for a leader that has seen its predecessor commit. It would notice a restored store itself.
constexpr Epoch kMaxHandoverSkip = Epoch{1} << 30;
// SkipLostEpochs takes at most this fraction of the remaining numbers, so it never uses them up.
constexpr Epoch kLongSkipDivisor = 128;

}  // namespace

EpochLog::EpochLog(const MonitorOptions& options, const Clock& clock, Network& network, EpochStore& store,
                   Listener listener)
    : options_(options),
      clock_(clock),
      network_(network),
      store_(store),
      listener_(std::move(listener)),
      random_(options.seed + options.index),
      next_read_time_(clock.now),
      store_loss_time_(clock.now) {}

Epoch EpochLog::GetNextEpoch(bool enables_ballots) const {
  const Epoch epoch = state_.map.epoch;
  if (enables_ballots && !AllowsBallots(epoch))
    return epoch == 0 ? kFirstBallotEpoch : SkipLostEpochs(kFirstBallotEpoch);
  if (epoch == committed_epoch_) return GetFollowingEpoch(epoch);
  return epoch == loaded_epoch_ ? SkipLostEpochs(epoch) : SkipEpochs(epoch, kMaxHandoverSkip);
}

Epoch EpochLog::SkipLostEpochs(Epoch epoch) const {
  // The upper half of each range is left to shorter skips.
  const Epoch limit = (AllowsBallots(epoch) ? kMaxCounter : kFirstBallotEpoch) / 2;
  const Epoch remaining_count = (limit - std::min(epoch, limit)) / (GetFollowingEpoch(epoch) - epoch);
  return SkipEpochs(epoch, std::max(remaining_count / kLongSkipDivisor, kMaxHandoverSkip));
}

Epoch EpochLog::SkipEpochs(Epoch epoch, Epoch max_skip) const {
  const Epoch skip = kMinSkip + skip_draw_ % (max_skip - kMinSkip);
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
                    is_store_behind_ = false;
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
  return finished_read_count_ + (is_reading_ ? 2 : 1);
}

void EpochLog::HandleNotice(const EpochNotice& notice) {
  Result<EpochRecord> record = DecodeEpochRecord(notice.record);
  if (!record.ok() || !IsValidRecord(state_, *record)) {
    RequestRead();
    return;
  }
  record->delta.commit_unix_us = notice.commit_unix_us;
  HandleEpochClaim(record->delta.epoch);
  ApplyRecord(*record);
}

void EpochLog::ApplyRecord(const EpochRecord& record) {
  if (!state_.ApplyRecord(record)) return;
  uncompacted_count_ = record.delta.base_epoch == 0 ? 1 : uncompacted_count_ + 1;
  std::erase_if(lost_epoch_claims_, [&](const auto& claim) { return !state_.IsSkipped(claim.second); });
  for (const auto& [node, epoch] : std::exchange(early_claims_, {})) CheckNodeClaim(node, epoch);
  listener_(record);
}

void EpochLog::HandleNodeClaim(NodeId node, Epoch epoch) {
  HandleEpochClaim(epoch);
  CheckNodeClaim(node, epoch);
}

void EpochLog::CheckNodeClaim(NodeId node, Epoch epoch) {
  if (epoch > state_.map.epoch) early_claims_[node] = epoch;
  if (!state_.IsSkipped(epoch) || lost_epoch_claims_.contains(node)) return;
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
  store_.Read(state_.map.epoch, [this, newest_epoch = GetNewestEpoch(),
                                 resolves_commit = is_outcome_unknown_](const Result<EpochRange>& range) {
    is_reading_ = false;
    ++finished_read_count_;
    HandleRead(newest_epoch, range);
    if (resolves_commit && store_status_.ok()) is_outcome_unknown_ = false;
  });
  return kNever;
}

void EpochLog::HandleRead(Epoch newest_epoch_at_start, const Result<EpochRange>& range) {
  const Status status = range.ok() ? ApplyStoredRecords(*range) : range.status();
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
  const bool is_behind = range->head < newest_epoch_at_start;
  if (is_behind && !is_store_behind_) {
    store_loss_time_ = clock_.now;
    spdlog::error("the map store ends at epoch {}, but epoch {} was committed; run `kaskade rebuild-map`", range->head,
                  newest_epoch_at_start);
  }
  is_store_behind_ = is_behind;
}

Status EpochLog::ApplyStoredRecords(const EpochRange& range) {
  for (const StoredEpoch& stored : range.records) {
    const Result<EpochRecord> record = DecodeEpochRecord(stored.value);
    KASKADE_RETURN_IF_ERROR(record.status());
    ApplyRecord(*record);
  }
  if (state_.map.epoch < range.head) {
    return MakeError(StatusCode::kCorrupted, "the stored epochs have a gap between {} and {}", state_.map.epoch,
                     range.head);
  }
  return {};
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
