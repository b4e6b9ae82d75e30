#pragma once

#include <deque>
#include <map>
#include <optional>
#include <variant>

#include "client/routing/map_cache.h"
#include "index/row_scan.h"
#include "index/slice_follower.h"

namespace kaskade {

// The state machine of an index server (docs/index-servers.md): no I/O, no threads, not thread-safe.
//
// A request waits for its round, then for the writes that precede the round's confirmation, and then for its scan.
class IndexServer final : public Actor {
 public:
  struct Counters {
    uint64_t page_count = 0;
    uint64_t refusal_count = 0;
    uint64_t tail_key_count = 0;
    Duration confirmation_time{};  // The sums over all pages.
    Duration scan_time{};
  };

  // `index` is what LoadIndex has returned for `store`. The tasks of `runner` must not outlive the result.
  IndexServer(const Clock& clock, Network& network, IndexOptions options, RowStore& store, TaskRunner& runner,
              StoredIndex index);

  void HandleMessage(PeerId sender, Message&& message) override;
  void HandleDisconnect(PeerId peer, const Status& cause) override;
  TimePoint Poll() override;

  // Not ok once the store has failed, or the slice has no group. The driver then ends the process.
  const Status& GetExitStatus() const { return exit_status_.ok() ? writer_.GetStatus() : exit_status_; }
  // Returns null until the server has a map of cluster version 2 or later.
  const SliceFollower* GetFollower() const { return follower_ ? &*follower_ : nullptr; }
  const IndexWriter& GetWriter() const { return writer_; }
  const Counters& GetCounters() const { return counters_; }

 private:
  struct Request {
    PeerId client;
    std::variant<IndexListRequest, IndexStatusRequest> body;
    TimePoint arrival_time;
    Round round = 0;
  };

  struct ReleasedScan {
    IndexWriter::Sequence sequence = 0;
    std::function<void()> start;
  };

  struct ScanClient {
    PeerId client;
    Message refusal;
  };

  void StartFollower();
  void AcceptRequest(PeerId client, Message&& message);
  void ReleaseRequest(Request&& request);
  void ReleaseListing(const Request& request, IndexListRequest&& body);
  void ReleaseStatus(const Request& request, const IndexStatusRequest& body);
  // Runs `scan` once the writes so far are in the store, and sends the reply that it returns.
  void ScheduleScan(ScanClient client, std::function<Result<Message>()> scan);
  bool IsStoreStalled() const { return scan_count_ != 0 && clock_.now >= store_deadline_; }
  // Refuses the requests of all scans if the store has stalled. Returns when to call it again.
  TimePoint ExpireScans();

  const Clock& clock_;
  Network& network_;
  const IndexOptions options_;
  RowStore& store_;
  TaskRunner& runner_;

  // The map is kept as by a client. It only tells which nodes to poll.
  const ClientCoreOptions client_options_{.monitor_count = options_.monitor_count};
  ClientRandom random_{options_.seed};
  ClusterMap map_;
  AdaptiveDelay unused_hedge_delay_{client_options_.read_hedge_delay};
  NodeHealth health_{clock_, network_, client_options_, map_, unused_hedge_delay_};
  MapCache map_cache_{clock_, network_, client_options_, map_, health_, random_};

  IndexWriter writer_;
  std::optional<SliceFollower> follower_;
  std::deque<Request> waiting_requests_;  // By round.
  // Requests for the usage that have met tail keys, with the time of their next round.
  std::deque<std::pair<TimePoint, Request>> delayed_requests_;
  std::deque<ReleasedScan> released_scans_;
  size_t scan_count_ = 0;  // Released or running.
  uint64_t last_scan_id_ = 0;
  std::map<uint64_t, ScanClient> scan_clients_;  // By ID, of those that have not been refused.
  TimePoint store_deadline_;                     // For the end of any scan.
  Counters counters_;
  Status exit_status_;
};

}  // namespace kaskade
