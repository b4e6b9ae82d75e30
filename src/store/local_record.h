#pragma once

// The records that a node keeps about its own copies, in the reserved group `area`.

#include <optional>
#include <string>

#include "store/store.h"

namespace kaskade {

// Not a placement group. It also holds the DiskProof of the latest graceful stop.
inline constexpr GroupId kStopRecordGroup = UINT32_MAX - 1;

// Returns the metadata of the record of `key`.
std::optional<std::string> ReadLocalRecord(Store& store, const std::string& key, GroupId area = kStopRecordGroup);
// Replaces the record in one mutation. Requires: no other key has `index`, which exceeds that of the stop record, 1.
void WriteLocalRecord(Store& store, const std::string& key, LogIndex index, std::string metadata,
                      GroupId area = kStopRecordGroup);
void EraseLocalRecord(Store& store, const std::string& key, GroupId area = kStopRecordGroup);

}  // namespace kaskade
