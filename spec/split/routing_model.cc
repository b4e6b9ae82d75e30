// A listing and a read by clients with old maps during up to three splits. See README.md.

#include <algorithm>

#include "split_search.h"

namespace {

// One root with two levels below it. The keys are numbered in key order, and all exist throughout.
constexpr int kGroupCount = 7;
constexpr int kKeyCount = 5;
constexpr int kLeafOfKey[kKeyCount] = {5, 3, 6, 4, 3};

bool OwnsKey(int group, int key) {
  int descendant = kLeafOfKey[key];
  while (descendant > group) descendant = (descendant - 1) / 2;
  return descendant == group;
}

struct RoutingModel {
  struct State {
    Byte retired;  // On the nodes; a mask of groups.
    Byte streams;  // The groups that the listing has not finished.
    Byte cursors[kGroupCount];
    Byte listed_counts[kKeyCount];
  };

  State MakeInitialState() const { return {.streams = 1}; }

  static bool IsLeaf(const State& state, int group) {
    return !HasBit(state.retired, group) && (group == 0 || HasBit(state.retired, (group - 1) / 2));
  }

  // Returns the group that serves requests for `group`, or -1 if they are refused.
  static int FindServingGroup(const State& state, int group) {
    while (IS_MUTANT("child_keeps_parent_id") && HasBit(state.retired, group)) group = 2 * group + 1;
    return IsLeaf(state, group) ? group : -1;
  }

  template <typename Visitor>
  void VisitSuccessors(const State& state, Visitor visit) const {
    for (int group = 0; group < kGroupCount; ++group) {
      if (group < 3 && IsLeaf(state, group)) {
        State next = state;
        next.retired |= 1 << group;
        visit(next, MakeAction("split %d", group));
      }
      if (!HasBit(state.streams, group)) continue;
      State next = state;
      if (const int server = FindServingGroup(state, group); server >= 0) {
        int key = state.cursors[group];
        while (key < kKeyCount && !OwnsKey(server, key)) ++key;
        if (key < kKeyCount) ++next.listed_counts[key];
        if (key == kKeyCount) next.streams &= ~(1 << group);
        next.cursors[group] = key + 1;
        visit(next, MakeAction("list one key of %d", group));
        continue;
      }
      next.streams &= ~(1 << group);
      for (const int child : {2 * group + 1, 2 * group + 2}) {
        if (IS_MUTANT("listing_skips_retired_group")) break;
        next.streams |= 1 << child;
        next.cursors[child] =
            IS_MUTANT("children_take_highest_cursor") ? std::ranges::max(state.cursors) : state.cursors[group];
      }
      visit(next, MakeAction("replace by its children %d", group));
    }
  }

  const char* FindViolation(const State& state) const {
    for (int key = 0; key < kKeyCount; ++key) {
      if (state.streams == 0 && state.listed_counts[key] != 1) return "wrong_listing";
      for (int group = 0; group < kGroupCount; ++group) {
        // A client of 34df209 divides the hash by the row count of its map, and no node checks the key of a read.
        const int row_count = 1 + 2 * CountBits(state.retired);
        const bool is_named = IS_MUTANT("old_client_gets_split_map") ? group == (kLeafOfKey[key] - 3) * row_count / 4
                                                                     : OwnsKey(group, key);
        const int server = FindServingGroup(state, group);
        if (is_named && server >= 0 && !OwnsKey(server, key)) return "false_absence";
      }
    }
    return nullptr;
  }

  bool IsGoal(const State& state) const { return state.streams == 0 && state.retired == 0b111; }
};

}  // namespace

int main(int argument_count, char** argument_values) {
  Arguments arguments(argument_count, argument_values);
  return SearchSplitModel(RoutingModel(), arguments);
}
