#pragma once

// Opens the index at the start, and replaces the files that are damaged beyond their parity by their intact entries.

#include <map>
#include <string>
#include <vector>

#include "store/index/checkpoint_format.h"
#include "store/index/record_index.h"

namespace kaskade {

// The ranges of index keys in which some run has lost entries. An older run's entry may show there instead.
class LostKeys {
 public:
  void AddRange(std::string begin, std::string end) { ranges_.emplace_back(std::move(begin), std::move(end)); }
  bool Contains(const std::string& key) const { return Overlaps(key, key + '\0'); }
  bool Overlaps(GroupInstance instance, IndexKeySpace space) const {
    return Overlaps(MakeIndexKey(instance, space), MakeIndexLimit(instance, space));
  }

 private:
  bool Overlaps(std::string_view begin, std::string_view end) const;

  std::vector<std::pair<std::string, std::string>> ranges_;
};

struct LoadedIndex {
  Checkpoint checkpoint;
  // By instance and chunk ID. Lacks the chunks that are lost.
  std::map<std::pair<GroupInstance, Sequence>, std::vector<RequestResult>> result_chunks;
  LostKeys lost_keys;
  std::vector<std::filesystem::path> destroyed_paths;  // Of the run files that are readable, but have no intact block.
  // The version in memory is not that of the manifest, so the start must write a checkpoint.
  bool is_salvaged = false;
};

// The index is empty if both copies of its manifest or checkpoint are lost. Changes no file that the manifest names.
Result<LoadedIndex> LoadIndex(RecordIndex& index);

}  // namespace kaskade
