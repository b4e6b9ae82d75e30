#include "replication/catch_up/skip_mark.h"

#include <string>

#include "store/group_mark.h"

namespace kaskade {

void MarkSkippedRecord(Replica& replica, LogPosition position) {
  if (FindSkipMark(replica) == position) return;
  kSkipMarkKind.Write(replica.context.store, replica.group, Encode(position));
}

void AdvanceSkipMark(Replica& replica, LogPosition position) {
  if (const std::optional<LogPosition> mark = FindSkipMark(replica); mark && mark->index <= position.index)
    MarkSkippedRecord(replica, {position.term, position.index + 1});
}

void ClearSkipMark(Replica& replica) { kSkipMarkKind.Erase(replica.context.store, replica.group); }

std::optional<LogPosition> FindSkipMark(const Replica& replica) {
  const std::optional<std::string> encoded = kSkipMarkKind.Read(replica.context.store, replica.group);
  if (!encoded) return std::nullopt;
  // A mark that cannot be decoded leaves only the log as evidence.
  const LogPosition last = replica.log.last();
  const LogPosition position = Decode<LogPosition>(*encoded).value_or(LogPosition{last.term, last.index + 1});
  return position.index > last.index ? std::optional(position) : std::nullopt;
}

}  // namespace kaskade
