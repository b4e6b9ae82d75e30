#include "recovery/skip_mark.h"

#include <string>

#include "base/codec.h"

namespace kaskade {
namespace {

std::string MakeMarkKey(GroupId group) { return "skipped " + std::to_string(group); }

}  // namespace

void MarkSkippedRecord(Replica& replica, LogPosition position) {
  if (FindSkipMark(replica) == position) return;
  Store& store = replica.context.store;
  // A new version replaces the mark in one mutation.
  const std::optional<StoredObject> stored = store.Lookup(kStopRecordGroup, MakeMarkKey(replica.group));
  const uint64_t version = stored ? stored->record.position.term + 1 : 1;
  // The records of a group need distinct indexes, and the stop record has index 1.
  store.InstallRecord(kStopRecordGroup,
                      {.position = {version, LogIndex{replica.group} + 2},
                       .kind = EntryKind::kPut,
                       .key = MakeMarkKey(replica.group),
                       .metadata = Encode(position)},
                      /*replace_newer=*/true);
}

void AdvanceSkipMark(Replica& replica, LogPosition position) {
  if (const std::optional<LogPosition> mark = FindSkipMark(replica); mark && mark->index <= position.index)
    MarkSkippedRecord(replica, {position.term, position.index + 1});
}

void ClearSkipMark(Replica& replica) {
  Store& store = replica.context.store;
  const std::string key = MakeMarkKey(replica.group);
  if (store.Lookup(kStopRecordGroup, key)) store.EraseRecord(kStopRecordGroup, key);
}

std::optional<LogPosition> FindSkipMark(const Replica& replica) {
  const std::optional<StoredObject> stored = replica.context.store.Lookup(kStopRecordGroup, MakeMarkKey(replica.group));
  if (!stored) return std::nullopt;
  // A mark that cannot be decoded leaves only the log as evidence.
  const LogPosition last = replica.log.last();
  const LogPosition position =
      Decode<LogPosition>(stored->record.metadata).value_or(LogPosition{last.term, last.index + 1});
  return position.index > last.index ? std::optional(position) : std::nullopt;
}

}  // namespace kaskade
