// One store through two successive forks, with checkpoints, the separation of the index, garbage collection, a blob
// and crashes. See README.md.

#include <cstdlib>

#include "split_search.h"

namespace {

// Group 0 splits into 1 and 2, and group 1 into 3 and 4. The keys are numbered in key order.
constexpr int kGroupCount = 5;
constexpr int kKeyCount = 3;
constexpr int kLeafOfKey[kKeyCount] = {3, 2, 4};
constexpr int kBlobKey = 0;     // The log tail starts with an uncommitted put of this key, which names the blob.
constexpr int kMissingKey = 1;  // Its first version lacks its payload.
constexpr Byte kBlobVersion = 7;
constexpr int kMaxJournalLength = 2;  // A checkpoint is due at this length.

int GetParent(int group) { return (group - 1) / 2; }
bool IsAncestorOrSelf(int ancestor, int group) {
  while (group > ancestor) group = GetParent(group);
  return group == ancestor;
}
bool OwnsKey(int group, int key) { return IsAncestorOrSelf(group, kLeafOfKey[key]); }

enum Kind : Byte { kPut = 1, kFork, kDeleteGroup, kApplyTail, kTruncateTail, kReleaseBlob };

struct Operation {
  Byte kind, group, key, version;
};

// What a checkpoint saves. The state in memory is the checkpoint plus the journal's operations.
struct Image {
  Byte groups, tails, claims, unknown_counts, missing_groups;  // Masks of groups.
  Byte is_blob_used, is_blob_released;
  Byte sources;  // The instances of retired groups that still hold records.
  Byte cursors[kGroupCount];
  Byte index[kGroupCount][kKeyCount];  // By instance: the version of each key, or 0.
  Byte changes[kKeyCount];             // Not yet in the index.
  Byte expected[kKeyCount];            // Specification variables, from here on.
  Byte expected_claims;
};

int FindOwner(const Image& image, int key) {
  for (int group = 0; group < kGroupCount; ++group) {
    if (HasBit(image.groups, group) && OwnsKey(group, key)) return group;
  }
  return -1;
}

// Returns the oldest source of `group` whose cursor has not passed `key`, or else the group's own instance.
int FindInstance(const Image& image, int group, int key) {
  for (int source = 0; source < group; ++source) {
    if (HasBit(image.sources, source) && IsAncestorOrSelf(source, group) && key >= image.cursors[source]) return source;
  }
  return group;
}

Byte LookUpVersion(const Image& image, int group, int key) {
  return image.changes[key] != 0 ? image.changes[key] : image.index[FindInstance(image, group, key)][key];
}

void DropClaim(Image& image, int group, bool ignores_siblings) {
  if (!HasBit(image.claims, group)) return;
  image.claims &= ~(1 << group);
  if (ignores_siblings || image.claims == 0) image.is_blob_released = 1;
}

void ReleaseUsedBlob(Image& image) {
  image.is_blob_used = 0;
  image.is_blob_released = 1;
}

void ExecuteOperation(Image& image, Operation operation) {
  const int group = operation.group;
  const int bit = 1 << group;
  switch (operation.kind) {
    case kPut:
      if (image.expected[operation.key] == kBlobVersion) ReleaseUsedBlob(image);
      if (operation.key == kMissingKey) image.missing_groups &= ~bit;
      image.changes[operation.key] = image.expected[operation.key] = operation.version;
      break;
    case kFork: {
      const int children = 0b110 << (2 * group);
      if (HasBit(image.missing_groups, group) && !IS_MUTANT("fork_zeroes_missing_count")) image.unknown_counts |= bit;
      image.missing_groups &= ~bit;
      for (Byte* mask : {&image.groups, &image.tails, &image.claims, &image.expected_claims, &image.unknown_counts}) {
        if (HasBit(*mask, group)) *mask = (*mask & ~bit) | children;
      }
      if (IS_MUTANT("blob_goes_to_one_child")) image.claims &= ~(0b010 << (2 * group));
      image.sources |= bit;
      break;
    }
    case kDeleteGroup:
      if (IS_MUTANT("delete_removes_shared_blobs")) image.is_blob_released = 1;
      if (OwnsKey(group, kBlobKey) && image.is_blob_used) ReleaseUsedBlob(image);
      DropClaim(image, group, false);
      for (Byte* mask :
           {&image.groups, &image.tails, &image.expected_claims, &image.unknown_counts, &image.missing_groups}) {
        *mask &= ~bit;
      }
      for (int key = 0; key < kKeyCount; ++key) {
        if (OwnsKey(group, key)) image.changes[key] = image.expected[key] = image.index[group][key] = 0;
      }
      if (IS_MUTANT("delete_drops_source") && group != 0) std::memset(image.index[GetParent(group)], 0, kKeyCount);
      break;
    case kApplyTail:
      image.tails &= ~bit;
      if (OwnsKey(group, kBlobKey)) {
        image.changes[kBlobKey] = image.expected[kBlobKey] = kBlobVersion;
        image.is_blob_used = 1;
        image.claims = IS_MUTANT("use_keeps_sibling_claims") ? image.claims & ~bit : 0;
        image.expected_claims = 0;
      } else if (IS_MUTANT("foreign_entry_is_applied")) {
        image.changes[kBlobKey] = kBlobVersion;
      }
      break;
    case kTruncateTail:
      image.tails &= ~bit;
      break;
    case kReleaseBlob:
      image.expected_claims &= ~bit;
      DropClaim(image, group, IS_MUTANT("release_ignores_sibling_claims"));
      break;
  }
}

struct StoreModel {
  struct State {
    Image checkpoint;
    Operation journal[kMaxJournalLength];
    Byte journal_length, synced_length;
    Byte payload_groups[kKeyCount][4];  // By version: 1 + the group ID in its segment, or 0 once it is collected.
    Byte has_blob_file;
    Byte put_budget, crash_budget;
    Byte unsaved_instance, unsaved_key, unsaved_version;  // For the mutant cursor_precedes_records.
  };

  Byte put_budget, crash_budget;

  State MakeInitialState() const {
    State state{.has_blob_file = 1, .put_budget = put_budget, .crash_budget = crash_budget};
    state.checkpoint = {.groups = 1,
                        .tails = 1,
                        .claims = 1,
                        .missing_groups = 1,
                        .index = {{1, 1, 1}},
                        .expected = {1, 1, 1},
                        .expected_claims = 1};
    for (int key = 0; key < kKeyCount; ++key) state.payload_groups[key][1] = key != kMissingKey;
    return state;
  }

  static Image ReplayJournal(const State& state, int length) {
    Image image = state.checkpoint;
    for (int index = 0; index < length; ++index) ExecuteOperation(image, state.journal[index]);
    if (state.unsaved_version != 0) image.index[state.unsaved_instance][state.unsaved_key] = state.unsaved_version;
    return image;
  }

  // Saves `image`. With a `source` of 0 or more, the same commit moves that instance's next key.
  static State WriteCheckpoint(State state, Image image, int source) {
    state.unsaved_instance = state.unsaved_key = state.unsaved_version = 0;
    for (int key = 0; key < kKeyCount; ++key) {
      if (image.changes[key] == 0) continue;
      const int owner = FindOwner(image, key);
      if (owner >= 0) {
        image.index[IS_MUTANT("write_ignores_cursor") ? owner : FindInstance(image, owner, key)][key] =
            image.changes[key];
      }
      image.changes[key] = 0;
    }
    if (source >= 0) {
      const int key = image.cursors[source]++;
      if (const int owner = FindOwner(image, key); owner >= 0 && OwnsKey(source, key)) {
        Image later_sources = image;
        later_sources.sources &= ~((2 << source) - 1);
        const int instance = FindInstance(later_sources, owner, key);
        if (IS_MUTANT("cursor_precedes_records")) {
          state.unsaved_instance = instance, state.unsaved_key = key, state.unsaved_version = image.index[source][key];
        } else {
          image.index[instance][key] = image.index[source][key];
        }
      }
      if (image.cursors[source] == kKeyCount) {
        image.sources &= ~(1 << source);
        image.cursors[source] = 0;
        std::memset(image.index[source], 0, kKeyCount);
      }
    }
    if (image.sources == 0 && image.unknown_counts != 0) {
      image.unknown_counts = 0;
      if (image.expected[kMissingKey] == 1) image.missing_groups = 1 << FindOwner(image, kMissingKey);
    }
    state.checkpoint = image;
    std::memset(state.journal, 0, sizeof(state.journal));
    state.journal_length = state.synced_length = 0;
    return state;
  }

  // Whether garbage collection finds a record for `version` of `key`, whose segment names `written_group`.
  static bool IsPayloadLive(const Image& image, int written_group, int key, int version) {
    int owner = FindOwner(image, key);
    if (IS_MUTANT("collector_uses_written_group") && owner != written_group) owner = -1;
    if (IS_MUTANT("collector_descends_one_level") && owner != written_group && GetParent(owner) != written_group)
      owner = -1;
    return owner >= 0 && LookUpVersion(image, owner, key) == version;
  }

  template <typename Visitor>
  void VisitSuccessors(const State& state, Visitor visit) const {
    const Image image = ReplayJournal(state, state.journal_length);
    const auto add_operation = [&](State next, const char* action, Kind kind, int group, int key = 0, int version = 0) {
      next.journal[next.journal_length++] = {kind, Byte(group), Byte(key), Byte(version)};
      visit(next, MakeAction(action, group, key));
    };
    for (int group = 0; group < kGroupCount && state.journal_length < kMaxJournalLength; ++group) {
      if (!HasBit(image.groups, group)) continue;
      const bool has_tail = HasBit(image.tails, group);
      if (group <= 1) add_operation(state, "fork %d", kFork, group);
      if (group != 0) add_operation(state, "delete group %d", kDeleteGroup, group);
      if (has_tail) add_operation(state, "apply tail %d", kApplyTail, group);
      if (has_tail) add_operation(state, "truncate tail %d", kTruncateTail, group);
      // The sibling that does not own the blob's key has no put of it in its tail.
      if (HasBit(image.claims, group) && !(has_tail && OwnsKey(group, kBlobKey))) {
        add_operation(state, "release blob %d", kReleaseBlob, group);
      }
      for (int key = 0; key < kKeyCount && state.put_budget != 0; ++key) {
        if (!OwnsKey(group, key) || (has_tail && key == kBlobKey)) continue;
        State next = state;
        const int version = 1 + next.put_budget--;
        next.payload_groups[key][version] = 1 + group;
        add_operation(next, "put %d %d", kPut, group, key, version);
      }
    }
    if (state.synced_length < state.journal_length) {
      State next = state;
      ++next.synced_length;
      visit(next, MakeAction("sync one operation"));
    }
    if (state.crash_budget != 0) {
      State next = state;
      --next.crash_budget;
      while (next.journal_length > next.synced_length) next.journal[--next.journal_length] = {};
      next.unsaved_instance = next.unsaved_key = next.unsaved_version = 0;
      visit(next, MakeAction("crash"));
    }
    visit(WriteCheckpoint(state, image, -1), MakeAction("checkpoint"));
    for (int source = 0; source < kGroupCount; ++source) {
      if (!HasBit(image.sources, source)) continue;
      visit(WriteCheckpoint(state, image, source), MakeAction("checkpoint, and move one key of %d", source));
      break;  // Only the oldest source moves.
    }
    // A segment is deleted by the checkpoint that follows its collection.
    for (int key = 0; key < kKeyCount; ++key) {
      for (int version = 1; version < 4; ++version) {
        const int written_group = state.payload_groups[key][version] - 1;
        if (written_group < 0 || IsPayloadLive(image, written_group, key, version)) continue;
        State next = WriteCheckpoint(state, image, -1);
        next.payload_groups[key][version] = 0;
        visit(next, MakeAction("collect key, version %d %d", key, version));
      }
    }
    if (state.has_blob_file && ReplayJournal(state, state.synced_length).is_blob_released) {
      State next = state;
      next.has_blob_file = 0;
      visit(next, MakeAction("remove the blob file"));
    }
  }

  // Counts the entries for `key` in a scan of the index by `group`.
  static int CountScannedEntries(const Image& image, int group, int key) {
    if (!OwnsKey(group, key) && !IS_MUTANT("scan_ignores_range")) return 0;
    int count = 0;
    for (int instance = 0; instance <= group; ++instance) {
      const bool is_source = HasBit(image.sources, instance) && IsAncestorOrSelf(instance, group);
      if (is_source && key < image.cursors[instance] && !IS_MUTANT("scan_ignores_cursor")) continue;
      count += (is_source || instance == group) && image.index[instance][key] != 0;
    }
    return count;
  }

  const char* FindViolation(const State& state) const {
    const Image image = ReplayJournal(state, state.journal_length);
    for (int group = 0; group < kGroupCount; ++group) {
      if (!HasBit(image.groups, group)) continue;
      for (int key = 0; key < kKeyCount; ++key) {
        const bool is_owner = OwnsKey(group, key);
        if (is_owner && LookUpVersion(image, group, key) != image.expected[key]) return "wrong_lookup";
        if (CountScannedEntries(image, group, key) != is_owner) return "wrong_scan";
        if (!is_owner) continue;
        const int version = image.expected[key];
        if (key == kMissingKey && version == 1) {
          if (!HasBit(image.missing_groups | image.unknown_counts, group)) return "false_completeness";
        } else if (version == kBlobVersion ? !state.has_blob_file : state.payload_groups[key][version] == 0) {
          return "lost_payload";
        }
      }
      if (HasBit(image.expected_claims, group) && !state.has_blob_file) return "lost_blob";
    }
    return nullptr;
  }

  // Both forks are separated, and the blob's put is applied.
  bool IsGoal(const State& state) const {
    return state.checkpoint.groups == 0b11100 && state.checkpoint.sources == 0 && state.checkpoint.is_blob_used;
  }
};

}  // namespace

int main(int argument_count, char** argument_values) {
  Arguments arguments(argument_count, argument_values);
  const StoreModel model{Byte(arguments.TakeInteger("puts", 0)), Byte(arguments.TakeInteger("crashes", 0))};
  if (model.put_budget > 2) return std::fprintf(stderr, "puts must be at most 2\n"), 2;
  return SearchSplitModel(model, arguments);
}
