#pragma once

#include <string>
#include <vector>

#include "liveness/failure_arbiter.h"
#include "monitor/epochs/epoch_store.h"
#include "monitor/options.h"
#include "monitor/state.h"

namespace kaskade {

// Rule O: the highest durable sequence that any monitor has seen of each store. It is saved outside the epochs.
class SequenceTable {
 public:
  // A monitor saves a vector of these, indexed by node.
  struct Entry {
    uint32_t generation = 0;
    Incarnation incarnation = 0;  // The sequence was reached in this incarnation or before it.
    Sequence sequence = 0;
  };

  SequenceTable(const MonitorOptions& options, const Clock& clock, const MonitorState& state,
                const FailureArbiter& arbiter, EpochStore& store);

  // Whether the saved sequences have been read. No boot may be judged before that.
  bool IsLoaded() const { return is_loaded_; }
  // Returns an error while a saved value that cannot be decoded prevents that.
  const Status& GetLoadStatus() const { return load_status_; }
  // Whether the latest save is no older than two intervals.
  bool IsSaving() const { return is_loaded_ && clock_.now < save_time_ + 2 * save_interval_; }
  // Returns the highest sequence seen of the generation that the map names for `node`.
  Sequence GetSequence(NodeId node) const;
  // Makes IsLoaded false until the saved sequences have been merged under the current map.
  void Reload();
  void HandleStatus(NodeId node, const NodeStatus& status);

  // Requires: the map has been loaded. Returns when to call it again at the latest.
  TimePoint Poll();

 private:
  // Merges those that can be decoded, and fails unless all can.
  Status MergeValues(const std::vector<std::string>& values);
  void MergeEntry(NodeId node, const Entry& entry);

  const MonitorOptions& options_;
  const Clock& clock_;
  const MonitorState& state_;
  const ClusterMap& map_ = state_.map;
  const FailureArbiter& arbiter_;
  EpochStore& store_;
  std::vector<Entry> entries_;
  std::string saved_value_;
  TimePoint next_exchange_time_;
  TimePoint save_time_;
  Duration save_interval_ = options_.sequence_save_interval;
  Status load_status_;
  bool is_loaded_ = false;
};

}  // namespace kaskade
