#include "gateway/lifecycle/range_state.h"

#include <algorithm>
#include <functional>

#include "base/codec.h"
#include "client/feed/continuity.h"

namespace kaskade::gateway {
namespace {

// Further new rules of an age wait, so that a series of changes cannot keep any cursor from its end.
// Cursors with a lagging rule do not count.
constexpr size_t kMaxCursorsPerAge = 3;
// Once an age has this many cursors, the lagging rules that leave a cursor together share their new one.
constexpr size_t kMaxSingleRuleCursorCount = 16;

using RulePredicate = std::function<bool(RuleKey)>;

// The most that thinning may delay an action at `age_us`: a quarter of that age up to a day, and at least 1/64 of it.
uint64_t ComputeMaxSpacing(uint64_t age_us, Duration day_length) {
  return std::max(std::min(age_us / 4, ToMicroseconds(day_length)), age_us / 64);
}

// Neighboring positions share their high bits, so the encoding of their XOR is short.
void XorPosition(LogPosition& position, LogPosition other) {
  position = {position.term ^ other.term, position.index ^ other.index};
}

template <typename T>
void EraseAt(std::vector<T>& values, size_t index) {
  values.erase(values.begin() + static_cast<ptrdiff_t>(index));
}

void EraseCursor(RangeState& state, size_t cursor_index) {
  EraseAt(state.cursors, cursor_index);
  for (RangeState::Group& group : state.groups) EraseAt(group.cursor_indexes, cursor_index);
}

// Merges `second` into `first` unless that would move `first` back. The records between them are then handled twice
// for the rules of `second`, at most.
bool TryMergeCursors(RangeState& state, size_t first, size_t second) {
  RangeState::Cursor& cursor = state.cursors[first];
  const auto has_caught_up = [&](const RangeState::Group& group) {
    return group.cursor_indexes[second] >= group.cursor_indexes[first];
  };
  if (cursor.age_us != state.cursors[second].age_us || !std::ranges::all_of(state.groups, has_caught_up)) return false;
  std::ranges::copy(state.cursors[second].fingerprints, std::back_inserter(cursor.fingerprints));
  std::ranges::sort(cursor.fingerprints);
  return true;
}

// Moves the lagging rules of a cursor to new ones, which start where it is.
void SplitCursor(RangeState& state, size_t cursor_index, const RulePredicate& is_lagging) {
  while (true) {
    RangeState::Cursor& cursor = state.cursors[cursor_index];
    RangeState::Cursor added{cursor.age_us};
    std::ranges::copy_if(cursor.fingerprints, std::back_inserter(added.fingerprints),
                         [&](uint64_t fingerprint) { return is_lagging({cursor.age_us, fingerprint}); });
    if (added.fingerprints.empty()) return;
    const size_t cursor_count = std::ranges::count(state.cursors, cursor.age_us, &RangeState::Cursor::age_us);
    if (cursor_count < kMaxSingleRuleCursorCount) added.fingerprints.resize(1);
    if (added == cursor) return;
    std::erase_if(cursor.fingerprints,
                  [&](uint64_t fingerprint) { return std::ranges::binary_search(added.fingerprints, fingerprint); });
    state.cursors.push_back(std::move(added));
    for (RangeState::Group& group : state.groups) group.cursor_indexes.push_back(group.cursor_indexes[cursor_index]);
  }
}

// Lower positions and cursors only delay actions or repeat them.
void MergeGroup(RangeState::Group& group, const RangeState::Group& sibling) {
  std::ranges::transform(group.positions, sibling.positions, group.positions.begin(), std::ranges::min);
  std::ranges::transform(group.cursor_indexes, sibling.cursor_indexes, group.cursor_indexes.begin(), std::ranges::min);
  if (group.lineage != sibling.lineage) std::ranges::fill(group.cursor_indexes, 0);
}

}  // namespace

FeedCursor RangeState::Group::MakeFeedCursor() const {
  const LogPosition newest = positions.empty() ? LogPosition() : positions.back();
  return {.range = range, .lineage = lineage, .position = newest.index, .source = newest, .last_request = newest};
}

LogPosition RangeState::Group::HandlePage(const FeedPage& page) {
  const FeedCursor cursor = MakeFeedCursor();
  // A cursor may have passed the newest checkpoint, where nothing proves its history.
  const LogIndex proven_index = CheckContinuity(cursor, page) == Continuity::kProven ? cursor.position : 0;
  for (LogIndex& index : cursor_indexes) index = std::min(index, proven_index);
  lineage = page.lineage;
  // Voters can prove only a request (rule F6). Only the start of a lineage adds records without one.
  const bool is_request_newest = page.last_request.index != 0 && page.last_request.term >= page.lineage;
  const LogPosition newest = is_request_newest ? page.last_request : page.applied;
  // The checkpoints of an abandoned history must not give their age to later writes.
  for (LogPosition& position : positions) {
    position = {std::min(position.term, newest.term), std::min(position.index, newest.index)};
  }
  return newest;
}

std::optional<RangeState> RangeState::Parse(std::string_view payload) {
  std::optional<RangeState> state = Decode<RangeState>(payload);
  if (!state) return std::nullopt;
  for (Group& group : state->groups) {
    if (group.positions.size() != state->checkpoint_times_us.size() ||
        group.cursor_indexes.size() != state->cursors.size()) {
      return std::nullopt;
    }
    for (size_t index = 1; index < group.positions.size(); ++index) {
      XorPosition(group.positions[index], group.positions[index - 1]);
    }
  }
  return state;
}

std::string RangeState::Serialize() const {
  RangeState encoded = *this;
  for (Group& group : encoded.groups) {
    for (size_t count = group.positions.size(); count > 1; --count) {
      XorPosition(group.positions[count - 1], group.positions[count - 2]);
    }
  }
  return Encode(encoded);
}

void RangeState::SetGroups(std::span<const FeedGroup> current_groups) {
  if (std::ranges::equal(groups, current_groups, {}, &Group::range, &FeedGroup::range)) return;
  const std::vector<Group> previous_groups = std::exchange(groups, {});
  for (const FeedGroup& current : current_groups) {
    auto previous = std::ranges::lower_bound(previous_groups, current.range.first, {},
                                             [](const Group& group) { return group.range.last; });
    const auto is_overlapping = [&] {
      return previous != previous_groups.end() && previous->range.Overlaps(current.range);
    };
    Group& group = groups.emplace_back(is_overlapping() ? *previous++ : Group());
    for (; is_overlapping(); ++previous) MergeGroup(group, *previous);
    group.range = current.range;
    group.positions.resize(checkpoint_times_us.size());
    group.cursor_indexes.resize(cursors.size());
  }
}

void RangeState::AddCheckpoint(std::span<const std::optional<LogPosition>> positions, Duration day_length) {
  checkpoint_times_us.push_back(clock_us);
  for (size_t index = 0; index < groups.size(); ++index) {
    std::vector<LogPosition>& known = groups[index].positions;
    known.push_back(positions[index].value_or(known.empty() ? LogPosition() : known.back()));
  }
  for (size_t next = 2; next < checkpoint_times_us.size();) {
    const uint64_t spacing_us = checkpoint_times_us[next] - checkpoint_times_us[next - 2];
    if (spacing_us > ComputeMaxSpacing(clock_us - checkpoint_times_us[next], day_length)) {
      ++next;
      continue;
    }
    EraseAt(checkpoint_times_us, next - 1);
    for (Group& group : groups) EraseAt(group.positions, next - 1);
  }
}

std::optional<size_t> RangeState::FindCheckpoint(uint64_t age_us) const {
  if (age_us > clock_us) return std::nullopt;
  const size_t count = std::ranges::upper_bound(checkpoint_times_us, clock_us - age_us) - checkpoint_times_us.begin();
  return count == 0 ? std::nullopt : std::optional(count - 1);
}

void RangeState::SetRules(std::span<const RuleKey> rules, bool are_all_rules, const std::set<RuleKey>& lagging_rules) {
  const RulePredicate is_lagging = [&](RuleKey rule) {
    return lagging_rules.contains(rule) || !std::ranges::binary_search(rules, rule);
  };
  const auto is_shareable = [&](const Cursor& cursor) {
    return std::ranges::none_of(cursor.fingerprints,
                                [&](uint64_t fingerprint) { return is_lagging({cursor.age_us, fingerprint}); });
  };
  for (size_t index = cursors.size(); index-- > 0;) {
    Cursor& cursor = cursors[index];
    std::erase_if(cursor.fingerprints, [&](uint64_t fingerprint) {
      return are_all_rules && !std::ranges::binary_search(rules, RuleKey{cursor.age_us, fingerprint});
    });
    cursor.fingerprints.empty() ? EraseCursor(*this, index) : SplitCursor(*this, index, is_lagging);
  }
  for (size_t index = cursors.size(); index-- > 0;) {
    if (!is_shareable(cursors[index])) continue;
    bool is_merged = false;
    for (size_t first = 0; first < index && !is_merged; ++first)
      is_merged = is_shareable(cursors[first]) && TryMergeCursors(*this, first, index);
    if (is_merged) EraseCursor(*this, index);
  }
  const size_t old_count = cursors.size();
  for (const RuleKey& rule : rules) {
    const auto has_rule = [&](const Cursor& cursor) {
      return cursor.age_us == rule.age_us && std::ranges::binary_search(cursor.fingerprints, rule.fingerprint);
    };
    if (std::ranges::any_of(cursors, has_rule)) continue;
    if (cursors.size() == old_count || cursors.back().age_us != rule.age_us) {
      const auto is_counted = [&](const Cursor& cursor) {
        return cursor.age_us == rule.age_us && is_shareable(cursor);
      };
      if (std::cmp_greater_equal(std::ranges::count_if(cursors, is_counted), kMaxCursorsPerAge)) continue;
      cursors.push_back({rule.age_us});
    }
    cursors.back().fingerprints.push_back(rule.fingerprint);
  }
  for (Group& group : groups) group.cursor_indexes.resize(cursors.size());
}

}  // namespace kaskade::gateway
