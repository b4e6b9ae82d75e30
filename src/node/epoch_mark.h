#pragma once

#include <string>

#include "base/clock.h"
#include "map/cluster_map.h"
#include "store/store.h"
#include "wire/control_messages.h"

namespace kaskade {

// Keeps in the store the newest epoch that a node has seen, and the node IDs that it knows. They show the monitors that
// etcd has lost epochs, and whose logs a rebuild needs (journal/map-rebuild.md).
class EpochMark {
 public:
  // `may_be_outdated` says that `store` may have lost synced mutations.
  EpochMark(const Clock& clock, Store& store, bool may_be_outdated);

  Epoch GetEpoch() const { return position_.term; }
  bool IsDamaged() const { return is_damaged_; }
  KnownNodes MakeKnownNodes(uint64_t boot_nonce) const;

  // Call before any mutation under `row`. The store keeps a prefix of the mutations, so this needs no sync.
  void RecordRow(const GroupRow& row);
  void RecordEpoch(Epoch epoch);
  void RecordMap(const ClusterMap& map);
  // Forgets an epoch of an abandoned history.
  void Reset();
  // Records and syncs `map` once the mark has been behind it or unsynced for `delay`, so that no failover waits for it.
  void SyncMapAfterDelay(const ClusterMap& map, Duration delay);

 private:
  struct Contents {
    uint64_t store_id = 0;
    std::string node_bitmap;
  };

  // Returns whether `node` was unknown.
  bool AddNode(NodeId node);
  void WriteRecord(Epoch epoch);

  const Clock& clock_;
  Store& store_;
  LogPosition position_;  // Of the record: the epoch, and a count of the writes.
  Contents contents_;
  bool is_damaged_;  // The mark may lack epochs or node IDs, until a map that is as new replaces them.
  Epoch synced_map_epoch_ = 0;
  TimePoint sync_time_ = kNever;
};

}  // namespace kaskade
