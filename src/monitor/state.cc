#include "monitor/state.h"

#include "base/codec.h"
#include "base/status.h"

namespace kaskade {

Result<EpochRecord> DecodeEpochRecord(std::string_view input) {
  uint32_t format = 0;
  Decoder(input).Read(format);
  if (format > kEpochFormat) {
    return MakeError(StatusCode::kCorrupted, "the map has format {}, and this release reads formats up to {}", format,
                     kEpochFormat);
  }
  std::optional<EpochRecord> record = Decode<EpochRecord>(input);
  if (!record || format == 0) return MakeError(StatusCode::kCorrupted, "an epoch of the map is malformed");
  return std::move(*record);
}

const NodeLedger& MonitorState::GetLedger(NodeId node) const {
  static const NodeLedger kEmpty;
  return node < ledgers.size() ? ledgers[node] : kEmpty;
}

bool MonitorState::ApplyRecord(const EpochRecord& record) {
  if (!map.ApplyDelta(record.delta)) return false;
  if (record.delta.base_epoch == 0) ledgers.clear();
  ledgers.resize(map.nodes.size());
  for (const LedgerChange& change : record.ledgers) ledgers.at(change.node) = change.ledger;
  leader_index = record.leader_index;
  return true;
}

EpochRecord MonitorState::MakeSnapshot() const {
  EpochRecord snapshot{.leader_index = leader_index, .delta = map.MakeSnapshot()};
  for (NodeId node = 0; node < ledgers.size(); ++node) snapshot.ledgers.push_back({node, ledgers[node]});
  return snapshot;
}

}  // namespace kaskade
