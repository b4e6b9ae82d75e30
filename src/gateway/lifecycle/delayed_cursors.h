#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "base/rate_limiter.h"
#include "gateway/lifecycle/delayed_rule.h"
#include "gateway/runtime/wait_list.h"
#include "gateway/storage.h"

namespace kaskade::gateway {

inline constexpr std::string_view kRangeStatePrefix = ".s3/t/";  // NUMBER

struct DelayedCursorOptions {
  Duration interval = std::chrono::minutes(1);  // Between the turns on one hash range, unless work is left.
  Duration day_length = std::chrono::hours(24);
  size_t max_cost_per_s = 20'000;  // See DelayedRule::cost.
  uint32_t page_size = 256;
  size_t range_count = 256;  // Part of the stored format; only tests change it.
};

// Totals since the start. Thread-safe.
struct DelayedCursorCounters {
  std::atomic<uint64_t> turn_count = 0;
  std::atomic<uint64_t> page_count = 0;
  std::atomic<uint64_t> action_count = 0;
  std::atomic<uint64_t> failure_count = 0;
};

// Runs the actions of DelayedRules from the feed, which is in write order and so is its own expiry queue
// (journal/delayed-cursors.md). Every gateway has one. They take turns on each hash range through its RangeState, but
// running several at once is safe. Not thread-safe. It must outlive the client.
//
// An action needs two independent proofs of a version's age: a checkpoint of the range's monotonic clock, and the wall
// clocks of the nodes.
//
// Rules of one age share a cursor. A rule is lagging if an action of it has failed, or if it has kept its cursor from
// the checkpoint. It then continues on a cursor of its own until it has caught up.
class DelayedCursors {
 public:
  // It throws nothing.
  using RuleLoader = std::function<Task<DelayedRules>()>;

  DelayedCursors(Storage& storage, FeedSource& feed, const DelayedCursorOptions& options, RuleLoader load_rules);

  // Takes a turn on each range whose state it has seen unchanged for the interval, and further ones on those with work
  // left, for about one interval. Returns whether work is still left. Logs failures and throws nothing. Make one call
  // at a time.
  Task<bool> RunPassIfDue();

  const DelayedCursorCounters& GetCounters() const { return counters_; }

 private:
  // What this gateway knows of one range.
  struct Range {
    std::string key;
    HashRange hashes;
    std::optional<Version> version;  // Of the stored state.
    TimePoint due_time = kNever;
    // No earlier than the moment at which the clock of `state`, or else of the stored state, had its reading.
    TimePoint clock_time;
    // Kept after a turn. It is ahead of the stored one if full disks refuse its update.
    std::optional<RangeState> state;
    bool has_backlog = false;
    std::set<RuleKey> lagging_rules;  // As of this gateway's last turn.
  };

  struct RuleTable {
    std::map<RuleKey, DelayedRule> rules;
    std::vector<RuleKey> keys;  // Of `rules`.
    bool is_complete = true;
    TimePoint expiry_time;
  };

  // What the actions of one rule have done during one turn.
  struct RuleUsage {
    RuleKey key;
    Duration action_time{};  // The sum of their durations.
    bool has_failed = false;
  };

  // One cursor during one turn.
  struct CursorRun {
    size_t cursor_index = 0;
    size_t checkpoint_index = 0;
    uint64_t age_us = 0;
    RuleMatcher matcher;
    FeedFilter filter;
    bool is_lagging = false;
    bool is_unfinished = false;  // The turn has ended before some group was handled through the checkpoint.
    std::map<const DelayedRule*, RuleUsage> usage;  // For each of its rules.
  };

  // One call of a rule's action.
  struct ActionCall {
    const DelayedRule* rule = nullptr;
    std::vector<ObjectInfo> objects;
    LogIndex first_index = 0;
  };

  // One cursor in one group during one turn.
  struct GroupRun {
    CursorRun* cursor = nullptr;
    GroupId group = 0;
    RangeState::Group* state = nullptr;
    LogIndex next_index = 0;  // It goes on past a failed action, while the stored cursor stays.
    bool has_failed = false;
  };

  Task<> RunTurnIfDue(Range& range);
  // Returns whether this gateway should take the turn, and then sets `range.state`.
  Task<bool> LoadIfDue(Range& range);
  // Loads the rules again once they are an interval old, or in a new pass.
  Task<std::shared_ptr<const RuleTable>> LoadRules();
  Task<> AddCheckpoint(Range& range, const std::vector<FeedGroup>& groups);
  // Returns false if another gateway has taken the turn.
  Task<bool> SaveState(Range& range);
  static std::vector<CursorRun> PlanCursors(const Range& range, const RuleTable& table);
  std::set<RuleKey> FindLaggingRules(const std::vector<CursorRun>& cursors) const;
  // Returns whether it has run an action.
  Task<bool> AdvanceCursors(Range& range, const std::vector<FeedGroup>& groups, const RuleTable& table);
  // Lets the runs take turns until `end_time`, and leaves the unfinished ones in `queue`.
  Task<> RunPages(std::deque<GroupRun>& queue, TimePoint end_time, bool& has_acted);
  // Handles the next page, or as much of it as the time of a turn allows. Returns whether another one should follow.
  Task<bool> RunPage(GroupRun& run, size_t max_cost, bool& has_acted);
  // The result is ordered by `first_index`.
  std::vector<ActionCall> PlanActions(const RuleMatcher& matcher, std::span<const kaskade::ObjectRecord> records);
  // Returns whether it has succeeded.
  Task<bool> RunAction(const ActionCall& call, RuleUsage& usage);
  Task<std::optional<FeedPage>> ReadPage(FeedQuery query, uint32_t limit, FeedFilter filter);
  void RecordFailure(std::string_view description);
  bool IsCancelled() const { return scope_ != nullptr && scope_->IsCancelled(); }
  Duration GetTurnLength() const { return options_.interval / 4; }
  TimePoint GetTime() const { return storage_.GetExecutor().ReadClock().now; }

  Storage& storage_;
  FeedSource& feed_;
  const DelayedCursorOptions options_;
  const RuleLoader load_rules_;
  std::vector<Range> ranges_;
  size_t first_range_index_;
  const RequestScope* scope_ = nullptr;  // Of the running pass.
  std::shared_ptr<const RuleTable> rule_table_;
  bool is_loading_rules_ = false;
  WaitList rule_waiters_{storage_.GetExecutor()};
  RateLimiter action_limiter_{10ms};
  RateLimiter log_limiter_{0s};
  DelayedCursorCounters counters_;
};

}  // namespace kaskade::gateway
