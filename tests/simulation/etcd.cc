#include "simulation/etcd.h"

#include "simulation/describe.h"

namespace kaskade::simulation {

Status Etcd::Append(Epoch expected_head, StoredEpoch record) {
  if (expected_head != contents_.head) return {StatusCode::kConditionFailed, "the head has moved"};
  KASKADE_TRACE(environment_, "etcd appends {} after {}", record.epoch, expected_head);
  if (environment_.scenario.restores_etcd) snapshots_.push_back(contents_);
  contents_.head = record.epoch;
  contents_.records[record.epoch] = std::move(record.value);
  return {};
}

EpochRange Etcd::Read(Epoch known_epoch) const {
  EpochRange range{.head = contents_.head};
  if (contents_.compacted.epoch > known_epoch) range.records.push_back(contents_.compacted);
  for (auto record = contents_.records.upper_bound(known_epoch); record != contents_.records.end(); ++record) {
    range.records.push_back({record->first, record->second});
  }
  return range;
}

void Etcd::Compact(StoredEpoch snapshot) {
  if (!contents_.records.contains(snapshot.epoch)) return;
  contents_.records.erase(contents_.records.begin(), contents_.records.upper_bound(snapshot.epoch));
  contents_.compacted = std::move(snapshot);
}

std::vector<std::string> Etcd::ExchangeSequences(uint32_t monitor_index, std::string value,
                                                 const std::vector<std::string>& known_values) {
  std::map<uint32_t, std::string>& sequences = contents_.sequences;
  const bool is_known = !sequences.contains(monitor_index) || Contains(known_values, sequences[monitor_index]);
  if (!value.empty() && is_known) sequences[monitor_index] = std::move(value);
  std::vector<std::string> values;
  values.reserve(sequences.size());
  for (const auto& [index, stored] : sequences) values.push_back(stored);
  return values;
}

void Etcd::RestoreSnapshot() {
  Random& random = environment_.random;
  contents_ =
      *random.DrawOneOf({&snapshots_.back(), &snapshots_.back(), &random.DrawElement(snapshots_), &snapshots_[0]});
  was_restored_ = true;
  KASKADE_TRACE(environment_, "FAULT etcd is restored to head {}", contents_.head);
}

}  // namespace kaskade::simulation
