#include "gateway/lifecycle/delayed_cursors.h"

#include <array>
#include <ranges>

#include "base/instrumentation.h"
#include "base/log.h"
#include "client/object_codec.h"
#include "gateway/lifecycle/feed_reads.h"
#include "gateway/runtime/task_group.h"

namespace kaskade::gateway {
namespace {

constexpr size_t kMaxTurnCount = 4;   // At once.
constexpr size_t kMaxPageCount = 8;   // At once in one queue of a turn.
constexpr size_t kMaxTurnCost = 256;  // Of the actions that run at once on those pages.
// For the engine's own requests, so that an unavailable group does not hold up the others.
constexpr Duration kStepTimeout = 5s;

// Whether the wall clocks agree that `record` is `age_us` old. A time that lies far ahead proves only that a clock is
// wrong, and must not stop the cursor for ever.
bool IsOldByWallClock(const kaskade::ObjectRecord& record, const FeedPage& page, uint64_t age_us) {
  const uint64_t time_us = record.modified_unix_us;
  return (time_us > page.unix_us ? time_us - page.unix_us : page.unix_us - time_us) >= age_us;
}

}  // namespace

DelayedCursors::DelayedCursors(Storage& storage, FeedSource& feed, const DelayedCursorOptions& options,
                               RuleLoader load_rules)
    : storage_(storage),
      feed_(feed),
      options_(options),
      load_rules_(std::move(load_rules)),
      first_range_index_(std::stoul(storage.GetExecutor().GenerateRandomHex(2), nullptr, 16)) {
  for (size_t index = 0; index < options.range_count; ++index) {
    ranges_.push_back({fmt::format("{}{:03}", kRangeStatePrefix, index), MakeEqualRange(index, options.range_count)});
  }
}

Task<bool> DelayedCursors::RunPassIfDue() {
  std::deque<Range*> queue;
  for (size_t count = 0; count < ranges_.size(); ++count) {
    queue.push_back(&ranges_[(first_range_index_ + count) % ranges_.size()]);
  }
  scope_ = co_await CurrentScope();
  rule_table_.reset();
  const TimePoint end_time = GetTime() + options_.interval;
  const auto run_turns = [&](size_t /*worker*/) -> Task<> {
    while (!queue.empty()) {
      Range& range = *queue.front();
      queue.pop_front();
      if (IsCancelled()) break;
      try {
        co_await RunTurnIfDue(range);
      } catch (const S3Error& error) {
        RecordFailure(error.what());
      }
      if (range.has_backlog && GetTime() < end_time) queue.push_back(&range);
    }
  };
  co_await RunConcurrently(storage_.GetExecutor(), kMaxTurnCount, run_turns);
  co_return std::ranges::any_of(ranges_, &Range::has_backlog);
}

Task<> DelayedCursors::RunTurnIfDue(Range& range) {
  range.has_backlog = false;
  const std::vector<FeedGroup> groups = co_await AwaitGroups(storage_.GetExecutor(), feed_, range.hashes);
  if (groups.empty()) co_return;
  if (const bool is_due = co_await LoadIfDue(range); !is_due) co_return;
  const std::shared_ptr<const RuleTable> table = co_await LoadRules();
  range.state->SetGroups(groups);
  range.state->SetRules(table->keys, table->is_complete, range.lagging_rules);
  co_await AddCheckpoint(range, groups);
  if (const bool has_turn = co_await SaveState(range); !has_turn) co_return;
  ++counters_.turn_count;
  const bool has_acted = co_await AdvanceCursors(range, groups, *table);
  // Otherwise the next turn saves the cursors, and another gateway would only scan these few records again.
  if (has_acted || range.has_backlog) co_await SaveState(range);
  if (range.has_backlog) range.due_time = GetTime();
}

Task<bool> DelayedCursors::LoadIfDue(Range& range) {
  const std::optional<std::optional<ObjectInfo>> info =
      co_await RunWithTimeout(storage_, storage_.Head(range.key), kStepTimeout);
  if (!info && !range.state) throw S3Error(kServiceUnavailable, "The native object {} cannot be read.", range.key);
  const std::optional<Version> version = !info ? range.version : *info ? std::optional((*info)->version) : std::nullopt;
  if (version != range.version || range.due_time == kNever) {
    range.version = version;
    // This gateway's copy replaces a state that was lost with its group.
    if (version) range.state.reset();
    if (!range.state) range.clock_time = GetTime();
    range.due_time = GetTime() + (version ? options_.interval : Duration());
  }
  if (GetTime() < range.due_time) co_return false;
  if (range.state) co_return true;
  const std::optional<Object> object = co_await storage_.Get(range.key);
  if ((object ? std::optional(object->info.version) : std::nullopt) != version) co_return false;
  range.state = object ? RangeState::Parse(object->data.view()) : RangeState();
  if (!range.state) {
    RecordFailure(fmt::format("{} is malformed, so the ages of its objects start again", range.key));
    range.state.emplace();
  }
  co_return true;
}

Task<std::shared_ptr<const DelayedCursors::RuleTable>> DelayedCursors::LoadRules() {
  while (is_loading_rules_) co_await rule_waiters_.Wait();
  if (rule_table_ && GetTime() < rule_table_->expiry_time) co_return rule_table_;
  is_loading_rules_ = true;
  DelayedRules loaded = co_await load_rules_();
  RuleTable table{.is_complete = loaded.is_complete, .expiry_time = GetTime() + options_.interval};
  for (DelayedRule& rule : loaded.rules) table.rules.emplace(rule.GetKey(), std::move(rule));
  for (const auto& [key, rule] : table.rules) table.keys.push_back(key);
  rule_table_ = std::make_shared<const RuleTable>(std::move(table));
  is_loading_rules_ = false;
  rule_waiters_.NotifyAll();
  co_return rule_table_;
}

// The clock is read after the positions, so that they are at least as old as the checkpoint.
Task<> DelayedCursors::AddCheckpoint(Range& range, const std::vector<FeedGroup>& groups) {
  RangeState& state = *range.state;
  std::vector<std::optional<LogPosition>> positions(groups.size());
  const auto read_position = [&](size_t index) -> Task<> {
    const FeedQuery query = state.groups[index].MakeFeedCursor().MakeQuery(groups[index].group);
    const std::optional<FeedPage> page = co_await ReadPage(query, /*limit=*/0, FeedFilter());
    if (page) positions[index] = state.groups[index].HandlePage(*page);
  };
  co_await RunConcurrently(storage_.GetExecutor(), groups.size(), read_position);
  const TimePoint now = GetTime();
  state.clock_us += ToMicroseconds(now - std::exchange(range.clock_time, now));
  state.AddCheckpoint(positions, options_.day_length);
}

Task<bool> DelayedCursors::SaveState(Range& range) {
  const TimePoint now = GetTime();
  range.state->clock_us += ToMicroseconds(now - std::exchange(range.clock_time, now));
  range.due_time = now + options_.interval;
  Task<std::optional<Version>> put = storage_.Put(range.key, Bytes::FromString(range.state->Serialize()),
                                                  AddReclaimEntry({}), RequireVersion(range.version));
  const std::optional<std::optional<Version>> version = co_await RunWithTimeout(storage_, std::move(put), kStepTimeout);
  if (!version) {
    // Full disks refuse the state when its actions are needed most.
    RecordFailure(fmt::format("{} was not saved, so this gateway continues from its own copy", range.key));
    co_return true;
  }
  range.version = *version;
  if (!*version) {
    range.state.reset();
    range.due_time = kNever;
    range.has_backlog = false;
  }
  co_return version->has_value();
}

std::vector<DelayedCursors::CursorRun> DelayedCursors::PlanCursors(const Range& range, const RuleTable& table) {
  const RangeState& state = *range.state;
  std::vector<CursorRun> runs;
  for (size_t index = 0; index < state.cursors.size(); ++index) {
    const RangeState::Cursor& cursor = state.cursors[index];
    const std::optional<size_t> checkpoint =
        state.FindCheckpoint(KASKADE_PLANTED_BUG("s3_expiry_trusts_wall_clocks") ? 0 : cursor.age_us);
    if (!checkpoint) continue;
    CursorRun run{.cursor_index = index, .checkpoint_index = *checkpoint, .age_us = cursor.age_us};
    for (const uint64_t fingerprint : cursor.fingerprints) {
      const auto found = table.rules.find({cursor.age_us, fingerprint});
      if (found == table.rules.end()) break;
      run.matcher.AddRule(found->second);
      run.usage.try_emplace(&found->second, RuleUsage{found->first});
      run.is_lagging |= range.lagging_rules.contains(found->first);
    }
    if (run.usage.size() != cursor.fingerprints.size()) continue;
    run.filter = run.matcher.MakeFilter();
    runs.push_back(std::move(run));
  }
  return runs;
}

std::set<RuleKey> DelayedCursors::FindLaggingRules(const std::vector<CursorRun>& cursors) const {
  std::set<RuleKey> rules;
  for (const CursorRun& cursor : cursors) {
    std::pair<Duration, RuleKey> slowest;
    for (const auto& [rule, usage] : cursor.usage) {
      if (usage.has_failed || (cursor.is_lagging && cursor.is_unfinished)) rules.insert(usage.key);
      slowest = std::max(slowest, {usage.action_time, usage.key});
    }
    if (cursor.is_unfinished && slowest.first >= GetTurnLength()) rules.insert(slowest.second);
  }
  if (!rules.empty()) KASKADE_COVER("s3_rule_is_lagging");
  return rules;
}

// The state is saved before other gateways find it due.
Task<bool> DelayedCursors::AdvanceCursors(Range& range, const std::vector<FeedGroup>& groups, const RuleTable& table) {
  std::vector<CursorRun> cursors = PlanCursors(range, table);
  std::array<std::deque<GroupRun>, 2> queues;  // The second is for the lagging cursors, whose pages are slow.
  for (size_t index = 0; index < groups.size(); ++index) {
    RangeState::Group& group = range.state->groups[index];
    for (CursorRun& cursor : cursors) {
      const LogIndex next_index = group.cursor_indexes[cursor.cursor_index];
      if (next_index >= group.positions[cursor.checkpoint_index].index) continue;
      queues.at(cursor.is_lagging ? 1 : 0).push_back({&cursor, groups[index].group, &group, next_index});
    }
  }
  const TimePoint end_time = GetTime() + GetTurnLength();
  bool has_acted = false;
  co_await RunBoth(storage_.GetExecutor(), RunPages(queues[0], end_time, has_acted),
                   RunPages(queues[1], end_time, has_acted));
  for (const GroupRun& run : queues | std::views::join) {
    run.cursor->is_unfinished = true;
    // A run with a failure would start at the same record again, so it waits for the next pass.
    range.has_backlog |= !run.has_failed;
  }
  range.lagging_rules = FindLaggingRules(cursors);
  co_return has_acted;
}

Task<> DelayedCursors::RunPages(std::deque<GroupRun>& queue, TimePoint end_time, bool& has_acted) {
  if (queue.empty()) co_return;
  const size_t first_index = std::stoul(storage_.GetExecutor().GenerateRandomHex(4), nullptr, 16) % queue.size();
  std::ranges::rotate(queue, queue.begin() + static_cast<ptrdiff_t>(first_index));
  size_t running_count = 0;
  const auto run_pages = [&](size_t /*worker*/) -> Task<> {
    while (!queue.empty() && GetTime() < end_time) {
      GroupRun run = queue.front();
      queue.pop_front();
      const size_t max_cost = kMaxTurnCost / std::min(++running_count + queue.size(), kMaxPageCount);
      const bool has_more = co_await RunPage(run, max_cost, has_acted);
      --running_count;
      if (has_more) queue.push_back(run);
    }
  };
  co_await RunConcurrently(storage_.GetExecutor(), std::min(queue.size(), kMaxPageCount), run_pages);
}

Task<bool> DelayedCursors::RunPage(GroupRun& run, size_t max_cost, bool& has_acted) {
  CursorRun& cursor = *run.cursor;
  const FeedQuery query{run.group, run.next_index, run.state->positions[cursor.checkpoint_index]};
  const std::optional<FeedPage> page = co_await ReadPage(query, options_.page_size, cursor.filter);
  if (!page || page->lineage != run.state->lineage) co_return false;
  const auto first_young = std::ranges::find_if(page->records, [&](const kaskade::ObjectRecord& record) {
    return !IsOldByWallClock(record, *page, cursor.age_us) && !cursor.matcher.FindRules(record.key).empty();
  });
  const bool is_all_old = first_young == page->records.end();
  const LogIndex old_index =
      std::max(run.next_index, is_all_old ? page->through_index : first_young->position.index - 1);
  std::vector<ActionCall> calls = PlanActions(cursor.matcher, {page->records.begin(), first_young});
  has_acted |= !calls.empty();
  run.next_index = old_index;
  LogIndex handled_index = old_index;
  const TimePoint end_time = GetTime() + GetTurnLength();
  const auto run_call = [&](size_t index) -> Task<> {
    const LogIndex previous_index = calls[index].first_index - 1;
    bool has_succeeded = false;
    if (GetTime() >= end_time && calls[index].first_index != calls.front().first_index) {
      run.next_index = std::min(run.next_index, previous_index);
    } else {
      has_succeeded = co_await RunAction(calls[index], cursor.usage.at(calls[index].rule));
    }
    if (!has_succeeded) handled_index = std::min(handled_index, previous_index);
  };
  const size_t concurrency = std::max<size_t>(max_cost / cursor.matcher.GetMaxCost(), 1);
  co_await RunConcurrently(storage_.GetExecutor(), calls.size(), run_call, concurrency);
  if (!run.has_failed) run.state->cursor_indexes[cursor.cursor_index] = handled_index;
  run.has_failed |= handled_index != run.next_index;
  co_return run.next_index != old_index || (is_all_old && page->is_truncated);
}

std::vector<DelayedCursors::ActionCall> DelayedCursors::PlanActions(const RuleMatcher& matcher,
                                                                    std::span<const kaskade::ObjectRecord> records) {
  std::vector<ActionCall> calls;
  std::map<std::pair<const DelayedRule*, uint64_t>, size_t> batch_indexes;  // Into `calls`, by rule and hash.
  for (const kaskade::ObjectRecord& record : records) {
    const Result<ObjectInfo> info = MakeObjectInfo(record.key, record);
    if (!info.ok()) {
      RecordFailure(fmt::format("{:?} is skipped: {}", record.key, info.status().message()));
      continue;
    }
    for (const DelayedRule* rule : matcher.FindRules(record.key)) {
      size_t index = calls.size();
      if (rule->batch_action) index = batch_indexes.try_emplace({rule, GetKeyHash(record.key)}, index).first->second;
      if (index == calls.size()) calls.push_back({.rule = rule, .first_index = record.position.index});
      calls[index].objects.push_back(*info);
    }
  }
  return calls;
}

Task<bool> DelayedCursors::RunAction(const ActionCall& call, RuleUsage& usage) {
  if (IsCancelled()) co_return false;
  const DelayedRule& rule = *call.rule;
  const TimePoint admission_time = action_limiter_.GetAdmissionTime();
  action_limiter_.ChargeCost(GetTime(), Duration(1s) * rule.cost * call.objects.size() / options_.max_cost_per_s);
  if (admission_time > GetTime()) co_await storage_.SleepUntil(admission_time);
  const TimePoint start_time = GetTime();
  bool has_succeeded = true;
  try {
    Task<> action = rule.batch_action ? rule.batch_action(call.objects) : rule.action(call.objects.front());
    co_await action;
    counters_.action_count += call.objects.size();
  } catch (const S3Error& error) {
    RecordFailure(fmt::format("the action for {:?} will be repeated: {}", call.objects.front().key, error.what()));
    has_succeeded = false;
  }
  usage.action_time += GetTime() - start_time;
  usage.has_failed |= !has_succeeded;
  co_return has_succeeded;
}

Task<std::optional<FeedPage>> DelayedCursors::ReadPage(FeedQuery query, uint32_t limit, FeedFilter filter) {
  ++counters_.page_count;
  std::optional<std::optional<FeedPage>> page = co_await RunWithTimeout(
      storage_, AwaitPage(storage_.GetExecutor(), feed_, query, limit, std::move(filter)), kStepTimeout);
  if (!page) RecordFailure(fmt::format("no voter of group {} has sent a page of the feed", query.group));
  co_return std::move(page).value_or(std::nullopt);
}

void DelayedCursors::RecordFailure(std::string_view description) {
  if (IsCancelled()) return;
  ++counters_.failure_count;
  if (log_limiter_.TryAdmit(GetTime(), 10s)) spdlog::warn("collection and expiry: {}", description);
}

}  // namespace kaskade::gateway
