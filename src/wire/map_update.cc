#include "wire/map_update.h"

#include <string>
#include <utility>

namespace kaskade {

MapUpdate MakeMapUpdate(const MapDelta& delta) { return {1, {Bytes::FromString(Encode(delta))}}; }

MapUpdate JoinEncodedDeltas(std::span<const Bytes> encodings) {
  if (encodings.size() == 1) return {1, {encodings[0]}};
  std::string encoded;
  for (const Bytes& encoding : encodings) encoded += encoding.view();
  return {encodings.size(), {Bytes::FromString(std::move(encoded))}};
}

// Flattened, since every node parses every row of a failover.
[[gnu::flatten]] std::optional<DecodedDelta> TakeDelta(Bytes& input, const RowFilter& filter) {
  Decoder decoder(input.view());
  DecodedDelta decoded;
  boost::pfr::for_each_field(decoded.delta, [&]<typename Field>(Field& field) {
    if constexpr (std::same_as<Field, std::vector<RowChange>>) {
      decoder.Read(decoded.row_count);
      if (decoded.delta.base_epoch == 0) field.reserve(std::min(decoded.row_count, decoder.remaining().size()));
      RowChange change;
      for (size_t index = 0; index < decoded.row_count && decoder.ok(); ++index) {
        decoder.Read(change);
        if (filter(decoded.delta, change)) field.push_back(change);
      }
    } else {
      decoder.Read(field);
    }
  });
  if (!decoder.ok()) return std::nullopt;
  const size_t size = input.size() - decoder.remaining().size();
  decoded.encoding = input.Slice(0, size);
  input = input.Slice(size, input.size() - size);
  return decoded;
}

std::vector<MapDelta> DecodeDeltas(const MapUpdate& update) {
  std::vector<MapDelta> deltas;
  Decoder decoder(update.encoded_deltas.bytes.view());
  while (deltas.size() < update.delta_count && decoder.ok()) decoder.Read(deltas.emplace_back());
  if (!decoder.ok()) deltas.pop_back();
  return deltas;
}

}  // namespace kaskade
