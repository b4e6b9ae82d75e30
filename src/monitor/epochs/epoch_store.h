#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/types.h"
#include "kaskade/status.h"

namespace kaskade {

// An encoded epoch, or an encoded snapshot of the state at `epoch`. Opaque to the store.
struct StoredEpoch {
  Epoch epoch = 0;
  std::string value;  // Empty if a read finds it damaged.
};

struct EpochRange {
  Epoch head = 0;                    // The newest epoch; 0 in an empty store.
  std::vector<StoredEpoch> records;  // In epoch order, after a compacted snapshot. Some may be of other histories.
};

// The linearizable log of epochs that all monitors share. No call blocks. Each callback runs exactly once, on the
// monitor's thread and never inside the call, unless the monitor is destroyed first; the driver calls Monitor::Poll
// after it. Any call may fail with kUnavailable, and a write that failed so may still take effect at any later time.
class EpochStore {
 public:
  using DoneCallback = std::function<void(Status)>;
  using ReadCallback = std::function<void(Result<EpochRange>)>;
  using SequencesCallback = std::function<void(Result<std::vector<std::string>>)>;

  virtual ~EpochStore() = default;

  // Compare-and-swap: appends `record` and makes it the head if the head is `expected_head`, and otherwise fails with
  // kConditionFailed, which means that it has not appended `record`.
  // A snapshot that repairs the store may have any epoch, also one of a stored record, which it then replaces.
  virtual void Append(Epoch expected_head, StoredEpoch record, DoneCallback done) = 0;

  // Returns the records after `known_epoch`. If some of them are compacted, returns the snapshot and those after it.
  virtual void Read(Epoch known_epoch, ReadCallback done) = 0;

  // Makes a write that changes no record. Like any write, it fails with kNoSpace while the store is out of space.
  virtual void WriteProbe(DoneCallback done) = 0;

  // Replaces the records through `snapshot.epoch` with `snapshot`, if the store has a record of that epoch.
  virtual void Compact(StoredEpoch snapshot, DoneCallback done) = 0;

  // Stores `value` under `monitor_index`, unless it is empty, and returns the values of all monitors. It does not
  // replace a stored value that no earlier call has returned, so a delayed call cannot undo a later one.
  virtual void ExchangeSequences(uint32_t monitor_index, std::string value, SequencesCallback done) = 0;
};

}  // namespace kaskade
