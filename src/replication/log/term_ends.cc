#include "replication/log/term_ends.h"

#include <string>

#include "base/codec.h"
#include "store/local_record.h"

namespace kaskade {
namespace {

constexpr LogIndex kFirstRecordIndex = LogIndex{1} << 33;  // Above those of the skip marks.

std::string MakeRecordKey(GroupId group) { return "terms " + std::to_string(group); }

}  // namespace

std::vector<LogPosition> LoadTermEnds(Store& store, GroupId group, LogPosition first_result) {
  const std::string encoded = ReadLocalRecord(store, MakeRecordKey(group)).value_or("");
  std::vector<LogPosition> term_ends = Decode<std::vector<LogPosition>>(encoded).value_or(std::vector<LogPosition>());
  // A crash may have kept the record, and lost the mutation that drops those results.
  std::erase_if(term_ends,
                [&](LogPosition end) { return end.term >= first_result.term || end.index >= first_result.index; });
  return term_ends;
}

void SaveTermEnds(Store& store, GroupId group, std::vector<LogPosition> term_ends) {
  if (term_ends.empty()) return EraseLocalRecord(store, MakeRecordKey(group));
  if (term_ends.size() > kMaxTermEndCount) term_ends.erase(term_ends.begin(), term_ends.end() - kMaxTermEndCount);
  WriteLocalRecord(store, MakeRecordKey(group), kFirstRecordIndex + group, Encode(term_ends));
}

}  // namespace kaskade
