#include "client/feed/change_cursor.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/status.h"
#include "client/object_codec.h"
#include "map/group_local_key.h"
#include "map/retained_key.h"

namespace kaskade {
namespace {

constexpr uint32_t kCursorFormat = 1;

struct CursorEnvelope {
  uint32_t format = 0;
  uint32_t crc32c = 0;  // Of `body`.
  std::string body;
};

Change MakeRangeChange(Change::Kind kind, HashRange range) {
  return {.kind = kind, .first_hash = range.first, .last_hash = range.last};
}

auto FindGroup(std::vector<ChangeCursor::Group>& groups, uint32_t hash) {
  return std::ranges::lower_bound(groups, hash, {}, [](const auto& group) { return group.feed.range.last; });
}

// An object whose metadata is malformed must not stop the stream. A read of it reports the damage.
Change MakeObjectChange(const ObjectRecord& record) {
  if (record.kind == EntryKind::kDelete) return {Change::Kind::kDelete, {record.key, record.position}};
  Result<ObjectInfo> info = MakeObjectInfo(record.key, record);
  if (info.ok()) return {Change::Kind::kPut, *std::move(info)};
  return {Change::Kind::kPut, {record.key, record.position, record.size, record.crc32c, record.modified_unix_us}};
}

}  // namespace

Result<ChangeCursor> ChangeCursor::Open(const ChangeOptions& options, std::string scope) {
  if (options.prefix.size() > kMaxKeySize || options.page_size == 0) {
    return MakeError(StatusCode::kInvalidArgument, "the prefix exceeds {} bytes, or page_size is 0", kMaxKeySize);
  }
  if (options.cursor.empty()) {
    return ChangeCursor{std::move(scope), options.prefix, {{.skips_existing = options.skips_existing}}};
  }
  std::optional<ChangeCursor> cursor = Deserialize(options.cursor);
  if (!cursor) return Status(StatusCode::kInvalidArgument, "the cursor is damaged, or is not one of a change stream");
  if (cursor->scope != scope) {
    return MakeError(StatusCode::kInvalidArgument, "the cursor is for {:?}, and not for {:?}", cursor->scope, scope);
  }
  if (cursor->prefix != options.prefix) {
    return MakeError(StatusCode::kInvalidArgument, "the cursor is for the prefix {:?}, and not for {:?}",
                     cursor->prefix, options.prefix);
  }
  return *std::move(cursor);
}

std::optional<ChangeCursor> ChangeCursor::Deserialize(std::string_view bytes) {
  const std::optional<CursorEnvelope> envelope = Decode<CursorEnvelope>(bytes);
  const bool is_intact =
      envelope && envelope->format == kCursorFormat && envelope->crc32c == ComputeCrc32c(envelope->body);
  return is_intact ? Decode<ChangeCursor>(envelope->body) : std::nullopt;
}

std::string ChangeCursor::Serialize() const {
  std::string body = Encode(*this);
  const uint32_t crc32c = ComputeCrc32c(body);
  return Encode(CursorEnvelope{kCursorFormat, crc32c, std::move(body)});
}

// A group's `source` stays, so the result is the cursor of a scan whose latest page ended before those changes.
std::vector<Change> ChangeCursor::RewindBefore(const std::vector<Change>& changes) {
  std::vector<Change> resets;
  for (const Change& change : changes) {
    const bool is_object = change.kind == Change::Kind::kPut || change.kind == Change::Kind::kDelete;
    const bool is_reset = change.kind == Change::Kind::kRescan || change.kind == Change::Kind::kLoss;
    const auto hash = static_cast<uint32_t>(GetKeyHash(change.object.key) >> 32);
    const HashRange range = is_object ? HashRange{hash, hash} : HashRange{change.first_hash, change.last_hash};
    if (is_reset) resets.push_back(change);
    for (auto group = FindGroup(groups, range.first); group != groups.end(); ++group) {
      FeedCursor& feed = group->feed;
      if (feed.range.first > range.last) break;
      // Only a page can end a rescan, so the group must lag.
      const LogIndex index = is_object ? change.object.version.index : feed.source.index;
      const bool can_resume = !is_reset && index > 1;
      // At position 0, rule F3 does not report the purged deletes of keys that were shown before.
      if (is_object && !can_resume && feed.position != 0)
        resets.push_back(MakeRangeChange(Change::Kind::kRescan, feed.range));
      feed.position = can_resume ? std::min(feed.position, index - 1) : 0;
      group->is_rescanning |= !is_object || !can_resume;
    }
  }
  return resets;
}

Status ChangeCursor::SetRanges(const std::vector<HashRange>& ranges, std::vector<Change>& changes) {
  std::vector<Group> children;
  std::vector<Change> losses;
  for (const HashRange range : ranges) {
    const auto first = FindGroup(groups, range.first);
    const auto last = FindGroup(groups, range.last);
    if (last != groups.end() && first->feed.range.Contains(range)) {
      children.emplace_back(*first).feed = first->feed.MakeChild(range);
    } else if (last != groups.end() && range == HashRange{first->feed.range.first, last->feed.range.last}) {
      ResetGroup(children.emplace_back(Group{.feed = {range}}), /*lineage=*/0, Change::Kind::kLoss, losses);
    } else {
      return MakeError(StatusCode::kInvalidArgument, "the {} hash ranges of the cursor do not fit the {} groups",
                       groups.size(), ranges.size());
    }
  }
  groups = std::move(children);
  std::ranges::move(losses, std::back_inserter(changes));
  return {};
}

bool ChangeCursor::HandlePage(Group& group, const FeedPage& page, std::vector<Change>& changes) const {
  // Rule F6 cannot prove a start that is a no-op of an earlier term. The group is then one without a start.
  const bool may_lack_start = group.skips_existing && page.lineage == group.feed.lineage;
  const FeedStep step = group.feed.HandlePage(page);
  const bool has_taken_page = group.feed.source == page.applied && group.feed.last_request == page.last_request;
  if (has_taken_page || step.reset != FeedReset::kNone) group.skips_existing = false;
  if (step.reset != FeedReset::kNone) {
    const bool is_loss = step.reset == FeedReset::kLoss && !may_lack_start;
    changes.push_back(MakeRangeChange(is_loss ? Change::Kind::kLoss : Change::Kind::kRescan, page.range));
    group.is_rescanning = true;
  }
  for (const ObjectRecord& record : step.records) {
    if (record.key.starts_with(prefix) && !IsRetainedKey(record.key) && !IsStoredGroupLocalKey(record.key)) {
      changes.push_back(MakeObjectChange(record));
    }
  }
  if (group.is_rescanning && group.feed.position != 0 && group.feed.IsComplete()) {
    changes.push_back(MakeRangeChange(Change::Kind::kRescanEnd, page.range));
    group.is_rescanning = false;
  }
  return step.has_changed;
}

void ChangeCursor::ResetGroup(Group& group, Epoch lineage, Change::Kind kind, std::vector<Change>& changes) {
  changes.push_back(MakeRangeChange(kind, group.feed.range));
  group = {.feed = {.range = group.feed.range, .lineage = lineage}, .is_rescanning = true};
}

}  // namespace kaskade
