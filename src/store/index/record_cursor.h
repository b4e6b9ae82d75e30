#pragma once

#include <functional>
#include <vector>

#include "store/disk/store_state.h"
#include "store/index/prefetcher.h"

namespace kaskade {

struct RecordPage {
  GroupId group = 0;
  GroupInstance blob_instance = 0;
  std::vector<StoredObject> objects;
};

// Reads the puts, or the missing puts, of some groups in pages of bounded size. It returns each record that stays
// unchanged meanwhile, and after a fork it starts again with the children. For the node's thread only.
class RecordCursor {
 public:
  // `kind` is kByKey or kMissing.
  RecordCursor(StoreState& state, ScanQuery::Kind kind, const std::function<bool(const GroupStorage&)>& includes_group);

  bool IsAtEnd() const { return groups_.empty(); }
  // May wait for the disk. The page may be empty. Requires: !IsAtEnd().
  RecordPage ReadPage();
  // The same without waiting. Calls `done` in a later task, and the cursor must exist until then.
  void LoadPage(Prefetcher& prefetcher, std::function<void(RecordPage)> done);

 private:
  StoreState& state_;
  std::vector<GroupId> groups_;  // The last is being read.
  ScanQuery query_;
};

}  // namespace kaskade
