#pragma once

// Rule F1: how a consumer reads the groups' compacted logs from any voter, from cluster version 2 on. Nodes keep no
// cursor of a consumer. No request causes a sync or a takeover, or counts as client traffic.

#include <algorithm>
#include <string>
#include <vector>

#include "map/hash_range.h"
#include "wire/client_messages.h"

namespace kaskade {

inline constexpr size_t kMaxFeedQueryCount = 1024;
inline constexpr size_t kMaxFeedPrefixCount = 1024;
inline constexpr uint32_t kMaxFeedPageRecordCount = 4096;

// The newest record, without its payload, of each key that was last changed after `after_index` and through
// `through_index`, as of `applied`. A page never ends inside an index.
struct FeedPage {
  GroupId group = 0;
  HashRange range;
  Epoch lineage = 0;
  LogPosition applied;
  LogIndex purge_horizon = 0;  // The page may lack the deletes through this index.
  LogIndex after_index = 0;
  LogIndex through_index = 0;  // At most `applied.index`, so it is below `after_index` if this voter lags.
  // In index order; several may share an index. They include the keys of map/retained_key.h.
  std::vector<ObjectRecord> records;
  bool is_truncated = false;  // It ends at a limit of size or work, before `applied` and the query's `through`.
  uint64_t unix_us = 0;       // The wall clock of the node, in a FeedPageReply.
  LogPosition last_request;   // The newest committed request through `applied`, or index 0.
  // Rule F6. The query's `source` if its term is below that of `applied`, and whether the voter cannot prove that it
  // is of this history.
  LogPosition checked_source;
  bool has_forked = false;
};

// A key of an entry that a voter holds and has not applied.
struct TailKey {
  LogIndex index = 0;
  std::string key;

  bool operator==(const TailKey&) const = default;
};

// One voter's half of a pair read of a whole group. See IsFeedPair.
struct FeedStatus {
  GroupId group = 0;
  bool is_eligible = false;  // It is a voter of `row_version` and may answer reads. If not, the later fields are empty.
  bool is_primary = false;
  RowVersion row_version = 0;
  VoterSet pending_voters;
  Epoch lineage = 0;
  LogIndex applied_index = 0;
  LogIndex last_index = 0;
  // Each change in this voter's log is at or below this index, or in `tail`. It exceeds `applied_index` only if the
  // tail is too long to be sent whole.
  LogIndex required_index = 0;
  std::vector<TailKey> tail;
  uint64_t applied_term = 0;
  Extension<uint64_t> last_term;  // Of the entry at `last_index`, unless it is `applied_term`.

  bool operator==(const FeedStatus&) const = default;
};

// Names the statuses of all groups of one node at one time. A later one compares higher.
struct FeedToken {
  Incarnation incarnation = 0;
  uint64_t sequence = 0;

  auto operator<=>(const FeedToken&) const = default;
};

// Asks a node what has changed since `since` in its groups that IsGroupInRange. It answers in the same turn of its
// event loop, without the disk. If nothing has changed, both messages have about 30 bytes, and it visits no group.
struct FeedPollRequest {
  uint64_t tag = 0;
  HashRange range;
  FeedToken since;  // Of an earlier reply of this node for the same `range`, or zero.
};

struct FeedPollReply {
  ReplyHeader header;  // Without a row.
  Member member;
  FeedToken token;
  // If set, `statuses` has all of the node's groups in the range. Otherwise the omitted ones are as of `since`.
  bool is_snapshot = false;
  std::vector<FeedStatus> statuses;
  // For groups that the node leads, what it has applied since `since`, as far as that is cheap. They usually continue
  // the consumer's cursor. Where that stays behind a status, the consumer sends a FeedPageRequest.
  std::vector<FeedPage> pages;
};

struct FeedQuery {
  GroupId group = 0;
  LogIndex after_index = 0;
  std::optional<LogPosition> through;  // The page ends before the first record with a higher position.
  // Rule F6: `applied` and `last_request` of the newest page that the consumer has taken.
  LogPosition source;
  LogPosition last_request;
};

// Which records the pages contain. A page's `through_index` advances past the others too.
struct FeedFilter {
  bool Matches(const ObjectRecord& record) const {
    if (omits_tombstones && record.kind != EntryKind::kPut) return false;
    const auto next = std::ranges::upper_bound(prefixes, record.key);
    return prefixes.empty() || (next != prefixes.begin() && record.key.starts_with(*std::prev(next)));
  }

  std::vector<std::string> prefixes;  // Sorted, and none is a prefix of another. Empty for all keys.
  bool omits_tombstones = false;
};

// Asks for one page of each group. It waits for the time budget that it shares with listings, and for the disk. All
// pages together hold about 1 MiB at most, so later ones may be truncated and empty.
struct FeedPageRequest {
  uint64_t tag = 0;
  std::vector<FeedQuery> queries;
  // Of the records that it scans for each page, unless one index has more. The node lowers it to 256 by default. 0 asks
  // for `applied` alone.
  uint32_t limit = 0;
  FeedFilter filter;
};

struct FeedPageReply {
  ReplyHeader header;  // Without a row. kOverloaded if too many requests wait.
  // In any order. A group has none unless the node is an eligible voter of it and is not catching up.
  std::vector<FeedPage> pages;
};

}  // namespace kaskade
