#include "monitor/sequence_table.h"

#include <algorithm>

#include "base/codec.h"
#include "base/log.h"
#include "base/status.h"

namespace kaskade {
namespace {

// etcd keeps its last 100,000 writes in memory, so a larger table is saved less often (journal/etcd-memory.md).
constexpr size_t kSavedBytesPerInterval = 1024;

}  // namespace

SequenceTable::SequenceTable(const MonitorOptions& options, const Clock& clock, const MonitorState& state,
                             const FailureArbiter& arbiter, EpochStore& store)
    : options_(options),
      clock_(clock),
      state_(state),
      arbiter_(arbiter),
      store_(store),
      next_exchange_time_(clock.now) {}

Sequence SequenceTable::GetSequence(NodeId node) const {
  const bool is_known = node < entries_.size() && entries_[node].generation == map_.GetNode(node).generation;
  return std::max(is_known ? entries_[node].sequence : 0, arbiter_.GetDurableSequence(node));
}

void SequenceTable::Reload() {
  is_loaded_ = false;
  entries_.clear();
  if (next_exchange_time_ != kNever) next_exchange_time_ = clock_.now;
}

void SequenceTable::HandleStatus(NodeId node, const NodeStatus& status) {
  const NodeRecord& record = map_.GetNode(node);
  if (status.incarnation != record.incarnation) return;
  MergeEntry(node, {record.generation, record.incarnation, status.durable_sequence});
}

void SequenceTable::MergeEntry(NodeId node, const Entry& entry) {
  const NodeRecord& record = map_.GetNode(node);
  // A sequence of an incarnation that this monitor does not know yet would make its own boot look rolled back.
  if (node >= map_.nodes.size() || entry.generation != record.generation || entry.incarnation > record.incarnation) {
    return;
  }
  if (state_.IsSkipped(entry.incarnation.value())) return;  // It was reached in an abandoned history.
  entries_.resize(map_.nodes.size());
  entries_[node] = {record.generation, record.incarnation, std::max(entry.sequence, GetSequence(node))};
}

Status SequenceTable::MergeValues(const std::vector<std::string>& values) {
  Status status;
  for (const std::string& value : values) {
    const std::optional<std::vector<Entry>> entries = Decode<std::vector<Entry>>(value);
    if (!entries) {
      status = MakeError(StatusCode::kCorrupted,
                         "a value under /kaskade/CLUSTER_ID/sequences/ in etcd cannot be decoded, so no disk can be "
                         "checked for a rollback; delete those keys to continue without them");
      continue;
    }
    for (NodeId node = 0; node < entries->size(); ++node) MergeEntry(node, (*entries)[node]);
  }
  return status;
}

TimePoint SequenceTable::Poll() {
  if (clock_.now < next_exchange_time_) return next_exchange_time_;
  next_exchange_time_ = kNever;
  for (NodeId node = 0; node < map_.nodes.size(); ++node) MergeEntry(node, {map_.nodes[node].generation});
  // A table from before the groups are placed must not replace one that a restored snapshot brings.
  std::string value = is_loaded_ && !map_.groups.empty() ? Encode(entries_) : std::string();
  std::string changed_value = value == saved_value_ ? std::string() : value;
  store_.ExchangeSequences(
      options_.index, std::move(changed_value),
      [this, start_time = clock_.now, value = std::move(value)](const Result<std::vector<std::string>>& values) {
        next_exchange_time_ = clock_.now + options_.store_retry_interval;
        if (!values.ok()) return;
        // A monitor that is loaded has merged the value before it was damaged, and replaces it if it is its own.
        if (const Status status = MergeValues(*values); !is_loaded_) {
          if (!status.ok() && load_status_.ok()) spdlog::error("{}", status.message());
          load_status_ = status;
          if (!status.ok()) return;
        }
        // A store that was replaced has lost the value.
        saved_value_ = Contains(*values, value) ? value : std::string();
        is_loaded_ = true;
        save_time_ = start_time;
        const size_t interval_count = 1 + value.size() / kSavedBytesPerInterval;
        save_interval_ = options_.sequence_save_interval * static_cast<int>(interval_count);
        next_exchange_time_ = start_time + save_interval_;
      });
  return kNever;
}

}  // namespace kaskade
