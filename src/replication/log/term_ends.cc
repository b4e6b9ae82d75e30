#include "replication/log/term_ends.h"

#include "store/group_mark.h"

namespace kaskade {
namespace {

constexpr GroupMark<std::vector<LogPosition>> kTermEnds{kTermEndsKind};

}  // namespace

std::vector<LogPosition> LoadTermEnds(Store& store, GroupId group, LogPosition first_result) {
  std::vector<LogPosition> term_ends = kTermEnds.Load(store, group).value_or(std::vector<LogPosition>());
  // A crash may have kept the record, and lost the mutation that drops those results.
  std::erase_if(term_ends,
                [&](LogPosition end) { return end.term >= first_result.term || end.index >= first_result.index; });
  return term_ends;
}

void SaveTermEnds(Store& store, GroupId group, std::vector<LogPosition> term_ends) {
  if (term_ends.empty()) return kTermEnds.Erase(store, group);
  if (term_ends.size() > kMaxTermEndCount) term_ends.erase(term_ends.begin(), term_ends.end() - kMaxTermEndCount);
  kTermEnds.Save(store, group, term_ends);
}

}  // namespace kaskade
