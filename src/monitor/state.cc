#include "monitor/state.h"

#include "base/codec.h"
#include "base/status.h"
#include "map/ballot.h"

namespace kaskade {
namespace {

constexpr size_t kMaxGapCount = 4096;

struct Format2LedgerChange {
  NodeId node = 0;
  uint64_t store_id = 0;
  uint64_t boot_count = 0;
  uint64_t boot_nonce = 0;
  uint32_t flap_count = 0;
  uint32_t load_percent = 0;
  bool out_while_down = false;
  bool is_joining = false;
};

struct Format2Record {
  uint32_t format = 2;
  uint32_t leader_index = 0;
  MapDelta delta;
  std::vector<Format2LedgerChange> ledgers;
  std::vector<EpochGap> gaps;
};

std::optional<EpochRecord> DecodeFormat2(std::string_view input) {
  std::optional<Format2Record> old = Decode<Format2Record>(input);
  if (!old) return std::nullopt;
  EpochRecord record{.leader_index = old->leader_index, .delta = std::move(old->delta), .gaps = std::move(old->gaps)};
  for (const Format2LedgerChange& change : old->ledgers) {
    record.ledgers.push_back({change.node,
                              {change.store_id, change.boot_count, change.boot_nonce, change.flap_count,
                               change.load_percent, change.out_while_down, change.is_joining}});
  }
  return record;
}

}  // namespace

std::set<GroupId> ListHeldGroups(const std::vector<NodeLedger>& ledgers) {
  std::set<GroupId> groups;
  for (const NodeLedger& ledger : ledgers) groups.insert(ledger.held_groups.begin(), ledger.held_groups.end());
  return groups;
}

std::string EncodeEpochRecord(const EpochRecord& record) {
  // A monitor of release 0244dab must not continue such a map, since its epochs would collide with ballots.
  if (AllowsBallots(record.delta.epoch)) return Encode(record);
  std::vector<Format2LedgerChange> ledgers;
  for (const auto& [node, ledger] : record.ledgers) {
    if (!ledger.former_stores.empty() || !ledger.held_groups.empty()) return Encode(record);
    ledgers.push_back({node, ledger.store_id, ledger.boot_count, ledger.boot_nonce, ledger.flap_count,
                       ledger.load_percent, ledger.out_while_down, ledger.is_joining});
  }
  std::string output = Encode(Format2Record{
      .leader_index = record.leader_index, .delta = record.delta, .ledgers = std::move(ledgers), .gaps = record.gaps});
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
  std::optional<EpochRecord> record = format == kEpochFormat
                                          ? Decode<EpochRecord>(input)
                                          : DecodeFormat2(format == 1 ? std::string(input) + '\0' : input);
  if (!record || format == 0) return MakeError(StatusCode::kCorrupted, "an epoch of the map is malformed");
  return std::move(*record);
}

bool IsInGap(const std::vector<EpochGap>& gaps, Epoch epoch) {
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
  } else if (record.delta.epoch > GetFollowingEpoch(record.delta.base_epoch)) {
    if (gaps.size() >= kMaxGapCount) gaps.erase(gaps.begin());
    gaps.push_back({record.delta.base_epoch, record.delta.epoch});
  }
  ledgers.resize(map.nodes.size());
  for (const LedgerChange& change : record.ledgers) ledgers.at(change.node) = change.ledger;
  if (!record.ledgers.empty()) held_groups = ListHeldGroups(ledgers);
  leader_index = record.leader_index;
  return true;
}

EpochRecord MonitorState::MakeSnapshot() const {
  EpochRecord snapshot{.leader_index = leader_index, .delta = map.MakeSnapshot(), .gaps = gaps};
  for (NodeId node = 0; node < ledgers.size(); ++node) snapshot.ledgers.push_back({node, ledgers[node]});
  return snapshot;
}

}  // namespace kaskade
