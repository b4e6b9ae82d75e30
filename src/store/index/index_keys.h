#pragma once

// The keys and values of the index (docs/formats.md).

#include <string>
#include <string_view>

#include "store/files/layout.h"
#include "store/index/record_view.h"

namespace kaskade {

// The second part of an index key, after the group instance.
enum class IndexKeySpace : char {
  kByIndex = 'I',  // By index, then by the key's hash: records of different lineages can share an index.
  kByKey = 'K',
  kMissing = 'M',
  kResults = 'R',
};

// Appends an encoding that sorts numerically.
void AppendBigEndian(uint64_t number, std::string& output);
std::string MakeIndexKey(GroupInstance instance, IndexKeySpace space, std::string_view suffix = {});
std::string MakeIndexKey(GroupInstance instance, IndexKeySpace space, uint64_t number);
// No group has instance 0, so this key sorts first.
inline std::string MakeCheckpointKey() { return MakeIndexKey(0, IndexKeySpace::kResults); }
// The lowest key above all keys of the key space.
std::string MakeIndexLimit(GroupInstance instance, IndexKeySpace space);
GroupInstance ParseIndexKeyInstance(std::string_view key);
// Whether the key is in a key space that is not only scanned.
bool IsPointLookupKey(std::string_view key);

// The value in the key space kByKey.
struct IndexedRecord {
  RecordView record;
  bool missing = false;
  Location location = 0;

  static IndexedRecord Parse(std::string_view value);
  static void AppendValue(std::string_view encoded_record, bool missing, Location location, std::string& output);
};

}  // namespace kaskade
