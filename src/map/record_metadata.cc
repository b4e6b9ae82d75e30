#include "map/record_metadata.h"

#include "base/codec.h"
#include "kaskade/object.h"

namespace kaskade {

std::string_view FindMetadataValue(std::string_view metadata, std::string_view name) {
  for (Decoder decoder(metadata); !decoder.remaining().empty();) {
    const bool matches = decoder.ReadView() == name;
    const std::string_view value = decoder.ReadView();
    if (matches) return value;
  }
  return {};
}

bool HasReclaimEntry(std::string_view metadata, std::string_view value) {
  for (Decoder decoder(metadata); !decoder.remaining().empty();) {
    const bool matches = decoder.ReadView() == kReclaimMetadataName;
    if (decoder.ReadView() == value && matches) return true;
  }
  return false;
}

}  // namespace kaskade
