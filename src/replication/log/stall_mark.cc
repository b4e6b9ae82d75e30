#include "replication/log/stall_mark.h"

#include "base/codec.h"
#include "base/instrumentation.h"

namespace kaskade {
namespace {

// The metadata of a mark. Other no-ops have none.
struct MarkContent {
  Member primary;
  LogIndex commit_index = 0;
};

}  // namespace

LogIndex StallMark::GetCountedIndex() const {
  const LogIndex durable_index = replica_.log.durable_index();
  if (durable_index > mark_index_ || KASKADE_PLANTED_BUG("count_copy_behind_stall_mark")) return durable_index;
  return std::min(durable_index, marked_commit_index_);
}

std::optional<LogEntry> StallMark::Poll(LogIndex acknowledged_index) {
  const GroupLog& log = replica_.log;
  if (acknowledged_index > log.commit_index() || log.durable_index() <= log.commit_index()) {
    mark_time_ = kNever;
    return EndsLog() && acknowledged_index > log.commit_index() ? std::optional(LogEntry{}) : std::nullopt;
  }
  if (std::exchange(stalled_commit_index_, log.commit_index()) != log.commit_index() || mark_time_ == kNever) {
    mark_time_ = replica_.now() + replica_.options().resend_interval;
  }
  if (replica_.now() < GetDeadline()) return std::nullopt;
  KASKADE_COVER("primary: mark a stall");
  mark_index_ = log.last().index + 1;
  marked_commit_index_ = log.commit_index();
  return LogEntry{.record = {.metadata = Encode(MarkContent{replica_.context.self, marked_commit_index_})}};
}

bool ProvesCopyUncounted(const LogEntry& last_entry, Member owner, LogPosition position) {
  if (last_entry.record.kind != EntryKind::kNoop || last_entry.term() != GetTerm(position)) return false;
  const std::optional<MarkContent> mark = Decode<MarkContent>(last_entry.record.metadata);
  return mark && mark->primary == owner && position.index > mark->commit_index;
}

}  // namespace kaskade
