#pragma once

// The keys and values of the index (docs/formats.md).

#include <string>
#include <string_view>

#include "store/files/layout.h"
#include "store/index/record_view.h"

namespace kaskade {

// The second part of an index key, after the group instance.
enum class IndexKeySpace : char {
  kByIndex = 'I',  // By index, then by the key's hash: a batch, or different lineages, give records one index.
  kByKey = 'K',
  kMissing = 'M',
  kResults = 'R',
};

// The suffix of a record's entries in kByIndex and kMissing. It stays the same while the record's key keeps its index.
enum class SuffixForm : uint8_t {
  kShort,  // The index and the key's hash.
  kLong,   // Those and the key, because the group had another record with that short suffix.
};

// Appends an encoding that sorts numerically.
void AppendBigEndian(uint64_t number, std::string& output);
std::string MakeIndexKey(GroupInstance instance, IndexKeySpace space, std::string_view suffix = {});
std::string MakeIndexKey(GroupInstance instance, IndexKeySpace space, uint64_t number);
void AppendShortSuffix(LogIndex index, uint64_t key_hash, std::string& output);
// No group has instance 0, so this key sorts first.
inline std::string MakeCheckpointKey() { return MakeIndexKey(0, IndexKeySpace::kResults); }
// The lowest key above all keys of the key space.
std::string MakeIndexLimit(GroupInstance instance, IndexKeySpace space);
GroupInstance ParseIndexKeyInstance(std::string_view key);
inline bool IsResultKey(std::string_view key) {
  return key.size() > sizeof(GroupInstance) && key[sizeof(GroupInstance)] == static_cast<char>(IndexKeySpace::kResults);
}
// Whether the key is not only scanned: it is in kByKey or kResults, or in kByIndex with a long suffix.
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
