#pragma once

#include "base/clock.h"
#include "store/store.h"

namespace kaskade {

// Keeps in the store the newest epoch that a node has seen. It shows the monitors that their state is outdated (rule
// E4), or that the node has followed an abandoned history (rule E6).
class EpochMark {
 public:
  EpochMark(const Clock& clock, Store& store);

  Epoch GetEpoch() const { return position_.term; }

  // Call before any mutation under `epoch`. The store keeps a prefix of the mutations, so this needs no sync.
  void RecordEpoch(Epoch epoch);
  // Forgets an epoch of an abandoned history.
  void Reset() { WriteRecord(0); }
  // Records and syncs `epoch` once the mark has been behind it or unsynced for `delay`, so that no failover waits for
  // it.
  void SyncEpochAfterDelay(Epoch epoch, Duration delay);
  // Writes the mark again, and returns the sequence of the requested sync.
  Sequence RewriteAndSync();

 private:
  void WriteRecord(Epoch epoch);

  const Clock& clock_;
  Store& store_;
  LogPosition position_;  // Of the record: the epoch, and a count of the writes.
  Epoch synced_epoch_ = 0;
  TimePoint sync_time_ = kNever;
};

}  // namespace kaskade
