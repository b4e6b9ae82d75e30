#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "store/index/index_directory.h"
#include "store/index/index_keys.h"
#include "store/index/index_update.h"

namespace kaskade {

// The state as of the last checkpoint: a sorted map on disk, to which each checkpoint adds one run. Thread-safe. A read
// that meets damage beyond the parity calls StoreContext::Fail.
class RecordIndex {
 public:
  // Returns false to end the scan.
  using Visitor = std::function<bool(std::string_view value)>;

  explicit RecordIndex(StoreContext& context) : context_(context), directory_(context) {}

  // Lookups require `IsPointLookupKey(key)`, and scans a range within one key space of one instance.

  // Yields kNotFound or kCorrupted instead of failing the store.
  Result<std::string> TryGet(std::string_view key) const;
  // The value refers to `buffer`. The only error is the kUnavailable of `wait`.
  Result<IndexValue> Get(const IndexVersion& version, std::string_view key, DiskWait wait, std::string& buffer) const;
  // Reads nothing. The result is empty, or that of the entry that Get would return, or rarely of another key's entry.
  PayloadLocator FindLocator(std::string_view key) const;
  // Adds the blocks that Get may read.
  void PlanLookup(std::string_view key, ReadPlan& plan) const;

  // Visits the values of the keys in [`begin`, `end`) in order. Returns false if it stopped because of `wait`.
  bool Scan(std::string_view begin, std::string_view end, const Visitor& visit,
            DiskWait wait = DiskWait::kAllowed) const;

  // The same with the keys, and with the deletion markers.
  bool ScanWithMarkers(std::string_view begin, std::string_view end,
                       const std::function<bool(std::string_view key, IndexValue value)>& visit, DiskWait wait) const;

  // Visits all keys in [`begin`, `end`) and their values. Yields kCorrupted instead of failing the store.
  Status VisitEntries(std::string_view begin, std::string_view end,
                      const std::function<void(std::string_view key, std::string_view value)>& visit) const;

  // For the result of a MergingCursor. Returns false for the kUnavailable of a forbidden wait.
  bool CheckScanStatus(const Status& status) const;

  // Has reads omit the records of `instances`, which ascend, until the next Commit replaces them. For the start only.
  void HideRecords(std::vector<GroupInstance> instances) { hidden_instances_ = std::move(instances); }
  bool IsHidden(std::string_view key) const { return IsRecordKeyOf(key, hidden_instances_); }

  // Applies the entries that `fill` adds, atomically and durably, and lets compactions drop all entries of `dropped`.
  Status Commit(uint64_t max_file_bytes, std::span<const DroppedInstance> dropped,
                const std::function<void(IndexUpdate&)>& fill);

  std::shared_ptr<const IndexVersion> GetVersion() const { return directory_.GetVersion(); }
  IndexDirectory& directory() { return directory_; }

 private:
  // `visit` takes a key and its IndexValue, and returns false to end the scan.
  template <typename EntryVisitor>
  Status ScanEntries(std::string_view begin, std::string_view end, DiskWait wait, const EntryVisitor& visit) const;

  Result<IndexValue> Find(const IndexVersion& version, std::string_view key, DiskWait wait, std::string& buffer) const;

  StoreContext& context_;
  IndexDirectory directory_;
  std::vector<GroupInstance> hidden_instances_;
};

}  // namespace kaskade
