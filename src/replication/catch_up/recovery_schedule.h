#pragma once

#include <cmath>
#include <functional>
#include <list>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/records.h"

namespace kaskade {

// A pass over the missing records of one group in a range of log indexes.
struct RecoveryRun {
  enum class Page : uint8_t { kAbsent, kLoading, kLoaded };

  uint64_t id = 0;
  GroupId group = 0;
  LogIndex cursor = 0;
  LogIndex end_index = UINT64_MAX;
  NodeId source = kNoNode;
  NodeId avoided_source = kNoNode;    // It has failed.
  NodeId slow_source = kNoNode;       // Any other source with as few runs is preferred.
  Page page = Page::kAbsent;          // What the store needs for the scan from `cursor`.
  size_t scan_limit = SIZE_MAX;       // A long scan among large objects would be wasted.
  bool has_failed = false;            // No source had the payloads of a batch, and none has been repaired since.
  double bytes_per_index = 0;         // In the latest turn.
  double min_split_bytes = HUGE_VAL;  // What must remain of the run for a split to be worth a seek.

  // A slice is the time for which the run has its source to itself.
  uint64_t slice_number = 0;
  uint64_t slice_bytes = 0;
  // The slice has waited for the source, not only for a rate limit. Otherwise a second source would gain nothing, and
  // read ahead the same payloads.
  bool has_awaited_source = false;
  TimePoint slice_start_time = kNever;
};

// Rule C: decides which missing payloads a node pulls from which source next. A store keeps cold payloads in the order
// of their group and index, so each source serves one run at a time, in ascending order (journal/rebuild-order.md).
class RecoverySchedule {
 public:
  struct GroupInfo {
    std::vector<NodeId> sources;  // The equally good ones. Empty ends the group's runs.
    size_t live_voter_count = 0;  // Groups with fewer than 2 other live voters come first.
    LogIndex last_index = 0;
  };

  explicit RecoverySchedule(std::function<GroupInfo(GroupId)> describe_group)
      : describe_group_(std::move(describe_group)) {}

  bool IsEmpty() const { return runs_.empty(); }
  // Starts a pass over the whole group, unless it has a run.
  void AddGroup(GroupId group);
  void RemoveRun(uint64_t id);
  void Clear() { runs_.clear(); }
  RecoveryRun* FindRun(uint64_t id);

  // Gives each run a source, and an idle source the second half of a long run. Returns the current run of each source,
  // among those of the most urgent groups. The pointers are valid until the next change.
  std::vector<RecoveryRun*> ListCurrentRuns();
  // Advances `run` past `records`, which are being requested. Requires: there is one.
  void RecordTurn(RecoveryRun& run, std::span<const ObjectRecord> records, TimePoint now);
  // Moves the runs of `group` from `source` to another one, if there is one.
  void AvoidSource(GroupId group, NodeId source);
  void MarkFailed(GroupId group, bool has_failed);

 private:
  size_t CountRuns(NodeId source) const;
  void AssignSource(RecoveryRun& run, const GroupInfo& info) const;
  void SplitRun(RecoveryRun& run, const GroupInfo& info);

  const std::function<GroupInfo(GroupId)> describe_group_;
  std::list<RecoveryRun> runs_;
  uint64_t last_id_ = 0;
  uint64_t last_slice_number_ = 0;
};

}  // namespace kaskade
