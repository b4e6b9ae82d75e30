#pragma once

#include <string>
#include <vector>

#include "client/feed/feed_cursor.h"
#include "kaskade/changes.h"

namespace kaskade {

// The saved state of a ChangeStream, and the conversion of feed pages into its changes. No I/O.
struct ChangeCursor {
  struct Group {
    FeedCursor feed;
    bool is_rescanning = false;
    // It has yet to take a page. Its start, if `feed` has one, is from a status, and so lacks the last request.
    bool skips_existing = false;
  };

  // `scope` names the cluster and what the client may see of it.
  static Result<ChangeCursor> Open(const ChangeOptions& options, std::string scope);
  static std::optional<ChangeCursor> Deserialize(std::string_view bytes);
  std::string Serialize() const;

  // Makes the cursor that follows `changes` one to store before their effects: it repeats them, but still needs a
  // history that contains them. Returns the rescans and losses that the consumer must store with it, and repeat first.
  std::vector<Change> RewindBefore(const std::vector<Change>& changes);

  // Rule F5: gives `groups` the sorted `ranges`. One that unites several of theirs is of an abandoned split, and adds a
  // loss to `changes`. Fails, and changes nothing, if any other does not lie within one of theirs.
  Status SetRanges(const std::vector<HashRange>& ranges, std::vector<Change>& changes);
  // Adds what `page` shows to `changes`. Returns whether the cursor of `group` has changed.
  bool HandlePage(Group& group, const FeedPage& page, std::vector<Change>& changes) const;
  // Starts `group` again at index 0 of `lineage`, and adds a change of `kind` for its range.
  static void ResetGroup(Group& group, Epoch lineage, Change::Kind kind, std::vector<Change>& changes);

  std::string scope;
  std::string prefix;
  std::vector<Group> groups;  // They partition the hashes, in order.
  Epoch map_epoch = 0;        // Of a map with those ranges.
};

}  // namespace kaskade
