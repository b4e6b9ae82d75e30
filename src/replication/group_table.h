#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <queue>
#include <span>
#include <utility>
#include <vector>

#include "replication/group.h"

namespace kaskade {

// Owns a node's groups, and polls each one when it was woken, its deadline passed or a sync that it awaits completed.
class GroupTable {
 public:
  struct Changes {
    std::vector<GroupId> polled_groups;  // No other group has changed.
    bool has_removal = false;
  };

  explicit GroupTable(NodeContext& context) : context_(context) {}

  Group& Add(StoredGroup stored, const GroupRow& row);
  // Replaces `parent` by its `leaves` in the map. Requires: see the constructor of a child Group.
  void Fork(GroupId parent, std::span<const GroupId> leaves);
  void Remove(GroupId group);
  Group* Find(GroupId group) const {
    const auto found = slots_.find(group);
    return found == slots_.end() ? nullptr : &found->second->group;
  }
  // Like Find, and starts to load the group into the CPU's cache.
  const Group* PrefetchGroup(GroupId group) const;
  // In ascending order.
  const std::vector<GroupId>& ids() const { return ids_; }

  // Returns a header with the newest row that this node knows. For a group that is no leaf of the map it has no row,
  // and kSplit or kNotServing in place of `code`, so that nobody takes it for a denial.
  ReplyHeader MakeReplyHeader(const RequestHeader& request, ReplyCode code) const;

  // Of the groups that this node leads, as of their latest poll, in group order.
  const std::vector<GroupHealth>& health() const { return health_; }

  void Wake(GroupId group);
  bool HasWokenGroups() const { return !woken_.empty(); }
  // Sweeps every group once: a first batch now, and the others in later polls, within half a sweep interval.
  void StartSweep();
  TimePoint Poll();
  // Returns what has happened since the previous call.
  Changes TakeChanges();

 private:
  struct Slot {
    Slot(NodeContext& context, StoredGroup stored, const GroupRow& row) : group(context, std::move(stored), row) {}
    Slot(const Group& parent, GroupId child, const GroupRow& row) : group(parent, child, row) {}

    Group group;
    bool woken = false;
    bool awaiting_sync = false;
    bool is_in_changes = false;
    std::optional<GroupHealth> health;
    TimePoint timer = kNever;  // The earliest of its entries in `timers_`.
  };
  using Timer = std::pair<TimePoint, GroupId>;

  Group& AddSlot(std::unique_ptr<Slot> slot);
  Slot* FindSlot(GroupId group) const;
  void SweepNextBatch();
  void PollSlot(GroupId group, Slot& slot);
  void UpdateHealth(GroupId group, Slot& slot, const std::optional<GroupHealth>& health);

  NodeContext& context_;
  boost::unordered_flat_map<GroupId, std::unique_ptr<Slot>> slots_;
  std::vector<GroupId> ids_;
  std::vector<GroupHealth> health_;
  std::vector<GroupId> woken_;
  std::vector<GroupId> awaiting_sync_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  GroupId next_swept_group_ = 0;
  TimePoint next_sweep_batch_time_ = kNever;  // Set during a sweep.
  Sequence durable_sequence_ = 0;
  Changes changes_;
};

}  // namespace kaskade
