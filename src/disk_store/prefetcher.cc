#include "disk_store/prefetcher.h"

namespace kaskade {

constexpr size_t kMaxBatchSize = 64;

void Prefetcher::Add(GroupId group_id, std::string_view key, std::function<void()> done) {
  GroupStorage* group = state_.FindGroup(group_id);
  if (group != nullptr && !group->records.IsCached(key)) {
    RecordPointer record = ReadIndexedRecord(state_.index, group->header.instance, key, DiskWait::kForbidden);
    if (!record) {
      requests_.push_back({group_id, group->header.instance, std::string(key), std::move(done)});
      if (requests_.size() >= kMaxBatchSize) Flush();
      return;
    }
    group->records.AddFromIndex(std::move(record));
  }
  if (done) done();
}

void Prefetcher::Flush() {
  if (requests_.empty()) return;
  state_.context.RunInBackground(
      state_.context.readers,
      [this, requests = std::exchange(requests_, {})]() mutable {
        for (Request& request : requests)
          request.record = ReadIndexedRecord(state_.index, request.instance, request.key);
        return std::move(requests);
      },
      [this, generation = state_.totals.committed_generation](std::vector<Request> requests) {
        FinishRequests(requests, generation);
      });
}

void Prefetcher::FinishRequests(std::vector<Request>& requests, Generation committed_generation) {
  for (Request& request : requests) {
    GroupStorage* group = state_.FindGroup(request.group);
    // After a checkpoint the record may be stale: a newer version may have been written, committed and evicted.
    if (committed_generation != state_.totals.committed_generation || group == nullptr ||
        group->header.instance != request.instance) {
      Add(request.group, request.key, std::move(request.done));
      continue;
    }
    group->records.AddFromIndex(std::move(request.record));
    if (request.done) request.done();
  }
}

}  // namespace kaskade
