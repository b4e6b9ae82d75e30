#include "monitor/sequence_table.h"

#include <algorithm>

#include "base/codec.h"

namespace kaskade {

SequenceTable::SequenceTable(const MonitorOptions& options, const Clock& clock, const ClusterMap& map,
                             const FailureArbiter& arbiter, EpochStore& store)
    : options_(options), clock_(clock), map_(map), arbiter_(arbiter), store_(store), next_exchange_time_(clock.now) {}

Sequence SequenceTable::GetSequence(NodeId node) const {
  const bool is_known = node < entries_.size() && entries_[node].generation == map_.GetNode(node).generation;
  return std::max(is_known ? entries_[node].sequence : 0, arbiter_.GetDurableSequence(node));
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
  entries_.resize(map_.nodes.size());
  entries_[node] = {record.generation, record.incarnation, std::max(entry.sequence, GetSequence(node))};
}

TimePoint SequenceTable::Poll() {
  if (clock_.now < next_exchange_time_) return next_exchange_time_;
  next_exchange_time_ = kNever;
  for (NodeId node = 0; node < map_.nodes.size(); ++node) MergeEntry(node, {map_.nodes[node].generation});
  std::string value = is_loaded_ ? Encode(entries_) : std::string();
  std::string changed_value = value == saved_value_ ? std::string() : value;
  store_.ExchangeSequences(
      options_.index, std::move(changed_value),
      [this, start_time = clock_.now, value = std::move(value)](const Result<std::vector<std::string>>& values) {
        next_exchange_time_ = clock_.now + options_.store_retry_interval;
        if (!values.ok()) return;
        for (const std::string& stored : *values) {
          const std::vector<Entry> entries = Decode<std::vector<Entry>>(stored).value_or(std::vector<Entry>());
          for (NodeId node = 0; node < entries.size(); ++node) MergeEntry(node, entries[node]);
        }
        // A store that was replaced has lost the value.
        saved_value_ = Contains(*values, value) ? value : std::string();
        is_loaded_ = true;
        save_time_ = start_time;
        next_exchange_time_ = start_time + options_.sequence_save_interval;
      });
  return kNever;
}

}  // namespace kaskade
