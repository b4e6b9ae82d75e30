#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>

#include "store/disk/store_state.h"

namespace kaskade {

// Loads the payloads that rebuilds ask for into the page cache, ahead of their requests and in bursts of megabytes, so
// that several rebuilds share a disk with few seeks (journal/cold-layout.md). One burst runs at a time, with a short
// queue, and the requests wait for it instead of competing with it. For the node's thread only.
class RebuildReader {
 public:
  explicit RebuildReader(StoreState& state) : state_(state) {}

  // Calls `done` when the sorted payloads of `group` from `first_index` to `last_index` are loaded, or will not be.
  void PrefetchRange(GroupId group, LogIndex first_index, LogIndex last_index, std::function<void()> done);
  // Reports that such a request has read `bytes` of `record_count` records. It loads at most twice their sum.
  void CountRequestedBytes(uint64_t bytes, size_t record_count);
  // The contract is that of Store::PrefetchBlobForRebuild.
  void PrefetchBlob(GroupId group, RequestId blob, uint64_t offset, std::function<void()> done);

 private:
  // The requests of one reader of a group, whose indexes ascend.
  struct Stream {
    GroupInstance instance = 0;
    GroupIndex::Pointer group_index;  // As of its latest request.
    LogIndex first_index = 0;         // A request before it is of another stream.
    LogIndex loaded_index = 0;        // UINT64_MAX at the end of the index.
    LogIndex requested_index = 0;     // The highest so far.
    std::deque<LogIndex> burst_ends;  // Of the latest bursts.
    bool is_queued = false;
    std::multimap<LogIndex, std::function<void()>> waiters;  // By their last indexes.
  };
  // An aligned part of a blob.
  struct BlobWindow {
    bool operator==(const BlobWindow&) const = default;

    BlobKey key;
    uint64_t offset = 0;
  };
  struct BlobRequest {
    BlobWindow window;
    std::function<void()> done;
  };

  // Returns null if there is none.
  Stream* FindStream(GroupInstance instance, LogIndex index);
  // Returns null if all streams are busy.
  Stream* AddStream(GroupInstance instance, LogIndex index);
  // Queues the stream's next burst if it is due, and calls the waiters that no burst will serve.
  void UpdateStream(Stream& stream);
  void StartNextBurst();
  void StartStreamBurst(Stream& stream);
  void StartBlobBurst();

  StoreState& state_;
  std::list<Stream> streams_;  // The least recently used is first.
  std::deque<Stream*> queue_;  // Null stands for `blob_requests_`.
  std::deque<BlobRequest> blob_requests_;
  std::deque<BlobWindow> loaded_windows_;  // The latest ones.
  uint64_t credit_bytes_ = 0;              // What the streams may still load.
  bool is_running_ = false;
};

}  // namespace kaskade
