#include "monitor/state.h"

#include "base/codec.h"
#include "base/status.h"

namespace kaskade {
namespace {

constexpr size_t kMaxGapCount = 4096;

}  // namespace

std::string EncodeEpochRecord(const EpochRecord& record) {
  std::string output = Encode(record);
  if (record.gaps.empty()) {
    output.front() = 1;
    output.pop_back();
  }
  return output;
}

Result<EpochRecord> DecodeEpochRecord(std::string_view input) {
  uint32_t format = 0;
  Decoder(input).Read(format);
  if (format > kEpochFormat) {
    return MakeError(StatusCode::kCorrupted, "the map has format {}, and this release reads formats up to {}", format,
                     kEpochFormat);
  }
  std::optional<EpochRecord> record = Decode<EpochRecord>(format == 1 ? std::string(input) + '\0' : input);
  if (!record || format == 0) return MakeError(StatusCode::kCorrupted, "an epoch of the map is malformed");
  record->format = kEpochFormat;
  return std::move(*record);
}

bool MonitorState::IsSkipped(Epoch epoch) const {
  const auto gap = std::ranges::upper_bound(gaps, epoch, {}, &EpochGap::after);
  return gap != gaps.end() && gap->before < epoch;
}

const NodeLedger& MonitorState::GetLedger(NodeId node) const {
  static const NodeLedger kEmpty;
  return node < ledgers.size() ? ledgers[node] : kEmpty;
}

bool MonitorState::ApplyRecord(const EpochRecord& record) {
  if (!map.ApplyDelta(record.delta)) return false;
  if (record.delta.base_epoch == 0) {
    ledgers.clear();
    gaps = record.gaps;
  } else if (record.delta.epoch > record.delta.base_epoch + 1) {
    if (gaps.size() >= kMaxGapCount) gaps.erase(gaps.begin());
    gaps.push_back({record.delta.base_epoch, record.delta.epoch});
  }
  ledgers.resize(map.nodes.size());
  for (const LedgerChange& change : record.ledgers) ledgers.at(change.node) = change.ledger;
  leader_index = record.leader_index;
  return true;
}

EpochRecord MonitorState::MakeSnapshot() const {
  EpochRecord snapshot{.leader_index = leader_index, .delta = map.MakeSnapshot(), .gaps = gaps};
  for (NodeId node = 0; node < ledgers.size(); ++node) snapshot.ledgers.push_back({node, ledgers[node]});
  return snapshot;
}

}  // namespace kaskade
