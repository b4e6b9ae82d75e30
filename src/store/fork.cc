#include "store/fork.h"

#include <utility>
#include <vector>

#include "base/instrumentation.h"
#include "kaskade/batch.h"
#include "map/retained_key.h"

namespace kaskade {

bool IsSharedKey(std::string_view key) {
  return (IsGroupLocalKey(key) && !KASKADE_PLANTED_BUG("fork_routes_local_keys")) ||
         (key.starts_with(kReleasedBlobKeyPrefix) && !KASKADE_PLANTED_BUG("fork_routes_blob_tombstones"));
}

bool IsKeyInRange(std::string_view key, HashRange range) {
  return IsSharedKey(key) || range.ContainsHash(GetKeyHash(key));
}

void RestrictEntry(LogEntry& entry, HashRange range) {
  if (!entry.record.ChangesKey() || KASKADE_PLANTED_BUG("foreign_entry_is_applied")) return;
  std::vector<ObjectRecord> side_records;
  if (entry.side_records) side_records = std::move(*entry.side_records);
  entry.side_records.reset();
  std::erase_if(side_records, [&](const ObjectRecord& record) { return !IsKeyInRange(record.key, range); });
  if (!IsKeyInRange(entry.record.key, range)) {
    entry.payload.reset();
    entry.record = {.position = entry.record.position};
    if (side_records.empty()) return;
    entry.record = std::move(side_records.front());
    side_records.erase(side_records.begin());
  }
  if (!side_records.empty()) entry.side_records.emplace() = std::move(side_records);
}

}  // namespace kaskade
