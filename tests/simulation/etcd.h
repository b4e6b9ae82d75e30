#pragma once

#include <functional>
#include <map>
#include <vector>

#include "monitor/epoch_builder.h"
#include "monitor/epoch_store.h"
#include "monitor/state.h"
#include "simulation/environment.h"

namespace kaskade::simulation {

// The contents of etcd, and so the true cluster map. Its calls take effect at once.
class Etcd {
 public:
  // Runs after each commit. `previous` is the map before it.
  using Observer = std::function<void(const ClusterMap& previous, const MapDelta& delta)>;

  explicit Etcd(Environment& environment) : environment_(environment) {}

  const MonitorState& GetState() const { return state_; }
  const ClusterMap& GetMap() const { return state_.map; }
  // Returns null if `group` never had a row of `version`.
  const GroupRow* FindRow(GroupId group, Epoch version) const;
  // Returns the lowest durable sequence that the monitors have saved for the current store of `node`.
  Sequence GetSavedSequence(NodeId node) const;
  void AddObserver(Observer observer) { observers_.push_back(std::move(observer)); }

  Status Append(Epoch expected_head, StoredEpoch record);
  EpochRange Read(Epoch known_epoch) const;
  void Compact(StoredEpoch snapshot);
  // Replaces the stored value only if it is among `known_values`.
  std::vector<std::string> ExchangeSequences(uint32_t monitor_index, std::string value,
                                             const std::vector<std::string>& known_values);

  // Commits an epoch as a monitor with wrong beliefs would. Returns its notice for the monitors.
  EpochNotice CommitEpoch(const EpochBuilder& builder);

  TimePoint unavailable_until;

 private:
  Environment& environment_;
  MonitorState state_;
  std::vector<StoredEpoch> records_;  // The first may be a snapshot.
  std::map<uint32_t, std::string> sequences_;
  std::map<std::pair<GroupId, Epoch>, GroupRow> rows_;
  std::vector<Observer> observers_;
};

}  // namespace kaskade::simulation
