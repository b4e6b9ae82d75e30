#include "monitor/admin/admin_service.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "base/status.h"
#include "monitor/admin/admin_changes.h"
#include "monitor/admin/group_release.h"
#include "monitor/held_groups.h"
#include "wire/admin_json.h"

namespace kaskade {
namespace {

using nlohmann::json;

constexpr size_t kMaxQueuedChanges = 64;
constexpr size_t kMaxWaitingRequests = 256;
constexpr size_t kMaxRequestDepth = 8;

std::vector<NodeId> GetNodeList(const json& request, const char* field) {
  return request.value(field, std::vector<NodeId>());
}

json ParseRequest(const std::string& request) {
  return json::parse(request, [](int depth, json::parse_event_t, json&) { return depth < int{kMaxRequestDepth}; });
}

std::optional<TimePoint> FindDeadline(const std::string& request) {
  try {
    const auto deadline_us = ParseRequest(request).at("deadline_us").get<uint64_t>();
    return TimePoint(std::chrono::microseconds(std::min(deadline_us, ToMicroseconds(kNever.time_since_epoch()))));
  } catch (const json::exception&) {
    return std::nullopt;
  }
}

Status MakeOldProgramError(std::string_view defect) {
  return MakeError(StatusCode::kInvalidArgument, "the program of release 0244dab {}; upgrade it", defect);
}

}  // namespace

AdminService::AdminService(const ClusterView& view, MapRebuilder& rebuilder, Network& network)
    : view_(view), rebuilder_(rebuilder), network_(network) {}

void AdminService::HandleRequest(PeerId sender, const AdminRequest& request, bool is_leader) {
  const std::optional<TimePoint> deadline = FindDeadline(request.json);
  PendingRequest pending{.caller = {sender, request.tag},
                         .json = request.json,
                         .expiry = deadline.value_or(view_.clock.now + view_.options.admin_request_expiry),
                         .is_attempt = deadline.has_value()};
  const auto refuse = [&](const std::string& cause) {
    SendReply(pending.caller, MakeError(StatusCode::kUnavailable, "monitor {} {}", view_.options.index, cause));
  };
  if (!is_leader) return pending.is_attempt ? refuse("does not lead") : void();
  if (!view_.log.IsLoaded()) {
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

void AdminService::RunWaitingRequests() {
  if (waiting_requests_.empty() && changes_.empty()) return;
  const MapStoreHealth store = AssessMapStore(view_);
  RefuseRequests([&](const PendingRequest& pending) { return pending.expiry < view_.clock.now; },
                 store.state == MapStoreState::kOk ? "the monitor has not started the change in time" : store.cause);
  while (!waiting_requests_.empty() && view_.probe.HasFinished(waiting_requests_.front().probe_round)) {
    RunRequest(waiting_requests_.front());
    waiting_requests_.pop_front();
  }
}

void AdminService::DropRequests() {
  RefuseRequests([](const PendingRequest&) { return true; }, "the monitor no longer leads");
}

void AdminService::RefuseRequests(const std::function<bool(const PendingRequest&)>& predicate,
                                  const std::string& cause) {
  for (std::deque<PendingRequest>* requests : {&waiting_requests_, &changes_}) {
    std::erase_if(*requests, [&](const PendingRequest& pending) {
      if (!predicate(pending)) return false;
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
  if (store.state != MapStoreState::kOk && !reports_store && command != "rebuild-map") {
    return SendReply(
        caller, MakeError(StatusCode::kUnavailable, "the map cannot change now, and may be outdated: {}", store.cause));
  }
  if (const Status status = view_.probe.GetStatus();
      !status.ok() && (command == "rebuild-map" || request.contains("needs_store"))) {
    return SendReply(caller, MakeError(StatusCode::kUnavailable, "waiting for etcd: {}", status.message()));
  }
  if (const Status status = ValidateNodes(request); !status.ok()) return SendReply(caller, status);
  const auto send_report = [&](json report) {
    if (MayBeIsolated(view_)) report[kProvisionalField] = true;
    SendReply(caller, report);
  };
  if (command == "health") {
    if (needs_fresh_reports) {
      RequestStatuses(std::chrono::microseconds(request.at("max_status_age_us").get<uint32_t>()));
    }
    json health = SummarizeHealth(view_);
    health["clock_us"] = ToMicroseconds(view_.clock.now.time_since_epoch());
    return send_report(std::move(health));
  }
  std::optional<Epoch> confirmed_epoch;
  if (request.contains("confirmed_epoch")) confirmed_epoch = request.at("confirmed_epoch").get<Epoch>();
  if (command == "status") return send_report(DescribeCluster(view_, confirmed_epoch));
  if (command == "explain") {
    const uint64_t group = request.at("group");
    const size_t group_count = view_.GetMap().groups.size();
    if (group < group_count) return send_report(ExplainGroup(view_, static_cast<GroupId>(group), confirmed_epoch));
    return SendReply(caller,
                     MakeError(StatusCode::kNotFound, "group {} is not below the group count {}", group, group_count));
  }
  if (command == "rebuild-map") return RebuildMap(caller, request);
  if (command == "declare-lost" && caller.is_old_release)
    return SendReply(caller, MakeOldProgramError("can omit a loss, and prefer a damaged copy to an intact one"));
  Change change = ParseChange(command, request);
  if (!change && command != "ok-to-stop" && command != "safe-to-destroy")
    return SendReply(caller, MakeError(StatusCode::kInvalidArgument, "unknown admin command \"{}\"", command));
  if (view_.GetMap().epoch == 0)
    return SendReply(caller, MakeError(StatusCode::kUnavailable, "no node has booted yet"));
  if (command == "ok-to-stop") {
    if (const Status status = CheckOkToStop(view_, request.at("nodes")); !status.ok()) return SendReply(caller, status);
    const ClusterHealth health = SummarizeHealth(view_);
    return SendReply(caller, json{{"epoch", health.epoch}, {"oldest_status_age_us", health.oldest_status_age_us}});
  }
  if (command == "safe-to-destroy") return SendReply(caller, CheckSafeToDestroy(view_, request.at("nodes")));
  if (changes_.size() == kMaxQueuedChanges) {
    return SendReply(caller, MakeError(StatusCode::kUnavailable, "{} other changes are waiting", kMaxQueuedChanges));
  }
  spdlog::info("admin command {}", command);
  changes_.emplace_back(pending).change = std::move(change);
}

void AdminService::RebuildMap(Caller caller, const json& request) {
  if (!rebuilder_.IsRebuildNeeded()) {
    if (!view_.GetMap().groups.empty()) return SendReply(caller, CheckNoGroupIsHeld(view_.log.GetState()));
    return SendReply(caller,
                     MakeError(StatusCode::kUnavailable,
                               "etcd holds no groups, and no node or backup has reported any; start the nodes"));
  }
  RequestStatuses(view_.clock.now - view_.log.GetStoreLossTime());
  if (std::exchange(rebuild_caller_, caller) != caller) rebuild_request_time_ = view_.clock.now;
  const Result<RebuildPlan> plan =
      rebuilder_.PlanRebuild(request.value("destroyed", std::vector<std::string>()), rebuild_request_time_);
  if (!plan.ok()) return SendReply(caller, plan.status());
  if (caller.is_old_release && !plan->abandoned_epochs.empty())
    return SendReply(caller, MakeOldProgramError("cannot show which of the map's histories would be abandoned"));
  json loss = {{"nodes", plan->destroyed_nodes}, {"groups", plan->at_risk_groups}};
  for (const auto& [epoch, source] : plan->abandoned_epochs) {
    loss["continued_epoch"] = plan->continued_epoch;
    loss["abandoned_maps"].push_back({{"epoch", epoch}, {"source", source}});
  }
  const bool is_lossless =
      plan->destroyed_nodes.empty() && plan->at_risk_groups.empty() && plan->abandoned_epochs.empty();
  if (request.value("dry_run", false) || (!is_lossless && request.value("confirmed_loss", json()) != loss)) {
    return SendReply(caller, json{{"loss", loss}});
  }
  rebuilder_.CommitPlan(*plan, MakeCommitCallback(caller));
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
  if (command == "maintenance") {
    return [enabled = request.at("enabled").get<bool>()](EpochBuilder& builder) {
      builder.GetSettings().maintenance = enabled;
      return Status();
    };
  }
  if (command == "throttle") {
    return [rate = request.at("bytes_per_s").get<uint64_t>()](EpochBuilder& builder) {
      builder.GetSettings().recovery_bytes_per_s = rate;
      return Status();
    };
  }
  if (command == "trust-disks") {
    return [this, plan = ParseReleaseRequest(request)](EpochBuilder& builder) {
      return ReleaseGroups(builder, view_.waiting_groups, plan);
    };
  }
  if (command != "declare-lost") return {};
  const std::vector<NodeId> nodes = GetNodeList(request, "nodes");
  std::vector<Member> lost;
  for (size_t index = 0; index < nodes.size(); ++index)
    lost.push_back({nodes[index], request.at("generations").at(index)});
  std::map<GroupId, LineagePlan> plans;
  for (const json& plan : request.at("groups"))
    plans[plan.at("group")] = {request.at("epoch"), RowVersion(plan.at("row_version").get<uint64_t>()),
                               plan.at("survivors"), plan.at("lacks_history")};
  return [this, lost, plans](EpochBuilder& builder) {
    KASKADE_RETURN_IF_ERROR(DeclareLost(builder, lost, plans));
    return ReleaseRestartedGroups(builder, view_.eras.ListWaitingNodes(builder.GetEpoch()));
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
  Status status = pending.change(builder);
  if (status.ok()) status = view_.eras.KeepUnrecordedHolds(builder);
  if (!status.ok() || !builder.HasChanges()) {
    SendReply(pending.caller, status);
    return {};
  }
  return MakeCommitCallback(pending.caller);
}

EpochStore::DoneCallback AdminService::MakeCommitCallback(Caller caller) {
  return [this, caller](const Status& status) {
    if (status.ok()) return SendReply(caller, status);
    const bool is_refused = status.code() == StatusCode::kConditionFailed;
    SendReply(caller, Status(is_refused ? StatusCode::kUnavailable : StatusCode::kOutcomeUnknown, status.message()));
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

void AdminService::SendReply(Caller caller, const Status& status) {
  if (status.ok()) return SendReply(caller, json{{"epoch", view_.GetMap().epoch}});
  network_.Send(caller.peer, AdminReply{caller.tag, status.code(), status.message()});
}

void AdminService::SendReply(Caller caller, const json& result) {
  network_.Send(caller.peer, AdminReply{caller.tag, StatusCode::kOk, FormatJson(result)});
}

}  // namespace kaskade
