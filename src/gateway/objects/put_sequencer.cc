#include "gateway/objects/put_sequencer.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "gateway/s3_error.h"

namespace kaskade::gateway {
namespace {

Task<> NotifyOnExecutor(Executor& executor, std::shared_ptr<WaitList> waiter) {
  co_await SwitchExecutor(executor);
  waiter->NotifyAll();
}

}  // namespace

PutSequencer::Put::Put(PutSequencer& sequencer, Executor& executor, const ObjectName& name)
    : sequencer_(sequencer), executor_(executor) {
  std::pair key(name.bucket, name.key);
  const std::scoped_lock lock(sequencer_.mutex_);
  key_ = sequencer_.keys_.try_emplace(std::move(key)).first;
  entry_ = key_->second.puts.insert(key_->second.puts.end(), this);
  position_.registration_number = ++sequencer_.registration_count_;
}

PutSequencer::Put::~Put() {
  const std::scoped_lock lock(sequencer_.mutex_);
  KeyState& state = key_->second;
  state.puts.erase(entry_);
  const bool was_committing = state.committing_put == this;
  if (was_committing) state.committing_put = nullptr;
  // Others may have left the turn to a put that was cancelled before it could take it.
  if (was_committing || (state.committing_put == nullptr && waiter_ && !IsSuperseded())) {
    for (const Put* put : state.puts) {
      if (put->waiter_) StartDetached(NotifyOnExecutor(put->executor_, put->waiter_));
    }
  }
  if (state.puts.empty()) sequencer_.keys_.erase(key_);
}

Task<bool> PutSequencer::Put::WaitForTurn(TimePoint body_end_time, bool expects_version) {
  scope_ = co_await CurrentScope();
  // The watchdog takes memory from requests that wait for an outage. A waiting put is in the state of the one ahead.
  const std::function<bool()> is_being_served = [this] {
    const std::scoped_lock lock(sequencer_.mutex_);
    const Put* ahead = key_->second.committing_put;
    return ahead != nullptr && ahead->scope_ != nullptr && ahead->scope_->WasBeingServed();
  };
  while (true) {
    if (const std::optional<bool> has_turn = TryTakeTurn(body_end_time, expects_version)) co_return *has_turn;
    co_await waiter_->Wait(is_being_served);
  }
}

std::optional<bool> PutSequencer::Put::TryTakeTurn(TimePoint body_end_time, bool expects_version) {
  const std::scoped_lock lock(sequencer_.mutex_);
  position_.body_end_time = body_end_time;
  if (IsSuperseded() && is_superseded_by_version_ && !KASKADE_PLANTED_BUG("s3_version_is_superseded")) {
    throw S3Error(kSlowDown, "A later put of the key has overtaken this one. Send the request again.");
  }
  if (IsSuperseded()) return false;
  KeyState& state = key_->second;
  if (std::ranges::none_of(state.puts, [](const Put* put) { return put->waiter_ != nullptr; })) {
    state.commits_earliest_first = expects_version;
  }
  const auto goes_first = [&](const Put* put) {
    return put->waiter_ && !put->IsSuperseded() &&
           (state.commits_earliest_first ? put->position_ < position_ : put->position_ > position_);
  };
  if (state.committing_put != nullptr || std::ranges::any_of(state.puts, goes_first)) {
    if (!waiter_) waiter_ = std::make_shared<WaitList>(executor_);
    return std::nullopt;
  }
  state.committing_put = this;
  registration_count_at_commit_ = sequencer_.registration_count_;
  return true;
}

void PutSequencer::Put::RecordCommit(bool has_version) {
  const std::scoped_lock lock(sequencer_.mutex_);
  for (Put* put : key_->second.puts) {
    if (put->position_.registration_number > registration_count_at_commit_) break;
    put->superseded_before_ = std::max(put->superseded_before_.value_or(position_), position_);
    put->is_superseded_by_version_ |= has_version;
  }
}

}  // namespace kaskade::gateway
