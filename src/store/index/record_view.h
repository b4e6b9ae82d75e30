#pragma once

#include <optional>
#include <string_view>

#include "base/records.h"

namespace kaskade {

// An encoded ObjectRecord, parsed without copying.
struct RecordView {
  std::string_view encoded;
  LogPosition position;
  EntryKind kind = EntryKind::kNoop;
  std::string_view key;
  uint64_t size = 0;
  uint32_t crc32c = 0;
  uint64_t modified_unix_us = 0;
  std::string_view metadata;
  std::optional<RequestId> blob;

  static std::optional<RecordView> Parse(std::string_view encoded);
  // Requires: `encoded` is valid, because this process encoded it or verified its checksum.
  static RecordView ParseTrusted(std::string_view encoded);
  ObjectRecord ToRecord() const;
};

}  // namespace kaskade
