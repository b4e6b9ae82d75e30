#pragma once

#include <functional>
#include <random>
#include <span>

#include "store/disk/store_state.h"

namespace kaskade {

// Implements the prefetch calls of Store. Each first tries the page cache on the node's thread, with reads that never
// wait, and uses the read pool only if that fails. For the node's thread only.
class Prefetcher {
 public:
  explicit Prefetcher(StoreState& state) : state_(state) {}

  // If only `done` needs the record, a full cache admits it only now and then, so rarely read keys cause few evictions.
  enum class Use : bool { kAnyTime, kOnlyInCallback };
  void LoadRecord(GroupId group, std::string_view key, std::function<void()> done, Use use = Use::kAnyTime);
  // The same for `done` alone, which will read the payload. If that is in a sorted segment, one read loads both.
  void LoadRecordWithPayload(GroupId group, std::string_view key, std::function<void()> done);
  void LoadPredecessors(GroupId group, std::span<const ObjectRecord> records, std::function<void()> done);
  // Brings the index's blocks into the page cache. `attempt_count` counts the loads that did not suffice.
  void LoadScan(GroupId group, ScanQuery query, std::function<void()> done, int attempt_count = 0);

 private:
  bool ShouldAdmitRecord();
  void RunWithRecord(GroupStorage& group, RecordPointer record, const std::function<void()>& done, Use use);
  void ReadInBackground(const GroupStorage& group, std::function<RecordPointer()> read, std::function<void()> done);

  StoreState& state_;
  std::minstd_rand random_;
  std::string buffer_;
};

}  // namespace kaskade
