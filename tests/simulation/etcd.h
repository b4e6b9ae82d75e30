#pragma once

#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "monitor/epochs/epoch_builder.h"
#include "monitor/epochs/epoch_store.h"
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
  // For the version of a ballot, only the members and the version of the result are right.
  std::optional<GroupRow> FindRow(GroupId group, RowVersion version) const;
  // Returns the lowest durable sequence that the monitors have saved for the current store of `node`.
  Sequence GetSavedSequence(NodeId node) const;
  void AddObserver(Observer observer) { observers_.push_back(std::move(observer)); }

  Status Append(Epoch expected_head, StoredEpoch record);
  EpochRange Read(Epoch known_epoch) const;
  void Compact(StoredEpoch snapshot);
  // Replaces the stored value only if it is among `known_values`.
  std::vector<std::string> ExchangeSequences(uint32_t monitor_index, std::string value,
                                             const std::vector<std::string>& known_values);

  void SaveSnapshot() { snapshot_ = {state_, records_, sequences_}; }
  // GetMap keeps returning the newest map that was committed, until the next commit. Requires: a saved snapshot.
  void RestoreSnapshot();
  // Makes GetMap return what etcd holds. Call it once the monitors continue from that.
  void AcceptRestoredMap() {
    if (restored_state_) state_ = *std::exchange(restored_state_, std::nullopt);
  }
  bool WasRestored() const { return was_restored_; }
  // From a restore until the monitors change the row of `group` without holding it, returns the row that it had before
  // the restore. Otherwise returns null.
  const GroupRow* FindLostRow(GroupId group) const {
    return lost_rows_.contains(group) ? &lost_rows_.at(group) : nullptr;
  }

  // Commits an epoch as a monitor with wrong beliefs would. Returns its notice for the monitors.
  EpochNotice CommitEpoch(const EpochBuilder& builder);

  TimePoint unavailable_until;

 private:
  struct Snapshot {
    MonitorState state;
    std::vector<StoredEpoch> records;
    std::map<uint32_t, std::string> sequences;
  };

  Epoch GetHead() const { return (restored_state_ ? *restored_state_ : state_).map.epoch; }

  Environment& environment_;
  MonitorState state_;
  std::vector<StoredEpoch> records_;  // The first may be a snapshot.
  std::map<uint32_t, std::string> sequences_;
  std::map<std::pair<GroupId, RowVersion>, GroupRow> rows_;
  std::vector<Observer> observers_;
  std::optional<Snapshot> snapshot_;
  bool was_restored_ = false;
  std::map<GroupId, GroupRow> lost_rows_;       // Those that a restore has replaced.
  std::optional<MonitorState> restored_state_;  // What `records_` hold, from a restore until the next commit.
};

}  // namespace kaskade::simulation
