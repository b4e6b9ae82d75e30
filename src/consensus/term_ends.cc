#include "consensus/term_ends.h"

#include <string>

#include "base/codec.h"
#include "consensus/local_record.h"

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

std::vector<LogPosition> ListLastRequests(Store& store, const StoredGroup& stored) {
  const std::vector<RequestResult>& results = stored.snapshot.results;
  std::vector<LogPosition> positions;
  if (!results.empty()) positions = LoadTermEnds(store, stored.group, results.front().position);
  const auto add_position = [&](LogPosition position) {
    if (!positions.empty() && positions.back().term == position.term) positions.pop_back();
    positions.push_back(position);
  };
  for (const RequestResult& result : results) add_position(result.position);
  for (const LogEntry& entry : stored.tail) {
    if (entry.request != RequestId{}) add_position(entry.record.position);
  }
  return positions;
}

void SaveTermEnds(Store& store, GroupId group, std::vector<LogPosition> term_ends) {
  if (term_ends.empty()) return EraseLocalRecord(store, MakeRecordKey(group));
  if (term_ends.size() > kMaxTermEndCount) term_ends.erase(term_ends.begin(), term_ends.end() - kMaxTermEndCount);
  WriteLocalRecord(store, MakeRecordKey(group), kFirstRecordIndex + group, Encode(term_ends));
}

}  // namespace kaskade
