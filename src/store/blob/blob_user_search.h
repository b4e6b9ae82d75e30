#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "store/disk/store_state.h"
#include "store/index/prefetcher.h"

namespace kaskade {

// Finds the keys of the records that use damaged blobs. No index maps a blob to its record, so it
// scans the blob's groups, one page in each step of the event loop. For the node's thread only.
class BlobUserSearch {
 public:
  using Handler = std::function<void(BlobKey, const std::string& key)>;

  BlobUserSearch(StoreState& state, Handler handle_user) : state_(state), handle_user_(std::move(handle_user)) {}

  // Drops `blob` if too many wait; its next reader, or the scrub, finds the damage again.
  void AddBlob(BlobKey blob);
  // Ends the search for `blob`, of which a new copy is complete.
  void RemoveBlob(BlobKey blob);

 private:
  // Starts the next scan if none is running. One serves all waiting blobs of a blob instance.
  void LoadPage();
  void SearchPage();

  StoreState& state_;
  const Handler handle_user_;
  Prefetcher prefetcher_{state_};
  std::set<BlobKey> waiting_blobs_;
  GroupInstance instance_ = 0;
  std::set<RequestId> searched_blobs_;
  std::vector<GroupId> groups_;  // The last is being scanned.
  LogIndex after_index_ = 0;
  bool is_running_ = false;
};

}  // namespace kaskade
