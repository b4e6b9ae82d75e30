#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "monitor/state.h"
#include "simulation/environment.h"

namespace kaskade::simulation {

// The epochs that any monitor has regarded as certified, and so the true cluster map.
class MapHistory {
 public:
  // Runs after each new epoch. `previous` is the map before it.
  using Observer = std::function<void(const ClusterMap& previous, const MapDelta& delta)>;

  struct Checkpoint {
    MonitorState state;
    WitnessSet base_witnesses;
    std::map<Epoch, std::string> encoded_records;
  };

  explicit MapHistory(Environment& environment) : environment_(environment) {}

  const MonitorState& GetState() const { return head_.state; }
  // Returns the witnesses that have certified the newest epoch. The first epoch has none.
  const WitnessSet& GetBaseWitnesses() const { return head_.base_witnesses; }
  // Returns nothing if `group` never had a row of `version`.
  // For the version of a ballot, only the members and the version of the result are right.
  std::optional<GroupRow> FindRow(GroupId group, RowVersion version) const;
  // Requires: `group` has had a row.
  RowVersion GetLastRowVersion(GroupId group) const {
    return std::prev(rows_.lower_bound({group + 1, {}}))->first.second;
  }
  void AddObserver(Observer observer) { observers_.push_back(std::move(observer)); }

  // Rule E. Throws a Failure unless `record` is in the history, follows its newest epoch, or was abandoned. A monitor
  // may hold an abandoned epoch until it has read etcd, but must certify no successor of it.
  void HandleCertifiedRecord(EpochRecord record);

  const Checkpoint& GetCheckpoint() const { return head_; }
  // Abandons the epochs after `checkpoint`.
  void RewindTo(Checkpoint checkpoint);
  // Whether `epoch` was certified before the call of RewindTo.
  bool PrecedesRewind(Epoch epoch) const { return epochs_before_rewind_.contains(epoch); }

 private:
  Environment& environment_;
  Checkpoint head_;
  std::set<Epoch> epochs_before_rewind_;
  std::map<std::pair<GroupId, RowVersion>, GroupRow> rows_;
  std::vector<Observer> observers_;
};

}  // namespace kaskade::simulation
