#include "gateway/objects/put_sequencer.h"

#include <algorithm>
#include <ranges>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "gateway/s3_error.h"

namespace kaskade::gateway {
namespace {

Task<> NotifyOnExecutor(Executor& executor, std::shared_ptr<WaitList> waiter) {
  co_await SwitchExecutor(executor);
  waiter->NotifyAll();
}

}  // namespace

void PutSequencer::CommitHistory::Add(uint64_t key_hash, TimePoint arrival_time) {
  if (generations_[0].size() == kGenerationSize) generations_[1] = std::exchange(generations_[0], {});
  generations_[0][key_hash] = arrival_time;
}

bool PutSequencer::CommitHistory::HasLaterPut(uint64_t key_hash, TimePoint arrival_time) const {
  return std::ranges::any_of(generations_, [&](const auto& generation) {
    const auto found = generation.find(key_hash);
    return found != generation.end() && found->second > arrival_time;
  });
}

PutSequencer::Put::Put(PutSequencer& sequencer, Executor& executor, const ObjectName& name, TimePoint arrival_time,
                       RequestScope* scope, bool is_ordered_by_connection)
    : sequencer_(sequencer), executor_(executor), scope_(scope) {
  if (is_ordered_by_connection) key_hash_ = HashKey(name.bucket + '/' + name.key);
  std::pair key(name.bucket, name.key);
  const std::scoped_lock lock(sequencer_.mutex_);
  position_ = {arrival_time, ++sequencer_.registration_count_};
  key_ = sequencer_.keys_.try_emplace(std::move(key)).first;
  KeyState& state = key_->second;
  const auto is_earlier = [this](const Put* put) { return put->position_ < position_; };
  SetPriorityOfNewest(state, false);
  entry_ = state.puts.insert(std::find_if(state.puts.rbegin(), state.puts.rend(), is_earlier).base(), this);
  SetPriorityOfNewest(state, true);
}

PutSequencer::Put::~Put() {
  const std::scoped_lock lock(sequencer_.mutex_);
  KeyState& state = key_->second;
  SetPriorityOfNewest(state, false);
  state.puts.erase(entry_);
  SetPriorityOfNewest(state, true);
  const bool was_committing = state.committing_put == this;
  if (was_committing) state.committing_put = nullptr;
  // Others may have left the turn to a put that was cancelled before it could take it.
  if (was_committing || (state.committing_put == nullptr && waiter_ && !is_superseded_)) {
    for (const Put* put : state.puts) {
      if (put->waiter_) StartDetached(NotifyOnExecutor(put->executor_, put->waiter_));
    }
  }
  if (state.puts.empty()) sequencer_.keys_.erase(key_);
}

void PutSequencer::Put::SetPriorityOfNewest(const KeyState& state, bool has_priority) {
  if (state.puts.size() > 1 && state.puts.back()->scope_ != nullptr)
    state.puts.back()->scope_->SetPriority(has_priority);
}

Task<bool> PutSequencer::Put::WaitForTurn(bool expects_version) {
  // The watchdog takes memory from requests that wait for an outage. A waiting put is in the state of the one ahead.
  const std::function<bool()> is_being_served = [this] {
    const std::scoped_lock lock(sequencer_.mutex_);
    const Put* ahead = key_->second.committing_put;
    return ahead != nullptr && ahead->scope_ != nullptr && ahead->scope_->WasBeingServed();
  };
  while (true) {
    if (const std::optional<bool> has_turn = TryTakeTurn(expects_version)) co_return *has_turn;
    co_await waiter_->Wait(is_being_served);
  }
}

std::optional<bool> PutSequencer::Put::TryTakeTurn(bool expects_version) {
  const std::scoped_lock lock(sequencer_.mutex_);
  must_fail_ |= !is_superseded_ && key_hash_ && sequencer_.commits_.HasLaterPut(*key_hash_, position_.arrival_time);
  if (must_fail_ && !(is_superseded_ && KASKADE_PLANTED_BUG("s3_version_is_superseded"))) {
    throw S3Error(kSlowDown, "A later put of the key has overtaken this one. Send the request again.");
  }
  if (is_superseded_) return false;
  KeyState& state = key_->second;
  if (std::ranges::none_of(state.puts, [](const Put* put) { return put->waiter_ != nullptr; })) {
    state.commits_earliest_first = expects_version;
  }
  const auto goes_first = [&](const Put* put) {
    return put->IsQueued() && (state.commits_earliest_first ? put->position_ < position_ : put->position_ > position_);
  };
  if (state.committing_put != nullptr || std::ranges::any_of(state.puts, goes_first)) {
    if (waiter_) return std::nullopt;
    waiter_ = std::make_shared<WaitList>(executor_);
    if (state.commits_earliest_first && scope_ != nullptr && scope_->AreResourcesScarce()) DropEarlierPuts();
    return std::nullopt;
  }
  state.committing_put = this;
  registration_count_at_commit_ = sequencer_.registration_count_;
  return true;
}

void PutSequencer::Put::DropEarlierPuts() {
  KeyState& state = key_->second;
  size_t queue_length = 0;
  for (Put* put : std::ranges::subrange(state.puts.begin(), entry_) | std::views::reverse) {
    if (!put->IsQueued() || put == state.committing_put || ++queue_length <= kMaxQueueLengthIfScarce) continue;
    put->must_fail_ = true;
    StartDetached(NotifyOnExecutor(put->executor_, put->waiter_));
  }
}

void PutSequencer::Put::RecordCommit(bool has_version) {
  const std::scoped_lock lock(sequencer_.mutex_);
  if (key_hash_) sequencer_.commits_.Add(*key_hash_, position_.arrival_time);
  const std::list<Put*>& puts = key_->second.puts;
  for (Put* put : puts) {
    if (put == this) break;
    if (put->position_.registration_number > registration_count_at_commit_) continue;
    put->is_superseded_ = true;
    put->must_fail_ |= has_version;
  }
  if (puts.back() != this && puts.back()->scope_ != nullptr) puts.back()->scope_->RecordProgress();
}

}  // namespace kaskade::gateway
