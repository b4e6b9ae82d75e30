#include "replication/catch_up/skip_mark.h"

#include <string>

#include "base/codec.h"
#include "store/local_record.h"

namespace kaskade {
namespace {

std::string MakeMarkKey(GroupId group) { return "skipped " + std::to_string(group); }

}  // namespace

void MarkSkippedRecord(Replica& replica, LogPosition position) {
  if (FindSkipMark(replica) == position) return;
  WriteLocalRecord(replica.context.store, MakeMarkKey(replica.group), LogIndex{replica.group} + 2, Encode(position));
}

void AdvanceSkipMark(Replica& replica, LogPosition position) {
  if (const std::optional<LogPosition> mark = FindSkipMark(replica); mark && mark->index <= position.index)
    MarkSkippedRecord(replica, {position.term, position.index + 1});
}

void ClearSkipMark(Replica& replica) { EraseLocalRecord(replica.context.store, MakeMarkKey(replica.group)); }

std::optional<LogPosition> FindSkipMark(const Replica& replica) {
  const std::optional<std::string> encoded = ReadLocalRecord(replica.context.store, MakeMarkKey(replica.group));
  if (!encoded) return std::nullopt;
  // A mark that cannot be decoded leaves only the log as evidence.
  const LogPosition last = replica.log.last();
  const LogPosition position = Decode<LogPosition>(*encoded).value_or(LogPosition{last.term, last.index + 1});
  return position.index > last.index ? std::optional(position) : std::nullopt;
}

}  // namespace kaskade
