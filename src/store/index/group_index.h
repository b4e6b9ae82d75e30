#pragma once

#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "map/group_tree.h"
#include "store/index/cached_record.h"
#include "store/index/record_index.h"

namespace kaskade {

// The entries of one key space whose suffix starts with `prefix`, from the suffix `first` on.
struct IndexRange {
  static IndexRange FromIndex(IndexKeySpace space, LogIndex first_index);

  IndexKeySpace space = IndexKeySpace::kByKey;
  std::string first;
  std::string prefix;
};

// One group's records in the index. After a fork, some are still in the instances of its ancestors, its sources
// (journal/store-fork.md). A key has entries in at most one of these instances, since a checkpoint deletes them there
// in the commit that adds them to the group's own. Shared keys (fork.h) count only in the group's own instance.
//
// Immutable and thread-safe. It yields wrong results after its group was forked or deleted and a checkpoint followed.
class GroupIndex {
 public:
  using Pointer = std::shared_ptr<const GroupIndex>;
  // These return false to end the scan. The first gets no value for a deletion marker or another group's record.
  using EntryVisitor = std::function<bool(std::string_view suffix, IndexValue value)>;
  using ValueVisitor = std::function<bool(std::string_view value)>;

  GroupIndex(const RecordIndex& index, GroupInstance instance, std::vector<GroupInstance> sources = {},
             HashRange range = {})
      : index_(index), instance_(instance), sources_(std::move(sources)), range_(range) {}

  // Whether a source's record of `key` is this group's.
  bool InheritsKey(std::string_view key) const;

  // Returns the version of `key`, of kind kNoop if it has none, or null if that needs a forbidden wait.
  RecordPointer ReadRecord(std::string_view key, DiskWait wait = DiskWait::kAllowed) const;
  // Like RecordIndex::FindLocator. Also returns the index key that PayloadLocator::ParseRecord needs.
  std::pair<PayloadLocator, std::string> FindLocator(std::string_view key) const;
  // Adds the blocks that ReadRecord may read.
  void PlanLookup(std::string_view key, ReadPlan& plan) const;
  // These visit `range` in order, and return false if they stopped because of `wait`.
  bool ScanEntries(const IndexRange& range, const EntryVisitor& visit, DiskWait wait) const;
  bool ScanValues(const IndexRange& range, const ValueVisitor& visit, DiskWait wait = DiskWait::kAllowed) const;

  const RecordIndex& record_index() const { return index_; }
  GroupInstance instance() const { return instance_; }
  const std::vector<GroupInstance>& sources() const { return sources_; }
  HashRange range() const { return range_; }

 private:
  Status MergeInstances(const IndexRange& range, const EntryVisitor& visit, DiskWait wait) const;

  const RecordIndex& index_;
  GroupInstance instance_;
  std::vector<GroupInstance> sources_;
  HashRange range_;  // Only with sources.
};

}  // namespace kaskade
