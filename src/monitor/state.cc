#include "monitor/state.h"

#include "base/codec.h"
#include "base/status.h"
#include "map/ballot.h"
#include "map/compact_delta.h"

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

struct Format3LedgerChange {
  NodeId node = 0;
  NodeLedger ledger;
  // Release 34df209 froze these groups after a restart of its monitors. They are ignored, and written empty.
  std::vector<GroupId> held_groups;
  std::vector<GroupId> settled_groups;
};

struct Format3Record {
  uint32_t format = 3;
  uint32_t leader_index = 0;
  MapDelta delta;
  std::vector<Format3LedgerChange> ledgers;
  std::vector<EpochGap> gaps;
};

// A later release adds contents as further tags. A monitor refuses a record with a tag that it does not know.
enum class SectionTag : uint32_t { kWitnesses = 1, kOverrideEpoch = 2, kReleases = 3, kTombstoneEpoch = 4 };

struct Section {
  SectionTag tag = SectionTag::kWitnesses;
  std::string value;
};

struct Format4Record {
  uint32_t format = 4;
  uint32_t leader_index = 0;
  CompactDelta delta;
  std::vector<LedgerChange> ledgers;
  std::vector<EpochGap> gaps;
  std::vector<Section> sections;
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

std::optional<EpochRecord> DecodeFormat3(std::string_view input) {
  std::optional<Format3Record> old = Decode<Format3Record>(input);
  if (!old) return std::nullopt;
  EpochRecord record{.leader_index = old->leader_index, .delta = std::move(old->delta), .gaps = std::move(old->gaps)};
  for (Format3LedgerChange& change : old->ledgers) record.ledgers.push_back({change.node, std::move(change.ledger)});
  return record;
}

std::optional<EpochRecord> DecodeFormat4(std::string_view input) {
  std::optional<Format4Record> stored = Decode<Format4Record>(input);
  std::optional<MapDelta> delta = stored ? ExpandDelta(std::move(stored->delta)) : std::nullopt;
  if (!delta) return std::nullopt;
  EpochRecord record{kEpochFormat, stored->leader_index, *std::move(delta), std::move(stored->ledgers),
                     std::move(stored->gaps)};
  for (const Section& section : stored->sections) {
    if (section.tag == SectionTag::kOverrideEpoch || section.tag == SectionTag::kTombstoneEpoch) {
      Epoch& epoch = section.tag == SectionTag::kOverrideEpoch ? record.override_epoch : record.tombstone_epoch;
      epoch = Decode<Epoch>(section.value).value_or(0);
      if (epoch == 0) return std::nullopt;
      continue;
    }
    if (section.tag == SectionTag::kReleases) {
      record.releases = Decode<std::vector<ReleasedLineage>>(section.value).value_or(std::vector<ReleasedLineage>());
      if (record.releases.empty()) return std::nullopt;
      continue;
    }
    record.witnesses = Decode<WitnessSet>(section.value);
    if (section.tag != SectionTag::kWitnesses || !record.witnesses) return std::nullopt;
  }
  return record;
}

// `delta` stands for that of `record`.
std::string EncodeFormat4(const EpochRecord& record, CompactDelta delta) {
  std::vector<Section> sections;
  if (record.witnesses) sections.push_back({SectionTag::kWitnesses, Encode(*record.witnesses)});
  if (record.override_epoch != 0) sections.push_back({SectionTag::kOverrideEpoch, Encode(record.override_epoch)});
  if (!record.releases.empty()) sections.push_back({SectionTag::kReleases, Encode(record.releases)});
  if (record.tombstone_epoch != 0) sections.push_back({SectionTag::kTombstoneEpoch, Encode(record.tombstone_epoch)});
  return Encode(
      Format4Record{record.format, record.leader_index, std::move(delta), record.ledgers, record.gaps, sections});
}

// Returns the snapshot of `state` without its delta.
EpochRecord MakeSnapshotWithoutMap(const MonitorState& state) {
  EpochRecord snapshot{.leader_index = state.leader_index,
                       .gaps = state.gaps,
                       .override_epoch = state.override_epoch,
                       .releases = state.releases,
                       .tombstone_epoch = state.tombstone_epoch};
  for (NodeId node = 0; node < state.ledgers.size(); ++node) snapshot.ledgers.push_back({node, state.ledgers[node]});
  if (state.HasWitnesses()) {
    snapshot.format = kEpochFormat;
    snapshot.witnesses = state.witnesses;
  }
  return snapshot;
}

}  // namespace

std::string EncodeEpochRecord(const EpochRecord& record) {
  if (record.format != kEpochFormatWithoutWitnesses) return EncodeFormat4(record, MakeCompactDelta(record.delta));
  Format3Record old{.leader_index = record.leader_index, .delta = record.delta, .gaps = record.gaps};
  for (const auto& [node, ledger] : record.ledgers) old.ledgers.push_back({node, ledger});
  return Encode(old);
}

StateRecord MakeStateRecord(const EpochRecord& record) {
  return {record.delta.base_epoch, record.delta.epoch, EncodeEpochRecord(record)};
}

Result<EpochRecord> DecodeEpochRecord(std::string_view input) {
  uint32_t format = 0;
  Decoder(input).Read(format);
  if (format > kEpochFormat) {
    return MakeError(StatusCode::kCorrupted, "the map has format {}, and this release reads formats up to {}", format,
                     kEpochFormat);
  }
  std::optional<EpochRecord> record;
  if (format == 1) record = DecodeFormat2(std::string(input) + '\0');
  if (format == 2) record = DecodeFormat2(input);
  if (format == 3) record = DecodeFormat3(input);
  if (format == 4) record = DecodeFormat4(input);
  if (!record) return MakeError(StatusCode::kCorrupted, "an epoch of the map is malformed");
  return std::move(*record);
}

bool MonitorState::IsSkipped(Epoch epoch) const {
  const auto gap = std::ranges::upper_bound(gaps, epoch, {}, &EpochGap::after);
  return gap != gaps.end() && gap->before < epoch;
}

const Witness* MonitorState::FindWitness(PeerId peer) const {
  const auto witness = std::ranges::find(witnesses.nodes, peer.id, &Witness::node);
  return peer.role != Role::kNode || witness == witnesses.nodes.end() ? nullptr : &*witness;
}

const NamedMonitor* MonitorState::FindMonitor(uint64_t index) const {
  const auto monitor = std::ranges::find(witnesses.monitors, index, &NamedMonitor::index);
  return monitor == witnesses.monitors.end() ? nullptr : &*monitor;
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
  if (record.witnesses) witnesses = *record.witnesses;
  if (record.delta.base_epoch == 0 || record.override_epoch != 0) override_epoch = record.override_epoch;
  if (record.delta.base_epoch == 0 || !record.releases.empty()) releases = record.releases;
  if (record.delta.base_epoch == 0 || record.tombstone_epoch != 0) tombstone_epoch = record.tombstone_epoch;
  leader_index = record.leader_index;
  return true;
}

EpochRecord MonitorState::MakeSnapshot() const {
  EpochRecord snapshot = MakeSnapshotWithoutMap(*this);
  snapshot.delta = map.MakeSnapshot();
  return snapshot;
}

StateRecord MonitorState::EncodeSnapshot() const {
  if (!HasWitnesses()) return MakeStateRecord(MakeSnapshot());
  return {0, map.epoch, EncodeFormat4(MakeSnapshotWithoutMap(*this), MakeCompactSnapshot(map))};
}

}  // namespace kaskade
