#include "store/local_record.h"

#include <utility>

namespace kaskade {

std::optional<std::string> ReadLocalRecord(Store& store, const std::string& key) {
  std::optional<StoredObject> stored = store.Lookup(kStopRecordGroup, key);
  return stored ? std::optional(std::move(stored->record.metadata)) : std::nullopt;
}

void WriteLocalRecord(Store& store, const std::string& key, LogIndex index, std::string metadata) {
  const std::optional<StoredObject> stored = store.Lookup(kStopRecordGroup, key);
  const uint64_t version = stored ? stored->record.position.term + 1 : 1;
  store.InstallRecord(
      kStopRecordGroup,
      {.position = {version, index}, .kind = EntryKind::kPut, .key = key, .metadata = std::move(metadata)},
      /*replace_newer=*/true);
}

void EraseLocalRecord(Store& store, const std::string& key) {
  if (store.Lookup(kStopRecordGroup, key)) store.EraseRecord(kStopRecordGroup, key);
}

}  // namespace kaskade
