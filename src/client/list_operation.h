#pragma once

#include <list>
#include <map>
#include <string>
#include <vector>

#include "client/client_context.h"

namespace kaskade {

// Produces one page of a listing by merging sorted streams, one for each node that leads groups.
//
// Keys spread evenly over the groups, so a stream is asked for little more than its expected share of the page, and is
// continued only if the page may still need its next keys. The groups of a stream that fails are assigned again.
class ListOperation final : public ClientOperation {
 public:
  // Requires: `options` is valid.
  ListOperation(ClientContext& context, ListOptions options, Callback<Result<ListPage>> done);

  void HandleReply(ListReply&& reply) override;
  bool HandleDisconnect(NodeId node) override;
  void Advance() override;
  void Fail(const Status& cause) override;

 private:
  struct Stream {
    NodeId node = kNoNode;
    std::vector<GroupId> groups;
    std::string cursor;  // All its keys through this one are merged.
    uint32_t limit = 0;
    uint64_t tag = 0;  // Of the request in flight.
    uint32_t failure_count = 0;
    TimePoint next_send_time = TimePoint::min();
  };
  using StreamIterator = std::list<Stream>::iterator;

  void SplitByPrimary(const Stream& stream);
  bool IsNeeded(const Stream& stream) const;
  void SendRequest(StreamIterator stream);
  void RecordFailure(Stream& stream);
  void Finish();

  ListOptions options_;
  Callback<Result<ListPage>> done_;
  bool started_ = false;
  Epoch map_epoch_ = 0;
  TimePoint progress_time_;
  TimePoint next_scan_time_ = TimePoint::min();  // Before this time no stream needs attention.
  std::list<Stream> streams_;
  std::map<uint64_t, StreamIterator> streams_by_tag_;
  std::map<std::string, ObjectRecord> records_;  // The smallest keys so far, at most `options_.limit`.
  bool truncated_ = false;
};

}  // namespace kaskade
