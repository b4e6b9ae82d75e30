#pragma once

// The entries of a record's encoded metadata that nodes read.

#include <string_view>

namespace kaskade {

// Rule G. In the record that a move has written: the key that had its payload before.
inline constexpr const char* kMoveSourceMetadataName = ".moved";

// Returns the value of the entry `name` of the encoded `metadata`. It is empty if there is none.
std::string_view FindMetadataValue(std::string_view metadata, std::string_view name);

// Whether the encoded `metadata` has the entry kReclaimMetadataName with `value`.
bool HasReclaimEntry(std::string_view metadata, std::string_view value = {});

// Returns the key whose record may name the same blob as `record`, or an empty one.
template <typename Record>
std::string_view FindBlobSource(const Record& record) {
  return record.blob ? FindMetadataValue(record.metadata, kMoveSourceMetadataName) : std::string_view();
}

}  // namespace kaskade
