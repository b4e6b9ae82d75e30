#include "objects/tombstone_times.h"

#include <algorithm>

#include "map/retained_key.h"

namespace kaskade {

TombstoneTimes::TombstoneTimes(const Replica& replica,
                               const std::function<std::optional<ObjectRecord>(std::string_view)>& find_record)
    : replica_(replica) {
  for (size_t slot = 0; slot < records_.size(); ++slot) {
    ObjectRecord& record = records_.at(slot);
    record = {.kind = EntryKind::kPut, .key = MakeTombstoneTimeKey(replica.context.map, replica.group, slot)};
    const std::optional<ObjectRecord> stored = find_record(record.key);
    if (!stored) continue;
    record.position = stored->position;
    record.modified_unix_us = stored->modified_unix_us;
  }
}

std::optional<LogEntry> TombstoneTimes::AddTombstone(uint64_t modified_unix_us) {
  const LogIndex index = replica_.log.last().index + 1;
  ObjectRecord& record = records_.at(GetGeneration(index) % records_.size());
  const uint64_t second_us = ToMicroseconds(1s);
  if (GetGeneration(record.position.index) == GetGeneration(index) &&
      record.modified_unix_us / second_us >= modified_unix_us / second_us) {
    return std::nullopt;
  }
  record.position.index = index;
  record.modified_unix_us = modified_unix_us;
  return LogEntry{.record = record, .payload = Bytes()};
}

std::vector<ObjectRecord> TombstoneTimes::GetPurgedBounds() const {
  const GroupLog& log = replica_.log;
  std::vector<ObjectRecord> bounds;
  if (log.purge_horizon() == 0 || log.purge_horizon() + replica_.options().tombstone_retention <= log.last().index) {
    return bounds;
  }
  std::ranges::copy_if(records_, std::back_inserter(bounds), [&](const ObjectRecord& record) {
    return GetGeneration(record.position.index) + 1 >= GetGeneration(log.last().index);
  });
  return bounds;
}

uint64_t TombstoneTimes::GetGeneration(LogIndex index) const {
  return index / std::max<LogIndex>(replica_.options().tombstone_retention, 1);
}

}  // namespace kaskade
