#include "store/local_record.h"

#include <utility>

namespace kaskade {

std::optional<std::string> ReadLocalRecord(Store& store, const std::string& key, GroupId area) {
  std::optional<StoredObject> stored = store.Lookup(area, key);
  return stored ? std::optional(std::move(stored->record.metadata)) : std::nullopt;
}

void WriteLocalRecord(Store& store, const std::string& key, LogIndex index, std::string metadata, GroupId area) {
  const std::optional<StoredObject> stored = store.Lookup(area, key);
  const uint64_t version = stored ? stored->record.position.term + 1 : 1;
  store.InstallRecord(
      area, {.position = {version, index}, .kind = EntryKind::kPut, .key = key, .metadata = std::move(metadata)},
      /*replace_newer=*/true);
}

void EraseLocalRecord(Store& store, const std::string& key, GroupId area) {
  if (store.Lookup(area, key)) store.EraseRecord(area, key);
}

}  // namespace kaskade
