#include "monitor/admin/admin_service.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/status.h"
#include "monitor/admin/admin_changes.h"
#include "monitor/admin/admin_log.h"
#include "monitor/admin/group_release.h"
#include "monitor/placement/disk_policy.h"
#include "monitor/placement/group_split.h"
#include "monitor/upgrade_policy.h"
#include "wire/admin_json.h"

namespace kaskade {
namespace {

using nlohmann::json;

constexpr size_t kMaxQueuedChanges = 64;
constexpr size_t kMaxWaitingRequests = 256;
constexpr size_t kMaxRequestDepth = 8;
constexpr Duration kMaxPlanAge = 365 * 24h;  // Prevents an overflow.
// An override may complete an earlier record before its own, in up to four phases of one witness timeout each.
constexpr int kMinOverrideFactor = 8;

std::vector<NodeId> GetNodeList(const json& request, const char* field) {
  return request.value(field, std::vector<NodeId>());
}

std::vector<uint32_t> ListUnheardMonitors(const ClusterView& view) {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < view.options.monitor_count; ++index) {
    if (!view.leadership.IsAlive(index)) indexes.push_back(index);
  }
  return indexes;
}

json ParseRequest(const std::string& request) {
  return json::parse(request, [](int depth, json::parse_event_t, json&) { return depth < int{kMaxRequestDepth}; });
}

bool IsStatusRequest(const std::string& request) {
  try {
    return ParseRequest(request).at("command") == "status";
  } catch (const json::exception&) {
    return false;
  }
}

std::optional<TimePoint> FindDeadline(const std::string& request) {
  try {
    const auto deadline_us = ParseRequest(request).at("deadline_us").get<uint64_t>();
    return TimePoint(std::chrono::microseconds(std::min(deadline_us, ToMicroseconds(kNever.time_since_epoch()))));
  } catch (const json::exception&) {
    return std::nullopt;
  }
}

}  // namespace

AdminService::AdminService(const ClusterView& view, Network& network) : view_(view), network_(network) {}

void AdminService::HandleRequest(PeerId sender, const AdminRequest& request, bool is_leader) {
  const std::optional<TimePoint> deadline = FindDeadline(request.json);
  PendingRequest pending{.caller = {sender, request.tag},
                         .json = request.json,
                         .arrival_time = view_.clock.now,
                         .expiry = deadline.value_or(view_.clock.now + view_.options.admin_request_expiry),
                         .is_attempt = deadline.has_value()};
  const auto refuse = [&](const std::string& cause) {
    SendReply(pending.caller, MakeError(StatusCode::kUnavailable, "monitor {} {}", view_.options.index, cause));
  };
  if (!is_leader) return pending.is_attempt ? refuse("does not lead") : void();
  if (!view_.log.IsLoaded()) {
    if (IsStatusRequest(request.json) && !view_.log.GetStoreStatus().ok()) return RunRequest(pending);
    return refuse("has not loaded the map from etcd: " + view_.log.GetStoreStatus().message());
  }
  // This answers only with the failure. The request still waits, since a store that is merely slow may confirm it.
  if (!pending.is_attempt && !view_.probe.GetStatus().ok()) RunRequest(pending);
  for (std::deque<PendingRequest>* requests : {&waiting_requests_, &changes_}) {
    for (PendingRequest& other : *requests) {
      if (other.caller != pending.caller || other.json != pending.json) continue;
      other.expiry = pending.expiry;
      return;
    }
  }
  if (waiting_requests_.size() == kMaxWaitingRequests) return refuse("has too many waiting requests");
  pending.probe_round = view_.probe.RequestRound();
  waiting_requests_.push_back(std::move(pending));
}

void AdminService::RunWaitingRequests(bool is_leader) {
  if (waiting_requests_.empty() && changes_.empty()) return;
  const MapStoreHealth store = AssessMapStore(view_);
  // A queued change waits for no quorum, so that its repetition learns the cause.
  const auto has_ended = [&](const PendingRequest& pending) {
    return pending.expiry < view_.clock.now || ((pending.change || pending.query) && view_.log.LacksQuorum());
  };
  RefuseRequests(has_ended,
                 store.state == MapStoreState::kOk ? "the monitor has not started the change in time" : store.cause);
  while (is_leader && !waiting_requests_.empty() && view_.probe.HasFinished(waiting_requests_.front().probe_round)) {
    RunRequest(waiting_requests_.front());
    waiting_requests_.pop_front();
  }
}

void AdminService::SubmitChange(Change change) {
  if (changes_.size() == kMaxQueuedChanges) return;
  changes_.push_back({.expiry = view_.clock.now + view_.options.admin_request_expiry, .change = std::move(change)});
}

void AdminService::DropRequests() {
  RefuseRequests([](const PendingRequest& pending) { return pending.is_attempt || pending.change || pending.query; },
                 "the monitor no longer leads");
}

void AdminService::RefuseRequests(const std::function<bool(const PendingRequest&)>& predicate,
                                  const std::string& cause) {
  for (std::deque<PendingRequest>* requests : {&waiting_requests_, &changes_}) {
    std::erase_if(*requests, [&](const PendingRequest& pending) {
      if (!predicate(pending)) return false;
      if (pending.change || pending.query)
        LogAdminOutcome(pending.caller.peer, Status(StatusCode::kUnavailable, cause));
      if (pending.is_attempt) SendReply(pending.caller, Status(StatusCode::kUnavailable, cause));
      return true;
    });
  }
}

void AdminService::RunRequest(const PendingRequest& pending) {
  try {
    RunCommand(pending, ParseRequest(pending.json));
  } catch (const json::exception& error) {
    SendReply(pending.caller, MakeError(StatusCode::kInvalidArgument, "malformed admin request: {}", error.what()));
  }
}

void AdminService::RunCommand(const PendingRequest& pending, const json& request) {
  const Caller caller = pending.caller;
  const std::string command = request.at("command");
  const bool needs_fresh_reports = request.contains("max_status_age_us");
  // These replies state the health of the store themselves. Callers act on all others, or wait for them.
  const bool reports_store =
      command == "status" || command == "explain" || (command == "health" && !needs_fresh_reports);
  const MapStoreHealth store = AssessMapStore(view_);
  // A monitor that has just started may yet get a quorum.
  const bool needs_override =
      store.state == MapStoreState::kNoQuorum && (view_.log.LacksQuorum() || !view_.log.GetState().HasWitnesses());
  if (needs_override && command == "rebuild-map") return OverrideQuorum(pending, request);
  if (store.state != MapStoreState::kOk && !reports_store) {
    return SendReply(
        caller, MakeError(StatusCode::kUnavailable, "the map cannot change now, and may be outdated: {}", store.cause));
  }
  if (const Status status = view_.probe.GetStatus(); !status.ok() && request.contains("needs_store")) {
    return SendReply(caller, MakeError(StatusCode::kUnavailable, "waiting for etcd: {}", status.message()));
  }
  if (const Status status = ValidateNodes(request); !status.ok()) return SendReply(caller, status);
  const auto send_report = [&](json report) {
    if (MayBeIsolated(view_)) report[kProvisionalField] = ListUnheardMonitors(view_);
    SendReply(caller, report);
  };
  if (command == "health") {
    Duration max_age = Duration::max();
    if (needs_fresh_reports) {
      max_age = std::chrono::microseconds(request.at("max_status_age_us").get<uint32_t>());
      RequestStatuses(max_age);
    }
    json health = SummarizeHealth(view_, view_.reports.CountGroups(max_age));
    health["clock_us"] = ToMicroseconds(view_.clock.now.time_since_epoch());
    return send_report(std::move(health));
  }
  if (command == "status") return send_report(DescribeCluster(view_));
  if (command == "check-term") {
    const MonitorState& state = view_.log.GetState();
    const Epoch term = request.at("term");
    return SendReply(
        caller, json{{"has_tombstones", term >= state.tombstone_epoch && (term == 0 || state.MayDescendFrom(term))}});
  }
  if (command == "releases") return SendReply(caller, DescribeReleases(view_.log.GetState()));
  if (command == "explain") {
    const Result<GroupId> group = FindLeaf(view_.GetMap(), request.at("group"));
    return group.ok() ? send_report(ExplainGroup(view_, *group)) : SendReply(caller, group.status());
  }
  Change change =
      command == "declare-lost" ? ParseDeclareLost(request, pending.arrival_time) : ParseChange(command, request);
  Query query = ParseQuery(command, request);
  if (!change && !query)
    return SendReply(caller, MakeError(StatusCode::kInvalidArgument, "unknown admin command \"{}\"", command));
  if (view_.GetMap().epoch == 0)
    return SendReply(caller, MakeError(StatusCode::kUnavailable, "no node has booted yet"));
  if (query) {
    if (const Result<json> answer = query(); !answer.ok()) return SendReply(caller, answer);
  }
  if (changes_.size() == kMaxQueuedChanges) {
    return SendReply(caller, MakeError(StatusCode::kUnavailable, "{} other changes are waiting", kMaxQueuedChanges));
  }
  LogAdminRequest(caller.peer, request);
  changes_.emplace_back(pending).change = std::move(change);
  changes_.back().query = std::move(query);
}

void AdminService::OverrideQuorum(const PendingRequest& pending, const json& request) {
  const std::vector<NodeId> missing_witnesses = view_.log.GetCertifier().ListMissingWitnesses();
  const auto refuse = [&](StatusCode code, const char* cause) { SendReply(pending.caller, Status(code, cause)); };
  if (request.value("dry_run", false)) {
    return SendReply(pending.caller,
                     json{{"missing_witnesses", missing_witnesses}, {"cause", DescribeMissingQuorum(view_)}});
  }
  if (!request.contains("missing_witnesses") ||
      !std::ranges::includes(GetNodeList(request, "missing_witnesses"), missing_witnesses)) {
    return refuse(StatusCode::kConditionFailed,
                  "other witnesses are missing than were confirmed; run the command again");
  }
  if (view_.log.IsOverriding()) return refuse(StatusCode::kUnavailable, "another override is in progress");
  const auto& nodes = view_.GetMap().nodes;
  if (std::ranges::none_of(std::views::iota(NodeId{0}, static_cast<NodeId>(nodes.size())), [&](NodeId node) {
        return view_.arbiter.IsHeard(node) || view_.log.GetAcceptors().IsAnswering(MakeNodePeer(node));
      })) {
    return refuse(StatusCode::kUnavailable, "no node of the map runs, so none can become a witness; start one");
  }
  LogAdminRequest(pending.caller.peer, request);
  view_.log.StartOverride(
      std::max(pending.expiry, view_.clock.now + kMinOverrideFactor * view_.options.witness_timeout),
      MakeCommitCallback(pending.caller));
}

AdminService::Query AdminService::ParseQuery(const std::string& command, const json& request) const {
  if (command == "rebuild-map") return [this] { return DescribeEpoch(); };
  if (command == "ok-to-stop") {
    return [this, nodes = request.at("nodes").get<std::vector<NodeId>>()]() -> Result<json> {
      KASKADE_RETURN_IF_ERROR(CheckOkToStop(view_, nodes));
      const ClusterHealth health = SummarizeHealth(view_);
      return json{{"epoch", health.epoch}, {"oldest_status_age_us", health.oldest_status_age_us}};
    };
  }
  if (command != "safe-to-destroy") return {};
  return [this, nodes = request.at("nodes").get<std::vector<NodeId>>()]() -> Result<json> {
    KASKADE_RETURN_IF_ERROR(CheckSafeToDestroy(view_, nodes));
    return DescribeEpoch();
  };
}

AdminService::Change AdminService::ParseChange(const std::string& command, const json& request) const {
  if (command == "change-membership") {
    return [added = GetNodeList(request, "added"), drained = GetNodeList(request, "drained")](EpochBuilder& builder) {
      for (const std::vector<NodeId>* nodes : {&added, &drained}) {
        for (const NodeId node : *nodes) {
          if (builder.GetNode(node).address.empty())
            return MakeError(StatusCode::kNotFound, "node {} was removed", node);
        }
      }
      return ChangeMembership(builder, added, drained);
    };
  }
  if (command == "remove") {
    return [this, nodes = GetNodeList(request, "nodes")](EpochBuilder& builder) {
      KASKADE_RETURN_IF_ERROR(CheckSafeToDestroy(view_, nodes));
      return RemoveNodes(builder, nodes);
    };
  }
  if (command == "reweight") {
    return [nodes = GetNodeList(request, "nodes"), weight = request.at("weight").get<uint64_t>()](
               EpochBuilder& builder) { return ReweightNodes(builder, nodes, weight); };
  }
  if (command == "maintenance") {
    return [enabled = request.at("enabled").get<bool>()](EpochBuilder& builder) {
      builder.GetSettings().maintenance = enabled;
      return Status();
    };
  }
  if (command == "finish-upgrade") return FinishUpgrade;
  if (command == "throttle") {
    return [rate = request.at("bytes_per_s").get<uint64_t>()](EpochBuilder& builder) {
      builder.GetSettings().SetRecoveryLimit(rate);
      return Status();
    };
  }
  if (command == "split") {
    return [this, groups = request.at("group_ids").get<std::vector<uint64_t>>(),
            is_forced = request.value("force", false)](EpochBuilder& builder) {
      return SplitGroups(builder, view_.reports, groups, is_forced);
    };
  }
  if (command == "trust-disks") {
    return [this, plan = ParseReleaseRequest(request)](EpochBuilder& builder) {
      return ReleaseGroups(builder, view_.waiting_groups, plan);
    };
  }
  return {};
}

AdminService::Change AdminService::ParseDeclareLost(const json& request, TimePoint arrival_time) const {
  const Epoch plan_epoch = request.at("epoch");
  const TimePoint plan_time =
      arrival_time -
      std::chrono::microseconds(std::min(request.value(kPlanAgeField, uint64_t{0}), ToMicroseconds(kMaxPlanAge)));
  const std::vector<NodeId> nodes = GetNodeList(request, "nodes");
  std::vector<Member> lost;
  for (size_t index = 0; index < nodes.size(); ++index)
    lost.push_back({nodes[index], request.at("generations").at(index)});
  std::map<GroupId, LineagePlan> plans;
  for (const json& plan : request.at("groups"))
    plans[plan.at("group")] = {plan_epoch, RowVersion(plan.at("row_version").get<uint64_t>()), plan.at("survivors"),
                               plan.at("lacks_history")};
  return [=, this](EpochBuilder& builder) {
    KASKADE_RETURN_IF_ERROR(DeclareLost(builder, lost, plans));
    for (const Member member : lost) {
      if (builder.GetBase().map.IsCurrent(member))
        KASKADE_RETURN_IF_ERROR(down_marks_.CheckNodeStayedDown(member.node, plan_epoch, plan_time));
    }
    return Status();
  };
}

Status AdminService::ValidateNodes(const json& request) const {
  const auto validate_list = [&](const json& object, const char* field) {
    for (const uint64_t node : object.value(field, std::vector<uint64_t>())) {
      if (node >= view_.GetMap().nodes.size()) return MakeError(StatusCode::kNotFound, "node {} does not exist", node);
    }
    return Status();
  };
  for (const char* field : {"nodes", "added", "drained"}) KASKADE_RETURN_IF_ERROR(validate_list(request, field));
  for (const json& plan : request.value("groups", json::array())) {
    KASKADE_RETURN_IF_ERROR(validate_list(plan, "survivors"));
  }
  return {};
}

EpochStore::DoneCallback AdminService::ApplyNextChange(EpochBuilder& builder) {
  const PendingRequest pending = std::move(changes_.front());
  changes_.pop_front();
  if (pending.query) return MakeCommitCallback(pending.caller, pending.query);
  const Status status = pending.change(builder);
  if (status.ok() && builder.HasChanges()) return MakeCommitCallback(pending.caller);
  SendOutcome(pending.caller, status.ok() ? Result<json>(DescribeEpoch()) : status);
  return {};
}

EpochStore::DoneCallback AdminService::MakeCommitCallback(Caller caller, Query query) {
  return [this, caller, query = std::move(query)](const Status& status) {
    if (status.ok()) return SendOutcome(caller, query ? query() : DescribeEpoch());
    const bool is_refused = query || status.code() == StatusCode::kConditionFailed;
    SendOutcome(caller, Status(is_refused ? StatusCode::kUnavailable : StatusCode::kOutcomeUnknown, status.message()));
  };
}

void AdminService::RequestStatuses(Duration max_age) {
  if (view_.clock.now < next_status_request_time_) return;
  next_status_request_time_ = view_.clock.now + view_.options.policy_interval;
  const ClusterMap& map = view_.GetMap();
  std::vector<PeerId> peers;
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    if (map.nodes[node].up && view_.reports.GetCopyStateAge(node) > max_age) peers.push_back(MakeNodePeer(node));
  }
  network_.Multicast(peers, StatusRequest{map.epoch});
}

json AdminService::DescribeEpoch() const { return {{"epoch", view_.GetMap().epoch}}; }

void AdminService::SendOutcome(Caller caller, const Result<json>& result) {
  LogAdminOutcome(caller.peer, result);
  SendReply(caller, result);
}

void AdminService::SendReply(Caller caller, const Result<json>& result) {
  if (caller.peer.role != Role::kAdmin) return;
  network_.Send(caller.peer,
                AdminReply{caller.tag, result.code(), result.ok() ? FormatJson(*result) : result.status().message()});
}

}  // namespace kaskade
