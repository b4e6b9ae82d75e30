#include "consensus/divergence.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace kaskade {

bool MayHaveDiverged(const Replica& replica) {
  return replica.HasHistory() && GetTerm(replica.log.last()) != replica.row().term;
}

bool ContradictsCommits(const GroupLog& log, LogPosition position) {
  if (position.index > log.commit_index()) return false;
  return position.index >= log.base().index ? !log.Contains(position) : position.term > log.base().term;
}

bool ContradictsCommits(const GroupLog& log, LogPosition previous, std::span<const LogEntry> entries) {
  return ContradictsCommits(log, previous) || std::ranges::any_of(entries, [&](const LogEntry& entry) {
           return ContradictsCommits(log, entry.record.position);
         });
}

LogPosition GetLastRequest(const GroupLog& log) {
  return log.results().results().empty() ? LogPosition() : log.results().results().back().position;
}

RequestPresence FindRequestInHistory(const GroupSnapshot& snapshot, LogPosition position) {
  const auto is_descendant = [&](const RequestResult& result) {
    return result.position.term == position.term && result.position.index >= position.index;
  };
  if (position.index == 0 || std::ranges::any_of(snapshot.results, is_descendant)) return RequestPresence::kPresent;
  // The list omits no term after its first element.
  const bool covers_position = !snapshot.results.empty() && snapshot.results.front().position < position;
  return covers_position ? RequestPresence::kAbsent : RequestPresence::kUnknown;
}

void MarkDiverged(Replica& replica) {
  GroupLog& log = replica.log;
  const LogPosition applied = log.GetPosition(log.commit_index());
  spdlog::warn("group {} has continued without the entries that this store committed through term {} index {}",
               replica.group, applied.term, applied.index);
  log.InstallSnapshot({.applied = applied, .lineage = kDamagedLineage});
  replica.ClearAcknowledgement();
}

}  // namespace kaskade
