#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "monitor/admin/admin_queries.h"
#include "monitor/admin/down_marks.h"

namespace kaskade {

// Parses AdminRequests, answers queries, and queues changes until the monitor has an epoch for them. Each request first
// waits for a round of the StoreProbe, so that it runs on a map that was the newest after it arrived.
//
// A request with "deadline_us", a time that this monitor's reply to "health" has given as "clock_us", is one attempt:
// it gets one reply, and no commit of it starts after that time. After any error but kOutcomeUnknown it has not taken
// effect and never will. A request without that field is dropped unless it is repeated.
class AdminService {
 public:
  using Change = std::function<Status(EpochBuilder&)>;

  AdminService(const ClusterView& view, Network& network);

  const ClusterView& GetView() const { return view_; }

  // A standby refuses attempts, and ignores other requests.
  void HandleRequest(PeerId sender, const AdminRequest& request, bool is_leader);
  void HandleDelta(const MapDelta& delta) { down_marks_.HandleDelta(delta); }
  // Call after StoreProbe::Poll.
  void RunWaitingRequests(bool is_leader);

  // Queues `change` without a caller.
  void SubmitChange(Change change);
  bool HasChange() const { return !changes_.empty(); }
  // Makes the oldest queued change in `builder`, and returns what to call with the outcome of its commit. Returns an
  // empty function, and replies itself, if there is nothing to commit.
  EpochStore::DoneCallback ApplyNextChange(EpochBuilder& builder);
  // Drops the attempts and the queued changes, whose senders repeat them. Other requests keep their round of the probe
  // until they expire, since the lead can change more often than a slow store finishes a round.
  void DropRequests();

 private:
  struct Caller {
    PeerId peer;
    uint64_t tag = 0;

    bool operator==(const Caller&) const = default;
  };
  using Query = std::function<Result<nlohmann::json>()>;
  struct PendingRequest {
    Caller caller;
    std::string json;
    TimePoint arrival_time;
    TimePoint expiry;
    bool is_attempt = false;
    uint64_t probe_round = 0;
    // One of these is set once it is queued. A query is answered after an empty epoch, which proves the map the newest.
    Change change;
    Query query;
  };

  void RunRequest(const PendingRequest& pending);
  // Throws nlohmann::json::exception if a field is missing or has the wrong type.
  void RunCommand(const PendingRequest& pending, const nlohmann::json& request);
  // Rule E5. Requires: the witnesses lack a quorum.
  void OverrideQuorum(const PendingRequest& pending, const nlohmann::json& request);
  Query ParseQuery(const std::string& command, const nlohmann::json& request) const;
  Change ParseChange(const std::string& command, const nlohmann::json& request) const;
  Change ParseDeclareLost(const nlohmann::json& request, TimePoint arrival_time) const;
  Status ValidateNodes(const nlohmann::json& request) const;
  // Removes the requests that meet `predicate`, and refuses the attempts among them with `cause`.
  void RefuseRequests(const std::function<bool(const PendingRequest&)>& predicate, const std::string& cause);
  EpochStore::DoneCallback MakeCommitCallback(Caller caller, Query query = {});
  void RequestStatuses(Duration max_age);
  nlohmann::json DescribeEpoch() const;
  // Also logs `result`, which ends a queued request.
  void SendOutcome(Caller caller, const Result<nlohmann::json>& result);
  void SendReply(Caller caller, const Result<nlohmann::json>& result);

  const ClusterView view_;
  Network& network_;
  DownMarkTable down_marks_{view_.arbiter};
  std::deque<PendingRequest> waiting_requests_;
  std::deque<PendingRequest> changes_;
  TimePoint next_status_request_time_;
};

}  // namespace kaskade
