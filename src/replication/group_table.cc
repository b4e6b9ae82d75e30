#include "replication/group_table.h"

#include <algorithm>

#include "base/prefetch.h"

namespace kaskade {
namespace {

// Timers fire on multiples of this, so that those of several groups share one wake-up of the process.
constexpr Duration kTimerResolution = 2ms;
// Bounds a step of the event loop. A node with the usual number of groups wakes once for its sweep.
constexpr size_t kSweepBatchSize = 256;

}  // namespace

Group& GroupTable::Add(StoredGroup stored, const GroupRow& row) {
  return AddSlot(std::make_unique<Slot>(context_, std::move(stored), row));
}

void GroupTable::Fork(GroupId parent, std::span<const GroupId> leaves) {
  for (const GroupId leaf : leaves) AddSlot(std::make_unique<Slot>(*Find(parent), leaf, context_.map.groups[leaf]));
  Remove(parent);
}

Group& GroupTable::AddSlot(std::unique_ptr<Slot> slot) {
  Group& group = slot->group;
  const GroupId id = group.replica().group;
  ids_.insert(std::ranges::lower_bound(ids_, id), id);
  slots_[id] = std::move(slot);
  Wake(id);
  return group;
}

void GroupTable::Remove(GroupId group) {
  UpdateHealth(group, *FindSlot(group), std::nullopt);
  slots_.erase(group);
  std::erase(ids_, group);
  std::erase(changes_.polled_groups, group);
  changes_.has_removal = true;
}

const Group* GroupTable::PrefetchGroup(GroupId group) const {
  const Slot* slot = FindSlot(group);
  if (slot == nullptr) return nullptr;
  PrefetchObject(*slot);
  return &slot->group;
}

ReplyHeader GroupTable::MakeReplyHeader(const RequestHeader& request, ReplyCode code) const {
  const ClusterMap& map = context_.map;
  if (!map.groups.Contains(request.group))
    return {request.tag, map.groups.IsRetired(request.group) ? ReplyCode::kSplit : ReplyCode::kNotServing, map.epoch};
  const Group* group = Find(request.group);
  return kaskade::MakeReplyHeader(request, code, group != nullptr ? group->row() : map.groups[request.group],
                                  map.epoch);
}

void GroupTable::Wake(GroupId group) {
  Slot* slot = FindSlot(group);
  if (slot != nullptr && !std::exchange(slot->woken, true)) woken_.push_back(group);
}

void GroupTable::StartSweep() {
  if (next_sweep_batch_time_ != kNever) return;
  next_swept_group_ = 0;
  SweepNextBatch();
}

void GroupTable::SweepNextBatch() {
  auto next = std::ranges::lower_bound(ids_, next_swept_group_);
  for (size_t count = 0; count < kSweepBatchSize && next != ids_.end(); ++count, ++next) {
    Find(*next)->Sweep();
    Wake(*next);
  }
  next_sweep_batch_time_ = kNever;
  if (next == ids_.end()) return;
  next_swept_group_ = *next;
  const auto batch_count = static_cast<int>(ids_.size() / kSweepBatchSize) + 1;
  next_sweep_batch_time_ = context_.clock.now + context_.options.sweep_interval / (2 * batch_count);
}

TimePoint GroupTable::Poll() {
  if (context_.clock.now >= next_sweep_batch_time_) SweepNextBatch();
  const Sequence durable_sequence = context_.store.GetDurableSequence();
  if (std::exchange(durable_sequence_, durable_sequence) != durable_sequence) {
    for (const GroupId group : awaiting_sync_) {
      if (Slot* slot = FindSlot(group)) slot->awaiting_sync = false;
      Wake(group);
    }
    awaiting_sync_.clear();
  }
  for (; !timers_.empty() && timers_.top().first <= context_.clock.now; timers_.pop()) {
    const auto [time, group] = timers_.top();
    Slot* slot = FindSlot(group);
    if (slot == nullptr || slot->timer != time) continue;
    slot->timer = kNever;
    Wake(group);
  }
  // A poll may wake further groups, so the vector can grow.
  for (size_t index = 0; index < woken_.size(); ++index) {  // NOLINT(modernize-loop-convert)
    if (Slot* slot = FindSlot(woken_[index])) PollSlot(woken_[index], *slot);
  }
  woken_.clear();
  for (; !timers_.empty(); timers_.pop()) {
    const Slot* slot = FindSlot(timers_.top().second);
    if (slot != nullptr && slot->timer == timers_.top().first) return std::min(slot->timer, next_sweep_batch_time_);
  }
  return next_sweep_batch_time_;
}

GroupTable::Changes GroupTable::TakeChanges() {
  for (const GroupId group : changes_.polled_groups) FindSlot(group)->is_in_changes = false;
  return std::exchange(changes_, {});
}

GroupTable::Slot* GroupTable::FindSlot(GroupId group) const {
  const auto found = slots_.find(group);
  return found == slots_.end() ? nullptr : found->second.get();
}

void GroupTable::PollSlot(GroupId group, Slot& slot) {
  slot.woken = false;
  if (!std::exchange(slot.is_in_changes, true)) changes_.polled_groups.push_back(group);
  // Checked before the poll as well, since the sync thread may complete in between.
  const bool was_awaiting_sync = slot.group.IsAwaitingSync();
  const TimePoint deadline = slot.group.Poll();
  UpdateHealth(group, slot, slot.group.GetHealth());
  const bool awaits_sync =
      slot.group.IsAwaitingSync() || (was_awaiting_sync && context_.store.GetDurableSequence() != durable_sequence_);
  if (awaits_sync && !std::exchange(slot.awaiting_sync, true)) awaiting_sync_.push_back(group);
  const TimePoint timer = RoundUpTime(deadline, kTimerResolution);
  // A timer that is early only costs a poll, but an idle process should not wake for one that is no longer needed.
  if (timer < slot.timer || timer - slot.timer > context_.options.suspicion_delay) {
    slot.timer = timer;
    if (timer != kNever) timers_.emplace(timer, group);
  }
}

void GroupTable::UpdateHealth(GroupId group, Slot& slot, const std::optional<GroupHealth>& health) {
  if (health == slot.health) return;
  auto position = std::partition_point(health_.begin(), health_.end(),
                                       [&](const GroupHealth& other) { return other.group < group; });
  if (!std::exchange(slot.health, health)) {
    health_.insert(position, *health);
  } else if (health) {
    *position = *health;
  } else {
    health_.erase(position);
  }
}

}  // namespace kaskade
