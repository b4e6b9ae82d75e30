#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "client/client_context.h"
#include "client/overload.h"
#include "wire/common_prefix.h"

namespace kaskade {

// Produces one page of a listing by merging sorted streams, one for each node that leads groups.
//
// Keys spread evenly over the groups, so a stream is asked for little more than its expected share of the page. Once
// all have answered, those continue whose next keys the page may still need. Groups follow their primary to a new
// stream. The map may lag behind a takeover, so a stream whose node is silent or refuses asks the other voters for
// rows. ListScheduler decides when the operation starts and when each request leaves.
class ListOperation final : public ClientOperation, private ListTicket {
 public:
  // With a delimiter, a truncated page has at least this many entries, unless the limit is lower.
  static constexpr uint32_t kMinDelimitedCount = 100;

  // Lists `groups`, or if that is empty all that `options` names. Requires: `options` is valid.
  ListOperation(ClientContext& context, TimePoint deadline, ListOptions options, std::string delimiter,
                std::vector<GroupId> groups, Callback<Result<ListPage>> done);

  void HandleReply(ListReply&& reply) override;
  void HandleReply(ReadReply&& reply) override;
  bool HandleDisconnect(NodeId node) override;
  void HandleSplit() override;
  void Advance() override;
  void Fail(const Status& cause) override;

  // Returns whether it waits behind other listings, and has sent nothing.
  bool IsQueued() const { return phase_ == Phase::kQueued; }

  // Both return the start of an error message. The first returns nothing unless a group is known to be unavailable,
  // or has not answered a relayed request for `relay_timeout`.
  std::optional<std::string> DescribeUnavailableGroup(Duration relay_timeout) const;
  std::string DescribeWait() const;

 private:
  using StreamId = uint64_t;

  // What remains to be listed of some groups.
  struct Range {
    NodeId primary = kNoNode;
    std::vector<GroupId> groups;
    std::string cursor;  // All their entries through that of this key are merged.
    uint32_t limit = 0;
  };

  // The attempts of a stream since its latest progress.
  struct Attempts {
    NodeId relay = kNoNode;  // The latest voter that has relayed one.
    uint32_t failure_count = 0;
    uint32_t row_request_count = 0;
    // A request names at most this many groups. Lasting refusals halve it, until it isolates an unavailable group.
    size_t max_group_count = SIZE_MAX;
    TimePoint start_time = kNever;  // Of the first one on the current route.
    TimePoint next_check_time = kNever;
    TimePoint ping_time = kNever;  // Of a ping since which the node has been silent.
    TimePoint first_refusal_time = kNever;
    Duration refusal_duration{};  // From the first to the latest refusal.
    Duration silence{};           // Of the node, at the latest check.
  };

  struct Stream final : ListTicket, Range {
    Stream(ListOperation& owner, StreamId stream_id, Range range)
        : Range(std::move(range)), operation(owner), id(stream_id) {}

    void HandleAdmission() override;
    NodeId GetPeerNode() const { return attempts.relay != kNoNode ? attempts.relay : primary; }
    size_t GetRequestedCount() const { return std::min(groups.size(), attempts.max_group_count); }
    Duration GetFailureDuration() const { return std::max(attempts.refusal_duration, attempts.silence); }

    ListOperation& operation;
    const StreamId id;
    Attempts attempts;
    uint64_t tag = 0;                             // Of the request in flight.
    TimePoint next_send_time = TimePoint::min();  // kNever while it waits for the scheduler.
    TimePoint wake_time = kNever;                 // Its key in `timers_`.
    bool is_admitted = false;
  };

  enum class Phase : uint8_t { kNew, kQueued, kAdmitted, kRunning };

  void HandleAdmission() override;
  CommonPrefixRule GetRule() const { return {options_.prefix, delimiter_}; }

  Stream& AddStream(Range&& range);
  void RemoveStream(Stream& stream);
  void SetWakeTime(Stream& stream, TimePoint time);
  void UpdateWakeTime(Stream& stream);
  void AddStreamsByPrimary(const Range& range, const Attempts& attempts);
  void WakeStreamsAfterMapChange();
  void AdvanceStream(Stream& stream);
  void ContinueRange(Range range);

  bool IsNeeded(const Range& range) const;
  void EndPageIfCostly(const Range& range);
  void MergeRecords(std::vector<ObjectRecord>& records);

  void SendRequest(Stream& stream);
  TimePoint UpdateReceiveTime(const Stream& stream);
  void CheckPrimary(Stream& stream);
  void RequestRow(GroupId group, uint32_t attempt_count);
  void RecordRefusal(Stream& stream);
  void ScheduleRetry(Stream& stream);

  const Stream& FindLongestFailure() const;
  void Complete(Result<ListPage> result);
  void Finish();

  ListOptions options_;
  std::string delimiter_;
  std::vector<GroupId> groups_;
  Callback<Result<ListPage>> done_;
  Phase phase_ = Phase::kNew;
  Epoch map_epoch_ = 0;  // When the streams were last woken for it, or 0 if a voter has sent a row since.
  TimePoint next_map_check_time_ = TimePoint::min();
  TimePoint progress_time_;
  TimePoint receive_time_ = TimePoint::min();  // Of the latest bytes of an incomplete message from an awaited node.
  StreamId last_stream_id_ = 0;
  std::map<StreamId, Stream> streams_;
  std::map<uint64_t, Stream*> streams_by_tag_;
  std::set<std::pair<TimePoint, StreamId>> timers_;
  std::vector<Range> truncated_ranges_;                       // They wait until `streams_` is empty.
  std::map<std::string, ObjectRecord, std::less<>> records_;  // The lowest entries so far by name, at most the limit.
  size_t duplicate_count_ = 0;                                // Records for a common prefix that already had one.
  bool truncated_ = false;
};

}  // namespace kaskade
