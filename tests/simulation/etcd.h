#pragma once

#include <map>
#include <string>
#include <vector>

#include "monitor/epochs/epoch_store.h"
#include "simulation/environment.h"

namespace kaskade::simulation {

// The keys of etcd, with the semantics of EtcdLog. Its calls take effect at once.
class Etcd {
 public:
  struct Contents {
    Epoch head = 0;
    StoredEpoch compacted;  // With epoch 0 until the first compaction.
    std::map<Epoch, std::string> records;
    std::map<uint32_t, std::string> sequences;
  };

  explicit Etcd(Environment& environment) : environment_(environment) {}

  Status Append(Epoch expected_head, StoredEpoch record);
  EpochRange Read(Epoch known_epoch) const;
  void Compact(StoredEpoch snapshot);
  // Replaces the stored value only if it is among `known_values`.
  std::vector<std::string> ExchangeSequences(uint32_t monitor_index, std::string value,
                                             const std::vector<std::string>& known_values);

  // Returns etcd to its state before the last append, before any append of the run, or to an empty one.
  // Requires: the scenario restores etcd.
  void RestoreSnapshot();
  bool WasRestored() const { return was_restored_; }

  const Contents& GetContents() const { return contents_; }
  // No request that was sent before this call may take effect, which GetClusterId lets its sender check.
  void ReplaceCluster(Contents contents) {
    contents_ = std::move(contents);
    ++cluster_id_;
  }
  uint32_t GetClusterId() const { return cluster_id_; }

  TimePoint unavailable_until;

 private:
  Environment& environment_;
  Contents contents_;
  std::vector<Contents> snapshots_;
  bool was_restored_ = false;
  uint32_t cluster_id_ = 0;
};

}  // namespace kaskade::simulation
