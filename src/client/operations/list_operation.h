#pragma once

#include <list>
#include <map>
#include <string>
#include <vector>

#include "client/client_context.h"
#include "wire/common_prefix.h"

namespace kaskade {

// Produces one page of a listing by merging sorted streams, one for each node that leads groups.
//
// Keys spread evenly over the groups, so a stream is asked for little more than its expected share of the page, and is
// continued only if the page may still need its next keys. The groups of a stream that fails are assigned again.
// If it keeps failing, each of its groups gets a stream of its own, so that a timeout can name an unavailable one.
// Rule T: the map may lag behind a takeover, so the operation asks the other voters of such groups for their rows.
class ListOperation final : public ClientOperation {
 public:
  // Requires: `options` is valid.
  ListOperation(ClientContext& context, ListOptions options, std::string delimiter, Callback<Result<ListPage>> done);

  void HandleReply(ListReply&& reply) override;
  void HandleReply(ReadReply&& reply) override;
  bool HandleDisconnect(NodeId node) override;
  void Advance() override;
  void Fail(const Status& cause) override;

 private:
  struct Stream {
    NodeId GetPeerNode() const { return relay != kNoNode ? relay : node; }
    bool IsFailing() const;

    NodeId node = kNoNode;
    NodeId relay = kNoNode;  // The latest voter that has relayed a request since its latest progress.
    std::vector<GroupId> groups;
    std::string cursor;  // All its entries through that of this key are merged.
    uint32_t limit = 0;
    uint64_t tag = 0;  // Of the request in flight.
    uint32_t failure_count = 0;
    TimePoint next_send_time = TimePoint::min();
    TimePoint wait_time = kNever;  // Of its first attempt since its latest progress.
    TimePoint next_check_time = kNever;
    uint32_t check_count = 0;
    TimePoint first_failure_time = kNever;  // Since its latest progress.
    Duration failure_duration{};            // From then to its latest failure.
  };
  using StreamIterator = std::list<Stream>::iterator;

  struct RowRequest {
    uint64_t tag = 0;          // A group keeps it.
    NodeId primary = kNoNode;  // At the latest request.
  };

  CommonPrefixRule GetRule() const { return {options_.prefix, delimiter_}; }
  void SplitByPrimary(const Stream& stream);
  bool IsNeeded(const Stream& stream) const;
  void SendRequest(StreamIterator stream);
  void EndPageIfCostly(const Stream& stream);
  TimePoint UpdateReceiveTime(const Stream& stream);
  void CheckPrimary(Stream& stream);
  void RequestRow(GroupId group, uint32_t attempt_count);
  void RecordFailure(Stream& stream);
  void ExtendFailure(Stream& stream) const;
  void SplitByGroup(const Stream& stream);
  void Finish();

  ListOptions options_;
  std::string delimiter_;
  Callback<Result<ListPage>> done_;
  bool started_ = false;
  Epoch map_epoch_ = 0;  // At the latest scan of the streams, or 0 if a primary has changed since.
  TimePoint progress_time_;
  TimePoint receive_time_ = TimePoint::min();    // Of the latest bytes of an incomplete message from an awaited node.
  TimePoint next_scan_time_ = TimePoint::min();  // Before this time no stream needs attention.
  std::list<Stream> streams_;
  std::map<uint64_t, StreamIterator> streams_by_tag_;
  std::map<GroupId, RowRequest> row_requests_;
  std::map<uint64_t, GroupId> groups_by_row_tag_;
  std::map<std::string, ObjectRecord, std::less<>> records_;  // The lowest entries so far by name, at most the limit.
  size_t duplicate_count_ = 0;                                // Records for a common prefix that already had one.
  bool truncated_ = false;
};

}  // namespace kaskade
