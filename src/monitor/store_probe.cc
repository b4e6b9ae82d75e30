#include "monitor/store_probe.h"

#include <algorithm>

#include "base/log.h"
#include "base/status.h"

namespace kaskade {

uint64_t StoreProbe::RequestRound() {
  next_round_time_ = clock_.now;
  return started_round_ + 1;
}

Status StoreProbe::GetStatus() const {
  const Duration timeout = options_.store_probe_timeout + timeout_extension_;
  const bool is_overdue = !HasFinished(started_round_) && clock_.now >= start_time_ + timeout;
  if (!status_.ok() || !is_overdue) return status_;
  return MakeError(StatusCode::kUnavailable, "etcd has not confirmed a write and a read within {} ms",
                   ToMicroseconds(timeout) / 1000);
}

TimePoint StoreProbe::Poll() {
  if (awaited_read_ && log_.HasFinishedRead(*awaited_read_)) FinishRound(log_.GetStoreStatus());
  if (!HasFinished(started_round_)) return kNever;
  if (clock_.now < next_round_time_) return next_round_time_;
  ++started_round_;
  start_time_ = clock_.now;
  next_round_time_ = clock_.now + options_.store_read_interval;
  store_.WriteProbe([this](const Status& status) {
    if (!status.ok()) return FinishRound(status);
    awaited_read_ = log_.RequestRead();
  });
  return kNever;
}

void StoreProbe::FinishRound(const Status& status) {
  if (status.ok() && !status_.ok()) spdlog::info("the map store accepts writes");
  if (!status.ok() && status.code() != status_.code()) spdlog::error("the map cannot change: {}", status.message());
  status_ = status;
  // A round takes up to twice as long if its read must wait for another read or a commit.
  if (status.ok()) timeout_extension_ = std::min(2 * (clock_.now - start_time_), options_.max_store_probe_extension);
  finished_round_ = started_round_;
  awaited_read_.reset();
}

}  // namespace kaskade
