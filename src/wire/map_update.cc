#include "wire/map_update.h"

#include <string>
#include <utility>

#include "map/compact_delta.h"

namespace kaskade {
namespace {

bool UsesCompactDeltas(const ClusterMap& map) { return map.HasVersion(ClusterVersion::kUpgradedClients); }

Bytes EncodeCompactDelta(const CompactDelta& delta) {
  std::string encoding(kExtensionMark);
  Encoder(encoding).Write(delta);
  return Bytes::FromString(std::move(encoding));
}

// Returns nothing, and reads nothing, unless the input starts with the mark of a CompactDelta.
std::optional<CompactDelta> ReadCompactDelta(Decoder& decoder) {
  if (!decoder.remaining().starts_with(kExtensionMark)) return std::nullopt;
  uint8_t mark = 0;
  CompactDelta compact;
  decoder.Read(mark);
  decoder.Read(compact);
  compact.header.rows.clear();
  return compact;
}

bool SelectCompactRows(CompactDelta compact, const RowFilter& filter, DecodedDelta& decoded) {
  MapDelta& delta = decoded.delta = std::move(compact.header);
  const RowVisitor select_row = [&](GroupId group, const GroupRow& row) {
    ++decoded.row_count;
    if (filter(delta, group, row)) delta.rows.push_back({group, row});
  };
  if (delta.base_epoch != 0) {
    return std::ranges::all_of(compact.row_blocks,
                               [&](const Bytes& block) { return ReadRowBlock(block.view(), select_row); });
  }
  const uint32_t root_count = delta.settings.value_or(ClusterSettings()).GetRootGroupCount();
  decoded.groups = LeafTable::DecodePages(root_count, std::move(compact.row_blocks), select_row);
  return decoded.groups.has_value();
}

// Flattened, since every node parses every row of a failover.
[[gnu::flatten]] void SelectGeneralRows(Decoder& decoder, const RowFilter& filter, DecodedDelta& decoded) {
  boost::pfr::for_each_field(decoded.delta, [&]<typename Field>(Field& field) {
    if constexpr (std::same_as<Field, std::vector<RowChange>>) {
      decoder.Read(decoded.row_count);
      const bool is_snapshot = decoded.delta.base_epoch == 0;
      if (is_snapshot) field.reserve(std::min(decoded.row_count, decoder.remaining().size()));
      RowChange change;
      for (size_t index = 0; index < decoded.row_count && decoder.ok(); ++index) {
        decoder.Read(change);
        if (is_snapshot || filter(decoded.delta, change.group, change.row)) field.push_back(change);
      }
    } else {
      decoder.Read(field);
    }
  });
}

}  // namespace

MapUpdate MakeMapUpdate(const MapDelta& delta) { return {1, {Bytes::FromString(Encode(delta))}}; }

Bytes EncodeDelta(const ClusterMap& map, const MapDelta& delta) {
  return UsesCompactDeltas(map) ? EncodeCompactDelta(MakeCompactDelta(delta)) : Bytes::FromString(Encode(delta));
}

MapUpdate MakeSnapshotUpdate(const ClusterMap& map, uint64_t commit_unix_us) {
  CompactDelta snapshot = UsesCompactDeltas(map) ? MakeCompactSnapshot(map) : CompactDelta{map.MakeSnapshot()};
  snapshot.header.commit_unix_us = commit_unix_us;
  return UsesCompactDeltas(map) ? MapUpdate{1, {EncodeCompactDelta(snapshot)}} : MakeMapUpdate(snapshot.header);
}

MapUpdate JoinEncodedDeltas(std::span<const Bytes> encodings) {
  if (encodings.size() == 1) return {1, {encodings[0]}};
  std::string encoded;
  for (const Bytes& encoding : encodings) encoded += encoding.view();
  return {encodings.size(), {Bytes::FromString(std::move(encoded))}};
}

std::optional<DecodedDelta> TakeDelta(Bytes& input, const RowFilter& filter) {
  Decoder decoder(input.view());
  DecodedDelta decoded;
  std::optional<CompactDelta> compact = ReadCompactDelta(decoder);
  if (!compact) SelectGeneralRows(decoder, filter, decoded);
  if (!decoder.ok() || (compact && !SelectCompactRows(*std::move(compact), filter, decoded))) return std::nullopt;
  const size_t size = input.size() - decoder.remaining().size();
  decoded.encoding = input.Slice(0, size);
  input = input.Slice(size, input.size() - size);
  return decoded;
}

std::vector<MapDelta> DecodeDeltas(const MapUpdate& update) {
  std::vector<MapDelta> deltas;
  for (Bytes input = update.encoded_deltas.bytes; deltas.size() < update.delta_count;) {
    std::optional<DecodedDelta> decoded = TakeDelta(input, [](auto&&...) { return true; });
    if (!decoded) break;
    deltas.push_back(std::move(decoded->delta));
  }
  return deltas;
}

}  // namespace kaskade
