#include "replication/log/term_ends.h"

#include <string>

#include "base/codec.h"
#include "store/local_record.h"

namespace kaskade {
namespace {

constexpr LogIndex kFirstRecordIndex = LogIndex{1} << 33;  // Above those of the skip marks.

std::string MakeRecordKey(GroupId group) { return "terms " + std::to_string(group); }

bool MayChangeObject(StatusCode result) {
  return result != StatusCode::kNotFound && result != StatusCode::kConditionFailed;
}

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
  std::vector<LogPosition> pending_positions;  // Of the requests since the last one that may have changed an object.
  const auto add_request = [&](LogPosition request_position, bool may_change_object) {
    pending_positions.push_back(request_position);
    if (!may_change_object) return;
    for (const LogPosition position : pending_positions) {
      if (!positions.empty() && positions.back().term == position.term) positions.pop_back();
      positions.push_back(position);
    }
    pending_positions.clear();
  };
  const bool has_all_results = stored.snapshot.result_horizon_unix_us == 0;
  // The first result bounds the expired requests, which may have changed objects.
  if (!has_all_results && !results.empty()) add_request(results.front().position, /*may_change_object=*/true);
  for (const RequestResult& result : results) add_request(result.position, MayChangeObject(result.result));
  for (const LogEntry& entry : stored.tail) {
    if (entry.request != RequestId{}) add_request(entry.record.position, MayChangeObject(entry.result));
  }
  if (positions.empty() && has_all_results) return {kHistoryStart};
  return positions;
}

void SaveTermEnds(Store& store, GroupId group, std::vector<LogPosition> term_ends) {
  if (term_ends.empty()) return EraseLocalRecord(store, MakeRecordKey(group));
  if (term_ends.size() > kMaxTermEndCount) term_ends.erase(term_ends.begin(), term_ends.end() - kMaxTermEndCount);
  WriteLocalRecord(store, MakeRecordKey(group), kFirstRecordIndex + group, Encode(term_ends));
}

}  // namespace kaskade
