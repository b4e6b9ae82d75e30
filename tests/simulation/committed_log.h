#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "map/group_tree.h"
#include "wire/client_messages.h"

namespace kaskade::simulation {

// Returns what the group with `range` makes of its ancestor's `entry`. It does not share the code of RestrictEntry.
LogEntry MakeInheritedEntry(const LogEntry& entry, HashRange range);

// The true history of one group: each entry as the first member to apply it had it.
class CommittedLog {
 public:
  CommittedLog() = default;
  // The start of the history of the descendant with `range`.
  CommittedLog(const CommittedLog& parent, HashRange range);
  CommittedLog(const CommittedLog&) = delete;
  CommittedLog& operator=(const CommittedLog&) = delete;

  // Checks that `entry` follows the log, is the first effect of its request, and has the outcome that `request` has on
  // the current state. `request` is null if no client sent one.
  void Append(const LogEntry& entry, const WriteRequest* request);

  LogPosition GetLastPosition() const { return entries_.empty() ? LogPosition() : entries_.back().record.position; }
  // Returns null unless the entry at that index has that term.
  const LogEntry* FindEntry(LogPosition position) const;
  const std::deque<LogEntry>& GetEntries() const { return entries_; }
  // The newest put or delete of each key.
  const std::map<std::string, const ObjectRecord*>& GetRecords() const { return records_; }
  const ObjectRecord* FindRecord(const std::string& key) const;
  bool HasDeleteAfter(const std::string& key, LogIndex index) const;

 private:
  void AddEntry(LogEntry entry);
  void CheckRetainedValue(const ObjectRecord& retained) const;
  StatusCode GetExpectedResult(const WriteRequest& request, StatusCode actual_result) const;
  // Returns nothing if the outcome depends on which tombstones the primary has purged.
  std::optional<bool> EvaluateCondition(const KeyCondition& condition, const std::string& write_key) const;
  void CheckSideRecords(const LogEntry& entry, const WriteRequest& request) const;

  HashRange range_;
  std::deque<LogEntry> entries_;
  std::map<std::string, const ObjectRecord*> records_;
  std::map<std::string, LogIndex> last_delete_indexes_;
  std::set<RequestId> effective_requests_;
};

}  // namespace kaskade::simulation
