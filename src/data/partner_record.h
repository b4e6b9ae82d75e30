#pragma once

#include <map>

#include "data/group_table.h"

namespace kaskade {

// Rule O. Keeps Replica::partners current and in the store, so that a disk restored to any later state has them.
// A group has partners while only 2 of its voters are up, or while no monitor records this node's durable sequence.
class PartnerRecord {
 public:
  // Loads the record from the store.
  PartnerRecord(NodeContext& context, GroupTable& groups);

  // Returns the partners that `group` had when the record was last written.
  TargetSet GetSavedPartners(GroupId group) const;
  // A change takes effect once two consecutive calls have seen it, so that nodes which lose power within one
  // GroupOptions::sweep_interval of each other record nothing.
  void Sweep(bool is_monitored);
  // Call just before a clean exit of which the monitors know: a rollback from here on lowers the boot count.
  void Clear();

 private:
  struct Entry {
    GroupId group = 0;
    TargetSet partners;

    bool operator==(const Entry&) const = default;
  };

  void Save();

  NodeContext& context_;
  GroupTable& groups_;
  std::vector<Entry> saved_entries_;
  LogIndex write_count_ = 0;
  std::map<GroupId, TargetSet> pending_changes_;  // Seen by the previous sweep.
};

}  // namespace kaskade
